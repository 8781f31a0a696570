package app.dunhollow.db.replication.snapshot;

import java.util.concurrent.Executor;

/** Bounds the chunks that wait for the group's executor, which a transaction can hold for long. */
final class ChunkQueue {
  static final long MAX_QUEUED_BYTES = 8 * 1024 * 1024;

  private final Executor groupExecutor;
  private final boolean mayBlock;
  private long queuedBytes;
  private boolean closed;

  ChunkQueue(Executor groupExecutor, boolean mayBlock) {
    this.groupExecutor = groupExecutor;
    this.mayBlock = mayBlock;
  }

  /** Waits until the queue has room or is closed, and then queues {@code storeChunk}. */
  void submitChunk(int byteCount, Runnable storeChunk) {
    reserveBytes(byteCount);
    groupExecutor.execute(
        () -> {
          releaseBytes(byteCount);
          storeChunk.run();
        });
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private synchronized void reserveBytes(int byteCount) {
    try {
      while (mayBlock && !closed && queuedBytes >= MAX_QUEUED_BYTES) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The snapshot build was interrupted", e);
    }
    queuedBytes += byteCount;
  }

  private synchronized void releaseBytes(int byteCount) {
    queuedBytes -= byteCount;
    notifyAll();
  }
}
