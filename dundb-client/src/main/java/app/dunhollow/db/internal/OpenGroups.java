package app.dunhollow.db.internal;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.DeviceKey;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.watch.GroupWatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Opens a device's groups in the background, one at a time, and makes the least recently used ones
 * dormant while too many are open. Thread-safe. See journal/dormant-groups.md.
 */
final class OpenGroups {
  /** 99% of the devices have no more groups. A group that cannot be dormant exceeds it. */
  static final int TARGET_COUNT = 12;

  private static final long MIN_CHECK_DELAY_MILLIS = 250;
  private static final long MAX_CHECK_DELAY_MILLIS = 64_000;
  private static final long YIELD_DELAY_MILLIS = 20;

  private final Machine machine;
  private final Scheduler scheduler;
  private final SerialExecutor executor;
  private final Set<EngineHolder> holders = ConcurrentHashMap.newKeySet();
  private final AtomicInteger waitingCallCount = new AtomicInteger();

  /** Confined to the executor. */
  private final Queue<Runnable> queuedOpens = new ArrayDeque<>();

  private @Nullable GroupWatcher watcher;
  private Cancellable checkTimer = () -> {};
  private long checkDelayMillis = Long.MAX_VALUE;

  OpenGroups(Machine machine) {
    this.machine = machine;
    scheduler = machine.environment().scheduler();
    executor = new SerialExecutor(scheduler);
  }

  /** Returns the device under its newest key, which is that of every dormant group. */
  Machine getWatchingMachine() {
    List<DeviceKey> keys = machine.keys();
    return keys.isEmpty()
        ? machine
        : machine.selectKey(keys.get(keys.size() - 1).getIdentity().getId());
  }

  synchronized GroupWatcher getWatcher() {
    if (watcher == null) {
      watcher = new GroupWatcher(getWatchingMachine());
    }
    return watcher;
  }

  /** The present watcher ends with its last watch. */
  synchronized void discardWatcher() {
    watcher = null;
  }

  /** Asks the hosts whether a dormant group has changed. */
  synchronized void requestExchange() {
    if (watcher != null) {
      watcher.requestExchange();
    }
  }

  /** Runs {@code open} after the earlier ones, while no call of the app waits for a group. */
  void queueOpen(Runnable open) {
    executor.execute(
        () -> {
          queuedOpens.add(open);
          if (queuedOpens.size() == 1) {
            executor.execute(this::runNextOpen);
          }
        });
  }

  /** Runs {@code open} on this thread, and starts no background open meanwhile. */
  void runOpenForApp(Runnable open) {
    waitingCallCount.incrementAndGet();
    try {
      open.run();
    } finally {
      waitingCallCount.decrementAndGet();
    }
  }

  void addHolder(EngineHolder holder) {
    holders.add(holder);
    requestCheck();
  }

  void removeHolder(EngineHolder holder) {
    holders.remove(holder);
  }

  /** Call when a group may have become idle. */
  void requestCheck() {
    if (holders.size() > TARGET_COUNT) {
      scheduleCheck(MIN_CHECK_DELAY_MILLIS);
    }
  }

  private void runNextOpen() {
    if (waitingCallCount.get() > 0) {
      executor.schedule(YIELD_DELAY_MILLIS, this::runNextOpen);
      return;
    }
    Runnable open = queuedOpens.remove();
    if (!queuedOpens.isEmpty()) {
      executor.execute(this::runNextOpen);
    }
    open.run();
  }

  private synchronized void scheduleCheck(long delayMillis) {
    if (delayMillis < checkDelayMillis) {
      checkTimer.cancel();
      checkDelayMillis = delayMillis;
      checkTimer = scheduler.schedule(delayMillis, () -> executor.execute(this::closeIdleGroups));
    }
  }

  /** A group can become idle without an event, so the check repeats with a backoff. */
  private void closeIdleGroups() {
    long nextDelayMillis;
    synchronized (this) {
      nextDelayMillis = 2 * Math.min(checkDelayMillis, MAX_CHECK_DELAY_MILLIS);
      checkDelayMillis = Long.MAX_VALUE;
    }
    List<Map.Entry<EngineHolder, Long>> byLastUse = new ArrayList<>();
    holders.forEach(holder -> byLastUse.add(Map.entry(holder, holder.getLastUseMillis())));
    byLastUse.sort(Map.Entry.comparingByValue());
    for (Map.Entry<EngineHolder, Long> entry : byLastUse) {
      if (holders.size() <= TARGET_COUNT) {
        return;
      }
      entry.getKey().suspendIfIdle();
    }
    if (nextDelayMillis <= MAX_CHECK_DELAY_MILLIS) {
      scheduleCheck(nextDelayMillis);
    }
  }
}
