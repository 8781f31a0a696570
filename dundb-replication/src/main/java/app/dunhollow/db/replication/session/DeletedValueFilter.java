package app.dunhollow.db.replication.session;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link SnapshotRequirement} of one session's peer: the items that it excludes reach
 * the peer only inside a snapshot. See journal/deleted-values.md.
 */
public final class DeletedValueFilter {
  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final SnapshotDemand snapshotDemand;
  private final MachineId peer;
  private final Consumer<ObjLongConsumer<ChainId>> peerSequences;
  private @Nullable InvitationRecord joinInvitation;
  private @Nullable InvitationRecord provedInvitation;
  private List<ByteString> invalidSnapshotIds = List.of();
  private boolean metByPeerTables;

  /** Whether the peer has sent its whole frontier, or has been asked for it. */
  private boolean frontierRequested;

  /** {@code peerSequences} visits what the peer is known to hold. */
  DeletedValueFilter(
      ReplicaState state,
      SyncSessionTable sessions,
      SnapshotDemand snapshotDemand,
      MachineId peer,
      Consumer<ObjLongConsumer<ChainId>> peerSequences) {
    this.state = state;
    this.sessions = sessions;
    this.snapshotDemand = snapshotDemand;
    this.peer = peer;
    this.peerSequences = peerSequences;
  }

  /** Takes the invitation of a peer whose admission is not yet in the log from its proof. */
  void recordProof(Membership proof) {
    provedInvitation = proof.findInvitationOf(peer);
  }

  public void recordJoin(InvitationRecord invitation) {
    joinInvitation = invitation;
  }

  void recordSummary(LogSummary summary) {
    invalidSnapshotIds = summary.getInvalidSnapshotIdsList();
    state.getSnapshots().markSuspected(invalidSnapshotIds);
    metByPeerTables = summary.getRequiredSnapshotInTables();
    frontierRequested |= summary.getComplete();
  }

  /** Returns whether {@code item} can contain values that the peer must not receive. */
  boolean excludesItem(LogItem item) {
    InvitationRecord invitation = findInvitation();
    return invitation != null && SnapshotRequirement.excludesItem(invitation, item, state);
  }

  /** Returns whether the peer may get {@code snapshot}, and has not found it invalid. */
  public boolean allowsSnapshot(StoredSnapshot snapshot) {
    InvitationRecord invitation = findInvitation();
    return !invalidSnapshotIds.contains(snapshot.getManifest().getId())
        && (invitation == null || SnapshotRequirement.isMetBySnapshot(invitation, snapshot));
  }

  /** Returns a stored snapshot to send instead of the excluded {@code item}, or ahead of it. */
  @Nullable StoredSnapshot findSubstitute(LogItem item) {
    InvitationRecord invitation = requireNonNull(findInvitation());
    StoredSnapshot snapshot =
        SnapshotRequirement.findSnapshot(invitation, invalidSnapshotIds, state);
    if (snapshot == null) {
      return null;
    }
    Coverage coverage = new Coverage(state.getAncestry());
    snapshot.getManifest().getFrontier().forEach(coverage::addEntry);
    return (coverage.containsItem(item) || !isMetByPeer(invitation))
            && state.verifySubstitute(snapshot)
        ? snapshot
        : null;
  }

  /**
   * Asks for a snapshot that replaces an excluded item. Returns false if the item must be sent: the
   * peer's own snapshot may lack it, and this machine can neither tell nor build another.
   */
  boolean awaitSubstitute() {
    InvitationRecord invitation = requireNonNull(findInvitation());
    if (!SnapshotRequirement.isMetByFrontier(invitation, state.getAncestry().getTipsAfter(0))) {
      // A peer that is known only by its proof has yet to send the deletions.
      return !(isMetByPeer(invitation) || (metByPeerTables && !isMetByConnectedPeers(invitation)))
          || (!state.isHost() && !state.isTrusted(peer));
    }
    if (isMetByPeer(invitation) && !state.canBuildSnapshot()) {
      return false;
    }
    snapshotDemand.requestSubstitute();
    return true;
  }

  /**
   * Returns true once if only the peer's changes are known. Its whole frontier may show that it
   * needs no substitute.
   */
  boolean pollFrontierRequest() {
    boolean due = !frontierRequested;
    frontierRequested = true;
    return due;
  }

  private boolean isMetByPeer(InvitationRecord invitation) {
    return SnapshotRequirement.isMetBySequences(invitation, peerSequences);
  }

  /** Returns whether this log will meet the requirement once it has what its peers have named. */
  private boolean isMetByConnectedPeers(InvitationRecord invitation) {
    List<EntryId> tips = new ArrayList<>(state.getAncestry().getTipsAfter(0));
    for (SyncSession session : sessions) {
      tips.addAll(session.getSender().getUnknownPeerTips());
    }
    return SnapshotRequirement.isMetByFrontier(invitation, tips);
  }

  private @Nullable InvitationRecord findInvitation() {
    InvitationRecord invitation =
        joinInvitation != null ? joinInvitation : state.getMembership().findInvitationOf(peer);
    return invitation != null ? invitation : provedInvitation;
  }
}
