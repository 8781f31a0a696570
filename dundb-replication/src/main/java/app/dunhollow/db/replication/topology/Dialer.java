package app.dunhollow.db.replication.topology;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Candidate;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.DialBackoff;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.OutgoingHandshake;
import app.dunhollow.db.replication.session.SessionFactory;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Starts and ends dials, so that they match the peers that a topology has chosen. */
public final class Dialer {
  /** Limits the rate of streams to a peer that closes them at once. */
  private static final long MIN_DIAL_INTERVAL_MILLIS = 1_000;

  private final ReplicaState state;
  private final EventLoop loop;
  private final ChannelTable channels;
  private final DialBackoff backoff;
  private final SyncSessionTable sessions;
  private final DialTable dials;
  private final SessionFactory sessionFactory;
  private final Durability durability;
  private final LogSummarizer summarizer;

  public Dialer(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      DialBackoff backoff,
      SyncSessionTable sessions,
      DialTable dials,
      SessionFactory sessionFactory,
      Durability durability,
      LogSummarizer summarizer) {
    this.state = state;
    this.loop = loop;
    this.channels = channels;
    this.backoff = backoff;
    this.sessions = sessions;
    this.dials = dials;
    this.sessionFactory = sessionFactory;
    this.durability = durability;
    this.summarizer = summarizer;
  }

  /**
   * Dials the {@code candidates} that are not {@code connected}, and ends all other dials.
   *
   * @param isExpectedSource whether a peer is to push its whole backlog in its first answer
   */
  void updateDials(
      List<Candidate> candidates, Set<MachineId> connected, Predicate<Candidate> isExpectedSource) {
    Map<Endpoint, DialPriority> priorities = new HashMap<>();
    candidates.forEach(
        candidate -> priorities.putIfAbsent(candidate.endpoint(), candidate.priority()));
    for (OutgoingHandshake dial : List.copyOf(dials.getHandshakes())) {
      DialPriority priority = priorities.get(dial.getPeer());
      // A member that has asked for a proof cannot dial this machine, which may be its only link.
      boolean obsolete =
          !dial.isProvingToMember()
              && (priority == null
                  || (priority == DialPriority.IDLE) != (dial.getPriority() == DialPriority.IDLE));
      // If two machines dial each other, and each ended its dial for the other's, neither would
      // connect.
      if (dial.getChannel().isStalled() || (obsolete && !connected.contains(dial.getPeer().id()))) {
        dial.getChannel().close();
      }
    }

    for (Candidate peer : candidates) {
      if (!connected.contains(peer.id())
          && !dials.getPeers().contains(peer.id())
          && backoff.isDialDue(peer.id())
          && !hasPendingSession(peer.id())) {
        backoff.postponeDial(peer.id(), MIN_DIAL_INTERVAL_MILLIS);
        dials.add(
            new OutgoingHandshake(
                state,
                loop,
                channels,
                backoff,
                sessions,
                dials,
                sessionFactory,
                durability,
                summarizer,
                peer,
                isExpectedSource.test(peer)));
      }
    }
  }

  /**
   * Returns whether a session with {@code peer} becomes usable no later than a new one would, like
   * that of a donor with its joiner.
   */
  private boolean hasPendingSession(MachineId peer) {
    return sessions.stream()
        .anyMatch(
            session ->
                session.getPeer().equals(peer)
                    && (session.getChannel().isPeerBlocked() || session.isAwaitingConfirmation()));
  }
}
