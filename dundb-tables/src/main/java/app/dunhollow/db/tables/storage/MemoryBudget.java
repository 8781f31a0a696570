package app.dunhollow.db.tables.storage;

import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.tables.Limits;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that concurrent calls take together, in all groups and devices of the process.
 * A call waits while others hold too much. Thread-safe.
 *
 * <p>A reservation grows row by row, so two that each held half of the memory would deadlock.
 * Therefore one at a time may exceed the capacity, up to the limit on a single call. Waiters get
 * that right in the order of arrival, and a waiter's timeout restarts when an earlier one gets its
 * memory. So a queue that advances refuses no call, and later calls cannot prolong a wait.
 */
public final class MemoryBudget {
  private static final long DEFAULT_CAPACITY_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  /** For results until their callers own them, and for the present rows of cursors. */
  public static final MemoryBudget RESULTS =
      new MemoryBudget("results and cursors", DEFAULT_CAPACITY_BYTES, DEFAULT_TIMEOUT);

  /** For the captured changes of open transactions. */
  public static final MemoryBudget TRANSACTIONS =
      new MemoryBudget("transactions", DEFAULT_CAPACITY_BYTES, DEFAULT_TIMEOUT);

  /** For the tokens of statements while they are parsed. */
  public static final MemoryBudget TOKENS =
      new MemoryBudget("statements", DEFAULT_CAPACITY_BYTES, DEFAULT_TIMEOUT);

  /** For the large values of running statements, which SQLite holds outside of the heap. */
  static final MemoryBudget NATIVE_VALUES =
      new MemoryBudget("values of statements", Limits.MAX_STATEMENT_VALUE_BYTES, DEFAULT_TIMEOUT);

  /** A smaller reservation never waits. */
  private static final long UNRESERVED_BYTES = 256 * 1024;

  private final String holders;
  private final long capacityBytes;
  private final Duration timeout;
  private final Semaphore copyPermits;
  private final List<Reservation> waiters = new ArrayList<>();
  private long reservedBytes;
  private @Nullable Reservation unlimitedReservation;

  MemoryBudget(String holders, long capacityBytes, Duration timeout) {
    this.holders = holders;
    this.capacityBytes = capacityBytes;
    this.timeout = timeout;
    long permitCount = Math.min(capacityBytes / Limits.MAX_RESULT_ROW_BYTES, Short.MAX_VALUE);
    copyPermits = new Semaphore((int) Math.max(2, permitCount));
  }

  public Reservation createReservation() {
    return new Reservation();
  }

  private synchronized boolean tryShare(Reservation reservation, long byteCount) {
    long growth = byteCount - reservation.sharedBytes;
    if (reservedBytes + growth > capacityBytes) {
      return false;
    }
    reservedBytes += growth;
    reservation.sharedBytes = byteCount;
    return true;
  }

  private synchronized boolean tryGrow(Reservation reservation, long byteCount) {
    if (tryShare(reservation, byteCount)) {
      return true;
    }
    if (unlimitedReservation != null || (!waiters.isEmpty() && waiters.get(0) != reservation)) {
      return false;
    }
    unlimitedReservation = reservation;
    reservation.unlimited = true;
    return true;
  }

  private synchronized void awaitGrowth(Reservation reservation, long byteCount) {
    restartTimeout(reservation);
    waiters.add(reservation);
    try {
      while (!tryGrow(reservation, byteCount)) {
        long remainingNanos = reservation.deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new BusyException(
              "Other large "
                  + holders
                  + " have held their memory budget of "
                  + capacityBytes
                  + " bytes for "
                  + timeout.toMillis()
                  + " ms");
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
      waiters.subList(waiters.indexOf(reservation), waiters.size()).forEach(this::restartTimeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BusyException("The thread was interrupted while it waited for memory");
    } finally {
      waiters.remove(reservation);
      notifyAll();
    }
  }

  private void restartTimeout(Reservation reservation) {
    reservation.deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  private synchronized void releaseBytes(Reservation reservation) {
    reservedBytes -= reservation.sharedBytes;
    reservation.sharedBytes = 0;
    if (reservation.unlimited) {
      reservation.unlimited = false;
      unlimitedReservation = null;
    }
    notifyAll();
  }

  private synchronized void shrinkToUse(Reservation reservation) {
    if (reservedBytes + reservation.usedBytes - reservation.sharedBytes <= capacityBytes) {
      releaseBytes(reservation);
      tryGrow(reservation, reservation.usedBytes);
    }
  }

  /** Copies a value from SQLite to the heap. */
  interface ValueCopier {
    byte[] copyValue() throws SQLException;
  }

  /** The memory of one call. One thread uses it at a time, and may reuse it after a release. */
  public final class Reservation implements AutoCloseable {
    private long usedBytes;
    private long sharedBytes;
    private boolean unlimited;
    private long deadlineNanos;

    private Reservation() {}

    public long getUsedBytes() {
      return usedBytes;
    }

    /** Returns whether other calls can be waiting for this one. */
    public boolean isLarge() {
      return sharedBytes > 0 || unlimited;
    }

    /** Counts {@code byteCount} more bytes, after waiting for them if necessary. */
    public void addBytes(long byteCount) {
      if (!tryReserve(byteCount)) {
        awaitGrowth(this, usedBytes + byteCount);
      }
      usedBytes += byteCount;
    }

    /** Counts {@code byteCount} more bytes only if they fit the capacity now. */
    boolean tryAddBytes(long byteCount) {
      boolean fits = unlimited || tryShare(this, usedBytes + byteCount);
      usedBytes += fits ? byteCount : 0;
      return fits;
    }

    @Override
    public void close() {
      usedBytes = 0;
      if (isLarge()) {
        releaseBytes(this);
      }
    }

    /**
     * Returns a value for which {@code sizeFactor} times its size is reserved but not yet counted.
     * The driver tells a value's size only by copying it. So few threads copy at once, and a copy
     * that does not fit is dropped before the wait.
     */
    byte[] copyValue(ValueCopier copier, int sizeFactor) throws SQLException {
      long byteCount;
      copyPermits.acquireUninterruptibly();
      try {
        byte[] value = copier.copyValue();
        byteCount = (long) value.length * sizeFactor;
        if (tryReserve(byteCount)) {
          return value;
        }
      } finally {
        copyPermits.release();
      }
      awaitGrowth(this, usedBytes + byteCount);
      return copier.copyValue();
    }

    /** Returns what {@link #copyValue} has reserved beyond the counted bytes. */
    void releaseUnusedBytes() {
      if (unlimited || sharedBytes > usedBytes + UNRESERVED_BYTES) {
        shrinkToUse(this);
      }
    }

    private boolean tryReserve(long byteCount) {
      return usedBytes + byteCount <= sharedBytes + UNRESERVED_BYTES
          || unlimited
          || tryGrow(this, usedBytes + byteCount);
    }
  }
}
