package app.dunhollow.db.replication.membership;

import static java.util.stream.Collectors.toSet;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.EndorsementRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The duty of a witness: to state that it stored a {@link Proposal} before any competing record.
 * The witnesses are the hosts or, without hosts, the admins other than the proposal's member.
 */
public final class Endorsements {
  private final Membership membership;
  private final AuthorityGraph graph;

  public Endorsements(Membership membership) {
    this.membership = membership;
    graph = membership.getGraph();
  }

  /** Returns the endorsements that {@code self} owes. */
  public List<ByteString> createRecords(MachineId self) {
    List<ByteString> records = new ArrayList<>(0);
    for (Proposal proposal : graph.proposals) {
      if (isWitness(self, proposal.author()) && needsEndorsement(proposal, self)) {
        records.add(
            membership
                .createRecordBuilder(
                    membership.isHost(self) ? null : membership.getResolution().findAuthority(self))
                .setEndorsement(
                    EndorsementRecord.newBuilder()
                        .setProposalRecord(proposal.source().id)
                        .setHostQuorum(computeHostQuorum()))
                .build()
                .toByteString());
      }
    }
    return records;
  }

  /** Returns a copy of a pending proposal of {@code self} whose last witness has gone, or null. */
  @Nullable ByteString createUnwitnessedCopy(MachineId self) {
    for (Proposal proposal : graph.proposals) {
      if (!proposal.source().author.equals(self)
          || !isPending(proposal)
          || hasWitness(proposal.author())) {
        continue;
      }
      ControlRecord content = proposal.source().content;
      ControlRecord copy =
          (content.hasRecoveryKey()
                  ? content.toBuilder()
                      .setRecoveryKey(content.getRecoveryKey().toBuilder().setUnwitnessed(true))
                  : content.toBuilder()
                      .setSeniorRemoval(
                          content.getSeniorRemoval().toBuilder().setUnwitnessed(true)))
              .build();
      if (graph.proposals.stream().noneMatch(other -> other.source().content.equals(copy))) {
        return copy.toByteString();
      }
    }
    return null;
  }

  /** Returns whether any machine could endorse a proposal of {@code author}. */
  boolean hasWitness(Authority author) {
    return !membership.getHosts().isEmpty()
        || graph.grantsByDevice.keySet().stream().anyMatch(device -> isWitness(device, author));
  }

  /** Returns the proposed recovery key that arrived first and can still take effect, or null. */
  @Nullable Proposal findPendingRecoveryKey() {
    return graph.proposals.stream()
        .filter(proposal -> proposal.recoveryKey() != null && isPending(proposal))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the authors whose stated quorum is met. A former sole host is a majority of its old
   * list, but must not decide alone once it knows of further hosts.
   */
  static Set<MachineId> findSigners(List<RecordNode> endorsements, Resolution resolution) {
    long authorCount =
        endorsements.stream()
            .filter(resolution::isValid)
            .map(endorsement -> endorsement.author)
            .distinct()
            .count();
    return endorsements.stream()
        .filter(endorsement -> getHostQuorum(endorsement) <= authorCount)
        .map(endorsement -> endorsement.author)
        .collect(toSet());
  }

  private static int getHostQuorum(RecordNode endorsement) {
    return endorsement.content.getEndorsement().getHostQuorum();
  }

  private int computeHostQuorum() {
    int hostCount = membership.getHosts().size();
    return hostCount == 0 ? 0 : hostCount / 2 + 1;
  }

  private boolean isWitness(MachineId machine, Authority author) {
    if (!membership.getHosts().isEmpty()) {
      return membership.isHost(machine);
    }
    return membership.getRole(machine) == Role.ADMIN
        && !author.device().member.getMemberId().equals(membership.getMemberId(machine));
  }

  private boolean needsEndorsement(Proposal proposal, MachineId self) {
    Resolution resolution = membership.getResolution();
    List<RecordNode> endorsements = graph.getEndorsements(proposal);
    if (endorsements.stream()
        .anyMatch(
            endorsement ->
                endorsement.author.equals(self)
                    && getHostQuorum(endorsement) <= computeHostQuorum())) {
      return false;
    }
    if (resolution.acceptedProposals.contains(proposal)) {
      // The group's first witnesses make final what took effect without any.
      return proposal.unwitnessed()
          && (membership.isHost(self) || endorsements.stream().noneMatch(resolution::isValid));
    }
    return proposal.recoveryKey() == null
        ? isPending(proposal)
        : proposal.equals(findPendingRecoveryKey()) && mayVoteForKey(self);
  }

  /** A host's earlier vote may be part of a majority, until the votes of all hosts show a tie. */
  private boolean mayVoteForKey(MachineId self) {
    Set<MachineId> voters = new HashSet<>();
    graph.proposals.stream()
        .filter(
            proposal ->
                proposal.recoveryKey() != null && membership.getResolution().isUndecided(proposal))
        .forEach(
            proposal -> graph.getEndorsements(proposal).forEach(vote -> voters.add(vote.author)));
    return !voters.contains(self)
        || membership.getHosts().stream().allMatch(host -> voters.contains(host.id()));
  }

  private boolean isPending(Proposal proposal) {
    Resolution resolution = membership.getResolution();
    return resolution.isUndecided(proposal)
        && resolution.isValid(proposal.source())
        && resolution.isActive(proposal.author().device())
        && resolution.isActive(proposal.author().role());
  }
}
