package app.dunhollow.db.tables.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;

/**
 * Measures what one step of a statement writes, most of it to temporary files. SQLite unlinks those
 * and reports no size, so this samples the write counter that Linux keeps for each thread. On
 * another system it measures nothing.
 */
final class WriteMeter {
  private static final Path COUNTERS = Paths.get("/proc/thread-self/io");
  private static final String WRITTEN_BYTES_PREFIX = "wchar: ";

  /** A shorter step is never sampled. */
  private static final long SAMPLE_INTERVAL_MILLIS = 10;

  private long sampledAtMillis;
  private long initialByteCount = -1;

  /** Call before each step, which can run on another thread than the previous one. */
  void startStep(long elapsedMillis) {
    sampledAtMillis = elapsedMillis;
    initialByteCount = -1;
  }

  /** Returns the bytes since the step's first sample, or 0 if no sample is due. */
  long sampleWrittenBytes(long elapsedMillis) {
    if (elapsedMillis - sampledAtMillis < SAMPLE_INTERVAL_MILLIS) {
      return 0;
    }
    sampledAtMillis = elapsedMillis;
    long byteCount = readThreadCounter();
    if (initialByteCount < 0) {
      initialByteCount = byteCount;
    }
    return Math.max(0, byteCount - initialByteCount);
  }

  /** Returns -1 if the counter is not available. */
  private static long readThreadCounter() {
    try {
      return Files.readAllLines(COUNTERS).stream()
          .filter(line -> line.startsWith(WRITTEN_BYTES_PREFIX))
          .mapToLong(line -> Long.parseLong(line.substring(WRITTEN_BYTES_PREFIX.length())))
          .findFirst()
          .orElse(-1);
    } catch (IOException e) {
      return -1;
    }
  }
}
