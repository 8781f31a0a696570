package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import java.util.HashSet;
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

  /** Runs in every pass, and marks the topology as changed if the log requires an update. */
  abstract void detectChanges();

  /** Returns the oldest usable session with each present host or member. */
  final Map<MachineId, Session> indexSessions() {
    Map<MachineId, Session> sessionsByPeer = new LinkedHashMap<>();
    for (Session session : context.sessions) {
      if (session.isUsable()) {
        sessionsByPeer.putIfAbsent(session.getPeer(), session);
      }
    }
    return sessionsByPeer;
  }

  /** Dials the {@code candidates} that are not {@code connected}, and ends all other dials. */
  final void updateDials(
      List<Candidate> candidates, Set<MachineId> connected, Predicate<Candidate> startsActive) {
    Set<Endpoint> endpoints = new HashSet<>();
    candidates.forEach(candidate -> endpoints.add(candidate.endpoint()));
    for (OutgoingHandshake dial : List.copyOf(context.dials.values())) {
      // If two machines dial each other, and each ended its dial for the other's, neither would
      // connect.
      if (!endpoints.contains(dial.getPeer()) && !connected.contains(dial.getPeer().id())) {
        dial.getChannel().close();
      }
    }

    for (Candidate peer : candidates) {
      if (!connected.contains(peer.id())
          && !context.dials.containsKey(peer.id())
          && context.isDialDue(peer.id())
          && !isAwaitingConfirmation(peer.id())) {
        context.postponeDial(peer.id(), MIN_DIAL_INTERVAL_MILLIS);
        context.dials.put(
            peer.id(),
            new OutgoingHandshake(
                context, peer, context.createRoute(true, startsActive.test(peer))));
      }
    }
    context.peerCount =
        Math.max(
            1,
            connected.size()
                + (int)
                    context.dials.keySet().stream()
                        .filter(peer -> !connected.contains(peer))
                        .count());
  }

  /** A donor would otherwise dial each joiner, whose session is about to become usable. */
  private boolean isAwaitingConfirmation(MachineId peer) {
    return context.sessions.stream()
        .anyMatch(session -> session.getPeer().equals(peer) && session.isAwaitingConfirmation());
  }
}
