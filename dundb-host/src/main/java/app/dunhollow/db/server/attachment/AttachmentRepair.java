package app.dunhollow.db.server.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.attachment.AttachmentChannel;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.proto.AttachmentDigests;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the owners of each group hold the same attachments, and hands over those of a group that
 * this host no longer owns. An <b>audit</b> compares digests with one host; a <b>sync</b> offers
 * one group's entries until its digests agree. Both sides of a difference sync, so each only sends.
 * Its state is confined to its executor; the methods run on any thread.
 */
final class AttachmentRepair {
  static final long MAX_RETRY_MILLIS = 60_000;

  private static final long MIN_RETRY_MILLIS = 500;
  private static final long AUDIT_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(6);
  private static final long CALL_TIMEOUT_MILLIS = 60_000;
  private static final int GROUPS_PER_CALL = 256;
  private static final int MAX_RUNNING_COUNT = 4;

  /** A difference that this many syncs leave unchanged waits for the next audit. */
  private static final int MAX_FRUITLESS_COUNT = 5;

  /** Lets the host that received an upload move it first, so that the others take its object. */
  private static final long BUCKET_DELAY_MILLIS = 2 * MAX_RETRY_MILLIS;

  /** {@code peer} is null for the handover to all owners. */
  private record Key(GroupId groupId, @Nullable Endpoint peer) {}

  private static final class Task {
    /** Whether the peer already knows of the difference. */
    boolean announced;

    boolean requestedAgain;
    int failureCount;
    int fruitlessCount;
    long digest;
  }

  private final AttachmentService service;
  private final SerialExecutor executor;
  private final Map<Key, Task> tasks = new ConcurrentHashMap<>();
  private final Deque<Key> dueKeys = new ArrayDeque<>();

  /** The hosts with a running audit, and whether another must follow it. */
  private final Map<MachineId, Boolean> audits = new ConcurrentHashMap<>();

  private final Map<GroupId, Cancellable> bucketUpdates = new ConcurrentHashMap<>();
  private final Set<GroupId> urgentBucketUpdates = new HashSet<>();
  private final AtomicInteger scanCount = new AtomicInteger();
  private final LongAdder damageCount = new LongAdder();
  private int runningCount;

  AttachmentRepair(AttachmentService service, SerialExecutor executor) {
    this.service = service;
    this.executor = executor;
  }

  int getPendingCount() {
    return tasks.size() + audits.size() + scanCount.get();
  }

  int getBucketWorkCount() {
    return bucketUpdates.size();
  }

  long getDamageCount() {
    return damageCount.sum();
  }

  void startAudits() {
    requestFullAudit();
    executor.schedule(AUDIT_INTERVAL_MILLIS, this::startAudits);
  }

  /** Audits every host, and finds the groups to hand over. */
  void requestFullAudit() {
    scanCount.incrementAndGet();
    executor.execute(
        () -> {
          try {
            Set<MachineId> peers = new TreeSet<>();
            for (GroupId groupId : service.getDisk().listGroups()) {
              if (isOwner(service.getSelf(), groupId)) {
                peers.addAll(getHostList().selectHostIds(groupId));
              } else {
                addTask(new Key(groupId, null), true);
              }
              service.reviewGroup(groupId);
            }
            peers.remove(service.getSelf());
            peers.forEach(this::startAudit);
          } finally {
            scanCount.decrementAndGet();
          }
        });
  }

  void requestAudit(MachineId peer) {
    executor.execute(() -> startAudit(peer));
  }

  void requestSync(GroupId groupId, Endpoint peer) {
    executor.execute(() -> addTask(new Key(groupId, peer), false));
  }

  /** The other owners find this host's digest different, and send the damaged segments. */
  void handleDamage(GroupId groupId) {
    damageCount.increment();
    for (Endpoint owner : getHostList().selectHosts(groupId)) {
      if (!owner.id().equals(service.getSelf())) {
        requestSync(groupId, owner);
      }
    }
  }

  /**
   * Sends the attachments of each group to those of its present hosts that belong to another fleet.
   * It reads the records of one group at a time.
   */
  void syncWithRecordedHosts(Iterator<GroupId> groupIds) {
    if (!groupIds.hasNext()) {
      return;
    }
    GroupId groupId = groupIds.next();
    service
        .getGroups()
        .checkAccess(
            groupId,
            service.getSelf(),
            false,
            access -> {
              access.hosts().stream()
                  .filter(host -> !getHostList().containsHost(host.id()))
                  .forEach(host -> requestSync(groupId, host));
              executor.execute(() -> syncWithRecordedHosts(groupIds));
            });
  }

  /** Schedules {@link HostedAttachments#updateBucket}, until it leaves no work. */
  void requestBucketUpdate(GroupId groupId, boolean urgent) {
    executor.execute(
        () -> {
          if (urgent ? urgentBucketUpdates.add(groupId) : !bucketUpdates.containsKey(groupId)) {
            scheduleBucketUpdate(groupId, urgent ? 0 : BUCKET_DELAY_MILLIS);
          }
        });
  }

  /** Answers with the groups of {@code request} whose digests differ here. */
  void answerDigests(PeerStream stream, AttachmentDigests request) {
    executor.execute(
        () -> {
          try {
            AttachmentDigests.Builder reply = AttachmentDigests.newBuilder();
            for (int index = 0; index < request.getGroupIdsCount(); index++) {
              GroupId groupId = new GroupId(request.getGroupIds(index));
              if (computeDigest(groupId) != request.getDigests(index)) {
                reply.addGroupIds(groupId.bytes());
                Endpoint caller = findOwner(stream.getPeer(), groupId);
                if (!request.getRepeated() && caller != null) {
                  addTask(new Key(groupId, caller), true);
                }
              }
            }
            stream.sendMessage(
                AttachmentMessage.newBuilder().setDigests(reply).build().toByteString());
          } finally {
            stream.close();
          }
        });
  }

  private void startAudit(MachineId peer) {
    if (audits.containsKey(peer)) {
      audits.put(peer, true);
      return;
    }
    List<GroupId> groupIds = service.getDisk().listGroups();
    groupIds.removeIf(groupId -> !isOwner(peer, groupId) || !isOwner(service.getSelf(), groupId));
    if (!groupIds.isEmpty()) {
      audits.put(peer, false);
      continueAudit(peer, groupIds, 0);
    }
  }

  private void continueAudit(MachineId peer, List<GroupId> groupIds, int failureCount) {
    if (failureCount > 0) {
      // The host list can have changed since the start.
      groupIds.removeIf(groupId -> !isOwner(service.getSelf(), groupId));
    }
    Endpoint endpoint = groupIds.isEmpty() ? null : findOwner(peer, groupIds.get(0));
    // An unreachable host is audited when it returns, and a new list causes an audit too.
    if (endpoint == null || !service.getGroups().isReachable(peer)) {
      if (Boolean.TRUE.equals(audits.remove(peer))) {
        startAudit(peer);
      }
      return;
    }
    List<GroupId> batch = groupIds.subList(0, Math.min(groupIds.size(), GROUPS_PER_CALL));
    compareDigests(
        endpoint,
        batch,
        false,
        different -> {
          if (different == null) {
            executor.schedule(
                computeDelayMillis(failureCount),
                () -> continueAudit(peer, groupIds, failureCount + 1));
          } else {
            different.forEach(groupId -> addTask(new Key(groupId, endpoint), true));
            batch.clear();
            continueAudit(peer, groupIds, 0);
          }
        });
  }

  /** {@code callback} gets the groups that differ, or null after a failure. */
  private void compareDigests(
      Endpoint peer,
      List<GroupId> groupIds,
      boolean repeated,
      Consumer<@Nullable List<GroupId>> callback) {
    AttachmentDigests.Builder request = AttachmentDigests.newBuilder().setRepeated(repeated);
    groupIds.forEach(
        groupId -> request.addGroupIds(groupId.bytes()).addDigests(computeDigest(groupId)));
    CompletableFuture<@Nullable List<GroupId>> result = new CompletableFuture<>();
    AttachmentChannel channel =
        new AttachmentChannel(
            executor,
            new AttachmentChannel.Handler() {
              @Override
              public void handleMessage(AttachmentMessage message) {
                result.complete(
                    message.getDigests().getGroupIdsList().stream().map(GroupId::new).toList());
              }

              @Override
              public void handleFailure(String reason) {
                result.complete(null);
              }
            },
            CALL_TIMEOUT_MILLIS);
    var unused = result.thenAccept(different -> executor.execute(() -> callback.accept(different)));
    channel.openStream(
        service.getMachine().network(), peer, AttachmentMessage.newBuilder().setDigests(request));
  }

  private void addTask(Key key, boolean announced) {
    Task task = tasks.get(key);
    if (task != null) {
      task.requestedAgain = true;
      task.announced &= announced;
      task.fruitlessCount = 0;
      return;
    }
    task = new Task();
    task.announced = announced;
    tasks.put(key, task);
    queueTask(key);
  }

  private void queueTask(Key key) {
    dueKeys.add(key);
    startDueTasks();
  }

  private void startDueTasks() {
    while (runningCount < MAX_RUNNING_COUNT && !dueKeys.isEmpty()) {
      Key key = dueKeys.remove();
      Task task = requireNonNull(tasks.get(key));
      task.requestedAgain = false;
      runningCount++;
      Consumer<Boolean> finish = done -> executor.execute(() -> finishTask(key, task, done));
      Endpoint peer = key.peer();
      if (peer == null) {
        handOver(key.groupId(), finish);
      } else if (!getHostList().containsHost(peer.id())) {
        offerToOtherFleet(key.groupId(), peer, finish);
      } else if (!isOwner(service.getSelf(), key.groupId())) {
        // The owners compare no digests with an unlisted host, so this sync would never end.
        executor.execute(() -> addTask(new Key(key.groupId(), null), true));
        finish.accept(true);
      } else if (peer.equals(findOwner(peer.id(), key.groupId()))
          && service.getGroups().isReachable(peer.id())) {
        syncGroup(key.groupId(), peer, task, finish);
      } else {
        finish.accept(true);
      }
    }
  }

  private void finishTask(Key key, Task task, boolean done) {
    runningCount--;
    if (done && !task.requestedAgain) {
      tasks.remove(key);
    } else {
      executor.schedule(computeDelayMillis(task.failureCount++), () -> queueTask(key));
    }
    startDueTasks();
  }

  private void syncGroup(GroupId groupId, Endpoint peer, Task task, Consumer<Boolean> finish) {
    service.runInGroup(
        groupId,
        group ->
            group.offerAll(
                peer,
                delivered -> {
                  boolean receiving = !group.getServer().isIdle();
                  executor.execute(
                      () -> verifySync(groupId, peer, task, delivered && !receiving, finish));
                }),
        () -> finish.accept(false));
  }

  /** The task stays while the digests differ, so a host that is being refilled counts it too. */
  private void verifySync(
      GroupId groupId, Endpoint peer, Task task, boolean quiet, Consumer<Boolean> finish) {
    boolean announced = task.announced;
    task.announced = true;
    compareDigests(
        peer,
        List.of(groupId),
        announced,
        different -> {
          long digest = computeDigest(groupId);
          if (different == null) {
            task.announced &= announced;
          } else if (digest != task.digest) {
            task.failureCount = 0;
            task.fruitlessCount = 0;
          } else if (quiet) {
            task.fruitlessCount++;
          }
          task.digest = digest;
          finish.accept(
              different != null
                  && (different.isEmpty() || task.fruitlessCount >= MAX_FRUITLESS_COUNT));
        });
  }

  private void offerToOtherFleet(GroupId groupId, Endpoint peer, Consumer<Boolean> finish) {
    service
        .getGroups()
        .checkAccess(
            groupId,
            peer.id(),
            false,
            access -> {
              if (access.hosts().contains(peer)) {
                service.runInGroup(
                    groupId, group -> group.offerAll(peer, finish), () -> finish.accept(false));
              } else {
                finish.accept(true);
              }
            });
  }

  /** Erases the directory once every owner has all of it. The bucket's objects stay. */
  private void handOver(GroupId groupId, Consumer<Boolean> finish) {
    List<Endpoint> owners = getHostList().selectHosts(groupId);
    if (isOwner(service.getSelf(), groupId)) {
      finish.accept(true);
      return;
    }
    service.runInGroup(
        groupId,
        group -> {
          List<AttachmentEntry> offered = group.getIndex().listEntries();
          List<Boolean> results = new ArrayList<>();
          for (Endpoint owner : owners) {
            group.offerAll(
                owner,
                delivered -> {
                  results.add(delivered);
                  if (results.size() == owners.size()) {
                    service.runInGroup(
                        groupId,
                        loaded ->
                            finish.accept(
                                !results.contains(false)
                                    && eraseIfUnchanged(loaded, offered, owners)),
                        () -> finish.accept(false));
                  }
                });
          }
        },
        () -> finish.accept(false));
  }

  private boolean eraseIfUnchanged(
      HostedAttachments group, List<AttachmentEntry> offered, List<Endpoint> owners) {
    group.getServer().closeStreams(peer -> true);
    boolean unchanged =
        group.getIndex().listEntries().equals(offered)
            && owners.equals(getHostList().selectHosts(group.getGroupId()));
    if (unchanged) {
      group.getIndex().eraseAll();
    }
    return unchanged;
  }

  private void scheduleBucketUpdate(GroupId groupId, long delayMillis) {
    Cancellable previous =
        bucketUpdates.put(
            groupId, executor.schedule(delayMillis, () -> updateBucket(groupId, delayMillis)));
    if (previous != null) {
      previous.cancel();
    }
  }

  private void updateBucket(GroupId groupId, long previousDelayMillis) {
    urgentBucketUpdates.add(groupId);
    Consumer<Boolean> finish =
        done ->
            executor.execute(
                () -> {
                  urgentBucketUpdates.remove(groupId);
                  if (done) {
                    bucketUpdates.remove(groupId);
                  } else {
                    scheduleBucketUpdate(
                        groupId,
                        Math.min(MAX_RETRY_MILLIS, 2 * previousDelayMillis + MIN_RETRY_MILLIS));
                  }
                });
    service.runInGroup(
        groupId,
        group -> group.updateBucket(() -> finish.accept(!group.hasBucketWork())),
        () -> finish.accept(false));
  }

  private long computeDigest(GroupId groupId) {
    try {
      return HostedAttachments.computeDigest(service.readIndex(groupId));
    } catch (StorageException e) {
      // It differs, so that the sync reports the failure and tries again.
      return -1;
    }
  }

  private @Nullable Endpoint findOwner(MachineId host, GroupId groupId) {
    return getHostList().selectHosts(groupId).stream()
        .filter(owner -> owner.id().equals(host))
        .findFirst()
        .orElse(null);
  }

  private boolean isOwner(MachineId host, GroupId groupId) {
    return getHostList().selectHostIds(groupId).contains(host);
  }

  private HostList getHostList() {
    return service.getGroups().getHostList();
  }

  private static long computeDelayMillis(int failureCount) {
    return Math.min(MAX_RETRY_MILLIS, MIN_RETRY_MILLIS << Math.min(failureCount, Byte.SIZE));
  }
}
