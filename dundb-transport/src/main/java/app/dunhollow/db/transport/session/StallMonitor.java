package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.path.PathSet;
import app.dunhollow.db.transport.recovery.RttEstimator;
import java.util.List;

/**
 * Reports a probable cut of a long path early. A suspicion takes two timeouts, so that a session
 * survives a new address, and that is too much of the 10-second budget. So an initiator pings often
 * after data, and the silence of those pings is a <em>stall</em>. See journal/heal-slack.md.
 */
final class StallMonitor {
  static final long PING_INTERVAL_MICROS = 450_000;

  private static final long LONG_PATH_MICROS = 1_000_000;
  private static final long ACTIVE_PERIOD_MICROS = 30_000_000;

  /** Three lost pings in a row. */
  private static final long TOLERANCE_MICROS = 1_450_000;

  /** TCP sends more segments than this in flights that are a round trip apart. */
  private static final int INITIAL_WINDOW_SEGMENTS = 10;

  private final DialPolicy policy;
  private final RttEstimator rtt;
  private long activeEndMicros = Long.MIN_VALUE;
  private boolean peerBacklogged;
  private long flightEndMicros = Long.MIN_VALUE;
  private int flightSegmentCount;
  private long slowStartEndMicros = Long.MIN_VALUE;

  /** Since when a packet is expected in every ping interval, or {@link Long#MAX_VALUE}. */
  private long expectedSinceMicros = Long.MAX_VALUE;

  private long stallMicros = Long.MAX_VALUE;
  private boolean stalled;
  private List<NetworkPath> pathsBeforeStall = List.of();

  StallMonitor(DialPolicy policy, RttEstimator rtt) {
    this.policy = policy;
    this.rtt = rtt;
  }

  boolean isStalled() {
    return stalled;
  }

  /** Returns when a stall begins unless a packet arrives, or {@link Long#MAX_VALUE}. */
  long getDueMicros() {
    return stalled ? Long.MAX_VALUE : stallMicros;
  }

  /** Returns whether the initiator's request at {@code micros} must soon be followed by a ping. */
  boolean needsPingAfter(long micros) {
    return micros < activeEndMicros
        && !peerBacklogged
        && !rtt.isCongested()
        && rtt.getMinMicros() > LONG_PATH_MICROS;
  }

  /** The announcement ends before the pings do, because the packet that ends it may be lost. */
  boolean announcesPings(long nowMicros) {
    return needsPingAfter(nowMicros + TOLERANCE_MICROS);
  }

  void setPacketsExpected(boolean expected, long startMicros) {
    expectedSinceMicros = expected ? Math.min(expectedSinceMicros, startMicros) : Long.MAX_VALUE;
  }

  /** The answers to pings would slow a transfer of the peer, so the pings pause. */
  void setPeerBacklogged(boolean backlogged) {
    peerBacklogged = backlogged;
  }

  /** Records a packet in either direction. */
  void recordData(int segmentCount, long nowMicros) {
    if (segmentCount == 0) {
      return;
    }
    activeEndMicros = nowMicros + ACTIVE_PERIOD_MICROS;
    if (nowMicros >= flightEndMicros) {
      flightEndMicros = nowMicros + rtt.getSmoothedMicros();
      flightSegmentCount = 0;
    }
    flightSegmentCount += segmentCount;
    if (flightSegmentCount > INITIAL_WINDOW_SEGMENTS) {
      int doublingCount =
          Integer.SIZE - Integer.numberOfLeadingZeros(flightSegmentCount / INITIAL_WINDOW_SEGMENTS);
      slowStartEndMicros =
          Math.max(slowStartEndMicros, nowMicros + doublingCount * rtt.getTimeoutMicros());
    }
  }

  void updateStall(PathSet paths, long lastHeardMicros, long nowMicros) {
    // A loss, a full queue or slow start silences a working path for a round trip.
    long toleranceMicros =
        rtt.isCongested()
                || (paths.isReliable()
                    && (policy.hasLossyConnections() || lastHeardMicros < slowStartEndMicros))
            ? rtt.getTimeoutMicros() + 2 * PING_INTERVAL_MICROS
            : TOLERANCE_MICROS;
    stallMicros =
        expectedSinceMicros == Long.MAX_VALUE
            ? Long.MAX_VALUE
            : Math.max(expectedSinceMicros, lastHeardMicros) + toleranceMicros;
    if (nowMicros < stallMicros) {
      if (stalled && paths.isReliable() && pathsBeforeStall.equals(paths.getActivePaths())) {
        policy.recordLossyConnection();
      }
      if (!pathsBeforeStall.equals(paths.getActivePaths())) {
        pathsBeforeStall = paths.getActivePaths();
      }
    }
    stalled = nowMicros >= stallMicros;
  }
}
