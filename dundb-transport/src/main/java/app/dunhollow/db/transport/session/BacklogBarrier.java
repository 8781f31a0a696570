package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.wire.Packet;

/**
 * Lets the streams between a device and a host outlast an outage, so that its end needs no
 * handshake. The device's streams stay suspected until all that the host had queued meanwhile has
 * arrived, or they would take a stale state for the present one. See journal/kept-sessions.md.
 */
final class BacklogBarrier {
  /** Between the requests of a device. The host needs only one, and answers when it can. */
  static final long REQUEST_INTERVAL_MICROS = 1_000_000;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private boolean awaited;
  private long segmentEnd = UNKNOWN;
  private boolean answerOwed;

  /** On the device: starts to wait for a new answer. */
  void startWaiting() {
    awaited = true;
    segmentEnd = UNKNOWN;
  }

  boolean isAwaited() {
    return awaited;
  }

  /** Returns whether the device's pings must ask for the end of the backlog. */
  boolean needsAnswer() {
    return awaited && segmentEnd == UNKNOWN;
  }

  /** All segments below {@code deliveredEnd} have been delivered, with those of {@code packet}. */
  void recordPacket(Packet packet, long deliveredEnd) {
    answerOwed |= packet.getResuming();
    if (packet.getBacklogEnd() > 0 && needsAnswer()) {
      segmentEnd = packet.getBacklogEnd() - 1;
    }
    awaited &= deliveredEnd < segmentEnd;
  }

  boolean isAnswerOwed() {
    return answerOwed;
  }

  void markAnswered() {
    answerOwed = false;
  }
}
