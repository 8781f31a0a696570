package app.dunhollow.db.replication.uselimit;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.UseLimit;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.replication.uselimit.wire.AcceptorState;
import app.dunhollow.db.replication.uselimit.wire.UseMessage;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One host's Paxos acceptor for the list of devices that hold the uses of one invitation.
 *
 * <p>A host cannot tell whether its disk was restored or erased while it was stopped. So it votes
 * on an invitation that is older than its process only after it has merged the states of all other
 * admitters. An inviter whose clock is ahead could make an old invitation look new; a vote that is
 * cast before the creation time is therefore marked as early, and counts only if all admitters
 * vote.
 */
final class UseAcceptor {
  private final RecordStore store;
  private final ByteString key;
  private final Machine machine;
  private final long createdAtMillis;
  private final Set<MachineId> unrecoveredPeers = new LinkedHashSet<>();
  private AcceptorState state;

  UseAcceptor(UseLimit limit, RecordStore store, Machine machine) {
    this.store = store;
    this.machine = machine;
    key = RecordType.USE_VOTE.createKey().concat(limit.invitationRecordId());
    createdAtMillis = limit.createdAtMillis();
    boolean current;
    try {
      state = store.getMessageOrEmpty(key, AcceptorState.parser());
      current =
          machine.startedAtMillis() <= createdAtMillis
              || (state.hasRecoveredStartMillis()
                  && state.getRecoveredStartMillis() == machine.startedAtMillis());
    } catch (CorruptRecordException e) {
      state = AcceptorState.getDefaultInstance();
      current = false;
    }
    if (!current) {
      unrecoveredPeers.addAll(limit.admitters());
      unrecoveredPeers.remove(machine.identity().getId());
    }
  }

  /** Returns the admitters whose states this acceptor needs before it votes. */
  Set<MachineId> getUnrecoveredPeers() {
    return unrecoveredPeers;
  }

  /** Answers a request, or returns null during recovery. The store is committed before sending. */
  UseMessage.@Nullable Builder answerRequest(UseMessage request) {
    UseMessage.Builder reply = UseMessage.newBuilder();
    if (request.getKind() == UseMessage.Kind.RECOVERY_REQUEST) {
      return reply.setKind(UseMessage.Kind.RECOVERY_REPLY).setState(state);
    }
    if (!unrecoveredPeers.isEmpty()) {
      return null;
    }
    long ballot = request.getBallot();
    if (ballot < state.getPromisedBallot()) {
      return reply.setKind(UseMessage.Kind.PREEMPTED).setBallot(state.getPromisedBallot());
    }
    reply
        .setBallot(ballot)
        .setEarly(machine.environment().clock().getWallMillis() <= createdAtMillis);
    AcceptorState.Builder next = state.toBuilder().setPromisedBallot(ballot);
    if (request.getKind() == UseMessage.Kind.PREPARE) {
      saveState(next.build());
      return reply.setKind(UseMessage.Kind.PROMISE).setState(state);
    }
    saveState(
        next.setAcceptedBallot(ballot)
            .clearClaimants()
            .addAllClaimants(request.getState().getClaimantsList())
            .build());
    return reply.setKind(UseMessage.Kind.ACCEPTED);
  }

  void mergeRecoveredState(MachineId peer, AcceptorState peerState) {
    if (!unrecoveredPeers.remove(peer)) {
      return;
    }
    long promisedBallot = Math.max(state.getPromisedBallot(), peerState.getPromisedBallot());
    AcceptorState latest =
        peerState.getAcceptedBallot() > state.getAcceptedBallot() ? peerState : state;
    state =
        latest.toBuilder().setPromisedBallot(promisedBallot).clearRecoveredStartMillis().build();
    if (unrecoveredPeers.isEmpty()) {
      saveState(state.toBuilder().setRecoveredStartMillis(machine.startedAtMillis()).build());
    }
  }

  long getPromisedBallot() {
    return state.getPromisedBallot();
  }

  private void saveState(AcceptorState next) {
    if (!next.equals(state)) {
      state = next;
      store.putMessage(key, next);
    }
  }
}
