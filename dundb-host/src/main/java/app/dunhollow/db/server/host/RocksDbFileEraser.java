package app.dunhollow.db.server.host;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes erased log items from RocksDB's files, which would otherwise keep them until unrelated
 * writes cause a compaction. One rewrite of all files serves all groups. It follows an erasure
 * within seconds on a small host, and within a day on a large one. Thread-safe.
 */
final class RocksDbFileEraser implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksDbFileEraser.class);

  /** Exists from an erasure until the end of the rewrite that follows it. */
  private static final String PENDING_FILE = "erasure-pending";

  /** The pause after a rewrite is this many times as long as it took. */
  private static final int PAUSE_FACTOR = 50;

  private static final long MAX_PAUSE_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Before the first rewrite of this process, this rate gives the duration of the previous one. */
  private static final long ESTIMATED_BYTES_PER_MILLI = 100_000;

  /**
   * A rewrite that takes longer than this time and its bytes at this rate was stalled, and has used
   * the disk no more for that.
   */
  private static final long MAX_FIXED_REWRITE_MILLIS = 200;

  private static final long MIN_BYTES_PER_MILLI = 5_000;

  /** A rewrite waits for the next batch of the same erasure, but not for an endless series. */
  private static final long QUIET_MILLIS = 1_000;

  private static final long MAX_QUIET_WAIT_MILLIS = 60_000;

  /** A group dates its erasure before the write, by at most this time. */
  private static final long MAX_WRITE_DELAY_MILLIS = 60_000;

  private static final long RETRY_MILLIS = 60_000;

  private final RocksDB database;
  private final Path pendingFile;
  private final DiskReserve disk;
  private final RocksDbBlobCollector blobs;
  private final AtomicLong unreviewedBytes = new AtomicLong();
  private final BooleanSupplier isImporting;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
          .setExclusiveManualCompaction(false);

  /** The size of the files after the latest rewrite. Confined to the rewriting thread. */
  private long fileBytes;

  // Guarded by this.
  private @Nullable Thread thread;
  private boolean closed;
  private long nextRewriteMillis;
  private long lastErasureMillis;
  private long lastStartMillis = Long.MIN_VALUE;

  /**
   * The wall time of the first erasure that the running rewrite covers, and of the first later one.
   */
  private long coveredWallMillis = Long.MAX_VALUE;

  private long pendingWallMillis = Long.MAX_VALUE;

  RocksDbFileEraser(RocksDB database, Path directory, DiskReserve disk, BooleanSupplier isImporting)
      throws RocksDBException {
    this.isImporting = isImporting;
    this.database = database;
    this.disk = disk;
    pendingFile = directory.resolve(PENDING_FILE);
    blobs = new RocksDbBlobCollector(database, directory, disk);
    fileBytes = countFileBytes();
    nextRewriteMillis =
        getNowMillis() + computePauseMillis(fileBytes / ESTIMATED_BYTES_PER_MILLI, fileBytes);
    if (Files.exists(pendingFile)) {
      // Restarts must not postpone it for good.
      nextRewriteMillis = Math.min(nextRewriteMillis, getNowMillis() + MAX_PAUSE_MILLIS / 24);
      recordErasure(0);
    }
    reviewSpace();
  }

  /**
   * Returns whether {@code changes} erase log items, or the snapshots that a checkpoint replaces.
   */
  static boolean isErasure(SortedMap<ByteString, ByteString> changes) {
    boolean checkpoint = changes.containsKey(RecordType.CHECKPOINTS.createKey());
    for (Map.Entry<ByteString, ByteString> change : changes.entrySet()) {
      if (change.getValue().isEmpty()
          && (RecordType.LOG.matchesKey(change.getKey())
              || (checkpoint && RecordType.CHUNK.matchesKey(change.getKey())))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Call before and after the write of an erasure, so that neither a crash nor a rewrite misses it.
   */
  void recordErasure() {
    recordErasure(Clock.SYSTEM.getWallMillis());
  }

  /** Call after each write of {@code byteCount} bytes. */
  void recordWrite(long byteCount) {
    if (unreviewedBytes.addAndGet(byteCount) >= disk.getWriteBufferBytes()) {
      unreviewedBytes.set(0);
      reviewSpace();
    }
  }

  private void reviewSpace() {
    try {
      if (blobs.reviewSpace()) {
        recordErasure();
      }
    } catch (RocksDBException e) {
      LOG.warn("Cannot adapt the compactions to the free space: cause={}", e.getMessage());
    }
  }

  /** See {@code GroupStore.getFilesErasedAtMillis}. */
  synchronized long getFilesErasedAtMillis() {
    long wallMillis = Math.min(coveredWallMillis, pendingWallMillis);
    return wallMillis == Long.MAX_VALUE ? wallMillis : wallMillis - MAX_WRITE_DELAY_MILLIS;
  }

  /** Cancels a running rewrite, and waits for its end. */
  @Override
  public void close() {
    Thread running;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      running = thread;
      options.setCanceled(true);
      notifyAll();
    }
    boolean interrupted = false;
    while (running != null && running.isAlive()) {
      try {
        running.join();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    options.close();
  }

  private synchronized void recordErasure(long wallMillis) {
    pendingWallMillis = Math.min(pendingWallMillis, wallMillis);
    lastErasureMillis = getNowMillis();
    if (thread == null && !closed) {
      try {
        PrivateFiles.writeAtomically(pendingFile, new byte[0]);
      } catch (IOException e) {
        LOG.warn("Cannot record a pending erasure: file={}, cause={}", pendingFile, e.toString());
      }
      thread = new Thread(this::runRewrites, "dundb-file-eraser");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void runRewrites() {
    while (awaitNextRewrite()) {
      long startMillis = getNowMillis();
      // An import turns the collection of blobs off.
      boolean complete =
          !isImporting.getAsBoolean() && tryRewriteFiles() && !isImporting.getAsBoolean();
      synchronized (this) {
        nextRewriteMillis =
            getNowMillis()
                + Math.max(
                    complete ? 0 : RETRY_MILLIS,
                    computePauseMillis(getNowMillis() - startMillis, fileBytes));
        pendingWallMillis =
            complete ? pendingWallMillis : Math.min(pendingWallMillis, coveredWallMillis);
        coveredWallMillis = Long.MAX_VALUE;
      }
    }
  }

  /** Returns false if this thread ends. */
  private synchronized boolean awaitNextRewrite() {
    long latestMillis = Math.max(nextRewriteMillis, getNowMillis() + MAX_QUIET_WAIT_MILLIS);
    try {
      while (!closed && pendingWallMillis != Long.MAX_VALUE) {
        long delayMillis =
            Math.max(nextRewriteMillis, Math.min(lastErasureMillis + QUIET_MILLIS, latestMillis))
                - getNowMillis();
        // Deleting is what frees a full disk.
        if (delayMillis <= 0
            || (disk.getFreeBytes() == 0
                && getNowMillis() >= lastErasureMillis + QUIET_MILLIS
                && lastErasureMillis > lastStartMillis)) {
          coveredWallMillis = pendingWallMillis;
          pendingWallMillis = Long.MAX_VALUE;
          lastStartMillis = getNowMillis();
          return true;
        }
        wait(Math.min(delayMillis, QUIET_MILLIS));
      }
      if (!closed) {
        Files.deleteIfExists(pendingFile);
      }
    } catch (InterruptedException | IOException e) {
      LOG.warn("Cannot end an erasure: file={}, cause={}", pendingFile, e.toString());
    }
    thread = null;
    return false;
  }

  private boolean tryRewriteFiles() {
    try {
      // A compaction first flushes the memtables, which deletes their log.
      boolean complete =
          blobs.collectGarbage(
              () -> database.compactRange(database.getDefaultColumnFamily(), null, null, options));
      fileBytes = countFileBytes();
      return complete;
    } catch (RocksDBException e) {
      if (!options.canceled()) {
        LOG.warn("Cannot rewrite the files after an erasure: cause={}", e.getMessage());
      }
      return false;
    }
  }

  private long countFileBytes() throws RocksDBException {
    return database.getLongProperty("rocksdb.total-sst-files-size")
        + database.getLongProperty("rocksdb.total-blob-file-size");
  }

  static long computePauseMillis(long durationMillis, long byteCount) {
    long maxDurationMillis = MAX_FIXED_REWRITE_MILLIS + byteCount / MIN_BYTES_PER_MILLI;
    return Math.min(MAX_PAUSE_MILLIS, PAUSE_FACTOR * Math.min(durationMillis, maxDurationMillis));
  }

  private static long getNowMillis() {
    return Clock.SYSTEM.getMonotonicMillis();
  }
}
