package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.Session;
import app.dunhollow.db.replication.session.SessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The join requests that wait for a device's uplink. One that has waited briefly is redirected to
 * synced members, and then yields to new requests for as long as those members may need.
 */
final class JoinQueue {
  /** A redirect costs the joiner two more round trips, so a short wait is the better choice. */
  private static final long REDIRECT_DELAY_MILLIS = 500;

  /** Two round trips to another member on the longest path, and the transit of the redirect. */
  private static final long REDIRECT_TIMEOUT_MILLIS = 6_000;

  /** A stream does not report that its last byte has left. */
  private static final long POLL_MILLIS = 20;

  private static final int ALTERNATIVE_COUNT = 2;
  private static final int ALTERNATIVE_POOL_SIZE = 8;

  private record Wait(long deadlineMillis, boolean redirected) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final SessionTable sessions;
  private final JoinTransfers transfers;
  private final Map<Channel, Wait> waits = new LinkedHashMap<>();
  private long nextPollMillis = Long.MIN_VALUE;

  JoinQueue(ReplicaState state, EventLoop loop, SessionTable sessions, JoinTransfers transfers) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.transfers = transfers;
  }

  boolean containsRequest(Channel channel) {
    return waits.containsKey(channel);
  }

  /**
   * Returns null if the request on {@code channel} may be served now. Otherwise queues it, and
   * returns the members to which it is redirected by this call, if any.
   */
  @Nullable List<Endpoint> deferRequest(Channel channel) {
    long nowMillis = loop.getNowMillis();
    Wait wait = waits.getOrDefault(channel, new Wait(nowMillis + REDIRECT_DELAY_MILLIS, false));
    boolean expired = nowMillis >= wait.deadlineMillis();
    if ((!wait.redirected() || expired) && !transfers.isUplinkBusy()) {
      waits.remove(channel);
      return null;
    }
    List<Endpoint> alternatives = expired && !wait.redirected() ? selectAlternatives() : List.of();
    waits.put(
        channel,
        alternatives.isEmpty() ? wait : new Wait(nowMillis + REDIRECT_TIMEOUT_MILLIS, true));
    return alternatives;
  }

  /** Returns whether the queued requests should be tried again now. */
  boolean isRetryDue() {
    waits.keySet().removeIf(Channel::isClosed);
    if (waits.isEmpty()) {
      return false;
    }
    boolean due = loop.getNowMillis() >= nextPollMillis;
    if (due) {
      nextPollMillis = loop.getNowMillis() + POLL_MILLIS;
    }
    return loop.isDue(nextPollMillis) || due;
  }

  /** Prefers members that joined quickly, because their links are short and fast. */
  private List<Endpoint> selectAlternatives() {
    Set<MachineId> members = new LinkedHashSet<>(transfers.listRecentJoiners());
    for (Session session : sessions) {
      if (!session.isServingJoin()) {
        members.add(session.getPeer());
      }
    }
    List<Endpoint> pool = new ArrayList<>();
    for (MachineId member : members) {
      Endpoint device = state.getMembership().getDevice(member);
      if (pool.size() < ALTERNATIVE_POOL_SIZE
          && device != null
          && !device.addresses().isEmpty()
          && state.getMembership().isWriter(member)) {
        pool.add(device);
      }
    }
    Collections.shuffle(pool, state.getMachine().environment().random());
    return pool.subList(0, Math.min(pool.size(), ALTERNATIVE_COUNT));
  }
}
