package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The join requests that wait for a device's uplink. While they need more than it carries, the
 * device redirects each new one to synced writers at once. That adds round trips, so it keeps its
 * own uplink for the joiners on the longest paths. See journal/founder-redirects.md.
 */
final class JoinQueue {
  /**
   * The most by which an overload outlasts its latest request. Each extends it by its transfer
   * time.
   */
  private static final long OVERLOAD_MILLIS = 5_000;

  /** A joiner that has not acknowledged its redirect after this time is on a long path. */
  private static final long LONG_ROUND_TRIP_MILLIS = 1_500;

  /** The joiners of another writer have usually been redirected already. */
  private static final long SECOND_REDIRECT_DELAY_MILLIS = 1_000;

  /** Two round trips to another member on the longest path, and the transit of the redirect. */
  private static final long REDIRECT_TIMEOUT_MILLIS = 6_000;

  /** A stream does not report that its last byte has left. */
  private static final long POLL_MILLIS = 20;

  private record Wait(long startMillis, boolean redirected) {}

  private final ReplicaState state;
  private final EventLoop loop;
  private final JoinTransfers transfers;
  private final RedirectTargets targets;
  private final Map<Channel, Wait> waits = new LinkedHashMap<>();
  private long nextPollMillis = Long.MIN_VALUE;
  private long overloadEndMillis = Long.MIN_VALUE;

  JoinQueue(
      ReplicaState state, EventLoop loop, SyncSessionTable sessions, JoinTransfers transfers) {
    this.state = state;
    this.loop = loop;
    this.transfers = transfers;
    targets = new RedirectTargets(state, loop, sessions);
  }

  boolean containsRequest(Channel channel) {
    return waits.containsKey(channel);
  }

  /**
   * Returns null if the request on {@code channel} may be served now. Otherwise queues it, and
   * returns the members to which it is redirected by this call, if any.
   */
  @Nullable List<Endpoint> deferRequest(Channel channel) {
    List<Endpoint> alternatives = decideRequest(channel);
    if (alternatives == null) {
      waits.remove(channel);
    }
    return alternatives;
  }

  private boolean isFounder() {
    return state.getMembership().getFounding().getFounder().equals(state.getSelf());
  }

  private @Nullable List<Endpoint> decideRequest(Channel channel) {
    long nowMillis = loop.getNowMillis();
    Wait wait = waits.computeIfAbsent(channel, key -> new Wait(nowMillis, false));
    long waitedMillis = nowMillis - wait.startMillis();
    boolean busy = transfers.isUplinkBusy();
    if (busy && (isFounder() || waitedMillis >= SECOND_REDIRECT_DELAY_MILLIS)) {
      overloadEndMillis = nowMillis + OVERLOAD_MILLIS;
    }
    if (wait.redirected()) {
      targets.recordRoundTrip(channel);
      return !busy && transfers.isUplinkIdle() && isFasterThanRedirect(channel, waitedMillis)
          ? null
          : List.of();
    }
    List<Endpoint> alternatives =
        nowMillis < overloadEndMillis ? targets.selectTargets() : List.of();
    if (!alternatives.isEmpty()) {
      waits.put(channel, new Wait(nowMillis, true));
      overloadEndMillis =
          Math.min(
              overloadEndMillis + transfers.getLatestDurationMillis(), nowMillis + OVERLOAD_MILLIS);
    }
    return busy || !alternatives.isEmpty() ? alternatives : null;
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
    return loop.pollDeadline(nextPollMillis) || due;
  }

  /**
   * After a round trip, the other writer has the request, and a second transfer would be wasted.
   */
  private static boolean isFasterThanRedirect(Channel channel, long waitedMillis) {
    long roundTripMillis = channel.getStream().getRoundTripMillis();
    return waitedMillis >= REDIRECT_TIMEOUT_MILLIS
        || (Math.min(roundTripMillis, waitedMillis) >= LONG_ROUND_TRIP_MILLIS
            && waitedMillis < roundTripMillis);
  }
}
