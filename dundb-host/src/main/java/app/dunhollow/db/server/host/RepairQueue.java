package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.server.proto.CopyRequest;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups that this host has to fetch from, or hand over to, other hosts. Groups that it lacks
 * entirely are copied in batches, and so are missed last entries; all other transfers are sessions.
 * All yield while devices are waiting for this host or for a source. Confined to the maintenance
 * executor.
 */
final class RepairQueue {
  /** Enough concurrent groups to hide round trips and to share fsyncs. */
  private static final int MAX_SESSION_COUNT = 64;

  private static final int MIN_SESSION_LIMIT = 2;

  /** One batch is stored while the next is read. */
  private static final int MAX_TAIL_BATCH_COUNT = 2;

  /**
   * Under load, a slot stays unused this long after each transfer, so even a single core is shared.
   */
  private static final long YIELD_MILLIS = 25;

  private static final long RETRY_DELAY_MILLIS = 3_000;

  /** Differs from every digest, so its group is synced in a session. */
  private static final ByteString UNREADABLE_DIGEST = ByteString.copyFromUtf8("unreadable");

  private static final Logger LOG = LoggerFactory.getLogger(RepairQueue.class);

  /** Fetches the group from {@code source}, or hands it over if that is null. */
  private record Task(GroupId groupId, @Nullable MachineId source) {}

  private final MaintenanceContext context;
  private final GroupCopier copier;
  private final TailFetcher tailFetcher;
  private final Deque<Task> sessionTasks = new ArrayDeque<>();

  /** By source, in the order of their turns. No queue is empty. */
  private final Map<MachineId, Deque<Task>> copyTasks = new LinkedHashMap<>();

  /** Like {@link #copyTasks}, for the stored groups that may lack only their last entries. */
  private final Map<MachineId, Deque<Task>> tailTasks = new LinkedHashMap<>();

  private int tailBatchCount;

  /** Every queued, running or postponed task, and the digest that its source announced. */
  private final Map<Task, ByteString> sourceDigests = new HashMap<>();

  /** The groups with a running task, and their other tasks that wait for its end. */
  private final Map<GroupId, List<Task>> runningGroups = new HashMap<>();

  /** See {@link FleetPolicy#countBackgroundRepair}. */
  private final Set<Task> backgroundTasks = new HashSet<>();

  /** The tasks whose copy was empty or was not stored. */
  private final Set<Task> sessionOnlyTasks = new HashSet<>();

  /** The groups for which a device has waited, until their last task ends. */
  private final Set<GroupId> urgentGroups = new HashSet<>();

  private int handoverCount;
  private int sessionCount;
  private final int minSessionLimit;
  private double sessionLimit;
  private final BatchWindow batchWindow;

  /** Includes the batches that only await their flush. */
  private int batchCount;

  RepairQueue(MaintenanceContext context, GroupCopier copier, int coreCount) {
    // A session mostly waits for round trips and fsyncs.
    minSessionLimit = Math.max(MIN_SESSION_LIMIT, Math.min(MAX_SESSION_COUNT, coreCount));
    sessionLimit = minSessionLimit;
    batchWindow = new BatchWindow(coreCount);
    this.context = context;
    this.copier = copier;
    tailFetcher = new TailFetcher(context);
  }

  /**
   * Queues {@code groupId} unless it is stored with {@code sourceDigest}, and returns whether it
   * has to be fetched. The caller then calls {@link #startTasks}.
   */
  boolean addFetch(GroupId groupId, MachineId source, ByteString sourceDigest) {
    return addTask(new Task(groupId, source), sourceDigest);
  }

  /** Like {@link #addFetch}, for a {@code source} that probably only lags behind this host. */
  boolean addBackgroundFetch(GroupId groupId, MachineId source, ByteString sourceDigest) {
    Task task = new Task(groupId, source);
    boolean known = sourceDigests.containsKey(task) && !backgroundTasks.contains(task);
    if (known || findDigest(task) == null) {
      return addTask(task, sourceDigest);
    }
    boolean required = isRequired(task, sourceDigest);
    if (required && sourceDigests.put(task, sourceDigest) == null) {
      backgroundTasks.add(task);
      context.policy().countBackgroundRepair(1);
      queueTask(task);
    }
    return required;
  }

  /** Queues {@code groupId} if it is stored here and this host does not own it. */
  void addHandover(GroupId groupId) {
    addTask(new Task(groupId, null), ByteString.EMPTY);
    startTasks();
  }

  /**
   * Makes the fetches of {@code groupId} the next ones. The caller then calls {@link #startTasks}.
   */
  void prioritizeGroup(GroupId groupId) {
    if (context.policy().isAwaitingRepair(groupId) && urgentGroups.add(groupId)) {
      // A task's earlier position in its queue is skipped once the task is gone.
      listFetches(groupId).forEach(this::queueTask);
    }
  }

  /** Returns whether a batch has failed to repair {@code groupId}, or cannot. */
  boolean needsSession(GroupId groupId) {
    return listFetches(groupId).stream().anyMatch(this::isSessionOnly);
  }

  private List<Task> listFetches(GroupId groupId) {
    return context.policy().getHostList().selectHostIds(groupId).stream()
        .map(owner -> new Task(groupId, owner))
        .filter(sourceDigests::containsKey)
        .toList();
  }

  int getHandoverCount() {
    return handoverCount;
  }

  /** Queues {@code groupId} for each other owner, whatever their digests. */
  void addFetches(GroupId groupId) {
    for (MachineId owner : context.policy().getHostList().selectHostIds(groupId)) {
      if (!owner.equals(context.self())) {
        addTask(new Task(groupId, owner), ByteString.EMPTY);
      }
    }
    startTasks();
  }

  /** Returns whether {@code task} is required. */
  private boolean addTask(Task task, ByteString sourceDigest) {
    boolean required = isRequired(task, sourceDigest);
    if (required && backgroundTasks.remove(task)) {
      context.policy().addRepairTask(task.groupId());
      context.policy().countBackgroundRepair(-1);
    }
    if (required && sourceDigests.put(task, sourceDigest) == null) {
      context.policy().addRepairTask(task.groupId());
      handoverCount += task.source() == null ? 1 : 0;
      queueTask(task);
    }
    return required;
  }

  private boolean isRequired(Task task, ByteString sourceDigest) {
    MachineId source = task.source();
    if (source == null) {
      return !context.policy().isOwner(context.self(), task.groupId()) && findDigest(task) != null;
    }
    // A source that becomes reachable again sends all of its summaries again.
    return !sourceDigest.equals(findDigest(task))
        && context.peers().isReachable(source)
        && !context.policy().getOrders().isDeleted(task.groupId())
        && listOwners(task).containsAll(List.of(context.self(), source));
  }

  /** Does not throw, because a task that has left its queue would stay pending forever. */
  private @Nullable ByteString findDigest(Task task) {
    try {
      return context.storage().findDigest(task.groupId());
    } catch (StorageException e) {
      LOG.warn("Cannot read a digest: groupId={}, cause={}", task.groupId(), e.getMessage());
      return UNREADABLE_DIGEST;
    }
  }

  private List<MachineId> listOwners(Task task) {
    return context.policy().getHostList().selectHostIds(task.groupId());
  }

  private void queueTask(Task task) {
    Deque<Task> queue = selectQueue(task);
    if (urgentGroups.contains(task.groupId())
        || context.groups().getLoadedGroupIds().contains(task.groupId())) {
      // Devices may be waiting for its entries.
      queue.addFirst(task);
    } else {
      queue.addLast(task);
    }
  }

  /** The caller must add a task to the result. */
  private Deque<Task> selectQueue(Task task) {
    MachineId source = task.source();
    if (source != null && !sessionOnlyTasks.contains(task) && findDigest(task) == null) {
      return copyTasks.computeIfAbsent(source, unused -> new ArrayDeque<>());
    }
    return source == null || isSessionOnly(task)
        ? sessionTasks
        : tailTasks.computeIfAbsent(source, unused -> new ArrayDeque<>());
  }

  private boolean isSessionOnly(Task task) {
    return sessionOnlyTasks.contains(task)
        || ByteString.EMPTY.equals(sourceDigests.get(task))
        || !tailFetcher.canFetchFrom(requireNonNull(task.source()));
  }

  void startTasks() {
    while (tailBatchCount < MAX_TAIL_BATCH_COUNT && !tailTasks.isEmpty()) {
      startTailBatch(tailTasks.keySet().iterator().next());
    }
    while (batchWindow.hasFreeSlot() && !copier.isBacklogFull() && !copyTasks.isEmpty()) {
      startBatch(copyTasks.keySet().iterator().next());
    }
    while (sessionCount < sessionLimit && !sessionTasks.isEmpty()) {
      Task task = sessionTasks.remove();
      if (tryMarkRunning(task)) {
        startSession(task);
      }
    }
    context.storage().setImporting(batchCount > 0);
    if (sourceDigests.isEmpty()) {
      // The next repair can meet a different load.
      sessionLimit = minSessionLimit;
      batchWindow.resetLimits();
    }
  }

  private boolean tryMarkRunning(Task task) {
    if (removeUnlessRequired(task)) {
      return false;
    }
    List<Task> waitingTasks = runningGroups.putIfAbsent(task.groupId(), new ArrayList<>());
    if (waitingTasks != null) {
      waitingTasks.add(task);
    }
    return waitingTasks == null;
  }

  /**
   * Marks the next tasks of {@code source} as running, and moves it to the end of {@code queues}.
   */
  private List<Task> takeBatch(Map<MachineId, Deque<Task>> queues, MachineId source, int maxSize) {
    Deque<Task> queue = requireNonNull(queues.remove(source));
    List<Task> batch = new ArrayList<>();
    while (batch.size() < maxSize && !queue.isEmpty()) {
      Task task = queue.remove();
      if (tryMarkRunning(task)) {
        batch.add(task);
      }
    }
    if (!queue.isEmpty()) {
      queues.put(source, queue);
    }
    return batch;
  }

  private void startTailBatch(MachineId source) {
    Map<GroupId, ByteString> announced = new LinkedHashMap<>();
    for (Task task : takeBatch(tailTasks, source, TailFetcher.MAX_GROUP_COUNT)) {
      announced.put(task.groupId(), requireNonNull(sourceDigests.get(task)));
    }
    if (announced.isEmpty()) {
      return;
    }
    tailBatchCount++;
    HostEpoch epoch = context.policy().getEpoch();
    var unused =
        tailFetcher
            .fetchTails(source, announced)
            .thenAcceptAsync(
                outcomes -> {
                  scheduleRelease(context.underLoad().getAsBoolean(), () -> tailBatchCount--);
                  announced.forEach(
                      (groupId, digest) ->
                          finishTail(
                              new Task(groupId, source),
                              digest,
                              requireNonNull(outcomes.get(groupId)),
                              epoch));
                  startTasks();
                },
                context.executor());
  }

  private void finishTail(
      Task task, ByteString announcedDigest, TailFetcher.Outcome outcome, HostEpoch epoch) {
    if (outcome == TailFetcher.Outcome.UNANSWERED) {
      postponeTask(task);
    } else if (outcome == TailFetcher.Outcome.FETCHED
        && announcedDigest.equals(sourceDigests.get(task))) {
      epoch.markFetched(task.groupId(), requireNonNull(task.source()));
      removeTask(task);
    } else if (!removeUnlessRequired(task)) {
      // After a later summary, the next tail will do.
      if (outcome == TailFetcher.Outcome.NEEDS_SESSION) {
        sessionOnlyTasks.add(task);
      }
      queueTask(task);
    }
    releaseGroup(task.groupId());
  }

  private void startBatch(MachineId source) {
    List<Task> batch = takeBatch(copyTasks, source, batchWindow.getBatchSize());
    if (batch.isEmpty()) {
      return;
    }
    batchCount++;
    long batchNumber = batchWindow.acquireSlot();
    CopyRequest.Builder request = CopyRequest.newBuilder();
    batch.forEach(task -> request.addGroupIds(task.groupId().bytes()));
    context
        .peers()
        .callPeer(
            source,
            FleetRequest.newBuilder().setCopy(request),
            response ->
                batchWindow.queueValidation(
                    () ->
                        storeBatch(
                            source,
                            batch,
                            batchNumber,
                            requireNonNullElse(response, FleetResponse.getDefaultInstance()))));
  }

  private void storeBatch(
      MachineId source, List<Task> batch, long batchNumber, FleetResponse response) {
    // The callbacks must not keep the response in memory until the flush.
    int copyCount = response.getCopiesCount();
    boolean sourceUnderLoad = response.getStatus().getUnderLoad();
    Runnable releaseSlot =
        () -> {
          boolean underLoad = sourceUnderLoad || context.underLoad().getAsBoolean();
          batchWindow.recordBatch(batchNumber, copyCount, underLoad);
          scheduleRelease(underLoad, batchWindow::releaseSlot);
        };
    var unused =
        copier
            .storeCopies(
                source,
                batch.stream().map(Task::groupId).toList(),
                response.getCopiesList(),
                () -> context.executor().execute(releaseSlot))
            .whenCompleteAsync(
                (result, failure) -> finishBatch(batch, failure == null ? copyCount : 0),
                context.executor());
  }

  private void scheduleRelease(boolean underLoad, Runnable releaseSlot) {
    context
        .executor()
        .schedule(
            underLoad ? YIELD_MILLIS : 0,
            () -> {
              releaseSlot.run();
              startTasks();
            });
  }

  private void finishBatch(List<Task> batch, int copyCount) {
    batchCount--;
    for (int index = 0; index < batch.size(); index++) {
      Task task = batch.get(index);
      if (copyCount == 0) {
        postponeTask(task);
      } else if (index >= copyCount) {
        queueTask(task);
      } else if (!removeUnlessRequired(task)) {
        // A stored copy differs from its summary only if the group is in use, so a tail will do.
        if (findDigest(task) == null) {
          sessionOnlyTasks.add(task);
        }
        queueTask(task);
      }
      releaseGroup(task.groupId());
    }
    startTasks();
  }

  private void startSession(Task task) {
    sessionCount++;
    GroupId groupId = task.groupId();
    MachineId source = task.source();
    if (source != null) {
      HostEpoch epoch = context.policy().getEpoch();
      ByteString announcedDigest = sourceDigests.get(task);
      context
          .peers()
          .callPeer(
              source,
              FleetRequest.newBuilder().setSyncGroupId(groupId.bytes()),
              response -> {
                boolean done = response != null && response.getDone();
                if (done) {
                  epoch.markFetched(groupId, source);
                }
                // A summary that has arrived meanwhile may name entries that the session missed.
                boolean superseded =
                    !Objects.equals(announcedDigest, sourceDigests.get(task))
                        && !removeUnlessRequired(task);
                finishSession(task, done && !superseded, isUnderLoad(response));
              });
    } else {
      var unused =
          context
              .groups()
              .handOverGroup(groupId, () -> context.storage().eraseGroup(groupId))
              .whenCompleteAsync(
                  (done, failure) ->
                      finishSession(
                          task,
                          failure == null && done,
                          context.underLoad().getAsBoolean()
                              || context.peers().isAnyPeerUnderLoad()),
                  context.executor());
    }
  }

  private void finishSession(Task task, boolean done, boolean underLoad) {
    scheduleRelease(underLoad, () -> sessionCount--);
    sessionLimit =
        underLoad
            ? Math.max(minSessionLimit, sessionLimit - 1)
            : Math.min(MAX_SESSION_COUNT, sessionLimit + 1 / sessionLimit);
    if (done) {

      removeTask(task);
      listOwners(task).forEach(owner -> removeUnlessRequired(new Task(task.groupId(), owner)));
    } else {
      postponeTask(task);
    }
    releaseGroup(task.groupId());
    startTasks();
  }

  private boolean isUnderLoad(@Nullable FleetResponse sourceResponse) {
    return context.underLoad().getAsBoolean()
        || (sourceResponse != null && sourceResponse.getStatus().getUnderLoad());
  }

  private void releaseGroup(GroupId groupId) {
    for (Task task : requireNonNull(runningGroups.remove(groupId))) {
      if (!removeUnlessRequired(task)) {
        queueTask(task);
      }
    }
  }

  private void postponeTask(Task task) {
    context
        .executor()
        .schedule(
            RETRY_DELAY_MILLIS,
            () -> {
              queueTask(task);
              startTasks();
            });
  }

  /** Returns whether {@code task} is gone. A queue can still hold a task that is gone. */
  private boolean removeUnlessRequired(Task task) {
    ByteString sourceDigest = sourceDigests.get(task);
    boolean required = sourceDigest != null && isRequired(task, sourceDigest);
    if (required) {
      return false;
    }
    // A task also ends when its source becomes unreachable, which fetches nothing.
    if (sourceDigest != null && task.source() != null && sourceDigest.equals(findDigest(task))) {
      context.policy().getEpoch().markFetched(task.groupId(), task.source());
    }
    removeTask(task);
    return true;
  }

  private void removeTask(Task task) {
    sessionOnlyTasks.remove(task);
    if (backgroundTasks.remove(task)) {
      sourceDigests.remove(task);
      context.policy().countBackgroundRepair(-1);
    } else if (sourceDigests.remove(task) != null) {
      context.policy().removeRepairTask(task.groupId());
      handoverCount -= task.source() == null ? 1 : 0;
      if (!context.policy().isAwaitingRepair(task.groupId())) {
        urgentGroups.remove(task.groupId());
      }
    }
  }
}
