package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.core.runtime.Scheduler;
import com.sun.jna.Platform;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * One thread that runs the sockets, timers and tasks of many load devices. Its methods are confined
 * to that thread, except where noted.
 *
 * <p>It polls once a millisecond instead of blocking on its sockets. On the loopback interface, a
 * host would otherwise pay for waking this thread, which it does not on a real network.
 */
public final class ShardLoop implements Scheduler, AutoCloseable {
  private static final int MAX_EVENT_COUNT = 256;
  private static final long TICK_NANOS = 1_000_000;

  /** The size of an {@code epoll_event}, which is packed on x86. */
  private static final int EVENT_BYTES = Platform.isIntel() ? 12 : 16;

  private static final int EVENT_DATA_OFFSET = EVENT_BYTES - Long.BYTES;

  /** Leaves descriptors for the process's files and full devices. */
  private static final long MAX_SOCKET_COUNT =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount()
          * 9
          / 10;

  /** On all loops of the process. */
  private static final AtomicInteger SOCKET_COUNT = new AtomicInteger();

  private final int epollDescriptor = Syscalls.checkResult("epoll", Syscalls.epollCreate1(0));
  private final ByteBuffer events =
      ByteBuffer.allocateDirect(MAX_EVENT_COUNT * EVENT_BYTES).order(ByteOrder.nativeOrder());
  private final long eventsAddress = Syscalls.getAddress(events);
  private final Map<Integer, IntConsumer> eventHandlers = new HashMap<>();
  private final TimerWheel timers = new TimerWheel(Clock.SYSTEM.getMonotonicMillis());
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> submittedTasks = new ConcurrentLinkedQueue<>();
  private final Consumer<Throwable> failureHandler;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private long maxTurnNanos;
  private volatile boolean closed;

  /** {@code failureHandler} receives the exceptions of tasks, on the loop's thread. */
  public ShardLoop(String name, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    DaemonThreads.startThread(name, this::runTurns);
  }

  /** Runs {@code task} on the loop. Any thread. */
  public <T> CompletableFuture<T> submitTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, getExternalExecutor());
  }

  /** Returns an executor for the loop that any thread may use. */
  public Executor getExternalExecutor() {
    return submittedTasks::add;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void executeInBackground(Runnable task) {
    execute(task);
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    // Rounds up, because a timer must not run early.
    return timers.addTimer(Clock.SYSTEM.getMonotonicMillis() + delayMillis + 1, task);
  }

  /** Runs {@code task} in the millisecond of {@code nanos}, a value of {@link System#nanoTime}. */
  void scheduleAt(long nanos, Runnable task) {
    timers.addTimer(TimeUnit.NANOSECONDS.toMillis(nanos), task);
  }

  /** Returns the longest time between two polls since the previous call. */
  public long takeMaxTurnNanos() {
    long nanos = maxTurnNanos;
    maxTurnNanos = 0;
    return nanos;
  }

  /** Ends the thread, and closes every registered socket. Any thread. */
  @Override
  public void close() {
    closed = true;
    ended.join();
  }

  static boolean canOpenSocket() {
    return SOCKET_COUNT.get() < MAX_SOCKET_COUNT;
  }

  /** {@code handler} receives the socket's {@code EPOLL} bits while any of {@code mask} is set. */
  void registerSocket(int descriptor, int mask, IntConsumer handler) {
    eventHandlers.put(descriptor, handler);
    SOCKET_COUNT.incrementAndGet();
    controlEpoll(Syscalls.EPOLL_CTL_ADD, descriptor, mask);
  }

  void setEventMask(int descriptor, int mask) {
    controlEpoll(Syscalls.EPOLL_CTL_MOD, descriptor, mask);
  }

  void closeSocket(int descriptor) {
    if (eventHandlers.remove(descriptor) != null) {
      SOCKET_COUNT.decrementAndGet();
    }
    Syscalls.close(descriptor);
  }

  private void controlEpoll(int operation, int descriptor, int mask) {
    int[] event = new int[EVENT_BYTES / Integer.BYTES];
    event[0] = mask;
    event[EVENT_DATA_OFFSET / Integer.BYTES] = descriptor;
    Syscalls.checkResult(
        "epoll_ctl", Syscalls.epollCtl(epollDescriptor, operation, descriptor, event));
  }

  private void runTurns() {
    try {
      long previousNanos = System.nanoTime();
      while (!closed) {
        long startNanos = System.nanoTime();
        maxTurnNanos = Math.max(maxTurnNanos, startNanos - previousNanos);
        previousNanos = startNanos;
        if (runTurn() < MAX_EVENT_COUNT) {
          LockSupport.parkNanos(startNanos + TICK_NANOS - System.nanoTime());
        }
      }
    } finally {
      List.copyOf(eventHandlers.keySet()).forEach(this::closeSocket);
      Syscalls.close(epollDescriptor);
      ended.complete(null);
    }
  }

  /** Returns the number of ready sockets. Packets precede timers, which they may cancel. */
  private int runTurn() {
    int eventCount = Syscalls.epollWait(epollDescriptor, eventsAddress, MAX_EVENT_COUNT, 0);
    for (int index = 0; index < eventCount; index++) {
      int mask = events.getInt(index * EVENT_BYTES);
      IntConsumer handler =
          eventHandlers.get(events.getInt(index * EVENT_BYTES + EVENT_DATA_OFFSET));
      if (handler != null) {
        runGuarded(() -> handler.accept(mask));
      }
    }
    // Only now may a task close a socket and reuse its descriptor.
    runTasks(tasks);
    timers.expireTimers(Clock.SYSTEM.getMonotonicMillis(), this::runGuarded);
    runTasks(submittedTasks);
    runTasks(tasks);
    return eventCount;
  }

  private void runTasks(Queue<Runnable> queue) {
    for (Runnable task = queue.poll(); task != null; task = queue.poll()) {
      runGuarded(task);
    }
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    }
  }
}
