package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.path.PathSet;
import app.dunhollow.db.transport.recovery.RttEstimator;
import app.dunhollow.db.transport.wire.Packet;
import java.util.List;

/**
 * Decides when a session pings, and how its peer's silence counts.
 *
 * <pre>
 * HEALTHY -> OVERDUE: an acknowledgement or the peer's ping is late, as after one lost packet
 * OVERDUE -> SUSPECTED: several more pings are unanswered too, or the last path has failed
 * SUSPECTED -> EXPIRED: that has lasted for the session timeout
 * OVERDUE, SUSPECTED -> HEALTHY: the peer shows that it hears this machine
 * </pre>
 */
final class Liveness {
  enum State {
    HEALTHY,
    OVERDUE,
    SUSPECTED,
    EXPIRED
  }

  private static final long PING_INTERVAL_MICROS = 2_000_000;

  private static final long PING_TOLERANCE_MICROS = 500_000;

  /**
   * Longer than a burst of loss. At 900 ms, the third retry is answered just before a suspicion.
   */
  private static final long RETRY_INTERVAL_MICROS = 105_000;

  /** The first of the doubling intervals while a host is busy, and so rather late than lossy. */
  private static final long BUSY_RETRY_INTERVAL_MICROS = 500_000;

  /** A device repeats a late ping itself, so its host waits this long before it adds its own. */
  private static final long DEVICE_RETRY_MICROS = 4_000_000;

  /**
   * A busy host drops packets. While its own still arrive, neither end suspects the other sooner.
   */
  private static final long MAX_BUSY_OVERDUE_MICROS = 6_000_000;

  /** After a failure or a late handshake, a device suspects a host only after this much silence. */
  private static final long LOSSY_OVERDUE_MICROS = 4_000_000;

  private static final int RETRY_COUNT = 3;
  private static final long PROBE_INTERVAL_MICROS = 1_000_000;

  /** On a short path, this allows for a busy peer. */
  static final long MIN_OVERDUE_MICROS = 1_500_000;

  private static final long SESSION_TIMEOUT_MICROS = 30_000_000;

  private final SessionContext context;
  private final RttEstimator rtt;
  private final boolean initiator;
  private final StallMonitor stallMonitor;
  private final Heartbeats heartbeats;
  private final PeerCongestion congestion;
  private State state = State.HEALTHY;
  private long stateEndMicros = Long.MAX_VALUE;
  private long overdueSinceMicros;
  private long ackDueMicros = Long.MAX_VALUE;
  private long lastHeardMicros;
  private long lastPacketMicros;
  private long lastRequestMicros;
  private List<NetworkPath> activePaths = List.of();
  private int retryCount;
  private boolean extended;
  private boolean expectsData;
  private boolean peerInBackground;
  private boolean announcedBackground;

  Liveness(SessionContext context, RttEstimator rtt, boolean initiator, long nowMicros) {
    this.context = context;
    this.rtt = rtt;
    this.initiator = initiator;
    stallMonitor = new StallMonitor(context.policy(), rtt);
    heartbeats = new Heartbeats(initiator, context.followsPeers().get(), nowMicros);
    congestion = new PeerCongestion(context, rtt, heartbeats, initiator);
    lastHeardMicros = nowMicros;
    lastRequestMicros = nowMicros;
    lastPacketMicros = nowMicros;
  }

  State getState() {
    return state;
  }

  long getLastPacketMicros() {
    return lastPacketMicros;
  }

  Heartbeats getHeartbeats() {
    return heartbeats;
  }

  PeerCongestion getCongestion() {
    return congestion;
  }

  boolean isStalled() {
    return stallMonitor.isStalled();
  }

  boolean isSuspected() {
    return state == State.SUSPECTED;
  }

  /**
   * Records a packet of the peer; {@code acknowledges} if it is the first answer to some packet.
   */
  void recordPacket(Packet packet, boolean newest, boolean acknowledges, long nowMicros) {
    lastPacketMicros = nowMicros;
    congestion.recordPacket(packet, state == State.SUSPECTED, nowMicros);
    stallMonitor.recordData(packet.getSegmentsCount(), nowMicros);
    if (newest) {
      peerInBackground = packet.getBackground();
      expectsData = packet.getMore();
      stallMonitor.setPeerBacklogged(expectsData);
      if (!initiator) {
        stallMonitor.setPacketsExpected(packet.getPingsOften(), nowMicros);
      }
    }
    boolean doubtful =
        heartbeats.recordPacket(packet) && (state != State.HEALTHY || nowMicros >= ackDueMicros);
    if (acknowledges || !(packet.getOverdue() || doubtful)) {
      lastHeardMicros = nowMicros;
    }
  }

  /** Sets the flags of {@code packet}, which the caller sends at once. */
  void stampPacket(Packet.Builder packet, boolean needsAnswer, long nowMicros) {
    packet.setBackground(isInBackground()).setOverdue(state != State.HEALTHY || isStalled());
    heartbeats.stampPacket(packet, needsAnswer, nowMicros);
    if (Heartbeats.isControl(packet) && congestion.announcesBusy()) {
      packet.setBusy(true);
    }
    stallMonitor.recordData(packet.getSegmentsCount(), nowMicros);
    if (initiator) {
      packet.setPingsOften(mayPingOften() && stallMonitor.announcesPings(nowMicros));
      stallMonitor.setPacketsExpected(packet.getPingsOften(), nowMicros + rtt.getSmoothedMicros());
    }
    if (needsAnswer) {
      if (announcedBackground && !packet.getBackground() && state == State.HEALTHY) {
        lastHeardMicros = nowMicros; // The silence so far was agreed.
      }
      announcedBackground = packet.getBackground();
      lastRequestMicros = nowMicros;
      retryCount += packet.getPing() ? 1 : 0;
    }
  }

  /** Returns whether this process has missed its timer for so long that the peer suspects it. */
  boolean wasPaused(long nowMicros) {
    return nowMicros - MIN_OVERDUE_MICROS > stateEndMicros;
  }

  /** Returns whether the peer had more data queued when it sent its latest packet. */
  boolean expectsData() {
    return expectsData;
  }

  /** Skips the wait for further pings. */
  void suspect(long nowMicros) {
    startWaiting(nowMicros);
    state = State.SUSPECTED;
  }

  /** Updates the state. {@code ackOverdueMicros} is when the awaited acknowledgement is late. */
  void updateState(long ackOverdueMicros, PathSet paths, long nowMicros) {
    ackDueMicros = ackOverdueMicros;
    stallMonitor.updateStall(paths, lastHeardMicros, nowMicros);
    // TCP delays an acknowledgement behind queued data, which is itself a sign of life.
    long lateMicros =
        paths.hasConnectionLeg()
            ? Math.max(ackOverdueMicros, lastHeardMicros + rtt.getTimeoutMicros())
            : ackOverdueMicros;
    long silenceMicros =
        Math.max(
            (sendsHeartbeats() ? Heartbeats.PING_INTERVAL_MICROS : getIntervalMicros())
                + (heartbeats.isReceiver() ? 0 : 2 * congestion.getQueueDelayMicros())
                + (heartbeats.isSender() && heartbeats.isResumable() ? DEVICE_RETRY_MICROS : 0)
                + PING_TOLERANCE_MICROS,
            rtt.getTimeoutMicros());
    long healthyEndMicros = Math.min(lateMicros, lastHeardMicros + silenceMicros);
    List<NetworkPath> previousPaths = activePaths;
    // Writing a reference costs the garbage collector work, even if its value stays.
    if (!previousPaths.equals(paths.getActivePaths())) {
      activePaths = paths.getActivePaths();
    }
    boolean hasPath = !activePaths.isEmpty();
    if (hasPath
        && nowMicros < healthyEndMicros
        && (state == State.HEALTHY || lastHeardMicros >= overdueSinceMicros)) {
      setState(State.HEALTHY, healthyEndMicros);
      return;
    }
    startWaiting(nowMicros);
    long waitMicros = Math.max(rtt.getTimeoutMicros(), MIN_OVERDUE_MICROS);
    // A full queue or an abandoned path can lose every acknowledgement of a peer that still hears.
    if (state == State.OVERDUE && !extended && hasPath && !activePaths.equals(previousPaths)) {
      // A new path gets a round trip of its own. Even a paused peer accepts ever new connections.
      extended = paths.isReliable();
      overdueSinceMicros = nowMicros;
    }
    long suspicionMicros =
        Math.max(
                overdueSinceMicros,
                Math.min(lastHeardMicros, overdueSinceMicros + SESSION_TIMEOUT_MICROS))
            + waitMicros;
    if (congestion.isBusy()) {
      long heardUntilMicros =
          !initiator && heartbeats.isResumable()
              ? Long.MAX_VALUE
              : (heartbeats.isReceiver() ? congestion.getBusyPacketMicros() : lastPacketMicros)
                  + PING_INTERVAL_MICROS
                  + PING_TOLERANCE_MICROS;
      suspicionMicros =
          Math.max(
              suspicionMicros,
              Math.min(heardUntilMicros, overdueSinceMicros + MAX_BUSY_OVERDUE_MICROS));
    }
    if (congestion.isCongested()) {
      suspicionMicros =
          Math.max(
              suspicionMicros,
              Math.min(
                  lastPacketMicros + LOSSY_OVERDUE_MICROS,
                  overdueSinceMicros + LOSSY_OVERDUE_MICROS));
    }
    long expiryMicros = overdueSinceMicros + waitMicros + SESSION_TIMEOUT_MICROS;
    if (nowMicros < suspicionMicros && state != State.SUSPECTED) {
      setState(State.OVERDUE, suspicionMicros);
    } else {
      setState(nowMicros < expiryMicros ? State.SUSPECTED : State.EXPIRED, expiryMicros);
    }
  }

  long getLastRequestMicros() {
    return lastRequestMicros;
  }

  /** Returns when the next ping is due, or {@link Long#MAX_VALUE}. */
  long getPingMicros() {
    if (announcedBackground != isInBackground()) {
      return lastRequestMicros;
    }
    if (state != State.HEALTHY) {
      if (retryCount < RETRY_COUNT) {
        return overdueSinceMicros
            + (congestion.isBusy()
                ? ((2L << retryCount) - 1) * BUSY_RETRY_INTERVAL_MICROS
                    + retryCount * congestion.getQueueDelayMicros()
                : retryCount * RETRY_INTERVAL_MICROS);
      }
      // The initiator's search probes instead: over TCP on new connections, and for its heartbeats.
      if (lastPacketMicros <= lastRequestMicros
          && (initiator
              ? activePaths.stream().allMatch(NetworkPath::isReliable)
              : sendsHeartbeats())) {
        return Long.MAX_VALUE;
      }
      return Math.max(
          overdueSinceMicros + rtt.getTimeoutMicros(),
          lastRequestMicros
              + Math.max(
                  PROBE_INTERVAL_MICROS + congestion.getQueueDelayMicros(),
                  getIntervalMicros() / 2));
    }
    if (!initiator) {
      return Long.MAX_VALUE;
    }
    long pingMicros =
        isBackgroundAgreed()
            ? DialPolicy.getBackgroundKeepaliveMicros(lastRequestMicros)
            : lastRequestMicros
                + (!announcedBackground
                        && mayPingOften()
                        && stallMonitor.needsPingAfter(lastRequestMicros)
                    ? StallMonitor.PING_INTERVAL_MICROS
                    : getForegroundPingIntervalMicros());
    // Only the initiator can replace a path that fails in the middle of the peer's transfer.
    return expectsData && lastRequestMicros <= lastHeardMicros
        ? Math.min(pingMicros, lastHeardMicros + rtt.getTimeoutMicros())
        : pingMicros;
  }

  /** Returns when the next packet without an answer is due, or {@link Long#MAX_VALUE}. */
  long getHeartbeatMicros() {
    return sendsHeartbeats() && state == State.HEALTHY && !isStalled()
        ? heartbeats.getDueMicros(PING_INTERVAL_MICROS)
        : Long.MAX_VALUE;
  }

  /** Returns when the state changes or a stall begins, unless a packet arrives. */
  long getStateEndMicros() {
    return Math.min(stateEndMicros, stallMonitor.getDueMicros());
  }

  private void startWaiting(long nowMicros) {
    if (state == State.HEALTHY) {
      overdueSinceMicros = nowMicros;
      retryCount = 0;
      extended = false;
    }
  }

  private void setState(State newState, long endMicros) {
    if (state != newState) {
      state = newState;
    }
    stateEndMicros = endMicros;
  }

  /** On a short path, a long round trip is a queue, which frequent pings would keep full. */
  private boolean mayPingOften() {
    return !isInBackground() && !congestion.isOnShortPath();
  }

  private boolean sendsHeartbeats() {
    return heartbeats.isSender() && !isBackgroundAgreed();
  }

  private long getForegroundPingIntervalMicros() {
    return heartbeats.isReceiver()
        ? Heartbeats.PING_INTERVAL_MICROS
        : PING_INTERVAL_MICROS + congestion.getQueueDelayMicros();
  }

  private long getIntervalMicros() {
    return isBackgroundAgreed() ? DialPolicy.BACKGROUND_KEEPALIVE_MICROS : PING_INTERVAL_MICROS;
  }

  private boolean isBackgroundAgreed() {
    return announcedBackground && peerInBackground;
  }

  private boolean isInBackground() {
    return !context.policy().isForeground() || (peerInBackground && context.followsPeers().get());
  }
}
