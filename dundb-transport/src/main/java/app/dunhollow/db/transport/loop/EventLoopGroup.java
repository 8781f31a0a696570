package app.dunhollow.db.transport.loop;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of a process. As a scheduler, it runs each task and timer on the caller's loop if
 * it has one, which wakes no thread. Thread-safe.
 */
public final class EventLoopGroup implements Scheduler, Iterable<EventLoop> {
  /** One packet to each of this many sockets occupies a loop for about 5 ms. */
  static final int MAX_CONSECUTIVE_SOCKETS = 256;

  /** At a higher rate, sockets would wait for each other's setup. */
  private static final int MAX_SOCKETS_PER_SECOND = 128;

  /** Other threads share one loop up to this backlog, so that a fan-out wakes one thread once. */
  private static final int MAX_PENDING_TASKS = 64;

  /** About a millisecond of handshakes, which justifies waking another loop. */
  private static final int MAX_PENDING_BACKGROUND_TASKS = 4;

  /** Exceeds the longest task. A loop that takes longer is left to end by itself. */
  private static final long STOP_TIMEOUT_MILLIS = 5_000;

  private final List<EventLoop> loops = new ArrayList<>();
  private final RateThreshold socketRate;
  private final AtomicInteger overflowCount = new AtomicInteger();

  /** The tasks that a thread has submitted within {@link #runBatch}. */
  @SuppressWarnings("ThreadLocalUsage") // A process has one group, and a value lasts one batch.
  private final ThreadLocal<@Nullable Queue<Runnable>> batches = new ThreadLocal<>();

  private volatile int sharedIndex;
  private volatile boolean coalescing;
  private int socketLoopIndex;
  private int socketCount;

  public EventLoopGroup(int loopCount, Clock clock) {
    socketRate = new RateThreshold(clock, MAX_SOCKETS_PER_SECOND);
    for (int index = 0; index < loopCount; index++) {
      loops.add(new EventLoop(this, index));
    }
    // The first loop takes the work of any that cannot start later.
    loops.get(0).start();
  }

  public int getLoopCount() {
    return loops.size();
  }

  public EventLoop getLoop(int index) {
    return loops.get(index);
  }

  @Override
  public Iterator<EventLoop> iterator() {
    return Collections.unmodifiableList(loops).iterator();
  }

  /** For a server: lets a busy loop delay each event by up to a millisecond, to save wake-ups. */
  public void enableCoalescing() {
    coalescing = true;
  }

  /**
   * Returns the loop of a new socket. Sockets that open at a low rate share a loop, so that a
   * fan-out to all of them wakes one thread once, as do the keepalives of a device. At a high rate
   * the loops take turns. See journal/classroom-cpu.md.
   */
  public synchronized EventLoop selectSocketLoop() {
    if (socketRate.recordEvent() || socketCount == MAX_CONSECUTIVE_SOCKETS) {
      socketLoopIndex = selectStartedIndex(socketLoopIndex + 1);
      socketCount = 0;
    }
    socketCount++;
    return loops.get(socketLoopIndex);
  }

  @Override
  public void execute(Runnable task) {
    Queue<Runnable> batch = findOwnLoop() == null ? batches.get() : null;
    if (batch == null) {
      selectLoop().execute(task);
    } else {
      batch.add(task);
    }
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    EventLoop own = findOwnLoop();
    return (own == null ? loops.get(sharedIndex) : own).schedule(delayMillis, task);
  }

  /** See {@link EventLoop#executeInBackground}. A backlog spreads over all loops. */
  @Override
  public void executeInBackground(Runnable task) {
    EventLoop loop = selectLoop();
    if (loop.countBackgroundTasks() >= MAX_PENDING_BACKGROUND_TASKS) {
      loop = loops.get(selectStartedIndex(overflowCount.incrementAndGet()));
    }
    loop.executeInBackground(task);
  }

  @Override
  public void runBatch(Runnable work) {
    if (findOwnLoop() != null || batches.get() != null) {
      work.run();
      return;
    }
    Queue<Runnable> batch = new ArrayDeque<>();
    batches.set(batch);
    try {
      work.run();
      for (int count = 0; count < MAX_PENDING_TASKS && !batch.isEmpty(); count++) {
        batch.remove().run();
      }
    } finally {
      batches.set(null);
      // The rest of a large fan-out, or what a failure has left.
      batch.forEach(this::execute);
    }
  }

  /** Runs the queued tasks, closes all sockets, and waits for the threads. */
  public void stop() {
    List<Thread> threads = new ArrayList<>();
    for (EventLoop loop : loops) {
      Thread thread = loop.stop();
      if (thread != null && !thread.equals(Thread.currentThread())) {
        threads.add(thread);
      }
    }
    try {
      for (Thread thread : threads) {
        thread.join(STOP_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  boolean coalescesWakeUps() {
    return coalescing;
  }

  private int selectStartedIndex(int count) {
    int index = Math.floorMod(count, loops.size());
    return loops.get(index).tryStart() ? index : 0;
  }

  private @Nullable EventLoop findOwnLoop() {
    EventLoop current = EventLoop.findCurrent();
    return current != null && current.getGroup().equals(this) ? current : null;
  }

  private EventLoop selectLoop() {
    EventLoop own = findOwnLoop();
    if (own != null) {
      return own;
    }
    int index = sharedIndex;
    if (loops.get(index).countTasks() > MAX_PENDING_TASKS) {
      index = selectStartedIndex(index + 1);
      sharedIndex = index;
    }
    return loops.get(index);
  }
}
