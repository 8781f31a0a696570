package app.dunhollow.db.server.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Reuses the arrays of forwarded datagrams, by their length. Otherwise each pause of the garbage
 * collector copies all queued packets, and lasts until the socket overflows. Confined to one loop.
 */
final class PacketPool {
  /** A smaller array costs the collector about as much as its queue entry. */
  private static final int MIN_POOLED_BYTES = 128;

  private final int capacity;
  private final Map<Integer, Deque<byte[]>> arraysByLength = new HashMap<>();
  private int arrayCount;

  PacketPool(int capacity) {
    this.capacity = capacity;
  }

  /** The array may hold an earlier packet. */
  byte[] acquireArray(int byteCount) {
    Deque<byte[]> arrays = byteCount < MIN_POOLED_BYTES ? null : arraysByLength.get(byteCount);
    if (arrays == null || arrays.isEmpty()) {
      return new byte[byteCount];
    }
    arrayCount--;
    return arrays.removeLast();
  }

  /** Nothing may refer to {@code array} any more. */
  void releaseArray(byte[] array) {
    if (array.length < MIN_POOLED_BYTES) {
      return;
    }
    if (arrayCount == capacity) {
      // Its lengths are no longer those of the traffic.
      arraysByLength.clear();
      arrayCount = 0;
    }
    arraysByLength.computeIfAbsent(array.length, length -> new ArrayDeque<>()).addLast(array);
    arrayCount++;
  }
}
