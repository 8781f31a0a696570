package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The invitations whose {@link SnapshotRequirement} this machine's current snapshot does not meet.
 */
public final class SnapshotDemand {
  private final ReplicaState state;
  private final EventLoop loop;
  private final SessionTable sessions;
  private final ExpiryClock expiryClock;
  private final List<InvitationRecord> openInvitations = new ArrayList<>(0);

  /** Their invitations can be closed, if another donor has admitted the joiner. */
  private final Map<Channel, InvitationRecord> parkedJoins = new LinkedHashMap<>(0);

  private Set<Set<EntryId>> replayRequests = Set.of();
  private boolean substituteRequested;
  private long membershipVersion;
  private long lastJoinMillis = Long.MIN_VALUE;
  private @Nullable StoredSnapshot snapshot;

  /** A prefix of the log that holds the records of {@link #openInvitations}. */
  private long invitationPosition;

  public SnapshotDemand(
      ReplicaState state, EventLoop loop, SessionTable sessions, ExpiryClock expiryClock) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.expiryClock = expiryClock;
  }

  public void recordJoin() {
    lastJoinMillis = loop.getNowMillis();
  }

  /** Returns when this machine last accepted a join. */
  public long getLastJoinMillis() {
    return lastJoinMillis;
  }

  public void addParkedJoin(Channel channel, InvitationRecord invitation) {
    loop.markTopologyChangedIf(parkedJoins.put(channel, invitation) == null);
  }

  public void removeParkedJoin(Channel channel) {
    parkedJoins.remove(channel);
  }

  /** Sets the tips of each request for a replayed snapshot that is open on this machine. */
  public void setReplayRequests(Set<Set<EntryId>> requests) {
    replayRequests = requests;
  }

  public boolean answersReplayRequest(Manifest manifest) {
    return replayRequests.stream().anyMatch(manifest::hasReplayed);
  }

  /** Asks for a snapshot of the whole log, until {@link #endPass}. */
  void requestSubstitute() {
    substituteRequested = true;
  }

  /** A sender that still waits repeats its request in the next pass. */
  public void endPass() {
    updateInvitations();
    parkedJoins.keySet().removeIf(Channel::isClosed);
    substituteRequested = false;
  }

  /** Returns whether a peer waits here for a snapshot that this log can yield. */
  public boolean hasWaitingPeer() {
    return substituteRequested || canMeetAny(parkedJoins.values());
  }

  /** Returns whether an open invitation needs a snapshot that this log can yield. */
  public boolean hasUnservedInvitation() {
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
    for (Endpoint host : state.getMembership().getHosts()) {
      boolean served = false;
      for (Session session : sessions) {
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
    if (servedCount > state.getMembership().getHosts().size() / 2) {
      invitationPosition = 0;
    }
    return anyWaiting && invitationPosition > 0;
  }

  private void updateInvitations() {
    if (membershipVersion == state.getMembershipVersion()
        && snapshot == state.getSnapshots().getCurrent()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    snapshot = state.getSnapshots().getCurrent();
    // The next pass retries the parked joins.
    loop.markTopologyChangedIf(!parkedJoins.isEmpty());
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
        && !state.getMembership().isDeleted()
        && (view.maxUses() == 0 || view.useCount() < view.maxUses())
        && expiryClock.getAdmissionMillis() < view.expiresAtMillis();
  }

  private boolean isServed(InvitationRecord invitation) {
    return SnapshotRequirement.isMetBySnapshot(invitation, snapshot);
  }

  private boolean canMeetAny(Collection<InvitationRecord> invitations) {
    return !invitations.isEmpty()
        && invitations.stream()
            .anyMatch(
                invitation ->
                    SnapshotRequirement.isMetByFrontier(
                        invitation, state.getAncestry().getTipsAfter(0)));
  }
}
