package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import java.util.concurrent.CompletableFuture;

/**
 * The failed writes of a {@link RocksDbEngine}. After any of them, RocksDB refuses all writes. It
 * resumes by itself only if the disk was full; otherwise it must be opened again. Thread-safe.
 */
final class WriteFailures {
  /** Longer than the intervals at which devices and other hosts retry. */
  private static final long RECENT_MILLIS = 10_000;

  private final CompletableFuture<StorageException> fatalFailure = new CompletableFuture<>();
  private volatile long recentUntilMillis = Long.MIN_VALUE;

  StorageException recordFailure(StorageException failure) {
    recentUntilMillis = Clock.SYSTEM.getMonotonicMillis() + RECENT_MILLIS;
    if (failure.getCode() != ErrorCode.STORAGE_FULL) {
      fatalFailure.complete(failure);
    }
    return failure;
  }

  boolean hasRecentFailure() {
    return Clock.SYSTEM.getMonotonicMillis() < recentUntilMillis;
  }

  /** Completes with the first failure from which only a restart recovers. */
  CompletableFuture<StorageException> whenFatal() {
    return fatalFailure;
  }
}
