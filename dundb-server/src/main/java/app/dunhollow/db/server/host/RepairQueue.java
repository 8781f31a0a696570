package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this host has to fetch from, or hand over to, other hosts. The transfers are
 * ordinary sync sessions. Confined to the maintenance executor, except where noted.
 */
final class RepairQueue {
  /** Enough concurrent groups to hide round trips and to share fsyncs. */
  private static final int MAX_RUNNING_COUNT = 64;

  /** The limit while devices are waiting for this host. */
  private static final int MAX_RUNNING_COUNT_UNDER_LOAD = 2;

  private static final long RETRY_DELAY_MILLIS = 3_000;

  /** Fetches the group from {@code source}, or hands it over if that is null. */
  private record Task(GroupId groupId, @Nullable MachineId source) {}

  private final MaintenanceContext context;
  private final Queue<Task> readyTasks = new ArrayDeque<>();

  /** Every ready, running or postponed task, and the digest that its source announced. */
  private final Map<Task, ByteString> sourceDigests = new HashMap<>();

  private final Map<GroupId, Integer> taskCounts = new ConcurrentHashMap<>();
  private final Set<GroupId> runningGroups = new HashSet<>();

  RepairQueue(MaintenanceContext context) {
    this.context = context;
  }

  /** Any thread. */
  int getPendingGroupCount() {
    return taskCounts.size();
  }

  /** Queues the groups of {@code page} whose digests differ from the stored ones. */
  void compareSummaries(MachineId source, SummaryPage page) {
    for (GroupSummary summary : page.getGroupsList()) {
      addTask(new Task(new GroupId(summary.getGroupId()), source), summary.getDigest());
    }
  }

  /** Queues {@code groupId} if it is stored here and this host does not own it. */
  void addHandover(GroupId groupId) {
    addTask(new Task(groupId, null), ByteString.EMPTY);
  }

  private void addTask(Task task, ByteString sourceDigest) {
    if (isRequired(task, sourceDigest) && sourceDigests.put(task, sourceDigest) == null) {
      taskCounts.merge(task.groupId(), 1, Integer::sum);
      queueTask(task);
    }
  }

  private boolean isRequired(Task task, ByteString sourceDigest) {
    MachineId source = task.source();
    if (source == null) {
      return !context.policy().isOwner(context.self(), task.groupId())
          && context.storage().findDigest(task.groupId()) != null;
    }
    // A source that becomes reachable again sends all of its summaries again.
    return !sourceDigest.equals(context.storage().findDigest(task.groupId()))
        && context.peers().isReachable(source)
        && context
            .policy()
            .getHostList()
            .selectHostIds(task.groupId())
            .containsAll(List.of(context.self(), source));
  }

  private void queueTask(Task task) {
    readyTasks.add(task);
    startTasks();
  }

  private void startTasks() {
    int limit =
        context.underLoad().getAsBoolean() ? MAX_RUNNING_COUNT_UNDER_LOAD : MAX_RUNNING_COUNT;
    while (runningGroups.size() < limit && !readyTasks.isEmpty()) {
      Task task = readyTasks.remove();
      if (!isRequired(task, requireNonNull(sourceDigests.get(task)))) {
        removeTask(task);
      } else if (runningGroups.add(task.groupId())) {
        runTask(task);
      } else {
        postponeTask(task);
      }
    }
  }

  private void runTask(Task task) {
    GroupId groupId = task.groupId();
    if (task.source() != null) {
      context
          .peers()
          .callPeer(
              task.source(),
              FleetRequest.newBuilder().setSyncGroupId(groupId.bytes()),
              response -> finishTask(task, response != null && response.getDone()));
    } else {
      var unused =
          context
              .groups()
              .handOverGroup(groupId, () -> context.storage().eraseGroup(groupId))
              .whenCompleteAsync(
                  (done, failure) -> finishTask(task, failure == null && done), context.executor());
    }
  }

  private void finishTask(Task task, boolean done) {
    runningGroups.remove(task.groupId());
    if (done) {
      removeTask(task);
    } else {
      postponeTask(task);
    }
    startTasks();
  }

  private void postponeTask(Task task) {
    context.executor().schedule(RETRY_DELAY_MILLIS, () -> queueTask(task));
  }

  private void removeTask(Task task) {
    sourceDigests.remove(task);
    taskCounts.computeIfPresent(task.groupId(), (id, count) -> count == 1 ? null : count - 1);
  }
}
