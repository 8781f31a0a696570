package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the writers to which a busy device redirects joiners: those with the shortest round
 * trips, in turn. Earlier redirected joiners count too, although they keep no session with it.
 */
final class RedirectTargets {
  private static final int TARGET_COUNT = 2;
  private static final int POOL_SIZE = 5;

  /** A redirected join takes twice the excess of its writer over the nearest one longer. */
  private static final long MAX_ROUND_TRIP_EXCESS_MILLIS = 250;

  private static final long SAMPLE_LIFETIME_MILLIS = 60_000;

  private record Sample(long roundTripMillis, long expiryMillis) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final Map<MachineId, Sample> samples = new LinkedHashMap<>();
  private int selectionCount;

  RedirectTargets(ReplicaState state, EventLoop loop, SyncSessionTable sessions) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
  }

  void recordRoundTrip(Channel channel) {
    samples.put(
        channel.getPeer(),
        new Sample(
            channel.getStream().getRoundTripMillis(),
            loop.getNowMillis() + SAMPLE_LIFETIME_MILLIS));
  }

  List<Endpoint> selectTargets() {
    List<Map.Entry<MachineId, Long>> peers = new ArrayList<>(collectRoundTrips().entrySet());
    peers.sort(Map.Entry.comparingByValue());
    List<Endpoint> pool = new ArrayList<>();
    long limitMillis = Long.MAX_VALUE;
    for (Map.Entry<MachineId, Long> peer : peers) {
      if (pool.size() == POOL_SIZE || peer.getValue() > limitMillis) {
        break;
      }
      Endpoint device = state.getMembership().getDevice(peer.getKey());
      if (device != null
          && !device.addresses().isEmpty()
          && state.getMembership().isWriter(device.id())) {
        pool.add(device);
        limitMillis = Math.min(limitMillis, peer.getValue() + MAX_ROUND_TRIP_EXCESS_MILLIS);
      }
    }
    Collections.rotate(pool, selectionCount++);
    return pool.subList(0, Math.min(pool.size(), TARGET_COUNT));
  }

  private Map<MachineId, Long> collectRoundTrips() {
    samples.values().removeIf(sample -> sample.expiryMillis() <= loop.getNowMillis());
    Map<MachineId, Long> roundTrips = new LinkedHashMap<>();
    samples.forEach((peer, sample) -> roundTrips.put(peer, sample.roundTripMillis()));
    for (SyncSession session : sessions) {
      if (session.isServingJoin()) {
        roundTrips.remove(session.getPeer());
      } else {
        roundTrips.merge(
            session.getPeer(), session.getChannel().getStream().getRoundTripMillis(), Math::min);
      }
    }
    return roundTrips;
  }
}
