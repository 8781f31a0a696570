package app.dunhollow.db.replication.uselimit;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.UseLimit;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.uselimit.wire.AcceptorState;
import app.dunhollow.db.replication.uselimit.wire.UseMessage;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One host's part in assigning the uses of one invitation. It performs no I/O.
 *
 * <p>The admitters share one Paxos register (CASPaxos) that holds the list of claimants. A round
 * reads the list, appends every joiner that waits at this host and fits, and writes it back. Each
 * decided list thus extends the previous one, and none is longer than the limit.
 *
 * <p>A hedging joiner waits at every host. So that their rounds do not preempt each other, a host
 * starts none while another's is running, and each proposer announces the end of its round.
 */
public final class UseAgreement {
  /** How long a host waits for the next phase of another's round: over a round trip of 1.8 s. */
  private static final int PHASE_TIMEOUT_MILLIS = 2_500;

  /** Early votes need every admitter. Without one, a join waits this long for the creation time. */
  private static final long MAX_CREATION_WAIT_MILLIS = 30_000;

  private final UseLimit limit;
  private final Machine machine;
  private final MachineId self;
  private final UseAcceptor acceptor;
  private final Set<ByteString> decidedClaimants = new LinkedHashSet<>();
  private @Nullable UseRound round;
  private UseMessage.@Nullable Builder announcement;
  private long nextRoundMillis = Long.MIN_VALUE;
  private long greatestPeerBallot;
  private long endedBallot;
  private boolean lossReported;

  /** {@code lossMillis} supplies the time before which {@code store} is known to have lost data. */
  public UseAgreement(UseLimit limit, RecordStore store, Machine machine, LongSupplier lossMillis) {
    this.limit = limit;
    this.machine = machine;
    self = machine.identity().getId();
    acceptor = new UseAcceptor(limit, store, machine, lossMillis);
  }

  public List<MachineId> getAdmitters() {
    return limit.admitters();
  }

  public boolean hasClaim(MachineId device) {
    return decidedClaimants.contains(device.bytes());
  }

  public boolean isExhausted() {
    return decidedClaimants.size() >= limit.maxUses();
  }

  /** Returns whether a majority has lost its votes, so that a decided use may be unknown to all. */
  public boolean isCountLost() {
    return lossReported || acceptor.isCountLost();
  }

  /** Returns whether this host can decide without the admitters that are no longer hosts. */
  public boolean canDecide(Predicate<MachineId> isHost) {
    if (limit.createdAtMillis()
        > machine.environment().clock().getWallMillis() + MAX_CREATION_WAIT_MILLIS) {
      return limit.admitters().stream().allMatch(isHost);
    }
    return acceptor.getUnrecoveredPeers().stream().allMatch(isHost)
        && limit.admitters().stream().filter(isHost).count() > limit.admitters().size() / 2;
  }

  /** Returns the earliest monotonic time at which {@link #propose} starts a round. */
  public long getNextRoundMillis() {
    return nextRoundMillis;
  }

  /** Handles a message of another admitter, and returns the reply if there is one. */
  public UseMessage.@Nullable Builder handleMessage(MachineId peer, UseMessage message) {
    switch (message.getKind()) {
      case PREPARE, ACCEPT, RECOVERY_REQUEST -> {
        AcceptorState previous = acceptor.getState();
        UseMessage.Builder reply = acceptor.answerRequest(message);
        if (!acceptor.getState().equals(previous)) {
          deferToRound(message.getBallot());
        }
        return reply;
      }
      case PROMISE, ACCEPTED -> {
        if (round != null) {
          round.addVote(peer, message);
        }
      }
      case PREEMPTED -> {
        if (round != null && message.getBallot() > round.getBallot()) {
          round = null;
          deferToRound(message.getBallot());
        }
      }
      case ROUND_ENDED -> {
        decidedClaimants.addAll(message.getState().getClaimantsList());
        endedBallot = Math.max(endedBallot, message.getBallot());
        if (endedBallot >= greatestPeerBallot) {
          greatestPeerBallot = endedBallot;
          nextRoundMillis = Long.MIN_VALUE;
        }
      }
      case RECOVERY_REPLY -> acceptor.mergeRecoveryReply(peer, message);
      case COUNT_LOST -> lossReported = true;
      default -> {
        // A kind from a later release.
      }
    }
    return null;
  }

  /**
   * Advances the proposer as far as the received votes allow.
   *
   * @param joiners the devices that need a use, in order of priority
   */
  public void propose(Collection<MachineId> joiners) {
    if (round == null
        && acceptor.getUnrecoveredPeers().isEmpty()
        && getNowMillis() >= nextRoundMillis
        && !isExhausted()
        && !isCountLost()
        && !joiners.stream().allMatch(this::hasClaim)) {
      startRound();
    }
    while (round != null) {
      UseRound current = round;
      handleMessage(
          self, requireNonNull(acceptor.answerRequest(current.createRequest().build())).build());
      if (!current.hasQuorum()) {
        return;
      }
      if (current.isAccepting()) {
        decidedClaimants.addAll(current.getClaimants());
        endRound(current);
      } else {
        current.beginAcceptPhase(appendClaimants(current.getClaimants(), joiners));
      }
    }
  }

  /** Ends the running round, if any, because no joiner waits for it. */
  public void abandonRound() {
    if (round != null) {
      endRound(round);
    }
  }

  /** Returns, once, the message for the other admitters about the latest round that has ended. */
  public UseMessage.@Nullable Builder takeAnnouncement() {
    UseMessage.Builder message = announcement;
    announcement = null;
    return message;
  }

  /** Returns the request that {@code peer} has yet to answer. Sending it again is harmless. */
  public UseMessage.@Nullable Builder findOpenRequest(MachineId peer) {
    if (acceptor.getUnrecoveredPeers().contains(peer)) {
      return UseMessage.newBuilder().setKind(UseMessage.Kind.RECOVERY_REQUEST);
    }
    return round != null && round.needsVoteOf(peer) ? round.createRequest() : null;
  }

  private void startRound() {
    int admitterCount = limit.admitters().size();
    long greatestBallot = Math.max(greatestPeerBallot, acceptor.getState().getPromisedBallot());
    long ballot =
        (greatestBallot / admitterCount + 1) * admitterCount + limit.admitters().indexOf(self);
    round = new UseRound(ballot, admitterCount);
  }

  /**
   * Lets the round with {@code ballot} proceed. The random part separates the hosts that time out.
   */
  private void deferToRound(long ballot) {
    if (ballot <= endedBallot || ballot < greatestPeerBallot) {
      return;
    }
    greatestPeerBallot = ballot;
    nextRoundMillis =
        getNowMillis()
            + PHASE_TIMEOUT_MILLIS
            + machine.environment().random().nextInt(PHASE_TIMEOUT_MILLIS);
  }

  private void endRound(UseRound ended) {
    round = null;
    announcement =
        UseMessage.newBuilder()
            .setKind(UseMessage.Kind.ROUND_ENDED)
            .setBallot(ended.getBallot())
            .setState(AcceptorState.newBuilder().addAllClaimants(decidedClaimants));
  }

  private Set<ByteString> appendClaimants(
      List<ByteString> previous, Collection<MachineId> joiners) {
    Set<ByteString> claimants = new LinkedHashSet<>(previous);
    for (MachineId joiner : joiners) {
      if (claimants.size() < limit.maxUses()) {
        claimants.add(joiner.bytes());
      }
    }
    return claimants;
  }

  private long getNowMillis() {
    return machine.environment().clock().getMonotonicMillis();
  }
}
