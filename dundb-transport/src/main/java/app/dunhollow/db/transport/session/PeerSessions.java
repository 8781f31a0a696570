package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.path.DeadlineTimer;
import app.dunhollow.db.transport.stream.MultiplexedStream;
import app.dunhollow.db.transport.stream.PeerContext;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions and the dial between this machine and one peer id. A new session never replaces an
 * existing one, because the two may lead to different clones of one disk. A dead session times out,
 * and a redundant one closes when its streams have ended. Callers hold the lock of {@link
 * #getPeer}.
 */
final class PeerSessions {
  private static final int MAX_SESSION_COUNT = 64;
  private static final int MAX_DISCOVERED_ADDRESS_COUNT = 4;

  /** A dial that the peer can receive is answered within a round of any other sign of life. */
  private static final long DIAL_GRACE_MICROS = 1_200_000;

  private final SessionContext context;
  private final PeerContext peer;
  private final Consumer<PeerSessions> onUnused;
  private final DeadlineTimer graceTimer;
  private final List<Session> sessions = new CopyOnWriteArrayList<>();
  private final Deque<Address> discoveredAddresses = new ArrayDeque<>(0);
  private List<Address> latestAddresses = List.of();
  private @Nullable Dial dial;

  /** The latest session that the peer started during {@link #dial}. */
  private @Nullable Session simultaneousSession;

  PeerSessions(SessionContext context, PeerContext peer, Consumer<PeerSessions> onUnused) {
    this.context = context;
    this.peer = peer;
    this.onUnused = onUnused;
    graceTimer = new DeadlineTimer(context.getEnvironment(), peer, this::moveWaitingStreams);
  }

  PeerContext getPeer() {
    return peer;
  }

  List<Session> getSessions() {
    return sessions;
  }

  void openStream(MultiplexedStream stream, List<Address> addresses, DialPriority priority) {
    // A stream with priority IDLE may name only some addresses, and other streams still need the
    // rest.
    if (priority == DialPriority.IDLE
        ? !latestAddresses.containsAll(addresses)
        : !addresses.equals(latestAddresses)) {
      latestAddresses = addresses;
      updateAddresses(false);
    }
    Session session = findUsableSession();
    if (session != null) {
      session.getStreams().openStream(stream);
      return;
    }
    if (dial == null) {
      dial = new Dial(context, peer, this::endDial);
    }
    dial.addStream(stream, addresses, priority);
    dial.updateSearch(discoveredAddresses);
  }

  /** Adds {@code session}, and cancels {@code registration} at its close. */
  void addSession(Session session, Cancellable registration) {
    if (sessions.size() == MAX_SESSION_COUNT) {
      Collections.min(sessions, Comparator.comparing(Session::isUsable))
          .close("More than " + MAX_SESSION_COUNT + " sessions with one peer");
    }
    sessions.add(session);
    if (dial != null) {
      simultaneousSession = session;
    }
    session.setChangeListener(
        () -> {
          if (session.isClosed()) {
            registration.cancel();
            sessions.remove(session);
            reportIfUnused();
          } else if (dial != null && session.isUsable()) {
            graceTimer.runAfter(latestAddresses.isEmpty() ? 0 : DIAL_GRACE_MICROS);
          }
        });
  }

  boolean isDialing() {
    synchronized (peer) {
      return dial != null;
    }
  }

  void addDiscoveredAddress(Address address) {
    boolean known = discoveredAddresses.remove(address);
    discoveredAddresses.addFirst(address);
    if (discoveredAddresses.size() > MAX_DISCOVERED_ADDRESS_COUNT) {
      discoveredAddresses.removeLast();
    }
    if (!known) {
      context.policy().recordPacket(context.getNowMicros());
      updateAddresses(true);
    }
  }

  /** Sends what is queued first. */
  void close(String reason) {
    sessions.forEach(Session::runDueWork);
    abort(reason);
  }

  void abort(String reason) {
    if (dial != null) {
      dial.removeStreams(stream -> stream.abort(reason));
    }
    sessions.forEach(session -> session.close(reason));
  }

  void reportIfUnused() {
    if (dial == null && sessions.isEmpty()) {
      onUnused.accept(this);
    }
  }

  private void endDial(@Nullable Session session) {
    dial = null;
    graceTimer.cancel();
    if (session != null) {
      addSession(session, () -> {});
      // Both ends must count the same one as the newest, or neither would ever be unused.
      if (simultaneousSession != null
          && simultaneousSession.getId() > session.getId()
          && sessions.remove(simultaneousSession)) {
        sessions.add(simultaneousSession);
      }
    }
    simultaneousSession = null;
    reportIfUnused();
  }

  private void updateAddresses(boolean tryAtOnce) {
    Set<Address> addresses = new LinkedHashSet<>(discoveredAddresses);
    addresses.addAll(latestAddresses);
    sessions.forEach(session -> session.setAddresses(List.copyOf(addresses), tryAtOnce));
    if (dial != null) {
      dial.updateSearch(discoveredAddresses);
    }
  }

  private void moveWaitingStreams() {
    Session session = findUsableSession();
    if (dial == null || session == null) {
      return;
    }
    // The answer to a recent dial may still be in flight, with the data of its streams.
    long answerMicros = dial.getStartMicros() + session.getAnswerTimeoutMicros();
    if (!latestAddresses.isEmpty() && context.getNowMicros() < answerMicros) {
      graceTimer.runAt(answerMicros);
    } else {
      dial.removeStreams(session.getStreams()::openStream);
    }
  }

  /** Prefers the cheapest path, and then the newest session, whose process is likeliest to run. */
  private @Nullable Session findUsableSession() {
    Session best = null;
    for (Session session : sessions) {
      if (session.isUsable() && (best == null || session.getCost() <= best.getCost())) {
        best = session;
      }
    }
    return best;
  }
}
