package app.dunhollow.db.server.node.http;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the total size of the large request bodies in memory. A request that does not fit waits in
 * arrival order, and its connection is not read meanwhile. Thread-safe.
 */
final class BodyBudget {
  private record Reservation(long byteCount, Runnable onGranted) {}

  private final Queue<Reservation> waiting = new ArrayDeque<>();
  private long availableBytes;

  BodyBudget(long capacityBytes) {
    availableBytes = capacityBytes;
  }

  /** Calls {@code onGranted}, which must not block, once {@code byteCount} is reserved. */
  synchronized void reserveBytes(long byteCount, Runnable onGranted) {
    waiting.add(new Reservation(byteCount, onGranted));
    grantReservations();
  }

  synchronized void releaseBytes(long byteCount) {
    availableBytes += byteCount;
    grantReservations();
  }

  private void grantReservations() {
    while (!waiting.isEmpty() && waiting.element().byteCount() <= availableBytes) {
      Reservation reservation = waiting.remove();
      availableBytes -= reservation.byteCount();
      reservation.onGranted().run();
    }
  }
}
