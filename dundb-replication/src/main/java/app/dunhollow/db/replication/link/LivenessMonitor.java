package app.dunhollow.db.replication.link;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.link.wire.LinkFrame;

/**
 * Decides when one connection needs a heartbeat and when its peer counts as silent. Any frame is a
 * sign of life and none is answered, so neither decision depends on the round-trip time.
 *
 * <p>Heartbeats are slow only while both ends request that, because a foreground device must notice
 * a silent cut within the 10-second budget.
 */
final class LivenessMonitor {
  private static final long HEARTBEAT_MILLIS = 750;
  private static final long SLOW_HEARTBEAT_MILLIS = 25_000;

  /** Three heartbeat intervals. With the tick period, detection takes at most 2.5 s. */
  private static final long TIMEOUT_MILLIS = 2_250;

  private static final long SLOW_TIMEOUT_MILLIS = 60_000;

  /** Applies while the peer has yet to learn that fast heartbeats are required again. */
  private static final long MODE_CHANGE_TIMEOUT_MILLIS = 3_000;

  /** A connection that is this close to its timeout gets no new streams. */
  static final long SUSPICION_MILLIS = 1_000;

  /** A frame of this size indicates a transfer, whose frames a congested link spaces out. */
  private static final int BULK_FRAME_BYTES = 2 * 1024;

  private static final int GAP_GROWTH_FACTOR = 3;
  private static final long MAX_SLACK_MILLIS = 30_000;

  private final LinkTimer timer;
  private final Clock clock;
  private long lastReceivedTickMillis;
  private long startTickMillis;
  private long lastSentMillis;
  private long slackMillis;
  private boolean receivingBulk;
  private boolean peerRequestsSlow;
  private boolean peerSendsSlow;
  private boolean announcedRequestsSlow;
  private boolean announcedSendsSlow;
  private boolean reportingSilence;
  private int peerAdvanceMillis;
  private int advanceRequestCount;
  private long nextAlignmentTickMillis;

  LivenessMonitor(LinkTimer timer, Clock clock) {
    this.timer = timer;
    this.clock = clock;
  }

  /** Starts to measure silence, with {@code initialSlackMillis} added to the first timeouts. */
  void start(long initialSlackMillis) {
    lastReceivedTickMillis = timer.getTickTimeMillis();
    slackMillis = initialSlackMillis;
    startTickMillis = lastReceivedTickMillis;
  }

  void recordReceivedFrame(LinkFrame frame, int byteCount) {
    if (frame.getHeartbeatAdvanceMillis() > 0) {
      timer.getPhase().requestAdvance(frame.getHeartbeatAdvanceMillis());
    }
    if (frame.getSendsSlowHeartbeats() && !announcedRequestsSlow) {
      // The peer has not heard of the mode change, so it would notice a one-way cut only in a
      // minute.
      peerSendsSlow = true;
      return;
    }
    long gapMillis = getSilenceMillis();
    lastReceivedTickMillis += gapMillis;
    receivingBulk = byteCount >= BULK_FRAME_BYTES;
    long requiredSlackMillis =
        receivingBulk ? Math.max(0, GAP_GROWTH_FACTOR * (gapMillis - HEARTBEAT_MILLIS)) : 0;
    slackMillis = Math.max(slackMillis - gapMillis, peerSendsSlow ? 0 : requiredSlackMillis);
    slackMillis = Math.min(slackMillis, MAX_SLACK_MILLIS);
    peerRequestsSlow = frame.getRequestsSlowHeartbeats();
    peerSendsSlow = frame.getSendsSlowHeartbeats();
    if (!peerRequestsSlow) {
      timer.requestFastTicks(MODE_CHANGE_TIMEOUT_MILLIS);
    }
  }

  /** Compares a heartbeat that has just arrived with this machine's {@link TickPhase}. */
  void measureHeartbeatPhase() {
    if (!peerRequestsSlow
        && advanceRequestCount < TickPhase.MAX_ADVANCE_REQUESTS
        && timer.getTickTimeMillis() >= nextAlignmentTickMillis) {
      peerAdvanceMillis = timer.getPhase().computePeerAdvanceMillis();
    }
  }

  /** Sets the heartbeat flags of {@code frame}, which the caller sends at once. */
  void stampFrame(LinkFrame.Builder frame) {
    boolean requestsSlow = isRequestingSlow();
    if (announcedRequestsSlow && !requestsSlow && peerRequestsSlow) {
      lastReceivedTickMillis = timer.getTickTimeMillis();
    }
    announcedRequestsSlow = requestsSlow;
    announcedSendsSlow = requestsSlow && peerRequestsSlow;
    lastSentMillis = clock.getMonotonicMillis();
    frame.setRequestsSlowHeartbeats(announcedRequestsSlow);
    frame.setSendsSlowHeartbeats(announcedSendsSlow);
    frame.setReportsSilence(reportingSilence);
    if (peerAdvanceMillis > 0) {
      frame.setHeartbeatAdvanceMillis(peerAdvanceMillis);
      peerAdvanceMillis = 0;
      advanceRequestCount++;
      nextAlignmentTickMillis = timer.getTickTimeMillis() + TickPhase.MIN_ADVANCE_INTERVAL_MILLIS;
    }
  }

  boolean isHeartbeatDue() {
    boolean slow = isRequestingSlow() && peerRequestsSlow;
    long intervalMillis = slow ? SLOW_HEARTBEAT_MILLIS : HEARTBEAT_MILLIS;
    return isRequestingSlow() != announcedRequestsSlow
        || slow != announcedSendsSlow
        || clock.getMonotonicMillis() - lastSentMillis > intervalMillis - LinkTimer.TICK_MILLIS / 2;
  }

  /** Sets what the following frames report, and returns whether that is a new silence. */
  boolean setReportingSilence(boolean silent) {
    boolean started = silent && !reportingSilence;
    reportingSilence = silent;
    return started;
  }

  boolean isSuspect() {
    return getSilenceMillis() > getTimeoutMillis() - SUSPICION_MILLIS || isOverdue();
  }

  /** Returns whether only the slack of a recent transfer keeps the connection open. */
  boolean isOverdue() {
    return getSilenceMillis() > getTimeoutMillis() - slackMillis;
  }

  boolean isTimedOut() {
    return getSilenceMillis() > getTimeoutMillis();
  }

  long getSilenceMillis() {
    return timer.getTickTimeMillis() - lastReceivedTickMillis;
  }

  /**
   * Returns the initial slack for the next connection after a timeout. It grows if a transfer was
   * interrupted or may have been starting, so that a link that is too slow for the timeout cannot
   * cause a livelock.
   */
  long getSuccessorSlackMillis() {
    boolean failedAtStart = lastReceivedTickMillis - startTickMillis < HEARTBEAT_MILLIS;
    return receivingBulk || failedAtStart ? Math.min(2 * getTimeoutMillis(), MAX_SLACK_MILLIS) : 0;
  }

  private boolean isRequestingSlow() {
    return timer.isBackground() || (peerRequestsSlow && timer.isFollowingPeers());
  }

  private long getTimeoutMillis() {
    if (peerRequestsSlow && announcedRequestsSlow) {
      return SLOW_TIMEOUT_MILLIS;
    }
    return (peerSendsSlow ? MODE_CHANGE_TIMEOUT_MILLIS : TIMEOUT_MILLIS) + slackMillis;
  }
}
