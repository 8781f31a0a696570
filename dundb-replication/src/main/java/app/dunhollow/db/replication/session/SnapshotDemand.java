package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.InvitationView;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The invitations whose {@link SnapshotRequirement} this machine's current snapshot does not meet.
 */
public final class SnapshotDemand {
  private final ReplicaState state;
  private final EventLoop loop;
  private final SyncSessionTable sessions;
  private final ExpiryClock expiryClock;
  private final Durability durability;
  private final List<InvitationRecord> openInvitations = new ArrayList<>(0);

  /** Their invitations can be closed, if another donor has admitted the joiner. */
  private final Map<Channel, InvitationRecord> deferredJoins = new LinkedHashMap<>(0);

  /** On a host: the snapshots other than the current one that open invitations need. */
  private final Set<StoredSnapshot> requiredSnapshots = new LinkedHashSet<>(0);

  /** The authors of the open invitations that require a snapshot. */
  private final Set<MachineId> inviters = new HashSet<>(0);

  /** The open invitations that require a snapshot which this machine has. */
  private final List<ByteString> servedInvitationIds = new ArrayList<>(0);

  /**
   * On a host: the reusable snapshots that peers have offered, each with whether it still arrives.
   */
  private final Map<StoredSnapshot, BooleanSupplier> arrivals = new LinkedHashMap<>(0);

  private @Nullable StoredSnapshot awaitedByJoiner;
  private long snapshotCount;
  private Set<Set<EntryId>> replayRequests = Set.of();
  private boolean substituteRequested;
  private long membershipVersion;
  private long lastJoinMillis = Long.MIN_VALUE;
  private @Nullable StoredSnapshot snapshot;

  /** A prefix of the log that holds the records of {@link #openInvitations}. */
  private long invitationPosition;

  public SnapshotDemand(
      ReplicaState state,
      EventLoop loop,
      SyncSessionTable sessions,
      ExpiryClock expiryClock,
      Durability durability) {
    this.state = state;
    this.loop = loop;
    this.sessions = sessions;
    this.expiryClock = expiryClock;
    this.durability = durability;
  }

  /** On a host: notes that {@code snapshot} is on its way here while {@code isActive} holds. */
  void recordArrival(StoredSnapshot snapshot, BooleanSupplier isActive) {
    arrivals.put(snapshot, isActive);
    // The next pass retries the deferred joins.
    loop.markTopologyChangedIf(!deferredJoins.isEmpty());
  }

  public boolean isArriving(StoredSnapshot snapshot) {
    return !snapshot.getState().getComplete()
        && arrivals.getOrDefault(snapshot, () -> false).getAsBoolean();
  }

  /**
   * Returns a snapshot that meets {@code invitation}, and that is still arriving. A joiner can
   * start on its stored chunks.
   */
  public @Nullable StoredSnapshot findArrivingSnapshot(
      InvitationRecord invitation, List<ByteString> invalidIds) {
    return arrivals.keySet().stream()
        .filter(
            arriving ->
                isArriving(arriving)
                    && !invalidIds.contains(arriving.getManifest().getId())
                    && SnapshotRequirement.isMetBySnapshot(invitation, arriving))
        .findFirst()
        .orElse(null);
  }

  /** Its admission can close the invitation, but the inviter's upload is needed as before. */
  public void recordEarlyJoin(StoredSnapshot arriving) {
    awaitedByJoiner = arriving;
  }

  public void recordJoin() {
    lastJoinMillis = loop.getNowMillis();
  }

  /** Returns when this machine last accepted a join. */
  public long getLastJoinMillis() {
    return lastJoinMillis;
  }

  public void addDeferredJoin(Channel channel, InvitationRecord invitation) {
    loop.markTopologyChangedIf(deferredJoins.put(channel, invitation) == null);
  }

  public void removeDeferredJoin(Channel channel) {
    deferredJoins.remove(channel);
  }

  /** Sets the tips of each request for a replayed snapshot that is open on this machine. */
  public void setReplayRequests(Set<Set<EntryId>> requests) {
    replayRequests = requests;
  }

  public boolean answersReplayRequest(Manifest manifest) {
    return replayRequests.stream().anyMatch(manifest::hasReplayed);
  }

  /** Returns whether a stored snapshot must stay although it is not the current one. */
  public boolean needsSnapshot(Manifest manifest) {
    return answersReplayRequest(manifest)
        || state.getCheckpoints().needsSnapshot(manifest.getId())
        || requiredSnapshots.stream()
            .anyMatch(required -> required.getManifest().getId().equals(manifest.getId()));
  }

  public List<StoredSnapshot> listRequiredSnapshots() {
    updateInvitations();
    return List.copyOf(requiredSnapshots);
  }

  /** Returns whether {@code manifest} meets the requirement of an invitation that is unserved. */
  boolean servesOpenInvitation(Manifest manifest) {
    updateInvitations();
    return openInvitations.stream()
        .anyMatch(
            invitation -> SnapshotRequirement.isMetByFrontier(invitation, manifest.getFrontier()));
  }

  public boolean isInviter(MachineId device) {
    updateInvitations();
    return inviters.contains(device);
  }

  /** Returns the log prefix that a majority must confirm without awaiting a snapshot, or 0. */
  long getInvitationPosition() {
    return invitationPosition;
  }

  /** Asks for a snapshot of the whole log, until {@link #endPass}. */
  void requestSubstitute() {
    substituteRequested = true;
  }

  /** A sender that still waits repeats its request in the next pass. */
  public void endPass() {
    updateInvitations();
    if (state.isHost() && openInvitations.isEmpty()) {
      countServedHosts();
    }
    deferredJoins.keySet().removeIf(Channel::isClosed);
    arrivals.keySet().removeIf(arriving -> !isArriving(arriving));
    if (!arrivals.containsKey(awaitedByJoiner)) {
      awaitedByJoiner = null;
    }
    substituteRequested = false;
  }

  /** Returns whether a peer waits here for a snapshot that this log can yield. */
  public boolean hasWaitingPeer() {
    if (substituteRequested || deferredJoins.isEmpty()) {
      return substituteRequested;
    }
    // A join that the current snapshot serves is about to be retried.
    StoredSnapshot current = state.getSnapshots().getCurrent();
    List<InvitationRecord> unserved = new ArrayList<>(deferredJoins.values());
    unserved.removeIf(
        invitation ->
            current != null
                && !current.isSuspected()
                && SnapshotRequirement.isMetBySnapshot(invitation, current));
    return canMeetAny(unserved);
  }

  /** Returns whether an open invitation needs a snapshot that this log can yield. */
  public boolean hasUnservedInvitation() {
    updateInvitations();
    return canMeetAny(openInvitations) || (awaitedByJoiner != null && isArriving(awaitedByJoiner));
  }

  /** On a host: returns whether fewer than a majority are known to have such a snapshot. */
  public boolean isMajorityWaiting() {
    if (hasUnservedInvitation()) {
      return true;
    }
    countServedHosts();
    return invitationPosition > 0 && !servedInvitationIds.isEmpty();
  }

  /** On a host: returns whether an open invitation lacks its snapshot here or on a majority. */
  public boolean hasOpenDemand() {
    return isMajorityWaiting() || !openInvitations.isEmpty();
  }

  private void countServedHosts() {
    if (invitationPosition == 0) {
      return;
    }
    int servedCount = 1;
    for (Endpoint host : state.getMembership().getHosts()) {
      boolean served = false;
      for (SyncSession session : sessions) {
        if (session.getPeer().equals(host.id())) {
          Confirmations confirmations = session.getConfirmations();
          served |=
              !confirmations.isPeerAwaitingSnapshot()
                  && confirmations.getPeerStoredPosition() >= invitationPosition;
        }
      }
      servedCount += served ? 1 : 0;
    }
    if (servedCount > state.getMembership().getHosts().size() / 2) {
      invitationPosition = 0;
      durability.recordServedInvitations(servedInvitationIds);
    }
  }

  private void updateInvitations() {
    if (membershipVersion == state.getMembershipVersion()
        && snapshotCount == state.getSnapshots().countComplete()
        && snapshot == state.getSnapshots().getCurrent()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    snapshot = state.getSnapshots().getCurrent();
    snapshotCount = state.getSnapshots().countComplete();
    // The next pass retries the deferred joins.
    loop.markTopologyChangedIf(!deferredJoins.isEmpty());
    openInvitations.clear();
    requiredSnapshots.clear();
    inviters.clear();
    servedInvitationIds.clear();
    for (InvitationView view : state.getMembership().getInvitations()) {
      if (isOpen(view)) {
        addOpenInvitation(Bytes.decodeText(view.invitationId()));
      }
    }
    if (!openInvitations.isEmpty()
        || (invitationPosition == 0
            && state.isHost()
            && !durability.areInvitationsServed(servedInvitationIds))) {
      invitationPosition = state.getLog().getEnd();
    }
  }

  private boolean isOpen(InvitationView view) {
    return !view.revoked()
        && !state.getMembership().isDeleted()
        && (view.maxUses() == 0 || view.useCount() < view.maxUses())
        && expiryClock.getAdmissionMillis() < view.expiresAtMillis();
  }

  private void addOpenInvitation(ByteString invitationId) {
    InvitationRecord invitation =
        SnapshotRequirement.getMemberInvitation(state.getMembership(), invitationId);
    if (!invitation.getRequiresSnapshot()) {
      return;
    }

    inviters.add(state.getMembership().getInviter(invitationId));
    if (SnapshotRequirement.isMetBySnapshot(invitation, snapshot)) {
      servedInvitationIds.add(invitationId);
      return;
    }
    // A device builds a new snapshot instead.
    StoredSnapshot other =
        state.isHost() ? SnapshotRequirement.findSnapshot(invitation, List.of(), state) : null;
    if (other == null) {
      openInvitations.add(invitation);
    } else {
      requiredSnapshots.add(other);
      servedInvitationIds.add(invitationId);
    }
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
