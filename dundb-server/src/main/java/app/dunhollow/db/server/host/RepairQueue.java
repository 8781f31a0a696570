package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The groups that this host has to fetch from, or hand over to, other hosts. The transfers are
 * ordinary sync sessions. Confined to the maintenance executor.
 */
final class RepairQueue {
  /** Enough concurrent groups to hide round trips and to share fsyncs. */
  private static final int MAX_RUNNING_COUNT = 64;

  /** The limit falls to this while devices are waiting for this host or for a source. */
  private static final int MIN_RUNNING_LIMIT = 2;

  private static final long RETRY_DELAY_MILLIS = 3_000;

  /** Fetches the group from {@code source}, or hands it over if that is null. */
  private record Task(GroupId groupId, @Nullable MachineId source) {}

  private final MaintenanceContext context;
  private final Queue<Task> readyTasks = new ArrayDeque<>();

  /**
   * Retries, and the second sources of groups. Most are no longer required when their turn comes.
   */
  private final Queue<Task> fallbackTasks = new ArrayDeque<>();

  /** Every ready, running or postponed task, and the digest that its source announced. */
  private final Map<Task, ByteString> sourceDigests = new HashMap<>();

  /** The groups with a running task, and their other tasks that wait for its end. */
  private final Map<GroupId, List<Task>> runningGroups = new HashMap<>();

  private int runningLimit = MAX_RUNNING_COUNT;

  RepairQueue(MaintenanceContext context) {
    this.context = context;
  }

  /** Queues the groups of {@code page} whose digests differ from the stored ones. */
  void compareSummaries(MachineId source, SummaryPage page) {
    for (GroupSummary summary : page.getGroupsList()) {
      addTask(new Task(new GroupId(summary.getGroupId()), source), summary.getDigest());
    }
    if (page.getLast()) {
      context.policy().markCompared(source);
    }
    startTasks();
  }

  /** Queues {@code groupId} if it is stored here and this host does not own it. */
  void addHandover(GroupId groupId) {
    addTask(new Task(groupId, null), ByteString.EMPTY);
    startTasks();
  }

  private void addTask(Task task, ByteString sourceDigest) {
    if (isRequired(task, sourceDigest) && sourceDigests.put(task, sourceDigest) == null) {
      context.policy().addRepairTask(task.groupId());
      (isPreferred(task) ? readyTasks : fallbackTasks).add(task);
    }
  }

  /** Prefers the worst-ranked source, which spreads a refill and spares the group's upstream. */
  private boolean isPreferred(Task task) {
    List<MachineId> others =
        new ArrayList<>(context.policy().getHostList().selectHostIds(task.groupId()));
    others.remove(context.self());
    return task.source() == null || others.indexOf(task.source()) == others.size() - 1;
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

  private void startTasks() {
    while (runningGroups.size() < runningLimit && readyTasks.size() + fallbackTasks.size() > 0) {
      Task task = (readyTasks.isEmpty() ? fallbackTasks : readyTasks).remove();
      List<Task> waitingTasks = runningGroups.get(task.groupId());
      if (!isRequired(task, requireNonNull(sourceDigests.get(task)))) {
        removeTask(task);
      } else if (waitingTasks == null) {
        runningGroups.put(task.groupId(), new ArrayList<>());
        runTask(task);
      } else {
        waitingTasks.add(task);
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
              response ->
                  finishTask(
                      task,
                      response != null && response.getDone(),
                      response != null && response.getStatus().getUnderLoad()));
    } else {
      var unused =
          context
              .groups()
              .handOverGroup(groupId, () -> context.storage().eraseGroup(groupId))
              .whenCompleteAsync(
                  (done, failure) -> finishTask(task, failure == null && done, false),
                  context.executor());
    }
  }

  private void finishTask(Task task, boolean done, boolean sourceUnderLoad) {
    fallbackTasks.addAll(requireNonNull(runningGroups.remove(task.groupId())));
    runningLimit =
        sourceUnderLoad || context.underLoad().getAsBoolean()
            ? Math.max(MIN_RUNNING_LIMIT, runningLimit - 1)
            : Math.min(MAX_RUNNING_COUNT, runningLimit + 1);
    if (done) {
      removeTask(task);
    } else {
      postponeTask(task);
    }
    startTasks();
  }

  private void postponeTask(Task task) {
    context
        .executor()
        .schedule(
            RETRY_DELAY_MILLIS,
            () -> {
              fallbackTasks.add(task);
              startTasks();
            });
  }

  private void removeTask(Task task) {
    sourceDigests.remove(task);
    context.policy().removeRepairTask(task.groupId());
  }
}
