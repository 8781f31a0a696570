package app.dunhollow.db.transport.path;

/**
 * How far the TCP connections of one {@link ChannelSearch} have come. The lock of that search
 * guards the changes, and {@link RelayConnectionDelay} reads it without.
 */
final class ConnectionProgress {
  /** TLS 1.2 takes two round trips after TCP has connected, and the handshake one. */
  private static final int ANSWER_ROUND_TRIPS = 3;

  private volatile long answerDeadlineMicros = Long.MIN_VALUE;
  private volatile boolean opened;

  /** Records that the server has accepted a connection. Only the first one sets the deadline. */
  void recordConnect(long nowMicros, long roundTripMicros) {
    if (answerDeadlineMicros == Long.MIN_VALUE) {
      answerDeadlineMicros = nowMicros + ANSWER_ROUND_TRIPS * roundTripMicros;
    }
  }

  long getAnswerDeadlineMicros() {
    return answerDeadlineMicros;
  }

  void setOpened(boolean newOpened) {
    opened = newOpened;
  }

  /** Returns whether a connection has opened since the rounds started. */
  boolean hasOpened() {
    return opened;
  }
}
