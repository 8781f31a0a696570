package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.noise.TicketStore;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.path.HostPaths;
import app.dunhollow.db.transport.path.PathSet;
import app.dunhollow.db.transport.recovery.RttEstimator;

/**
 * Passes what an initiator's session measures to its machine's {@link HostPaths} or {@link
 * FleetPaths}.
 */
final class PathReporter {
  /** A least round trip that has lasted this long has had several samples. */
  private static final long PERSISTENCE_MICROS = 20_000_000;

  private final SessionContext context;
  private final MachineId peer;
  private final RttEstimator rtt;
  private final PathSet paths;
  private final Liveness liveness;
  private long reportedMicros;
  private long fleetRoundTripMicros = FleetPaths.UNKNOWN;
  private int reportedSampleCount;
  private boolean reportedReliable;
  private long persistenceMicros = Long.MAX_VALUE;

  PathReporter(
      SessionContext context, MachineId peer, RttEstimator rtt, PathSet paths, Liveness liveness) {
    this.context = context;
    this.peer = peer;
    this.rtt = rtt;
    this.paths = paths;
    this.liveness = liveness;
  }

  /** Call it after each packet. */
  void reportChanges(long nowMicros) {
    if (context.followsPeers().get()) {
      reportFleetPath(nowMicros);
    } else if (rtt.hasSample()) {
      reportHostPath(nowMicros);
    }
  }

  private void reportFleetPath(long nowMicros) {
    if (rtt.getMinMicros() != reportedMicros) {
      reportedMicros = rtt.getMinMicros();
      fleetRoundTripMicros = context.fleetPaths().recordRoundTrip(peer, reportedMicros);
    }
    if (fleetRoundTripMicros != FleetPaths.UNKNOWN && pollSample()) {
      liveness.getCongestion().markFleetPath();
      liveness.getCongestion().recordDelay(rtt.getLatestMicros() - fleetRoundTripMicros, nowMicros);
    }
  }

  private void reportHostPath(long nowMicros) {
    if (rtt.getMinMicros() != reportedMicros || paths.isReliable() != reportedReliable) {
      persistenceMicros = nowMicros + PERSISTENCE_MICROS;
      reportPath(false);
    } else if (persistenceMicros != Long.MAX_VALUE && hasQueue(nowMicros)) {
      persistenceMicros = nowMicros + PERSISTENCE_MICROS;
    } else if (nowMicros >= persistenceMicros) {
      persistenceMicros = Long.MAX_VALUE;
      reportPath(true);
    }
    if (pollSample()) {
      long delayMicros = context.policy().recordHostAnswer(peer, rtt.getLatestMicros(), true);
      liveness.getCongestion().recordDelay(delayMicros, nowMicros);
    }
  }

  private boolean pollSample() {
    boolean sampled = rtt.getSampleCount() != reportedSampleCount;
    reportedSampleCount = rtt.getSampleCount();
    return sampled;
  }

  /** Returns whether the least round trip may include a queue, so that it is not the path's. */
  private boolean hasQueue(long nowMicros) {
    return liveness.getCongestion().isHostBusy(nowMicros)
        || rtt.getLatestMicros()
            > Math.min(reportedMicros * 5 / 4, RttEstimator.MAX_UNCONGESTED_MICROS);
  }

  private void reportPath(boolean persistent) {
    reportedMicros = rtt.getMinMicros();
    reportedReliable = paths.isReliable();
    if (reportedMicros <= HostPaths.MAX_SHORT_ROUND_TRIP_MICROS && paths.findDirectHost() != null) {
      liveness.getHeartbeats().markShortPath();
    }
    HostPaths hostPaths = context.policy().getHostPaths();
    TicketStore store = context.handshaker().getTicketStore();
    if (liveness.getHeartbeats().isOffered() || (store != null && store.hasTicket(peer))) {
      hostPaths.addHost(peer, null);
    }
    HostPaths.Path path =
        hostPaths.recordPath(
            peer,
            reportedMicros,
            reportedReliable ? Protocol.STREAM : Protocol.DATAGRAM,
            persistent);
    if (path != null && store != null) {
      store.storePath((int) (path.roundTripMicros() / 1_000 + 1), reportedReliable);
    }
  }
}
