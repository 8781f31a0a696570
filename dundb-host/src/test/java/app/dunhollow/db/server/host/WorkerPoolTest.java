package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private static final long TIMEOUT_SECONDS = 60;

  private final WorkerPool pool = new WorkerPool(4, 1);

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void blockedTaskDoesNotStopTheNextOneAtAHighRate() throws InterruptedException {
    runTasksAtHighRate();
    Semaphore blocker = new Semaphore(0);
    CountDownLatch done = new CountDownLatch(1);

    pool.execute(blocker::acquireUninterruptibly);
    pool.execute(blocker::acquireUninterruptibly);
    pool.execute(done::countDown);

    assertThat(done.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    blocker.release(2);
  }

  @Test
  void errorsOfMoreTasksThanWorkersLeaveThePoolUsable() throws InterruptedException {
    for (int index = 0; index < 8; index++) {
      pool.execute(
          () -> {
            Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {});
            throw new OutOfMemoryError("Injected by the test");
          });
    }

    runTasksAtHighRate();
  }

  /** Lasts for several windows of the pool's rate measurement. */
  private void runTasksAtHighRate() throws InterruptedException {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(350);
    while (System.nanoTime() < endNanos) {
      CountDownLatch done = new CountDownLatch(1_000);
      IntStream.range(0, 1_000).forEach(index -> pool.execute(done::countDown));
      assertThat(done.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    }
  }
}
