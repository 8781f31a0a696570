package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the sequences of an invitation as a difference from its author's previous one. They have
 * an entry for every former writer, so that in full they would grow with the square of the history.
 */
public final class InvitationSequences {
  /** Below this, the id of the base would take as many bytes as it saves. */
  private static final int MIN_AUTHOR_COUNT = 16;

  private InvitationSequences() {}

  /** Returns {@code terms}, which has all sequences, in the shortest form that the group allows. */
  public static InvitationRecord compactTerms(
      Membership membership, MachineId inviter, InvitationRecord terms) {
    InvitationGrant base =
        membership.getFeatureLevel() >= 2 && terms.getCommitSequencesCount() >= MIN_AUTHOR_COUNT
            ? findLatestInvitation(membership, inviter)
            : null;
    if (base == null) {
      return terms;
    }
    InvitationRecord previous = base.expandTerms();
    Map<Long, Long> commits = new TreeMap<>(terms.getCommitSequencesMap());
    previous.getCommitSequencesMap().keySet().forEach(author -> commits.putIfAbsent(author, 0L));
    previous.getCommitSequencesMap().forEach(commits::remove);
    Map<Long, Long> snapshots = new TreeMap<>(terms.getSnapshotSequencesMap());
    for (Long author : previous.getSnapshotSequencesMap().keySet()) {
      snapshots.putIfAbsent(author, terms.getCommitSequencesOrDefault(author, 0));
    }
    previous.getSnapshotSequencesMap().forEach(snapshots::remove);
    InvitationRecord compact =
        replaceSequences(terms, commits, snapshots).setSequencesBase(base.source.id).build();
    return compact.getSerializedSize() < terms.getSerializedSize() ? compact : terms;
  }

  /** Returns the terms of {@code invitation} with all sequences. */
  static InvitationRecord expandTerms(InvitationGrant invitation) {
    Deque<InvitationRecord> steps = new ArrayDeque<>();
    for (InvitationGrant step = invitation; step != null; step = step.sequencesBase) {
      steps.push(step.terms);
    }
    Map<Long, Long> commits = new TreeMap<>();
    Map<Long, Long> snapshots = new TreeMap<>();
    for (InvitationRecord step : steps) {
      commits.putAll(step.getCommitSequencesMap());
      snapshots.putAll(step.getSnapshotSequencesMap());
      if (!step.getSequencesBase().isEmpty()) {
        for (Long author : step.getSnapshotSequencesMap().keySet()) {
          snapshots.remove(author, commits.getOrDefault(author, 0L));
        }
      }
    }
    commits.values().removeIf(sequence -> sequence == 0);
    return replaceSequences(invitation.terms, commits, snapshots).clearSequencesBase().build();
  }

  private static @Nullable InvitationGrant findLatestInvitation(
      Membership membership, MachineId inviter) {
    InvitationGrant latest = null;
    for (InvitationGrant invitation : membership.getGraph().invitationsByRecord.values()) {
      if (invitation.isOrdinary()
          && invitation.source.author.equals(inviter)
          && (latest == null || invitation.source.arrivalIndex > latest.source.arrivalIndex)) {
        latest = invitation;
      }
    }
    return latest;
  }

  private static InvitationRecord.Builder replaceSequences(
      InvitationRecord terms, Map<Long, Long> commits, Map<Long, Long> snapshots) {
    return terms.toBuilder()
        .clearCommitSequences()
        .putAllCommitSequences(commits)
        .clearSnapshotSequences()
        .putAllSnapshotSequences(snapshots);
  }
}
