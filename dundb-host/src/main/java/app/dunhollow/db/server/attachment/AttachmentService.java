package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.attachment.AttachmentDisk;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentChannel;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.attachment.AttachmentIndex;
import app.dunhollow.db.replication.attachment.SweepRule;
import app.dunhollow.db.replication.channel.BufferedListener;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentSweep;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attachments of all groups of a host. They use threads of their own, and a group's log only to
 * check a device. A host without attachments sends nothing for them. Thread-safe.
 */
public final class AttachmentService implements MeterBinder {
  private static final Logger LOG = LoggerFactory.getLogger(AttachmentService.class);

  /** A group that is idle for this long leaves the memory. */
  private static final long UNLOAD_DELAY_MILLIS = 10_000;

  private final Machine machine;
  private final HostGroups groups;
  private final AttachmentDisk disk;
  private final @Nullable ObjectBucket bucket;
  private final Scheduler scheduler;
  private final AttachmentRepair repair;
  private final Set<GroupId> notOwnedIds = ConcurrentHashMap.newKeySet();
  private final long startMillis;

  /** Keeps a running scan of an empty disk from counting as a repair. */
  private volatile boolean mayHaveFiles;

  private final Map<GroupId, Slot> slots = new HashMap<>();

  /** The executor of a group, whose first task loads it. */
  private final class Slot {
    final SerialExecutor executor = new SerialExecutor(scheduler);
    volatile @Nullable HostedAttachments group;

    /** Guarded by the service. */
    long taskCount;
  }

  /** The tasks of {@code scheduler} block on fsyncs, and on {@code bucket}. */
  public AttachmentService(
      Machine machine,
      HostGroups groups,
      AttachmentDisk disk,
      @Nullable ObjectBucket bucket,
      Scheduler scheduler) {
    this.machine = machine;
    this.groups = groups;
    this.disk = disk;
    this.bucket = bucket;
    this.scheduler = scheduler;
    mayHaveFiles = !disk.listGroups().isEmpty();
    startMillis = machine.environment().clock().getMonotonicMillis();
    repair = new AttachmentRepair(this, new SerialExecutor(scheduler));
  }

  /** Starts the comparison with the other hosts, and the scrubbing. */
  public void startMaintenance() {
    repair.startAudits();
    // The previous process may have been sending a group to another fleet.
    scheduler.execute(() -> repair.syncWithRecordedHosts(disk.listGroups().iterator()));
    new AttachmentScrubber(this, scheduler).scheduleFirstPass();
  }

  /** Returns the listener of a stream that starts with {@link AttachmentChannel#HEADER}. */
  public StreamListener acceptStream(PeerStream stream, ByteString openingMessage) {
    AttachmentMessage opening = AttachmentChannel.parseOpening(openingMessage);
    GroupId groupId = AttachmentChannel.findGroupId(opening);
    if (opening != null && groupId != null) {
      BufferedListener listener = new BufferedListener();
      runInGroup(
          groupId,
          group -> listener.setTarget(group.getServer().acceptStream(stream, opening)),
          stream::close);
      return listener;
    }
    if (opening != null
        && opening.hasDigests()
        && groups.getHostList().containsHost(stream.getPeer())) {
      repair.answerDigests(stream, opening.getDigests());
    } else if (opening != null && opening.hasUptimeMillis()) {
      AttachmentChannel.sendUptime(
          stream, machine.environment().clock().getMonotonicMillis() - startMillis);
    } else {
      stream.close();
    }
    return Channel.createIgnoringListener();
  }

  /** Call after a commit has changed the group's checkpoints or its deletion. */
  public void reviewGroup(GroupId groupId) {
    scheduler.execute(
        () -> {
          if (!readIndex(groupId).isEmpty() || findLoaded(groupId) != null) {
            runInGroup(
                groupId,
                this::applyStoredState,
                () ->
                    scheduler.schedule(
                        AttachmentRepair.MAX_RETRY_MILLIS, () -> reviewGroup(groupId)));
          }
        });
  }

  /** Call when {@code host} has restarted or become reachable. */
  public void handlePeerReturn(MachineId host) {
    repair.requestAudit(host);
  }

  public void handleHostListChange() {
    repair.requestFullAudit();
  }

  /** Call when the group's records do not name this host, as after a move to another fleet. */
  public void handleNotOwned(GroupId groupId) {
    scheduler.execute(
        () -> {
          // The sync loads the group's engine, which calls this again.
          if (!readIndex(groupId).isEmpty() && notOwnedIds.add(groupId)) {
            scheduler.schedule(
                AttachmentRepair.MAX_RETRY_MILLIS, () -> notOwnedIds.remove(groupId));
            repair.syncWithRecordedHosts(List.of(groupId).iterator());
          }
        });
  }

  /** Returns what the group's attachments count towards its quota. May list its directory. */
  public long countQuotaBytes(GroupId groupId) {
    return readIndex(groupId).getQuotaBytes();
  }

  /** Returns whether neither the directory nor the bucket holds what {@code sweep} erases. */
  public boolean hasApplied(GroupId groupId, AttachmentSweep sweep) {
    SweepRule rule = new SweepRule(sweep);
    return readIndex(groupId).listEntries().stream()
        .filter(rule::isGarbage)
        .allMatch(
            entry ->
                entry.content() == AttachmentEntry.Content.NONE
                    && SweepRule.retireObjects(entry).markers().isEmpty());
  }

  /** Returns how many groups are still to be compared with, or sent to, another host. */
  public int getPendingRepairCount() {
    return mayHaveFiles ? repair.getPendingCount() : 0;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("dundb.attachments.pending.repair", this::getPendingRepairCount)
        .description("Groups whose attachments differ from those of another owner")
        .register(registry);
    Gauge.builder("dundb.attachments.pending.bucket", repair::getBucketWorkCount)
        .description(
            "Groups with attachments that await a move into the bucket, or a deletion there")
        .register(registry);
    Gauge.builder("dundb.attachments.free.bytes", disk::getFreeBytes)
        .description("Disk space that attachments may still take")
        .register(registry);
    FunctionCounter.builder("dundb.attachments.damaged", repair, AttachmentRepair::getDamageCount)
        .description("Stored attachments that have failed their verification")
        .register(registry);
  }

  /** Runs {@code task} on the group's attachment executor, or {@code onFailure} if that fails. */
  void runInGroup(GroupId groupId, Consumer<HostedAttachments> task, Runnable onFailure) {
    mayHaveFiles = true;
    Slot slot;
    synchronized (this) {
      slot = slots.computeIfAbsent(groupId, unused -> new Slot());
      if (slot.taskCount++ == 0) {
        scheduleUnload(groupId, slot);
      }
      slot.executor.execute(
          () -> {
            try {
              task.accept(loadGroup(groupId, slot));
            } catch (StorageException e) {
              LOG.warn("Cannot access the attachments of group {}: {}", groupId, e.getMessage());
              onFailure.run();
            }
          });
    }
  }

  /** Returns the loaded index of the group, or else a copy for reading. */
  AttachmentIndex readIndex(GroupId groupId) {
    HostedAttachments loaded = findLoaded(groupId);
    return loaded != null ? loaded.getIndex() : new AttachmentIndex(disk.getDirectory(groupId));
  }

  Machine getMachine() {
    return machine;
  }

  MachineId getSelf() {
    return machine.identity().getId();
  }

  HostGroups getGroups() {
    return groups;
  }

  AttachmentDisk getDisk() {
    return disk;
  }

  @Nullable ObjectBucket getBucket() {
    return bucket;
  }

  AttachmentRepair getRepair() {
    return repair;
  }

  void applyStoredState(HostedAttachments group) {
    group.applyStoredState();
    if (group.hasBucketWork()) {
      repair.requestBucketUpdate(group.getGroupId(), true);
    }
  }

  private synchronized @Nullable HostedAttachments findLoaded(GroupId groupId) {
    Slot slot = slots.get(groupId);
    return slot == null ? null : slot.group;
  }

  private HostedAttachments loadGroup(GroupId groupId, Slot slot) {
    HostedAttachments group = slot.group;
    if (group == null) {
      group = new HostedAttachments(this, groupId, slot.executor);
      applyStoredState(group);
      slot.group = group;
    }
    return group;
  }

  private synchronized void scheduleUnload(GroupId groupId, Slot slot) {
    long taskCount = slot.taskCount;
    slot.executor.schedule(
        UNLOAD_DELAY_MILLIS,
        () -> {
          HostedAttachments group = slot.group;
          boolean idle = group == null || group.isIdle();
          synchronized (this) {
            if (idle && slot.taskCount == taskCount) {
              slots.remove(groupId);
            } else {
              scheduleUnload(groupId, slot);
            }
          }
          if (group != null && group.takeUsageChange()) {
            groups.updateUsage(groupId);
          }
        });
  }
}
