package app.dunhollow.db.transport.loop;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.OutOfMemoryRecovery;
import app.dunhollow.db.core.runtime.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One network thread. It starts at its first task, and does not wake while it is idle. Each turn
 * handles the ready sockets, the expired timers, the tasks, and background tasks, in that order.
 * The last get up to half of a turn, and at least one runs. Tasks must not block. Thread-safe,
 * unless a method says otherwise.
 */
public final class EventLoop implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Keeps timers and tasks that renew themselves from starving the sockets. */
  private static final int MAX_TASKS_PER_TURN = 256;

  private static final long MAX_BACKGROUND_NANOS = 10_000_000;
  private static final long FAILURE_DELAY_NANOS = 10_000_000;
  private static final long AWAKE = Long.MIN_VALUE;

  /** A read of this many packets may have left others in its socket. */
  private static final int FULL_READ_PACKET_COUNT = 64;

  private static final long NO_BACKLOG = Long.MAX_VALUE;

  /** The owner of a registered socket. */
  public interface ReadinessHandler {
    /** Receives {@link SelectionKey#readyOps}, and returns the number of packets that it read. */
    int handleReadiness(int readyOperations);
  }

  private final EventLoopGroup group;
  private final int index;
  private final WakeUpCoalescer coalescer = new WakeUpCoalescer();

  /** The start of the first turn since the last one that emptied all sockets. */
  private volatile long backlogStartMillis = NO_BACKLOG;

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
  private final Queue<Runnable> afterReadTasks = new ArrayDeque<>();
  private @Nullable LoopThread thread;
  private long sleepEndMillis = AWAKE;
  private boolean stopped;

  EventLoop(EventLoopGroup group, int index) {
    this.group = group;
    this.index = index;
  }

  /** Returns the loop of the calling thread, if it has one. */
  public static @Nullable EventLoop findCurrent() {
    return Thread.currentThread() instanceof LoopThread current ? current.getLoop() : null;
  }

  /** Returns the position of this loop in its group. */
  public int getIndex() {
    return index;
  }

  /** Returns for how long this loop has been working without catching up with its sockets. */
  public long getBacklogMillis() {
    long startMillis = backlogStartMillis;
    return startMillis == NO_BACKLOG ? 0 : getNowMillis() - startMillis;
  }

  /** Discards {@code task} after the loop has stopped, which closed all of its sockets. */
  @Override
  public void execute(Runnable task) {
    addTask(tasks, task);
  }

  /** Runs {@code task}, of up to a millisecond, after all other work of a turn. */
  @Override
  public void executeInBackground(Runnable task) {
    addTask(backgroundTasks, task);
  }

  /**
   * Runs {@code task} after the loop has read its sockets. Unlike with the other methods, a task
   * that renews itself runs only once per read.
   */
  public void executeAfterRead(Runnable task) {
    addTask(afterReadTasks, task);
  }

  @Override
  public MovableTimer schedule(long delayMillis, Runnable task) {
    long deadlineMillis = computeDeadlineMillis(delayMillis);
    LoopTimer timer = new LoopTimer(task);
    Selector sleeping = null;
    synchronized (this) {
      if (!stopped) {
        timer.wheelIndex = startThread().timers.addTimer(timer, deadlineMillis);
        sleeping = endSleep(deadlineMillis);
      }
    }
    wakeSelector(sleeping);
    return timer;
  }

  /** Runs on this loop. The socket closes when the loop stops. */
  public SelectionKey registerSocket(
      SelectableChannel socket, int operations, ReadinessHandler handler) throws IOException {
    return socket.register(getOwnSelector(), operations, handler);
  }

  /**
   * Runs {@code task} on this loop, and waits until the sockets that it has closed have released
   * their ports. Must not be called on a loop.
   */
  public void executeAndWait(Runnable task) {
    Semaphore done = new Semaphore(0);
    Runnable releasingTask =
        () -> {
          try {
            task.run();
            getOwnSelector().selectNow();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            done.release();
          }
        };
    if (addTask(tasks, releasingTask)) {
      done.acquireUninterruptibly();
    }
  }

  EventLoopGroup getGroup() {
    return group;
  }

  synchronized void start() {
    if (!stopped) {
      startThread();
    }
  }

  /** Returns false if the process has no descriptor left for the selector. */
  boolean tryStart() {
    try {
      start();
      return true;
    } catch (UncheckedIOException e) {
      LOG.debug("Cannot start a network thread", e);
      return false;
    }
  }

  synchronized int countTasks() {
    return tasks.size();
  }

  synchronized int countBackgroundTasks() {
    return backgroundTasks.size();
  }

  /** Lets the thread run the queued tasks and close its sockets; returns it if it has started. */
  @Nullable Thread stop() {
    synchronized (this) {
      stopped = true;
      wakeSelector(endSleep(AWAKE));
      return thread;
    }
  }

  private boolean addTask(Queue<Runnable> queue, Runnable task) {
    Selector sleeping;
    synchronized (this) {
      if (stopped) {
        return false;
      }
      startThread();
      queue.add(task);
      sleeping = endSleep(AWAKE);
    }
    wakeSelector(sleeping);
    return true;
  }

  private LoopThread startThread() {
    if (thread == null) {
      LoopThread created = new LoopThread();
      created.start();
      thread = created;
    }
    return thread;
  }

  /** Returns the selector to wake if the thread would sleep past {@code deadlineMillis}. */
  private @Nullable Selector endSleep(long deadlineMillis) {
    if (deadlineMillis >= sleepEndMillis) {
      return null;
    }
    sleepEndMillis = AWAKE;
    return requireNonNull(thread).selector;
  }

  private static void wakeSelector(@Nullable Selector selector) {
    if (selector != null) {
      selector.wakeup();
    }
  }

  private static Selector getOwnSelector() {
    return ((LoopThread) Thread.currentThread()).selector;
  }

  /** Rounds up, so that no timer runs early. */
  private static long computeDeadlineMillis(long delayMillis) {
    return getNowMillis() + (delayMillis <= 0 ? 0 : Math.min(delayMillis, Long.MAX_VALUE / 2) + 1);
  }

  private static long getNowMillis() {
    return Math.floorDiv(System.nanoTime(), NANOS_PER_MILLI);
  }

  private final class LoopTimer implements MovableTimer {
    private final Runnable task;

    /** Guarded by the loop. */
    private int wheelIndex = TimerWheel.NONE;

    /** Whether the task is running, and has not set a new delay. Guarded by the loop. */
    private boolean expired;

    LoopTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public boolean trySetDelay(long delayMillis) {
      long deadlineMillis = computeDeadlineMillis(delayMillis);
      Selector sleeping;
      synchronized (EventLoop.this) {
        if (wheelIndex == TimerWheel.NONE || (expired && !Thread.currentThread().equals(thread))) {
          return false;
        }
        expired = false;
        requireNonNull(thread).timers.moveTimer(wheelIndex, deadlineMillis);
        sleeping = endSleep(deadlineMillis);
      }
      wakeSelector(sleeping);
      return true;
    }

    @Override
    public void cancel() {
      synchronized (EventLoop.this) {
        if (wheelIndex != TimerWheel.NONE) {
          requireNonNull(thread).timers.removeTimer(wheelIndex);
          wheelIndex = TimerWheel.NONE;
        }
      }
    }
  }

  private final class LoopThread extends Thread {
    private final TimerWheel<LoopTimer> timers = new TimerWheel<>(getNowMillis());
    private final Selector selector;

    LoopThread() {
      super("dundb-network-".concat(Integer.toString(index + 1)));
      setDaemon(true);
      try {
        selector = Selector.open();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    EventLoop getLoop() {
      return EventLoop.this;
    }

    @Override
    public void run() {
      // The first use of a class needs memory, which a failure may lack.
      LockSupport.parkNanos(0);
      OutOfMemoryRecovery.recordFailure(null);
      boolean running = true;
      while (running) {
        try {
          running = runTurn();
        } catch (IOException | Error e) {
          OutOfMemoryRecovery.recordFailure(e);
          reportFailure(e);
          LockSupport.parkNanos(FAILURE_DELAY_NANOS);
        } catch (RuntimeException e) {
          reportFailure(e);
        }
      }
      closeSockets();
    }

    /** Returns false once the loop has stopped and has no task left. */
    private boolean runTurn() throws IOException {
      selectSockets();
      long startNanos = System.nanoTime();
      if (backlogStartMillis == NO_BACKLOG) {
        backlogStartMillis = getNowMillis();
      }
      int eventCount = 0;
      boolean drained = true;
      for (Iterator<SelectionKey> keys = selector.selectedKeys().iterator(); keys.hasNext(); ) {
        SelectionKey key = keys.next();
        keys.remove();
        if (key.isValid()) {
          int packetCount = ((ReadinessHandler) key.attachment()).handleReadiness(key.readyOps());
          eventCount += packetCount;
          drained &= packetCount < FULL_READ_PACKET_COUNT;
        }
      }
      long nowMillis = getNowMillis();
      int timerCount = 0;
      while (timerCount < MAX_TASKS_PER_TURN && runTimer(nowMillis)) {
        timerCount++;
      }
      eventCount += runTasks();
      runAfterReadTasks();
      runBackgroundTasks(startNanos);
      // The timers of one millisecond need one wake-up.
      coalescer.recordEvents(eventCount + Math.min(timerCount, 1), nowMillis);
      if (drained) {
        backlogStartMillis = NO_BACKLOG;
      }
      synchronized (EventLoop.this) {
        return !stopped || !tasks.isEmpty();
      }
    }

    private void selectSockets() throws IOException {
      long endMillis;
      boolean coalescing = group.coalescesWakeUps() && coalescer.isBusy();
      synchronized (EventLoop.this) {
        boolean idle =
            tasks.isEmpty() && afterReadTasks.isEmpty() && backgroundTasks.isEmpty() && !stopped;
        endMillis = idle && backlogStartMillis == NO_BACKLOG ? timers.findNextMillis() : AWAKE;
        sleepEndMillis = coalescing ? AWAKE : endMillis;
      }
      // An interrupt would end every later wait at once.
      boolean unused = Thread.interrupted();
      long nowMillis = getNowMillis();
      if (endMillis <= nowMillis) {
        selector.selectNow();
      } else if (!coalescing) {
        selector.select(endMillis == Long.MAX_VALUE ? 0 : endMillis - nowMillis);
      } else if (selector.selectNow() == 0) {
        coalescer.awaitNextTurn();
        selector.selectNow();
      }
      synchronized (EventLoop.this) {
        sleepEndMillis = AWAKE;
      }
    }

    private void runAfterReadTasks() {
      int taskCount;
      synchronized (EventLoop.this) {
        taskCount = afterReadTasks.size();
      }
      for (int index = 0; index < taskCount; index++) {
        runTask(pollTask(afterReadTasks));
      }
    }

    /** With one per turn, admitted handshakes would starve exactly when the turns are long. */
    private void runBackgroundTasks(long turnStartNanos) {
      long nowNanos = System.nanoTime();
      long endNanos = nowNanos + Math.min(nowNanos - turnStartNanos, MAX_BACKGROUND_NANOS);
      while (runTask(pollTask(backgroundTasks))) {
        runTasks();
        if (System.nanoTime() - endNanos >= 0) {
          return;
        }
      }
    }

    private int runTasks() {
      int count = 0;
      while (count < MAX_TASKS_PER_TURN && runTask(pollTask(tasks))) {
        count++;
      }
      return count;
    }

    private boolean runTask(@Nullable Runnable task) {
      if (task != null) {
        task.run();
      }
      return task != null;
    }

    private @Nullable Runnable pollTask(Queue<Runnable> queue) {
      synchronized (EventLoop.this) {
        return queue.poll();
      }
    }

    /** Returns false if no timer is due. */
    private boolean runTimer(long nowMillis) {
      LoopTimer timer;
      synchronized (EventLoop.this) {
        timer = timers.pollExpired(nowMillis);
        if (timer == null) {
          return false;
        }
        timer.expired = true;
      }
      try {
        timer.task.run();
      } finally {
        synchronized (EventLoop.this) {
          if (timer.expired) {
            timer.cancel();
          }
        }
      }
      return true;
    }

    private void reportFailure(Throwable failure) {
      try {
        LOG.error("A task of a network thread failed", failure);
      } catch (OutOfMemoryError e) {
        // Logging needs memory too, and the loop must outlive the shortage.
      }
    }

    private void closeSockets() {
      try (Selector closing = selector) {
        for (SelectionKey key : closing.keys()) {
          key.channel().close();
        }
      } catch (IOException e) {
        LOG.debug("Cannot close the sockets of a network thread", e);
      }
    }
  }
}
