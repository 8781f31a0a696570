package app.dunhollow.db.transport.loop;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Timers in slots of one millisecond, with constant time to add, move and remove one. Not
 * thread-safe.
 *
 * <p>The lists are linked by indexes. Each ping moves a timer, and a reference that is written into
 * an old object costs the garbage collector more than the move itself.
 */
final class TimerWheel<T> {
  /** Exceeds the interval of background pings. A later timer is added again once per revolution. */
  static final int SLOT_COUNT = 1 << 15;

  /** The index that no timer has. */
  static final int NONE = 0;

  private static final int INITIAL_CAPACITY = 16;

  /** The first timer of each slot's circular list. */
  private final int[] heads = new int[SLOT_COUNT];

  private final long[] occupiedSlots = new long[SLOT_COUNT / Long.SIZE];
  private final List<@Nullable T> values = new ArrayList<>();
  private long[] deadlines = new long[INITIAL_CAPACITY];
  private int[] slots = new int[INITIAL_CAPACITY];
  private int[] nextIndexes = new int[INITIAL_CAPACITY];
  private int[] previousIndexes = new int[INITIAL_CAPACITY];
  private int freeIndex = NONE;
  private int timerCount;

  /** All slots before this time are empty. */
  private long cursorMillis;

  TimerWheel(long nowMillis) {
    cursorMillis = nowMillis;
    values.add(null);
  }

  /** Returns the index of the new timer, which is valid until its removal. */
  int addTimer(T value, long deadlineMillis) {
    int index = freeIndex;
    if (index == NONE) {
      index = values.size();
      ensureCapacity(index + 1);
      values.add(value);
    } else {
      freeIndex = nextIndexes[index];
      values.set(index, value);
    }
    timerCount++;
    linkTimer(index, deadlineMillis);
    return index;
  }

  void moveTimer(int index, long deadlineMillis) {
    unlinkTimer(index);
    linkTimer(index, deadlineMillis);
  }

  T removeTimer(int index) {
    unlinkTimer(index);
    nextIndexes[index] = freeIndex;
    freeIndex = index;
    timerCount--;
    return requireNonNull(values.set(index, null));
  }

  /** Returns the time of the first slot that has a timer, or {@link Long#MAX_VALUE}. */
  long findNextMillis() {
    if (timerCount == 0) {
      return Long.MAX_VALUE;
    }
    for (long millis = cursorMillis; ; ) {
      int slot = toSlot(millis);
      long bits = occupiedSlots[slot / Long.SIZE] >>> (slot % Long.SIZE);
      if (bits != 0) {
        return millis + Long.numberOfTrailingZeros(bits);
      }
      millis += Long.SIZE - slot % Long.SIZE;
    }
  }

  /**
   * Returns the earliest timer that is due at {@code nowMillis}, if there is one. It stays in the
   * wheel without a deadline, until the caller moves or removes it.
   */
  @Nullable T pollExpired(long nowMillis) {
    for (long millis = findNextMillis(); millis <= nowMillis; millis = findNextMillis()) {
      cursorMillis = millis;
      int index = heads[toSlot(millis)];
      if (deadlines[index] <= millis) {
        moveTimer(index, Long.MAX_VALUE);
        return values.get(index);
      }
      moveTimer(index, deadlines[index]);
    }
    cursorMillis = Math.max(cursorMillis, nowMillis);
    return null;
  }

  private void linkTimer(int index, long deadlineMillis) {
    int slot =
        toSlot(Math.max(cursorMillis, Math.min(deadlineMillis, cursorMillis + SLOT_COUNT - 1)));
    deadlines[index] = deadlineMillis;
    slots[index] = slot;
    int head = heads[slot];
    if (head == NONE) {
      heads[slot] = index;
      occupiedSlots[slot / Long.SIZE] |= 1L << (slot % Long.SIZE);
      nextIndexes[index] = index;
      previousIndexes[index] = index;
    } else {
      int tail = previousIndexes[head];
      nextIndexes[tail] = index;
      previousIndexes[index] = tail;
      nextIndexes[index] = head;
      previousIndexes[head] = index;
    }
  }

  private void unlinkTimer(int index) {
    int slot = slots[index];
    int next = nextIndexes[index];
    if (next == index) {
      heads[slot] = NONE;
      occupiedSlots[slot / Long.SIZE] &= ~(1L << (slot % Long.SIZE));
    } else {
      nextIndexes[previousIndexes[index]] = next;
      previousIndexes[next] = previousIndexes[index];
      heads[slot] = heads[slot] == index ? next : heads[slot];
    }
  }

  /** Grows {@link #deadlines} last, so that an {@link OutOfMemoryError} leaves a valid state. */
  private void ensureCapacity(int capacity) {
    if (capacity > deadlines.length) {
      int length = 2 * deadlines.length;
      slots = Arrays.copyOf(slots, length);
      nextIndexes = Arrays.copyOf(nextIndexes, length);
      previousIndexes = Arrays.copyOf(previousIndexes, length);
      deadlines = Arrays.copyOf(deadlines, length);
    }
  }

  private static int toSlot(long millis) {
    return (int) millis & (SLOT_COUNT - 1);
  }
}
