package app.dunhollow.db.replication.uselimit;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.uselimit.wire.AcceptorState;
import app.dunhollow.db.replication.uselimit.wire.UseMessage;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One ballot of a proposer: the votes of its prepare phase, and then of its accept phase. */
final class UseRound {
  private final long ballot;
  private final int admitterCount;
  private final Set<MachineId> voters = new HashSet<>();
  private final Set<MachineId> regularVoters = new HashSet<>();
  private AcceptorState latest = AcceptorState.getDefaultInstance();
  private boolean accepting;

  UseRound(long ballot, int admitterCount) {
    this.ballot = ballot;
    this.admitterCount = admitterCount;
  }

  long getBallot() {
    return ballot;
  }

  boolean isAccepting() {
    return accepting;
  }

  /** Returns the latest accepted list during the prepare phase, and then the proposed one. */
  List<ByteString> getClaimants() {
    return latest.getClaimantsList();
  }

  UseMessage.Builder createRequest() {
    UseMessage.Builder request = UseMessage.newBuilder().setBallot(ballot);
    return accepting
        ? request.setKind(UseMessage.Kind.ACCEPT).setState(latest)
        : request.setKind(UseMessage.Kind.PREPARE);
  }

  /** An admitter whose vote was early is asked again, because its next vote may be regular. */
  boolean needsVoteOf(MachineId admitter) {
    return !regularVoters.contains(admitter);
  }

  void addVote(MachineId admitter, UseMessage vote) {
    UseMessage.Kind expectedKind = accepting ? UseMessage.Kind.ACCEPTED : UseMessage.Kind.PROMISE;
    if (vote.getBallot() != ballot || vote.getKind() != expectedKind) {
      return;
    }
    voters.add(admitter);
    if (!vote.getEarly()) {
      regularVoters.add(admitter);
    }
    if (!accepting && vote.getState().getAcceptedBallot() > latest.getAcceptedBallot()) {
      latest = vote.getState();
    }
  }

  boolean hasQuorum() {
    return regularVoters.size() > admitterCount / 2 || voters.size() == admitterCount;
  }

  void beginAcceptPhase(Collection<ByteString> claimants) {
    accepting = true;
    latest = AcceptorState.newBuilder().addAllClaimants(claimants).build();
    voters.clear();
    regularVoters.clear();
  }
}
