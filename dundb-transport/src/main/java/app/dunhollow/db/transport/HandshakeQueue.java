package app.dunhollow.db.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Runs the key agreements that unauthenticated peers request, off the event loops and with a
 * bounded backlog. A reconnect storm therefore cannot delay the frames of established connections.
 */
final class HandshakeQueue {
  /** Added to each request's size, so that one limit bounds both memory and waiting time. */
  static final int HANDSHAKE_COST_BYTES = 4 * 1024;

  private final Executor executor;
  private final Semaphore availableBytes;

  HandshakeQueue(Executor executor, int capacityBytes) {
    this.executor = executor;
    availableBytes = new Semaphore(capacityBytes);
  }

  /** Queues {@code handshake}, or returns false if the backlog is at its limit. */
  boolean offerHandshake(int requestBytes, Runnable handshake) {
    int cost = requestBytes + HANDSHAKE_COST_BYTES;
    if (!availableBytes.tryAcquire(cost)) {
      return false;
    }
    executor.execute(
        () -> {
          availableBytes.release(cost);
          handshake.run();
        });
    return true;
  }
}
