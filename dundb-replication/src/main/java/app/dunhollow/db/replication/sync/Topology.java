package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which peers to dial, and which sessions carry entries. */
abstract class Topology {
  /** Limits the rate of streams to a peer that closes them at once. */
  private static final long MIN_DIAL_INTERVAL_MILLIS = 1_000;

  final SyncContext context;

  Topology(SyncContext context) {
    this.context = context;
  }

  /** Runs after a session, a route, the membership or a deadline has changed. */
  abstract void update();

  /** Returns the oldest session with each present host or member. */
  final Map<MachineId, Session> indexSessions() {
    Map<MachineId, Session> sessionsByPeer = new LinkedHashMap<>();
    for (Session session : context.sessions) {
      if (session.isTrusted()) {
        sessionsByPeer.putIfAbsent(session.getPeer(), session);
      }
    }
    return sessionsByPeer;
  }

  /** Dials the {@code candidates} that are not {@code connected}, and ends all other dials. */
  final void updateDials(
      List<Endpoint> candidates, Set<MachineId> connected, Predicate<Endpoint> startsActive) {
    for (OutgoingHandshake dial : List.copyOf(context.dials.values())) {
      if (!candidates.contains(dial.getPeer())) {
        dial.getChannel().close();
      }
    }
    for (Endpoint peer : candidates) {
      if (!connected.contains(peer.id())
          && !context.dials.containsKey(peer.id())
          && context.isDialDue(peer.id())) {
        context.postponeDial(peer.id(), MIN_DIAL_INTERVAL_MILLIS);
        context.dials.put(
            peer.id(),
            new OutgoingHandshake(
                context, peer, context.createRoute(true, startsActive.test(peer))));
      }
    }
  }
}
