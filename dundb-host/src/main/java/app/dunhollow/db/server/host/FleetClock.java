package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The median of the clocks of this host and of the listed hosts that have answered its polls.
 * Thread-safe.
 */
final class FleetClock {
  /** Clocks within this distance agree. It covers the delay of a poll's response. */
  private static final long TOLERANCE_MILLIS = 5_000;

  /** A smaller change of an offset is the jitter of a poll. */
  private static final long RESOLUTION_MILLIS = 100;

  private final Clock clock;

  /** Each peer's wall time minus this host's monotonic time. */
  private final Map<MachineId, Long> peerOffsets = new HashMap<>();

  private long countedOwnOffsetMillis;
  private volatile @Nullable Long medianOffsetMillis;

  FleetClock(Clock clock) {
    this.clock = clock;
  }

  /** Takes constant time, unless the clock of {@code peer} or of this host has changed. */
  synchronized void recordTime(MachineId peer, long wallMillis) {
    long offsetMillis = wallMillis - clock.getMonotonicMillis();
    Long previousMillis = peerOffsets.get(peer);
    if (previousMillis == null
        || Math.abs(offsetMillis - previousMillis) > RESOLUTION_MILLIS
        || Math.abs(getOwnOffsetMillis() - countedOwnOffsetMillis) > RESOLUTION_MILLIS) {
      peerOffsets.put(peer, offsetMillis);
      computeMedian();
    }
  }

  /** Discards the clocks of the hosts that {@code hostList} lacks. */
  synchronized void retainHosts(HostList hostList) {
    if (peerOffsets.keySet().removeIf(host -> !hostList.containsHost(host))
        && !peerOffsets.isEmpty()) {
      computeMedian();
    }
  }

  private void computeMedian() {
    countedOwnOffsetMillis = getOwnOffsetMillis();
    List<Long> offsets = new ArrayList<>(peerOffsets.values());
    offsets.add(countedOwnOffsetMillis);
    Collections.sort(offsets);
    long median = offsets.get(offsets.size() / 2);
    long agreeingCount =
        offsets.stream().filter(offset -> Math.abs(offset - median) <= TOLERANCE_MILLIS).count();
    medianOffsetMillis = 2 * agreeingCount > offsets.size() ? median : null;
  }

  /** Call after a pause, during which the monotonic clock may have stopped. */
  synchronized void discardTimes() {
    peerOffsets.clear();
    medianOffsetMillis = null;
  }

  /** Returns the median minus this host's time, 0 if they agree, or null without a majority. */
  @Nullable Long findOffsetMillis() {
    Long median = medianOffsetMillis;
    if (median == null) {
      return null;
    }
    long offsetMillis = median - getOwnOffsetMillis();
    return Math.abs(offsetMillis) <= TOLERANCE_MILLIS ? 0 : offsetMillis;
  }

  private long getOwnOffsetMillis() {
    return clock.getWallMillis() - clock.getMonotonicMillis();
  }
}
