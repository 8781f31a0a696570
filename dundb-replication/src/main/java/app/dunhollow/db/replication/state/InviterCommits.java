package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.InvitationSequences;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Ties an invitation to the commits that its inviter held. The order of the log normally does that,
 * but a machine that refused or erased commits can hold an invitation ahead of them.
 */
public final class InviterCommits {
  private InviterCommits() {}

  /**
   * Returns whether the log holds as many commits of each author as the inviter did. Those of a
   * former writer are required only while the inviter can attest them.
   */
  public static boolean areHeld(ReplicaState state, ByteString invitationId) {
    Membership membership = state.getMembership();
    InvitationRecord invitation = membership.getInvitationRecord(invitationId);
    return listSequences(
            state, membership.getInviter(invitationId), invitation::containsCommitSequences)
        .entrySet()
        .stream()
        .allMatch(
            held -> held.getValue() >= invitation.getCommitSequencesOrDefault(held.getKey(), 0));
  }

  /** Adds the log's sequences to {@code record} if it is an invitation. */
  static ByteString addToInvitation(ReplicaState state, MachineId inviter, ByteString record) {
    if (!Membership.isInvitationRecord(record)) {
      return record;
    }
    Map<Long, Long> sequences = listSequences(state, inviter, authorKey -> true);
    sequences.values().removeIf(sequence -> sequence == 0);
    ControlRecord content = RefusedInputException.parseInput(ControlRecord.parser(), record);
    InvitationRecord.Builder invitation =
        content.getInvitation().toBuilder().putAllCommitSequences(sequences);
    SnapshotRequirement.addToInvitation(invitation, state);
    if (state.getApplier() != null) {
      state.getApplier().getLaterFormats().limitInvitation(invitation);
    }
    return content.toBuilder()
        .setInvitation(
            InvitationSequences.compactTerms(state.getMembership(), inviter, invitation.build()))
        .build()
        .toByteString();
  }

  static long toAuthorKey(MachineId author) {
    return author.bytes().asReadOnlyByteBuffer().getLong();
  }

  private static Map<Long, Long> listSequences(
      ReplicaState state, MachineId inviter, LongPredicate includesAuthor) {
    Map<Long, Long> sequences = new TreeMap<>();
    for (MachineId author : state.getMembership().listAdmittedDevices()) {
      if (includesAuthor.test(toAuthorKey(author))
          && state.getMembership().acceptsCommit(author, false, inviter)) {
        long sequence =
            state.getAncestry().getTips(new ChainId(author, false)).stream()
                .mapToLong(EntryId::sequence)
                .max()
                .orElse(0);
        sequences.merge(toAuthorKey(author), sequence, Math::max);
      }
    }
    return sequences;
  }
}
