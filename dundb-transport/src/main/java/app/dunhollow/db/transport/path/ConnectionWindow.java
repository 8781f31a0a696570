package app.dunhollow.db.transport.path;

/**
 * Limits what a session gives to one of several parallel TCP connections. The kernel would accept
 * many round trips' worth, which a connection that then slows down would hold back. The limit
 * follows the hidden congestion window: it grows while packets arrive without waiting for that.
 */
public final class ConnectionWindow {
  /**
   * Fills up to nine of the ten TCP segments of an initial window. Each ping or answer needs one.
   */
  private static final long INITIAL_BYTES = 11_000;

  /** The upgrade may be in flight too, and a TLS record is useless until all of it has arrived. */
  private static final long INITIAL_WEB_SOCKET_BYTES = 7_500;

  private static final long MIN_BYTES = 4_000;

  /** About one TCP segment per round trip. */
  private static final long INCREMENT_BYTES = 1_500;

  /** On a short path, a longer delay means that the connections together fill the link. */
  private static final long MAX_QUEUE_MICROS = 25_000;

  /** Three flights of slow start, by which time other connections have opened. */
  private static final long STARTING_BYTES = 7 * INITIAL_BYTES;

  private long windowBytes;
  private long bytesInFlight;
  private long deliveredBytes;
  private boolean delayed;

  ConnectionWindow(boolean usesWebSocket) {
    windowBytes = usesWebSocket ? INITIAL_WEB_SOCKET_BYTES : INITIAL_BYTES;
  }

  public void addBytesInFlight(int byteCount) {
    bytesInFlight += byteCount;
  }

  /** Records a packet that was acknowledged {@code elapsedMicros} after it was queued. */
  public void recordDelivery(
      int byteCount, long elapsedMicros, long minRttMicros, long smoothedRttMicros) {
    delayed = false;
    deliveredBytes += byteCount;
    if (elapsedMicros <= minRttMicros + Math.max(minRttMicros / 4, MAX_QUEUE_MICROS)) {
      windowBytes += byteCount;
    } else if (elapsedMicros <= smoothedRttMicros * 5 / 4) {
      // All connections wait alike, as behind a queue of the link, to which TCP itself reacts.
      windowBytes += INCREMENT_BYTES * byteCount / windowBytes;
    } else {
      windowBytes = Math.max(MIN_BYTES, windowBytes - byteCount / 4);
    }
  }

  /** Records that a packet is late. Until the next delivery, the connection may be dead. */
  public void markDelayed() {
    delayed = true;
  }

  boolean isDelayed() {
    return delayed;
  }

  boolean hasTransferInFlight() {
    return bytesInFlight >= MIN_BYTES;
  }

  boolean isStarting() {
    return deliveredBytes < STARTING_BYTES;
  }

  /** Returns how many bytes the connection may still get; not positive if it is full. */
  public long getFreeBytes() {
    return windowBytes - bytesInFlight;
  }
}
