package app.dunhollow.db.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  private final EventLoopGroup group = new EventLoopGroup(1, Clock.SYSTEM);
  private final EventLoop loop = group.getLoop(0);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stopLoop() {
    group.stop();
  }

  @Test
  void backgroundTasksYieldToAllOthers() throws Exception {
    loop.execute(
        () -> {
          loop.executeInBackground(
              () -> {
                events.add("background 1");
                loop.execute(() -> events.add("task 2"));
              });
          loop.executeInBackground(() -> events.add("background 2"));
          loop.execute(() -> events.add("task 1"));
        });

    assertThat(takeEvents(4)).containsExactly("task 1", "background 1", "task 2", "background 2");
  }

  @Test
  void backgroundTasksGetAShareOfLongTurns() throws Exception {
    AtomicInteger turnCount = new AtomicInteger();
    loop.execute(
        () -> {
          for (int index = 0; index < 99; index++) {
            loop.executeInBackground(() -> {});
          }
          loop.executeInBackground(
              () -> events.add(turnCount.getAndSet(100) < 50 ? "shared" : "starved"));
          loop.schedule(
              0,
              new Runnable() {
                @Override
                public void run() {
                  if (turnCount.incrementAndGet() < 100) {
                    loop.schedule(0, this);
                    LockSupport.parkNanos(5_000_000);
                  }
                }
              });
        });

    assertThat(takeEvents(1)).containsExactly("shared");
  }

  /** A relay's turns of sending once filled as much time as its reads, so its socket overflowed. */
  @Test
  void taskAfterReadRunsOncePerReadHoweverSlowThatIs() throws Exception {
    Runnable sendingTurn =
        new Runnable() {
          private int runCount;

          @Override
          public void run() {
            events.add("send");
            if (++runCount < 3) {
              loop.executeAfterRead(this);
            }
          }
        };
    try (DatagramChannel socket = DatagramChannel.open()) {
      socket.configureBlocking(false);
      loop.executeAndWait(
          () -> {
            try {
              // An idle datagram socket is always writable, so each turn of the loop selects it.
              loop.registerSocket(
                  socket,
                  SelectionKey.OP_WRITE,
                  operations -> {
                    LockSupport.parkNanos(5_000_000);
                    events.add("read");
                    return 1;
                  });
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            loop.executeAfterRead(sendingTurn);
          });

      assertThat(takeEvents(5)).containsExactly("send", "read", "send", "read", "send");
    }
  }

  @Test
  void anotherThreadCanAdvanceOrCancelATimerOfASleepingLoop() throws Exception {
    MovableTimer moved = loop.schedule(3_600_000, () -> events.add("moved"));
    MovableTimer cancelled = loop.schedule(3_600_000, () -> events.add("cancelled"));
    loop.executeAndWait(() -> {});
    cancelled.cancel();

    assertThat(cancelled.trySetDelay(0)).isFalse();
    long startNanos = System.nanoTime();
    assertThat(moved.trySetDelay(20)).isTrue();

    assertThat(takeEvents(1)).containsExactly("moved");
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(20_000_000);
    assertThat(moved.trySetDelay(0)).isFalse();
  }

  @Test
  void runningTimerRepeatsItselfButNoOtherThreadDoes() throws Exception {
    CompletableFuture<MovableTimer> timer = new CompletableFuture<>();
    AtomicInteger runCount = new AtomicInteger();
    timer.complete(
        loop.schedule(
            0,
            () -> {
              boolean movedByOther =
                  CompletableFuture.supplyAsync(() -> timer.join().trySetDelay(0)).join();
              boolean repeated = runCount.incrementAndGet() < 2 && timer.join().trySetDelay(1);
              events.add(movedByOther + " " + repeated);
            }));

    assertThat(takeEvents(2)).containsExactly("false true", "false false");
  }

  @Test
  void continuesAfterAnErrorThatCannotBeLogged() throws Exception {
    loop.execute(
        () -> {
          throw new OutOfMemoryError() {
            @Override
            public String getMessage() {
              throw new OutOfMemoryError("The heap is still full");
            }
          };
        });
    loop.execute(() -> events.add("next"));

    assertThat(takeEvents(1)).containsExactly("next");
  }

  @Test
  void idleLoopUsesNoCpuTimeForOverASecondEvenAfterABurst() throws Exception {
    group.enableCoalescing();
    CompletableFuture<Long> threadId = new CompletableFuture<>();
    for (long endNanos = System.nanoTime() + 100_000_000; System.nanoTime() < endNanos; ) {
      loop.executeAndWait(() -> threadId.complete(Thread.currentThread().getId()));
    }
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long usedNanos = Long.MAX_VALUE;
    // The first period includes the end of the polling.
    for (int index = 0; index < 4 && usedNanos > 0; index++) {
      long startNanos = threads.getThreadCpuTime(threadId.get());
      assertThat(startNanos).isPositive();
      Thread.sleep(1_200);
      usedNanos = threads.getThreadCpuTime(threadId.get()) - startNanos;
    }

    assertThat(usedNanos).isZero();
  }

  @Test
  void stopRunsTheQueuedTasksAndClosesTheSockets() throws Exception {
    try (DatagramChannel socket = DatagramChannel.open()) {
      socket.configureBlocking(false);
      loop.execute(
          () -> {
            try {
              loop.registerSocket(socket, SelectionKey.OP_READ, operations -> 0);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });

      group.stop();

      assertThat(socket.isOpen()).isFalse();
    }
  }

  private List<String> takeEvents(int count) throws InterruptedException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(events.poll(20, TimeUnit.SECONDS));
    }
    return taken;
  }
}
