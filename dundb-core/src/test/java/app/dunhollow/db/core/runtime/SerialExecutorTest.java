package app.dunhollow.db.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SerialExecutorTest {
  private static final int ITERATION_COUNT = 5_000;
  private static final int THREAD_COUNT = 4;

  private int unsynchronizedCount;

  @Test
  void ownersAndTasksExcludeEachOther() throws InterruptedException {
    try (ThreadPoolScheduler scheduler = new ThreadPoolScheduler(THREAD_COUNT)) {
      SerialExecutor executor = new SerialExecutor(scheduler);
      CountDownLatch tasksDone = new CountDownLatch(THREAD_COUNT * ITERATION_COUNT);
      for (int thread = 0; thread < THREAD_COUNT; thread++) {
        new Thread(
                () -> {
                  for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
                    executor.callExclusively(() -> unsynchronizedCount++);
                    executor.execute(
                        () -> {
                          unsynchronizedCount++;
                          tasksDone.countDown();
                        });
                  }
                })
            .start();
      }

      assertThat(tasksDone.await(60, TimeUnit.SECONDS)).isTrue();
      assertThat(unsynchronizedCount).isEqualTo(2 * THREAD_COUNT * ITERATION_COUNT);
    }
  }

  @Test
  void timerThatIsCancelledWhileQueuedDoesNotRun() {
    VirtualScheduler scheduler = new VirtualScheduler();
    SerialExecutor executor = new SerialExecutor(scheduler);
    List<String> events = new ArrayList<>();
    executor.acquire();
    Cancellable timer = executor.schedule(1, () -> events.add("cancelled"));
    executor.schedule(2, () -> events.add("kept"));
    scheduler.advanceTime(10);
    assertThat(events).isEmpty();

    timer.cancel();
    executor.release();
    scheduler.advanceTime(10);

    assertThat(events).containsExactly("kept");
  }

  @Test
  void continuationOfASuspendedTaskPrecedesAllOtherTasksAndOwners() {
    VirtualScheduler scheduler = new VirtualScheduler();
    SerialExecutor executor = new SerialExecutor(scheduler);
    List<String> events = new ArrayList<>();
    executor.execute(executor::suspend);
    executor.execute(
        () -> {
          events.add("second");
          executor.suspend();
          executor.resume(() -> events.add("early continuation"));
        });
    executor.execute(() -> events.add("third"));
    scheduler.advanceTime(10);
    assertThat(events).isEmpty();
    assertThat(executor.tryAcquire()).isFalse();

    executor.resume(() -> events.add("continuation"));
    scheduler.advanceTime(10);

    assertThat(events).containsExactly("continuation", "second", "early continuation", "third");
    assertThat(executor.tryAcquire()).isTrue();
  }
}
