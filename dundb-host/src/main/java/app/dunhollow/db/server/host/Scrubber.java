package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.state.DeletionProgress;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksum of every stored record, at a limited rate and without loading the groups. A
 * corrupt entry or snapshot chunk is fetched again. A group with any other corrupt record, or a
 * missing one, is erased and refilled, but only if other hosts have it.
 */
final class Scrubber {
  static final long FIRST_PASS_DELAY_MILLIS = 600_000;

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long PASS_INTERVAL_MILLIS = 24 * 3_600_000L;
  private static final long RETRY_DELAY_MILLIS = 10_000;

  /** With {@link #STEP_DELAY_MILLIS}, at most 10 MiB/s. */
  private static final int STEP_BYTES = 256 * 1024;

  private static final long STEP_DELAY_MILLIS = 25;
  private static final long STEP_DELAY_UNDER_LOAD_MILLIS = 250;
  private static final int GROUPS_PER_WAKE_UP = 32;

  /** Stands for any missing record among the corrupt keys. */
  private static final ByteString MISSING_KEY = ByteString.EMPTY;

  private final Machine machine;
  private final MaintenanceContext context;
  private final DigestIndex index;
  private final RepairQueue repairQueue;
  private final CheckpointReviews reviews;
  private final Set<GroupId> scrubbedGroups = new HashSet<>();
  private final Set<GroupId> corruptGroups = ConcurrentHashMap.newKeySet();
  private long scheduledGroupCount;

  Scrubber(
      Machine machine,
      MaintenanceContext context,
      DigestIndex index,
      RepairQueue repairQueue,
      CheckpointReviews reviews) {
    this.reviews = reviews;
    this.index = index;
    this.machine = machine;
    this.context = context;
    this.repairQueue = repairQueue;
  }

  void schedulePasses() {
    context.executor().schedule(FIRST_PASS_DELAY_MILLIS, () -> scrubNextGroup(ByteString.EMPTY));
  }

  /** Returns the number of groups with a known corrupt record. Any thread. */
  int getCorruptGroupCount() {
    return corruptGroups.size();
  }

  /** Scrubs {@code groupId} out of turn. Must run on the maintenance executor. */
  void scrubGroup(GroupId groupId) {
    scrubGroup(groupId, () -> {});
  }

  private void scrubGroup(GroupId groupId, Runnable afterScan) {
    if (scrubbedGroups.add(groupId)) {
      new GroupScan(
              groupId,
              corruptKeys -> {
                try {
                  repairRecords(groupId, corruptKeys);
                  if (corruptKeys.isEmpty()) {
                    finishDeletion(groupId);
                    reviews.scheduleReview(groupId);
                  }
                } finally {
                  afterScan.run();
                }
              })
          .run();
    } else {
      afterScan.run();
    }
  }

  /** An idle group has no timer, so this pass loads a deleted one whose retention has ended. */
  private void finishDeletion(GroupId groupId) {
    DeletionProgress deletion =
        new DeletionProgress(new RecordStore(context.storage().getStore(groupId)));
    if (deletion.getRetentionEndMillis() <= context.clock().getWallMillis()) {
      var unused = context.groups().syncGroup(groupId, host -> true, List.of());
    }
  }

  private void scrubNextGroup(ByteString afterGroupId) {
    List<GroupSummary> next;
    try {
      next = context.storage().listSummaries(afterGroupId, 1);
    } catch (StorageException e) {
      LOG.error("Cannot list the groups to scrub: cause={}", e.getMessage());
      context.executor().schedule(FIRST_PASS_DELAY_MILLIS, () -> scrubNextGroup(afterGroupId));
      return;
    }
    if (next.isEmpty()) {
      context.executor().schedule(PASS_INTERVAL_MILLIS, () -> scrubNextGroup(ByteString.EMPTY));
    } else {
      ByteString id = next.get(0).getGroupId();
      scrubGroup(new GroupId(id), () -> scheduleGroup(() -> scrubNextGroup(id)));
    }
  }

  /**
   * Takes the delays of several groups at once, because a wake-up costs more than a small group.
   */
  private void scheduleGroup(Runnable scrub) {
    if (context.underLoad().getAsBoolean()) {
      scheduleStep(scrub);
    } else if (++scheduledGroupCount % GROUPS_PER_WAKE_UP == 0) {
      context.executor().schedule(GROUPS_PER_WAKE_UP * STEP_DELAY_MILLIS, scrub);
    } else {
      context.executor().execute(scrub);
    }
  }

  private void scheduleStep(Runnable step) {
    context
        .executor()
        .schedule(
            context.underLoad().getAsBoolean() ? STEP_DELAY_UNDER_LOAD_MILLIS : STEP_DELAY_MILLIS,
            step);
  }

  private void repairRecords(GroupId groupId, List<ByteString> corruptKeys) {
    if (corruptKeys.isEmpty()) {
      finishGroup(groupId, true);
      return;
    }
    if (corruptGroups.add(groupId)) {
      LOG.warn("Found corrupt records: groupId={}, recordCount={}", groupId, corruptKeys.size());
    }
    GroupScan secondScan =
        new GroupScan(
            groupId,
            remainingKeys -> {
              if (remainingKeys.isEmpty()) {
                finishGroup(groupId, true);
              } else {
                refillIfStoredElsewhere(groupId);
              }
            });
    if (corruptKeys.contains(MISSING_KEY)) {
      scheduleStep(secondScan);
      return;
    }
    var unused =
        context
            .groups()
            .syncGroup(groupId, host -> true, corruptKeys)
            .whenComplete((result, failure) -> context.executor().execute(secondScan));
  }

  /**
   * A replicated entry is on a majority of the owners. So none is lost if one other owner has the
   * same frontier, or if all the others have the group.
   */
  private void refillIfStoredElsewhere(GroupId groupId) {
    List<MachineId> others = new ArrayList<>(context.policy().getHostList().selectHostIds(groupId));
    others.remove(context.self());
    if (others.isEmpty()) {
      finishGroup(groupId, false);
    }
    ByteString ownDigest = context.storage().findDigest(groupId);
    HostEpoch epoch = context.policy().getEpoch();
    // The responses cover no entry that arrives later, and say nothing after a pause.
    BooleanSupplier isCurrent =
        () ->
            Objects.equals(ownDigest, context.storage().findDigest(groupId))
                && epoch.equals(context.policy().getEpoch());
    List<ByteString> digests = new ArrayList<>();
    Set<MachineId> awaitedPeers = new HashSet<>(others);
    for (MachineId peer : others) {
      context
          .peers()
          .callPeer(
              peer,
              FleetRequest.newBuilder().setDigestGroupId(groupId.bytes()),
              response -> {
                if (response != null && response.hasDigest()) {
                  digests.add(response.getDigest());
                }
                awaitedPeers.remove(peer);
                if (!awaitedPeers.isEmpty()) {
                  return;
                }
                if (digests.size() == others.size() || digests.contains(ownDigest)) {
                  refillGroup(groupId, isCurrent);
                } else {
                  finishGroup(groupId, false);
                }
              });
    }
  }

  private void refillGroup(GroupId groupId, BooleanSupplier condition) {
    Runnable eraseStore =
        () -> {
          LOG.warn("Erasing and refilling a corrupt group: groupId={}", groupId);
          context.storage().eraseGroup(groupId);
        };

    var unused =
        context
            .groups()
            .eraseGroup(groupId, condition, eraseStore)
            .whenCompleteAsync(
                (erased, failure) -> {
                  repairQueue.addFetches(groupId);
                  // A damaged file can stay unreadable after the erasure.
                  new GroupScan(groupId, keys -> finishGroup(groupId, keys.isEmpty())).run();
                },
                context.executor());
  }

  /**
   * Passes the digest of {@code groupId}, or null unless it is durable and intact, to a handler.
   */
  void findVerifiedDigest(GroupId groupId, Consumer<@Nullable ByteString> handler) {
    new GroupScan(
            groupId,
            keys -> {
              ByteString digest = keys.isEmpty() ? context.storage().findDigest(groupId) : null;
              handler.accept(context.groups().isLocked(groupId) ? null : digest);
            })
        .run();
  }

  private void finishGroup(GroupId groupId, boolean intact) {
    if (intact) {
      corruptGroups.remove(groupId);
    }
    // The delay also limits the scans of a group whose store fails for another reason.
    context
        .executor()
        .schedule(
            RETRY_DELAY_MILLIS,
            () -> {
              scrubbedGroups.remove(groupId);
              if (!intact) {
                scrubGroup(groupId);
              }
            });
  }

  /** Reads one group in steps, and passes its corrupt keys to a handler. */
  private final class GroupScan implements Runnable {
    private final GroupId groupId;
    private final GroupStore store;
    private final StoredGroupCheck check;
    private final Consumer<List<ByteString>> handler;
    private final List<ByteString> corruptKeys = new ArrayList<>();
    private ByteString currentKey = ByteString.copyFrom(new byte[] {0});
    private int stepBytes;
    private boolean finished;

    GroupScan(GroupId groupId, Consumer<List<ByteString>> handler) {
      this.groupId = groupId;
      this.store = context.storage().getStore(groupId);
      check = new StoredGroupCheck(machine, groupId, store);
      this.handler = handler;
    }

    @Override
    public void run() {
      stepBytes = 0;
      finished = true;
      try {
        store.scan(currentKey, GroupStore.END_KEY, this::verifyRecord);
        if (finished && corruptKeys.isEmpty() && check.hasMissingRecord()) {
          corruptKeys.add(MISSING_KEY);
        }
      } catch (StorageException e) {
        LOG.error("Cannot read a group: cause={}", e.getMessage());
        corruptKeys.add(currentKey);
      }
      if (finished) {
        upgradeDigest();
        // Also corrects the index after a failed read.
        index.markChanged(groupId);
        handler.accept(corruptKeys);
      } else {
        scheduleStep(this);
      }
    }

    /** A loaded group does this in its next commit. */
    private void upgradeDigest() {
      Runnable unlock =
          check.needsDigestUpgrade() ? context.groups().tryLockUnloaded(groupId) : null;
      if (unlock != null) {
        try {
          check.upgradeDigest();
        } catch (StorageException e) {
          LOG.warn("Cannot upgrade a digest: groupId={}, cause={}", groupId, e.getMessage());
        } finally {
          unlock.run();
        }
      }
    }

    private boolean verifyRecord(ByteString key, ByteString value) {
      currentKey = key;
      finished = stepBytes < STEP_BYTES;
      if (finished) {
        check.countRecord(key);
        if (!RecordStore.hasValidChecksum(key, value)) {
          corruptKeys.add(key);
        }
      }
      stepBytes += value.size();
      return finished;
    }
  }
}
