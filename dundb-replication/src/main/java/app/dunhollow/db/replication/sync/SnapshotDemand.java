package app.dunhollow.db.replication.sync;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The invitations whose {@link SnapshotRequirement} this machine's current snapshot does not meet.
 */
final class SnapshotDemand {
  private final SyncContext context;
  private final List<InvitationRecord> openInvitations = new ArrayList<>(0);

  /** Those that a joiner has presented here. They can be closed, if another donor admitted it. */
  private final List<InvitationRecord> presentedInvitations = new ArrayList<>(0);

  private boolean substituteRequested;
  private long membershipVersion;
  private @Nullable StoredSnapshot snapshot;

  /** A prefix of the log that holds the records of {@link #openInvitations}. */
  private long invitationPosition;

  SnapshotDemand(SyncContext context) {
    this.context = context;
  }

  void addPresentedInvitation(InvitationRecord invitation) {
    if (!presentedInvitations.contains(invitation)) {
      presentedInvitations.add(invitation);
      context.markTopologyChanged();
    }
  }

  /** Asks for a snapshot of the whole log. A sender repeats this in each pass while it waits. */
  void requestSubstitute() {
    updateInvitations();
    context.markTopologyChangedIf(!substituteRequested);
    substituteRequested = true;
  }

  /** Returns whether a peer waits here for a snapshot that this log can yield. */
  boolean hasWaitingPeer() {
    updateInvitations();
    return substituteRequested || canMeetAny(presentedInvitations);
  }

  /** Returns whether an open invitation needs a snapshot that this log can yield. */
  boolean hasUnservedInvitation() {
    updateInvitations();
    return canMeetAny(openInvitations);
  }

  /** On a host: returns whether fewer than a majority are known to have such a snapshot. */
  boolean isMajorityWaiting() {
    if (hasUnservedInvitation()) {
      return true;
    }
    if (invitationPosition == 0) {
      return false;
    }
    boolean anyWaiting = false;
    int servedCount = 1;
    for (Endpoint host : context.state.getMembership().getHosts()) {
      boolean served = false;
      for (Session session : context.sessions) {
        if (session.getPeer().equals(host.id())) {
          Confirmations confirmations = session.getConfirmations();
          anyWaiting |= confirmations.isPeerAwaitingSnapshot();
          served |=
              !confirmations.isPeerAwaitingSnapshot()
                  && confirmations.getPeerStoredPosition() >= invitationPosition;
        }
      }
      servedCount += served ? 1 : 0;
    }
    if (servedCount > context.state.getMembership().getHosts().size() / 2) {
      invitationPosition = 0;
    }
    return anyWaiting && invitationPosition > 0;
  }

  /** Follows the membership and the current snapshot. Call it in each pass. */
  void updateInvitations() {
    ReplicaState state = context.state;
    if (membershipVersion == state.getMembershipVersion()
        && snapshot == state.getSnapshots().getCurrent()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    snapshot = state.getSnapshots().getCurrent();
    substituteRequested = false;
    // The next pass retries the parked joins.
    context.markTopologyChangedIf(presentedInvitations.removeIf(this::isServed));
    openInvitations.clear();
    for (InvitationView view : state.getMembership().getInvitations()) {
      if (isOpen(view)) {
        openInvitations.add(
            state.getMembership().getInvitationRecord(Bytes.decodeText(view.invitationId())));
      }
    }
    openInvitations.removeIf(this::isServed);
    invitationPosition = openInvitations.isEmpty() ? invitationPosition : state.getLog().getEnd();
  }

  private boolean isOpen(InvitationView view) {
    return !view.revoked()
        && !context.state.getMembership().isDeleted()
        && (view.maxUses() == 0 || view.useCount() < view.maxUses())
        && context.expiryClock.getAdmissionMillis() < view.expiresAtMillis();
  }

  private boolean isServed(InvitationRecord invitation) {
    return SnapshotRequirement.isMetBySnapshot(invitation, snapshot);
  }

  private boolean canMeetAny(List<InvitationRecord> invitations) {
    return !invitations.isEmpty()
        && invitations.stream()
            .anyMatch(
                invitation ->
                    SnapshotRequirement.isMetByFrontier(
                        invitation, context.state.getAncestry().getTipsAfter(0)));
  }
}
