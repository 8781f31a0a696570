package app.dunhollow.db.replication.maintenance;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.CursorRecord;
import app.dunhollow.db.replication.proto.ForgetQuery;
import app.dunhollow.db.replication.proto.ForgetReply;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the connected writers that keep their copy while this device forgets the group.
 *
 * <p>A device denies all queries from its own query until it is erased or gives up. So a writer
 * that answers positively starts its own attempt later, and no two devices rely on each other.
 */
public final class ForgetAttempt implements SyncComponent {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final Durability durability;
  private final List<SyncSession> queriedSessions = new ArrayList<>(0);
  private final Set<SyncSession> awaitedSessions = new HashSet<>(0);
  private final Set<MachineId> remainingWriters = new HashSet<>(0);

  /** For the session of each peer's first uncancelled query: the peer's cursor before it. */
  private final Map<SyncSession, CursorRecord> withdrawnCursors = new HashMap<>(0);

  private long queryNumber;
  private boolean active;
  private boolean forced;

  public ForgetAttempt(ReplicaState state, SyncSessionTable sessions, Durability durability) {
    this.state = state;
    this.durability = durability;
    this.sessions = sessions;
  }

  /**
   * Discards all earlier replies, and queries the connected writers, which then discount this copy.
   */
  public void start() {
    awaitedSessions.clear();
    remainingWriters.clear();
    active = true;
    queryNumber++;
    if (!state.canSync() || !state.getMembership().getHosts().isEmpty() || !durability.isMember()) {
      return;
    }

    for (SyncSession session : sessions) {
      if (session.isResponsive() && state.getMembership().isWriter(session.getPeer())) {
        awaitedSessions.add(session);
        queriedSessions.add(session);
        sendQuery(session, /* cancelled= */ false);
      }
    }
  }

  /** Like {@link #start}, for an erasure that no reply can prevent. */
  public void startForced() {
    forced = true;
    start();
  }

  public void cancel() {
    queriedSessions.retainAll(sessions);
    queriedSessions.forEach(session -> sendQuery(session, /* cancelled= */ true));
    queriedSessions.clear();
    active = false;
    awaitedSessions.clear();
    remainingWriters.clear();
  }

  @Override
  public void handleMessage(SyncSession session, SyncMessage message) {
    switch (message.getKindCase()) {
      case FORGET_QUERY -> handleQuery(session, message.getForgetQuery());
      case FORGET_REPLY -> handleReply(session, message.getForgetReply());
      default -> {}
    }
  }

  /** Of two concurrent attempts, that of the greater id restarts, so that the other can succeed. */
  private void handleQuery(SyncSession session, ForgetQuery query) {
    if (query.getCancelled()) {
      setPeerForgetting(session, false);
      return;
    }

    boolean restarts = active && !forced && session.getPeer().compareTo(state.getSelf()) < 0;
    boolean keepsGroup =
        (!active || restarts) && state.canSync() && state.getMembership().isWriter(state.getSelf());
    if (keepsGroup || query.getForced()) {
      remainingWriters.remove(session.getPeer());
      setPeerForgetting(session, true);
    }

    ForgetReply.Builder reply =
        ForgetReply.newBuilder().setNumber(query.getNumber()).setKeepsGroup(keepsGroup);
    session.getChannel().sendMessage(SyncMessage.newBuilder().setForgetReply(reply));
    if (restarts) {
      start();
    }
  }

  private void handleReply(SyncSession session, ForgetReply reply) {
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

  private void sendQuery(SyncSession session, boolean cancelled) {
    ForgetQuery.Builder query =
        ForgetQuery.newBuilder().setNumber(queryNumber).setCancelled(cancelled).setForced(forced);
    session.getChannel().sendMessage(SyncMessage.newBuilder().setForgetQuery(query));
  }

  /** This device is not replicated by a copy whose erasure it permits. */
  private void setPeerForgetting(SyncSession querySession, boolean forgetting) {
    MachineId peer = querySession.getPeer();
    withdrawnCursors.keySet().retainAll(sessions);
    if (forgetting) {
      CursorRecord cursor = durability.withdrawCopy(peer);
      if (withdrawnCursors.keySet().stream().noneMatch(other -> other.getPeer().equals(peer))) {
        withdrawnCursors.put(querySession, cursor);
      }
    } else {
      CursorRecord cursor = withdrawnCursors.remove(querySession);
      if (cursor != null) {
        durability.restoreCopy(peer, cursor);
      }
    }
    for (SyncSession session : sessions) {
      if (session.getPeer().equals(peer)) {
        session.getConfirmations().setPeerForgetting(forgetting);
      }
      session.getConfirmations().handleRoleChange();
    }
  }
}
