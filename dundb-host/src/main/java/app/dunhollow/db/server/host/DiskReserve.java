package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Clock;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The part of a host's disk that no commit or snapshot may use. RocksDB refuses all writes once one
 * has found the disk full, deletions included, and needs space to free any. Thread-safe.
 */
final class DiskReserve {
  private static final long MAX_WRITE_BUFFER_BYTES = 64L << 20;
  private static final long MIN_WRITE_BUFFER_BYTES = 1L << 20;

  /**
   * The memtables, and the space that their log allocates, then take at most an eighth of the disk.
   */
  private static final int DISK_BYTES_PER_BUFFER_BYTE = 64;

  /** Four memtables must be flushed, and a compaction needs room for its output. */
  private static final int RESERVED_BUFFER_COUNT = 8;

  private static final long MEASUREMENT_INTERVAL_MILLIS = 100;

  private final LongSupplier usableBytes;
  private final long writeBufferBytes;
  private final boolean measurable;
  private final AtomicLong freeBytes = new AtomicLong();
  private volatile long nextMeasurementMillis = Long.MIN_VALUE;

  DiskReserve(Path directory) {
    this(directory.toFile().getTotalSpace(), directory.toFile()::getUsableSpace);
  }

  /** A {@code totalBytes} of 0 stands for a disk of unknown size. */
  DiskReserve(long totalBytes, LongSupplier usableBytes) {
    this.usableBytes = usableBytes;
    measurable = totalBytes > 0;
    writeBufferBytes =
        measurable
            ? Math.max(
                MIN_WRITE_BUFFER_BYTES,
                Math.min(totalBytes / DISK_BYTES_PER_BUFFER_BYTE, MAX_WRITE_BUFFER_BYTES))
            : MAX_WRITE_BUFFER_BYTES;
  }

  /** Returns the size of a memtable. After a full disk, RocksDB resumes once this much is free. */
  long getWriteBufferBytes() {
    return writeBufferBytes;
  }

  /** Returns the free space beyond the reserve, at least 0. */
  long getFreeBytes() {
    long nowMillis = Clock.SYSTEM.getMonotonicMillis();
    if (nowMillis >= nextMeasurementMillis) {
      freeBytes.set(
          measurable
              ? usableBytes.getAsLong() - RESERVED_BUFFER_COUNT * writeBufferBytes
              : Long.MAX_VALUE);
      nextMeasurementMillis = nowMillis + MEASUREMENT_INTERVAL_MILLIS;
    }
    return Math.max(0, freeBytes.get());
  }

  /** Returns the free space, the reserve included. */
  long getUsableBytes() {
    return measurable ? usableBytes.getAsLong() : Long.MAX_VALUE;
  }

  void recordWrite(long byteCount) {
    freeBytes.addAndGet(-byteCount);
  }
}
