package app.dunhollow.db.replication.state;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.log.SnapshotItem;
import app.dunhollow.db.replication.membership.MemberInvitations;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The commits that the holder of an invitation may receive only as a snapshot, because they can
 * contain values that the inviter had deleted or overwritten. See journal/deleted-values.md.
 */
public final class SnapshotRequirement {
  private SnapshotRequirement() {}

  public static boolean appliesToSelf(ReplicaState state) {
    return appliesTo(state.getSelf(), state);
  }

  public static boolean appliesTo(MachineId device, ReplicaState state) {
    InvitationRecord invitation = state.getMembership().findInvitationOf(device);
    return invitation != null && invitation.getRequiresSnapshot();
  }

  /** Returns the invitation whose requirement applies to a join with {@code invitationId}. */
  public static InvitationRecord getMemberInvitation(
      Membership membership, ByteString invitationId) {
    InvitationRecord invitation = membership.getInvitationRecord(invitationId);
    InvitationRecord linked =
        invitation.getLinkDevice()
            ? MemberInvitations.findInviterInvitation(membership, invitationId)
            : null;
    return linked == null ? invitation : linked;
  }

  public static boolean isMetBySnapshot(
      InvitationRecord invitation, @Nullable StoredSnapshot snapshot) {
    return isMetByFrontier(
        invitation, snapshot == null ? List.of() : snapshot.getManifest().getFrontier());
  }

  public static boolean isMetByFrontier(InvitationRecord invitation, List<EntryId> frontier) {
    return isMetBySequences(
        invitation,
        visitor -> frontier.forEach(tip -> visitor.accept(tip.chain(), tip.sequence())));
  }

  /** {@code sequences} passes chains, each with a sequence that is held, to its argument. */
  public static boolean isMetBySequences(
      InvitationRecord invitation, Consumer<ObjLongConsumer<ChainId>> sequences) {
    if (!invitation.getRequiresSnapshot()) {
      return true;
    }
    Map<Long, Long> held = new TreeMap<>();
    sequences.accept((chain, sequence) -> addSequence(held, chain, sequence));
    return listRequiredSequences(invitation).entrySet().stream()
        .allMatch(author -> held.getOrDefault(author.getKey(), 0L) >= author.getValue());
  }

  /**
   * Returns the heaviest stored snapshot that meets the requirement and is not in {@code
   * invalidIds}.
   */
  public static @Nullable StoredSnapshot findSnapshot(
      InvitationRecord invitation, List<ByteString> invalidIds, ReplicaState state) {
    return state
        .getSnapshots()
        .findMaxWeight(
            snapshot ->
                !invalidIds.contains(snapshot.getManifest().getId())
                    && isMetBySnapshot(invitation, snapshot));
  }

  /**
   * Returns a record for which {@link #excludesEntry} holds if it does for one of {@code
   * invitations}.
   */
  public static InvitationRecord combineRequirements(Collection<InvitationRecord> invitations) {
    Map<Long, Long> combined = new TreeMap<>();
    for (InvitationRecord invitation : invitations) {
      if (invitation.getRequiresSnapshot()) {
        listRequiredSequences(invitation)
            .forEach((author, sequence) -> combined.merge(author, sequence, Math::max));
      }
    }
    return InvitationRecord.newBuilder().putAllSnapshotSequences(combined).build();
  }

  private static Map<Long, Long> listRequiredSequences(InvitationRecord invitation) {
    Map<Long, Long> required = new TreeMap<>(invitation.getCommitSequencesMap());
    required.putAll(invitation.getSnapshotSequencesMap());
    return required;
  }

  /** Returns whether {@code item} can contain values that {@code invitation} must not reveal. */
  public static boolean excludesItem(
      InvitationRecord invitation, LogItem item, ReplicaState state) {
    LogApplier applier = state.getApplier();
    if (!invitation.getRequiresSnapshot()
        || (applier != null && applier.getLaterFormats().isSkipped(item.getPosition()))) {
      return false;
    }
    if (item instanceof SnapshotItem snapshotItem) {
      return !isMetBySnapshot(invitation, state.getSnapshots().getBySlot(snapshotItem.getSlot()));
    }
    EntryItem entry = (EntryItem) item;
    return excludesEntry(
        invitation, state.getAncestry().getLastId(entry.getBranch()).chain(), entry.getSequence());
  }

  /** Like {@link #excludesItem}, for the entry of {@code chain} at {@code sequence}. */
  public static boolean excludesEntry(InvitationRecord invitation, ChainId chain, long sequence) {
    long author = InviterCommits.toAuthorKey(chain.author());
    return !chain.control()
        && sequence
            <= invitation.getSnapshotSequencesOrDefault(
                author, invitation.getCommitSequencesOrDefault(author, 0));
  }

  /**
   * Makes {@code invitation}, which has its commit sequences, require a snapshot of the device's
   * log up to its latest overwrite. A linked device has the requirement of its member.
   */
  static void addToInvitation(InvitationRecord.Builder invitation, ReplicaState state) {
    OverwriteTracker overwrites = state.getOverwrites();
    long position = overwrites == null ? 0 : overwrites.updatePosition();
    if (position == 0 || invitation.getLinkDevice()) {
      return;
    }
    Map<Long, Long> required = new TreeMap<>();
    invitation.getCommitSequencesMap().keySet().forEach(author -> required.put(author, 0L));
    state
        .getAncestry()
        .visitSequencesAt(position, (chain, sequence) -> addSequence(required, chain, sequence));
    invitation.getCommitSequencesMap().forEach(required::remove);
    invitation.setRequiresSnapshot(true).putAllSnapshotSequences(required);
  }

  private static void addSequence(Map<Long, Long> sequences, ChainId chain, long sequence) {
    if (!chain.control()) {
      sequences.merge(InviterCommits.toAuthorKey(chain.author()), sequence, Math::max);
    }
  }
}
