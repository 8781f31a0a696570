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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One host's Paxos acceptor for the list of devices that hold the uses of one invitation.
 *
 * <p>A host cannot always tell whether its disk was restored while it was stopped. So it votes on
 * an invitation that is older than its process only after it has merged the states of all other
 * admitters. An inviter whose clock is ahead could make an old invitation look new; a vote that is
 * cast before the creation time is therefore marked as early, and counts only if all admitters
 * vote.
 *
 * <p>That recovery finds every decided use only if less than a majority has lost its votes. A host
 * that knows of such a loss says so, and if a majority does, none of them votes again.
 */
final class UseAcceptor {
  private final RecordStore store;
  private final ByteString key;
  private final Machine machine;
  private final long createdAtMillis;
  private final Set<MachineId> unrecoveredPeers = new LinkedHashSet<>();
  private final LongSupplier lossMillis;
  private final int admitterCount;
  private AcceptorState state;
  private boolean corrupt;
  private int peerLossCount;
  private boolean countLost;

  UseAcceptor(UseLimit limit, RecordStore store, Machine machine, LongSupplier lossMillis) {
    this.lossMillis = lossMillis;
    admitterCount = limit.admitters().size();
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
      corrupt = true;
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
      return reply
          .setKind(UseMessage.Kind.RECOVERY_REPLY)
          .setState(state)
          .setVotesLost(hasLostVotes());
    }
    if (countLost) {
      return reply.setKind(UseMessage.Kind.COUNT_LOST);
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

  boolean isCountLost() {
    return countLost;
  }

  void mergeRecoveryReply(MachineId peer, UseMessage reply) {
    if (!unrecoveredPeers.remove(peer)) {
      return;
    }
    AcceptorState peerState = reply.getState();
    peerLossCount += reply.getVotesLost() ? 1 : 0;
    long promisedBallot = Math.max(state.getPromisedBallot(), peerState.getPromisedBallot());
    AcceptorState latest =
        peerState.getAcceptedBallot() > state.getAcceptedBallot() ? peerState : state;
    state =
        state.toBuilder()
            .setPromisedBallot(promisedBallot)
            .setAcceptedBallot(latest.getAcceptedBallot())
            .clearClaimants()
            .addAllClaimants(latest.getClaimantsList())
            .build();
    countLost |= peerLossCount + (hasLostVotes() ? 1 : 0) > admitterCount / 2;
    if (unrecoveredPeers.isEmpty() && !countLost) {
      corrupt = false;
      saveState(state.toBuilder().setRecoveredStartMillis(machine.startedAtMillis()).build());
    }
  }

  AcceptorState getState() {
    return state;
  }

  /** Returns whether a known loss of data followed both the invitation and the latest recovery. */
  private boolean hasLostVotes() {
    long millis = lossMillis.getAsLong();
    return corrupt
        || (millis > createdAtMillis
            && (!state.hasRecoveredStartMillis() || millis > state.getRecoveredStartMillis()));
  }

  private void saveState(AcceptorState next) {
    if (!next.equals(state)) {
      state = next;
      store.putMessage(key, next);
    }
  }
}
