package app.dunhollow.db.server.host;

import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.error.StorageException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the imports of many batches durable with one flush. Each flush creates files that
 * compaction has to merge, so small batches must not get one each. Thread-safe.
 */
final class ImportFlusher {
  /** An imported group cannot load until its flush. This is below a joiner's hedge delay. */
  static final long FLUSH_DELAY_MILLIS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(ImportFlusher.class);
  private static final long RETRY_DELAY_MILLIS = 1_000;
  static final long FLUSH_BYTES = 32 << 20;

  /** More would fill the engine's write buffers, which stalls the commits of all groups. */
  static final long MAX_UNFLUSHED_BYTES = 3 * FLUSH_BYTES;

  private final Scheduler scheduler;
  private final Runnable flushImports;
  private Flush nextFlush;
  private long unflushedBytes;

  ImportFlusher(Scheduler scheduler, Runnable flushImports) {
    this.scheduler = scheduler;
    this.flushImports = flushImports;
    nextFlush = new Flush();
  }

  /** The result completes after a successful flush that starts later than this call. */
  synchronized CompletableFuture<Void> addImport(long byteCount) {
    Flush flush = nextFlush;
    flush.byteCount += byteCount;
    unflushedBytes += byteCount;
    scheduler.schedule(flush.byteCount < FLUSH_BYTES ? FLUSH_DELAY_MILLIS : 0, flush::requestStart);
    return flush.result;
  }

  /** Returns whether the disk is behind, so that no further batch should start. */
  synchronized boolean isBacklogFull() {
    return unflushedBytes >= MAX_UNFLUSHED_BYTES;
  }

  private final class Flush {

    final CompletableFuture<Void> result = new CompletableFuture<>();
    long byteCount;

    void requestStart() {
      synchronized (ImportFlusher.this) {
        if (nextFlush != this) {
          return;
        }
        nextFlush = new Flush();
      }
      runFlush();
    }

    private void runFlush() {
      try {
        flushImports.run();
      } catch (StorageException e) {
        LOG.warn("Cannot flush imported groups: cause={}", e.getMessage());
        scheduler.schedule(RETRY_DELAY_MILLIS, this::runFlush);
        return;
      }
      synchronized (ImportFlusher.this) {
        unflushedBytes -= byteCount;
      }
      result.complete(null);
    }
  }
}
