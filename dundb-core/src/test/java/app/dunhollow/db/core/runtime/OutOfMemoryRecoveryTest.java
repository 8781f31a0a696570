package app.dunhollow.db.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OutOfMemoryRecoveryTest {
  @Test
  void errorOfATimerRunsTheActionUntilItSucceeds() throws InterruptedException {
    CountDownLatch remainingRuns = new CountDownLatch(2);
    Cancellable registration =
        OutOfMemoryRecovery.addAction(
            () -> {
              remainingRuns.countDown();
              if (remainingRuns.getCount() > 0) {
                throw new OutOfMemoryError("injected");
              }
            });
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(1)) {
      scheduler.schedule(
          0,
          () -> {
            throw new OutOfMemoryError("injected");
          });

      assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      registration.cancel();
    }
  }
}
