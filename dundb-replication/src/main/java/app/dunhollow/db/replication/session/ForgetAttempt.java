package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.proto.ForgetQuery;
import app.dunhollow.db.replication.proto.ForgetReply;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the connected writers that keep their copy while this device forgets the group.
 *
 * <p>A device denies all queries from its own query until it is erased or gives up. So a writer
 * that answers positively starts its own attempt later, and no two devices rely on each other.
 */
public final class ForgetAttempt {
  private final ReplicaState state;
  private final SessionTable sessions;
  private final Set<Session> awaitedSessions = new HashSet<>(0);
  private final Set<MachineId> remainingWriters = new HashSet<>(0);
  private long queryNumber;
  private boolean active;

  public ForgetAttempt(ReplicaState state, SessionTable sessions) {
    this.state = state;
    this.sessions = sessions;
  }

  /** Discards all earlier replies, and queries the connected writers of a group without hosts. */
  public void start() {
    cancel();
    active = true;
    queryNumber++;
    if (!state.canSync() || !state.getMembership().getHosts().isEmpty()) {
      return;
    }

    for (Session session : sessions) {
      if (session.isResponsive() && state.getMembership().isWriter(session.getPeer())) {
        awaitedSessions.add(session);
        session
            .getChannel()
            .sendMessage(
                SyncMessage.newBuilder()
                    .setForgetQuery(ForgetQuery.newBuilder().setNumber(queryNumber)));
      }
    }
  }

  public void cancel() {
    active = false;
    awaitedSessions.clear();
    remainingWriters.clear();
  }

  /** Of two concurrent attempts, that of the greater id restarts, so that the other can succeed. */
  public void handleQuery(Session session, ForgetQuery query) {
    boolean restarts = active && session.getPeer().compareTo(state.getSelf()) < 0;
    ForgetReply.Builder reply =
        ForgetReply.newBuilder()
            .setNumber(query.getNumber())
            .setKeepsGroup(
                (!active || restarts)
                    && state.canSync()
                    && state.getMembership().isWriter(state.getSelf()));
    session.getChannel().sendMessage(SyncMessage.newBuilder().setForgetReply(reply));
    if (restarts) {
      start();
    }
  }

  public void handleReply(Session session, ForgetReply reply) {
    if (reply.getNumber() == queryNumber
        && awaitedSessions.remove(session)
        && reply.getKeepsGroup()) {
      remainingWriters.add(session.getPeer());
    }
  }

  public boolean isAwaitingReply() {
    return awaitedSessions.stream().anyMatch(session -> !session.getChannel().isClosed());
  }

  /** Returns the writers that have confirmed, during this attempt, that they keep their copy. */
  public Set<MachineId> getRemainingWriters() {
    return remainingWriters;
  }
}
