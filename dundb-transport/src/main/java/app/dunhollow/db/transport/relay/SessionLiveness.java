package app.dunhollow.db.transport.relay;

/**
 * Decides when a registration needs a heartbeat and when it has timed out. Any received byte is a
 * sign of life, so neither delay nor a saturated link causes a timeout. Time is counted in ticks,
 * which do not accumulate while this process is stalled.
 */
final class SessionLiveness {
  private static final long TICK_MILLIS = 250;
  private static final long HEARTBEAT_MILLIS = 750;

  /** Three heartbeat intervals. With the tick period, detection takes at most 2.5 s. */
  private static final long TIMEOUT_MILLIS = 2_250;

  /** Applies while the next byte may be a round trip away: at the start, and after a probe. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 4_000;

  private static final long BACKGROUND_TICK_MILLIS = 5_000;
  private static final long BACKGROUND_HEARTBEAT_MILLIS = 25_000;
  private static final long BACKGROUND_TIMEOUT_MILLIS = 60_000;

  private long lastReceivedBytes;
  private long remainingMillis = RESPONSE_TIMEOUT_MILLIS;
  private long idleMillis;
  private boolean background;
  private boolean peerBackground;

  SessionLiveness(long receivedBytes) {
    lastReceivedBytes = receivedBytes;
  }

  long getTickMillis() {
    return background && remainingMillis > BACKGROUND_TICK_MILLIS
        ? BACKGROUND_TICK_MILLIS
        : TICK_MILLIS;
  }

  /** Advances time by {@code tickMillis}. {@code receivedBytes} is the socket's total. */
  void recordTick(long tickMillis, long receivedBytes) {
    idleMillis += tickMillis;
    if (receivedBytes == lastReceivedBytes) {
      remainingMillis -= tickMillis;
    } else {
      lastReceivedBytes = receivedBytes;
      remainingMillis = peerBackground ? BACKGROUND_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
    }
  }

  void recordSend() {
    idleMillis = 0;
  }

  /** Requires more than {@code receivedBytes} within the time of a response. */
  void expectResponse(long receivedBytes) {
    if (receivedBytes != lastReceivedBytes || remainingMillis > RESPONSE_TIMEOUT_MILLIS) {
      remainingMillis = RESPONSE_TIMEOUT_MILLIS;
    }
    lastReceivedBytes = receivedBytes;
  }

  boolean isHeartbeatDue() {
    return idleMillis >= (background ? BACKGROUND_HEARTBEAT_MILLIS : HEARTBEAT_MILLIS);
  }

  boolean isTimedOut() {
    return remainingMillis <= 0;
  }

  boolean isBackground() {
    return background;
  }

  void setBackground(boolean background) {
    this.background = background;
  }

  void setPeerBackground(boolean peerBackground) {
    this.peerBackground = peerBackground;
  }
}
