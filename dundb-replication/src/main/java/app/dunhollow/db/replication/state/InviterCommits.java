package app.dunhollow.db.replication.state;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;

/**
 * Ties an invitation to the commits that its inviter held. The order of the log normally does that,
 * but a machine that refused or erased commits can hold an invitation ahead of them.
 */
public final class InviterCommits {
  private InviterCommits() {}

  /** Returns whether the log holds as many commits of each present writer as the inviter did. */
  public static boolean areHeld(ReplicaState state, InvitationRecord invitation) {
    return listSequences(state).entrySet().stream()
        .allMatch(
            held -> held.getValue() >= invitation.getCommitSequencesOrDefault(held.getKey(), 0));
  }

  /** Adds the log's sequences to {@code record} if it is an invitation. */
  static ByteString addToInvitation(ReplicaState state, ByteString record) {
    if (!Membership.isInvitationRecord(record)) {
      return record;
    }
    Map<Long, Long> sequences = listSequences(state);
    sequences.values().removeIf(sequence -> sequence == 0);
    ControlRecord content = RefusedInputException.parseInput(ControlRecord.parser(), record);
    return content.toBuilder()
        .setInvitation(content.getInvitation().toBuilder().putAllCommitSequences(sequences))
        .build()
        .toByteString();
  }

  /** Former writers are left out, because other machines may refuse their late commits for good. */
  private static Map<Long, Long> listSequences(ReplicaState state) {
    Map<Long, Long> sequences = new TreeMap<>();
    for (Endpoint device : state.getMembership().getDevices()) {
      if (requireNonNull(state.getMembership().getRole(device.id())).canWrite()) {
        long sequence =
            state.getAncestry().getTips(new ChainId(device.id(), false)).stream()
                .mapToLong(EntryId::sequence)
                .max()
                .orElse(0);
        sequences.merge(device.id().bytes().asReadOnlyByteBuffer().getLong(), sequence, Math::max);
      }
    }
    return sequences;
  }
}
