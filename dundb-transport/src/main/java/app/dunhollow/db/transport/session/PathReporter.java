package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.path.HostPaths;
import app.dunhollow.db.transport.path.PathSet;
import app.dunhollow.db.transport.recovery.RttEstimator;

/** Passes what an initiator's session measures to the {@link HostPaths} of its machine. */
final class PathReporter {
  /** A least round trip that has lasted this long has had several samples. */
  private static final long PERSISTENCE_MICROS = 20_000_000;

  private final HostPaths hostPaths;
  private final MachineId peer;
  private final RttEstimator rtt;
  private final PathSet paths;
  private final Heartbeats heartbeats;
  private long reportedMicros;
  private boolean reportedReliable;
  private long persistenceMicros = Long.MAX_VALUE;

  PathReporter(
      HostPaths hostPaths, MachineId peer, RttEstimator rtt, PathSet paths, Heartbeats heartbeats) {
    this.hostPaths = hostPaths;
    this.peer = peer;
    this.rtt = rtt;
    this.paths = paths;
    this.heartbeats = heartbeats;
  }

  /** Call it after each packet. */
  void reportChanges(long nowMicros) {
    boolean changed =
        rtt.getMinMicros() != reportedMicros || paths.isReliable() != reportedReliable;
    if (!rtt.hasSample() || (!changed && nowMicros < persistenceMicros)) {
      return;
    }
    reportedMicros = rtt.getMinMicros();
    reportedReliable = paths.isReliable();
    persistenceMicros = changed ? nowMicros + PERSISTENCE_MICROS : Long.MAX_VALUE;
    if (reportedMicros <= HostPaths.MAX_SHORT_ROUND_TRIP_MICROS && paths.findDirectHost() != null) {
      heartbeats.markShortPath();
    }
    if (heartbeats.isOffered()) {
      hostPaths.addHost(peer, null);
    }
    hostPaths.recordPath(
        peer, reportedMicros, reportedReliable ? Protocol.STREAM : Protocol.DATAGRAM, !changed);
  }
}
