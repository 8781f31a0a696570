package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.fleetbench.socket.ShardLoop;
import java.util.concurrent.CompletableFuture;

/** Runs asynchronous tasks on a {@link ShardLoop}, a limited number at a time. */
final class TaskWindow {
  /** One task, which runs {@code onEnd} when it has succeeded. */
  interface Task {
    /** Returns the action that abandons the task after a timeout. */
    Runnable startTask(int index, Runnable onEnd);
  }

  private static final long TIMEOUT_MILLIS = 60_000;

  private final ShardLoop loop;
  private final int taskCount;
  private final Task task;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int startedCount;
  private int endedCount;

  private TaskWindow(ShardLoop loop, int taskCount, Task task) {
    this.loop = loop;
    this.taskCount = taskCount;
    this.task = task;
  }

  /** The result completes when {@code task} has ended or timed out for each index. */
  static CompletableFuture<Void> runTasks(
      ShardLoop loop, int taskCount, int concurrency, Task task) {
    TaskWindow window = new TaskWindow(loop, taskCount, task);
    for (int count = 0; count < concurrency; count++) {
      // One a turn, so that the first answers need not wait for the last start.
      loop.schedule(count, window::startNextTask);
    }
    return window.result;
  }

  private void startNextTask() {
    if (endedCount == taskCount) {
      result.complete(null);
    }
    if (startedCount == taskCount || result.isDone()) {
      return;
    }
    Cancellable[] timer = new Cancellable[1];
    Cancellable ending =
        Cancellable.forAction(
            () -> {
              timer[0].cancel();
              endedCount++;
              loop.execute(this::startNextTask);
            });
    try {
      Runnable abandon = task.startTask(startedCount++, ending::cancel);
      timer[0] =
          loop.schedule(
              TIMEOUT_MILLIS,
              () -> {
                abandon.run();
                ending.cancel();
              });
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }
}
