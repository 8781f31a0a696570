package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A rotating sample of the members that may be in another tree. A root's sample is large. Any other
 * device needs one only where reachability is not transitive, so it dials a few, part of the time.
 */
final class MemberSample {
  private static final int ROOT_SAMPLE_COUNT = 48;
  private static final int SAMPLE_COUNT = 2;

  /** Outlasts a sweep of low-priority dials and a connection at 900 ms. */
  private static final long DURATION_MILLIS = 8_000;

  private static final long PERIOD_MILLIS = 30_000;

  /** After recent entries, a whole tree dials all absent members, if that takes this few dials. */
  private static final int MAX_FULL_SEARCH_DIAL_COUNT = 128;

  /** A likely upstream normally answers before dials that start this late have connected. */
  private static final long ROOT_DELAY_MILLIS = 2_000;

  private static final long START_DELAY_MILLIS = 1_500;

  /** Another host or a member of the first sample answers within this time, if it is reachable. */
  private static final long ISOLATION_DELAY_MILLIS = 3_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final LogSummarizer summarizer;
  private final MemberTree tree;
  private List<MachineId> sample = List.of();
  private boolean root = true;
  private boolean belowMember;
  private final long startMillis;

  /** From when this device is alone below a host that reaches no majority of the hosts. */
  private long isolationMillis = Long.MAX_VALUE;

  private long endMillis;
  private long nextMillis;

  MemberSample(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      LogSummarizer summarizer,
      MemberTree tree) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.summarizer = summarizer;
    this.tree = tree;
    startMillis = loop.getNowMillis();
    nextMillis = startMillis + ROOT_DELAY_MILLIS;
  }

  void recordUpstream(@Nullable SyncSession upstream) {
    belowMember = upstream != null && !upstream.isPeerHost();
    isolationMillis =
        upstream != null && isIsolatedBelow(upstream)
            ? Math.min(isolationMillis, loop.getNowMillis() + ISOLATION_DELAY_MILLIS)
            : Long.MAX_VALUE;
    if (root != (upstream == null)) {
      root = upstream == null;
      sample = List.of();
      long delayMillis =
          upstream == null ? ROOT_DELAY_MILLIS : upstream.isPeerHost() ? 0 : PERIOD_MILLIS;
      nextMillis = loop.getNowMillis() + delayMillis;
    }
  }

  /** Returns whether this device has just started, and has no recent entries to deliver. */
  boolean isStartingIdle() {
    return summarizer.wasIdleAt(startMillis)
        && !loop.pollDeadline(startMillis + START_DELAY_MILLIS);
  }

  /** Returns the sample of {@code members}. Sets no timer while it would not change. */
  List<MachineId> selectMembers(Collection<MachineId> members) {
    List<MachineId> absent = listAbsentMembers(members);
    if (belowMember
        && tree.containsMember(state.getSelf())
        && absent.size() * members.size() <= MAX_FULL_SEARCH_DIAL_COUNT
        && !absent.isEmpty()
        && !loop.pollDeadline(summarizer.getIdleMillis())) {
      return absent;
    }
    if (isolationMillis != Long.MAX_VALUE
        && members.size() <= ROOT_SAMPLE_COUNT
        && loop.pollDeadline(isolationMillis)) {
      return List.copyOf(members);
    }
    if (!absent.isEmpty() && loop.pollDeadline(nextMillis)) {
      if (root && absent.size() <= ROOT_SAMPLE_COUNT) {
        return absent;
      }
      Collections.shuffle(absent, state.getMachine().environment().random());
      sample =
          List.copyOf(
              absent.subList(0, root ? ROOT_SAMPLE_COUNT : Math.min(absent.size(), SAMPLE_COUNT)));
      endMillis = loop.getNowMillis() + DURATION_MILLIS;
      nextMillis = loop.getNowMillis() + (root ? DURATION_MILLIS : PERIOD_MILLIS);
    }
    return sample.isEmpty() || loop.pollDeadline(endMillis) ? List.of() : sample;
  }

  /**
   * Returns whether {@code upstream} is a host without a majority, and no session leads elsewhere.
   * Of the devices below that host that have met, only the one with the smallest id goes on
   * searching.
   */
  private boolean isIsolatedBelow(SyncSession upstream) {
    return upstream.isPeerHost()
        && 2 * upstream.getPeerRoute().getUnreachableHostsCount()
            >= state.getMembership().getHosts().size()
        && sessions.stream()
            .filter(
                session -> session.isResponsive() && !session.getPeer().equals(upstream.getPeer()))
            .allMatch(
                session ->
                    session.getPeerHub().id().equals(upstream.getPeer())
                        && session.getPeer().compareTo(state.getSelf()) > 0);
  }

  private List<MachineId> listAbsentMembers(Collection<MachineId> members) {
    Set<MachineId> connected = sessions.findResponsivePeers();
    List<MachineId> absent = new ArrayList<>(members);
    absent.removeIf(member -> connected.contains(member) || (!root && tree.containsMember(member)));
    return absent;
  }
}
