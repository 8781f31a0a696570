package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.path.HostPaths;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The least round trip from a host to each machine that it has dialed on a short path. It outlasts
 * their sessions, because a new one cannot tell a queue from a long path. Thread-safe.
 */
final class FleetPaths {
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final int MAX_PEER_COUNT = 1_024;

  private final Map<MachineId, Long> roundTripMicros = new ConcurrentHashMap<>();

  /** Returns the least round trip to {@code peer} with this sample, or {@link #UNKNOWN}. */
  long recordRoundTrip(MachineId peer, long sampleMicros) {
    if (sampleMicros > HostPaths.MAX_SHORT_ROUND_TRIP_MICROS) {
      return roundTripMicros.getOrDefault(peer, UNKNOWN);
    }
    if (roundTripMicros.size() >= MAX_PEER_COUNT) {
      roundTripMicros.clear();
    }
    return roundTripMicros.merge(peer, sampleMicros, Math::min);
  }
}
