package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Scheduler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Whether a new device receives every write of its group that was confirmed as replicated. */
enum WriteCheck {
  COMPLETE,
  /** A write arrived after the join. That is correct: the donor need not be among the majority. */
  LATE,
  /** A write did not arrive within the timeout. */
  MISSING,
  JOIN_FAILED;

  private static final long POLL_INTERVAL_MILLIS = 1_000;

  /**
   * Polls the {@code state} of a device that has just joined, because a received write changes no
   * status.
   *
   * @param expectedCounts the latest replicated write of each author
   */
  static CompletableFuture<WriteCheck> awaitWrites(
      LoadState state,
      Map<MachineId, Long> expectedCounts,
      Scheduler scheduler,
      long timeoutMillis) {
    if (expectedCounts.entrySet().stream()
        .allMatch(write -> state.getWriteCount(write.getKey()) >= write.getValue())) {
      return CompletableFuture.completedFuture(COMPLETE);
    }
    if (timeoutMillis < POLL_INTERVAL_MILLIS) {
      return CompletableFuture.completedFuture(MISSING);
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    scheduler.schedule(POLL_INTERVAL_MILLIS, () -> delay.complete(null));
    return delay
        .thenCompose(
            unused ->
                awaitWrites(state, expectedCounts, scheduler, timeoutMillis - POLL_INTERVAL_MILLIS))
        .thenApply(result -> result == COMPLETE ? LATE : result);
  }
}
