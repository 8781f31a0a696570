package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.runtime.Cancellable;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Timers with a resolution of one millisecond, which are added and cancelled in constant time.
 * Timers with equal deadlines run in the order of their creation. Single-threaded.
 */
final class TimerWheel {
  private static final int SLOT_COUNT = 1 << 15;

  /** An element of a circular list. A slot's head is a timer without a task. */
  private static final class Timer implements Cancellable {
    final long deadlineMillis;
    @Nullable Runnable task;
    Timer previous = this;
    Timer next = this;

    Timer(long deadlineMillis, @Nullable Runnable task) {
      this.deadlineMillis = deadlineMillis;
      this.task = task;
    }

    @Override
    public void cancel() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
      task = null;
    }
  }

  private final Timer[] slots = new Timer[SLOT_COUNT];
  private long expiredMillis;

  TimerWheel(long nowMillis) {
    expiredMillis = nowMillis;
    for (int index = 0; index < SLOT_COUNT; index++) {
      slots[index] = new Timer(0, null);
    }
  }

  Cancellable addTimer(long deadlineMillis, Runnable task) {
    Timer timer = new Timer(Math.max(deadlineMillis, expiredMillis + 1), task);
    Timer head = getSlot(timer.deadlineMillis);
    timer.previous = head.previous;
    timer.next = head;
    head.previous.next = timer;
    head.previous = timer;
    return timer;
  }

  /** Passes the task of each timer that is due at {@code nowMillis} to {@code executor}. */
  void expireTimers(long nowMillis, Executor executor) {
    while (expiredMillis < nowMillis) {
      Timer head = getSlot(++expiredMillis);
      // The cursor stays valid whichever timers a task cancels.
      Timer cursor = new Timer(0, null);
      for (Timer timer = head.next; timer != head; ) {
        Runnable task = timer.task;
        if (task == null || timer.deadlineMillis > expiredMillis) {
          timer = timer.next;
          continue;
        }
        cursor.previous = timer;
        cursor.next = timer.next;
        timer.next.previous = cursor;
        timer.next = cursor;
        timer.cancel();
        executor.execute(task);
        timer = cursor.next;
        cursor.cancel();
      }
    }
  }

  private Timer getSlot(long millis) {
    return slots[Math.floorMod(millis, SLOT_COUNT)];
  }
}
