package app.dunhollow.db.transport.path;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which peers of a device are hosts, and what it knows about its paths to them. Thread-safe. */
public final class HostPaths {
  /** Up to this round trip, a heal has seconds to spare. */
  public static final long MAX_SHORT_ROUND_TRIP_MICROS = 600_000;

  private static final int MAX_HOST_COUNT = 1_024;

  /**
   * A path to a host.
   *
   * @param measured false if an earlier process has used it, possibly on another network
   */
  public record Path(long roundTripMicros, Protocol protocol, boolean measured) {}

  private final Set<MachineId> hosts = new HashSet<>(4);
  private final Map<MachineId, Path> measuredPaths = new HashMap<>(2);
  private @Nullable Path latestPath;
  private boolean networkChanged;

  /** {@code storedPath} applies until this process measures one, or its network changes. */
  public synchronized void addHost(MachineId host, @Nullable Path storedPath) {
    if (hosts.size() == MAX_HOST_COUNT && !hosts.contains(host)) {
      hosts.clear();
      measuredPaths.clear();
    }
    hosts.add(host);
    if (latestPath == null && !networkChanged) {
      latestPath = storedPath;
    }
  }

  /**
   * Records the path of a session with {@code peer}, if that is a host. A long round trip may be
   * the queue of an overloaded host, so it replaces a short one only if it is {@code persistent}.
   *
   * @return the path that applies from now on, or null if {@code peer} is no host
   */
  public synchronized @Nullable Path recordPath(
      MachineId peer, long roundTripMicros, Protocol protocol, boolean persistent) {
    if (hosts.contains(peer)) {
      Path known = findShortPath(peer);
      boolean keepsKnown =
          known != null
              && !persistent
              && roundTripMicros
                  > (known.measured() ? known.roundTripMicros() : MAX_SHORT_ROUND_TRIP_MICROS);
      latestPath =
          new Path(
              keepsKnown ? requireNonNull(known).roundTripMicros() : roundTripMicros,
              protocol,
              true);
      measuredPaths.put(peer, latestPath);
      return latestPath;
    }
    return null;
  }

  public synchronized boolean isHost(@Nullable MachineId peer) {
    return hosts.contains(peer);
  }

  /** Returns null unless {@code peer} is a host, and the path to it is probably short. */
  synchronized @Nullable Path findShortPath(@Nullable MachineId peer) {
    Path path = hosts.contains(peer) ? measuredPaths.getOrDefault(peer, latestPath) : null;
    return path != null && path.roundTripMicros() <= MAX_SHORT_ROUND_TRIP_MICROS ? path : null;
  }

  synchronized void forgetPaths() {
    measuredPaths.clear();
    latestPath = null;
    networkChanged = true;
  }
}
