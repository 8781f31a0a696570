package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.fetch.Bitmaps;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.AdmissionDecision;
import app.dunhollow.db.replication.membership.AdmissionRequest;
import app.dunhollow.db.replication.membership.wire.InvitationRecord;
import app.dunhollow.db.replication.membership.wire.JoinProof;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ExpiryReport;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.JoinDeferred;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LocalPeers;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.session.SessionFactory;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.InviterCommits;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotRequirement;
import app.dunhollow.db.replication.topology.HostCatchUp;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Admits joiners and starts their streams. */
public final class Donor {

  private final ReplicaState state;
  private final @Nullable HostPolicy hostPolicy;
  private final SessionFactory sessionFactory;
  private final ExpiryClock expiryClock;
  private final SnapshotDemand snapshotDemand;
  private final LimitedAdmissions limitedAdmissions;
  private final @Nullable HostCatchUp catchUp;
  private final JoinTransfers transfers;
  private final JoinQueue queue;
  private final FanOutPacer pacer;
  private final SharedLinks sharedLinks;

  public Donor(
      ReplicaState state,
      EventLoop loop,
      @Nullable HostPolicy hostPolicy,
      SyncSessionTable sessions,
      SessionFactory sessionFactory,
      ExpiryClock expiryClock,
      SnapshotDemand snapshotDemand,
      LimitedAdmissions limitedAdmissions,
      @Nullable HostCatchUp catchUp,
      FanOutPacer pacer,
      SharedLinks sharedLinks) {
    this.state = state;
    this.sharedLinks = sharedLinks;
    this.hostPolicy = hostPolicy;
    this.sessionFactory = sessionFactory;
    this.expiryClock = expiryClock;
    this.snapshotDemand = snapshotDemand;
    this.limitedAdmissions = limitedAdmissions;
    this.catchUp = catchUp;
    this.pacer = pacer;
    transfers =
        new JoinTransfers(
            loop,
            state.getMachine().environment().clock(),
            () -> state.getMachine().network().estimateUplinkBytesPerSecond());
    queue = new JoinQueue(state, loop, sessions, transfers);
  }

  /** Forgets the transfers that have ended, and returns whether a deferred join may start. */
  public boolean removeEndedTransfers() {
    transfers.removeEndedTransfers(snapshotDemand::isArriving, pacer::recordJoin);
    sharedLinks.updateLinks();
    return queue.isRetryDue();
  }

  /** Accepts or rejects {@code request} and returns null, or returns the reply that defers it. */
  @Nullable JoinDeferred serveJoin(Channel channel, JoinRequest request) {
    JoinDeferred redirection = redirectToOwners();
    if (redirection != null) {
      return redirection;
    }
    String reason = findDeferralReason();
    if (reason != null) {
      return createDeferral(reason, List.of());
    }
    // A queued request was valid, so its proof is verified again only when its turn has come.
    boolean queued = queue.containsRequest(channel);
    JoinDeferred deferral = queued ? deferRequest(channel) : null;
    if (deferral != null) {
      return deferral;
    }
    RefusedInputException.checkInput(
        request.getAddressesCount() <= OwnAddresses.MAX_ADDRESSES, "Joiner has too many addresses");
    long wallMillis = expiryClock.getAdmissionMillis();
    AdmissionRequest admission =
        new AdmissionRequest(
            state.getMembership(),
            state.getSelf(),
            new Endpoint(
                channel.getPeer(), EndpointMessages.parseAddresses(request.getAddressesList())),
            request.getProof(),
            wallMillis);
    admission.setJoinerFeatures(channel.getPeerFeatures());
    AdmissionDecision decision = limitedAdmissions.decideRequest(channel, admission);
    if (decision instanceof AdmissionDecision.Reject reject) {
      rejectJoin(channel, admission, reject, wallMillis);
      return null;
    }
    ByteString invitationId =
        RefusedInputException.parseInput(JoinProof.parser(), request.getProof()).getInvitationId();
    if (!state.getMembership().hasInvitation(invitationId)) {
      return createDeferral(
          "it lacks the invitation's record; the inviter must come online", List.of());
    }
    if (decision instanceof AdmissionDecision.Defer) {
      return createDeferral("the invitation's admitters have not decided this use", List.of());
    }
    // Past the quota, a host stores an invitation without the commits that precede it.
    if (state.isHost() && !InviterCommits.areHeld(state, invitationId)) {
      return createDeferral(
          "it lacks commits that the inviter held; the group may be over its quota", List.of());
    }
    InvitationRecord requirement =
        SnapshotRequirement.getMemberInvitation(state.getMembership(), invitationId);
    state.getSnapshots().markSuspected(request.getSummary().getInvalidSnapshotIdsList());
    StoredSnapshot snapshot = selectSnapshot(channel, request, requirement);
    boolean needsSnapshot = snapshot == null && needsSnapshot(request, requirement);
    if (needsSnapshot) {
      snapshot =
          snapshotDemand.findArrivingSnapshot(
              requirement, request.getSummary().getInvalidSnapshotIdsList());
    }
    if (needsSnapshot && snapshot == null) {
      snapshotDemand.addDeferredJoin(channel, requirement);
      return createDeferral(
          "it needs a snapshot without deleted values, which a writer must build", List.of());
    }
    snapshotDemand.removeDeferredJoin(channel);
    deferral = queued ? null : deferRequest(channel);
    if (deferral != null) {
      return deferral;
    }
    if (decision instanceof AdmissionDecision.Admit admit) {
      state.appendControl(admit.controlRecord());
    }
    startStream(channel, request, invitationId, snapshot);
    return null;
  }

  private void rejectJoin(
      Channel channel,
      AdmissionRequest admission,
      AdmissionDecision.Reject reject,
      long wallMillis) {
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setCode(reject.code())
            .setMessage(reject.message())
            .setUnusedGeneration(admission.findUnusedGeneration())
            .setJoinRejected(true);
    if (reject.dependsOnClock()) {
      // An old invitation may name too few of the present hosts for a majority.
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setJoinDeferred(createDeferral(reject.message(), state.getMembership().getHosts())));
      int quorum =
          ExpiryReports.computeQuorum(
              state.getMembership(), state.getSelf(), admission.isDonorInviter());
      refusal
          .setRetryAfterMillis(Channel.REFUSAL_RETRY_MILLIS)
          .setExpiry(ExpiryReport.newBuilder().setWallMillis(wallMillis).setQuorum(quorum));
    }
    channel.refuse(refusal);
  }

  /** Returns why this machine serves no joiner at present, or null. */
  private @Nullable String findDeferralReason() {
    if (!state.canSync()) {
      return "it has no synced copy of the group; a member must come online";
    }
    if (state.getMembership().hasUnknownRecord()) {
      return "it needs an upgrade to read the group's membership";
    }
    if (catchUp == null) {
      return state.getMembership().isWriter(state.getSelf()) ? null : "it is not a writer";
    }
    return catchUp.canAdmit() ? null : "it must first catch up with another host or a member";
  }

  private void startStream(
      Channel channel,
      JoinRequest request,
      ByteString invitationId,
      @Nullable StoredSnapshot snapshot) {
    InvitationRecord invitation = state.getMembership().getInvitationRecord(invitationId);
    SyncSession session =
        sessionFactory.startSession(channel, Route.getDefaultInstance(), SyncSession.ACTIVE_ROUTE);
    session.markJoinTarget();
    session
        .getSender()
        .getDeletedValues()
        .recordJoin(SnapshotRequirement.getMemberInvitation(state.getMembership(), invitationId));
    pacer.recordJoin(channel.getPeer());
    snapshotDemand.recordJoin();
    session.getExchange().applySummary(request.getSummary());
    Set<EntryId> target = new LinkedHashSet<>(state.getAncestry().getTipsAfter(0));
    JoinAccepted.Builder accepted =
        JoinAccepted.newBuilder().setFounding(state.getMembership().getFounding().toByteString());
    Long fleetMillis = state.isHost() ? expiryClock.findFleetMillis() : null;
    if (fleetMillis != null) {
      accepted.setFleetMillis(fleetMillis);
    }

    long byteCount = state.getLog().getControlBytes() + state.getLog().getCommitBytes();
    if (snapshot == null) {
      byteCount = state.countLogBytes();
    } else {
      snapshot.getManifest().getFrontier().forEach(target::remove);
      accepted.setSnapshotId(snapshot.getManifest().getId());
      LocalPeers localPeers = sharedLinks.addJoin(session, snapshot);
      if (localPeers != null) {
        accepted.setLocalPeers(localPeers);
      }
      byteCount +=
          snapshot.getManifest().getByteCount() - snapshot.getState().getCoveredCommitBytes();
    }
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setJoinAccepted(
                accepted.addAllTarget(EntryId.toMessages(target)).setEstimatedBytes(byteCount)));
    transfers.addTransfer(session, snapshot, byteCount);
    if (snapshot != null && !snapshot.getState().getComplete()) {
      snapshotDemand.recordEarlyJoin(snapshot);
    }
    if (snapshot != null) {

      session
          .getSender()
          .startWithSnapshot(
              snapshot,
              accepted.getLocalPeers().getReachable()
                  ? ByteString.EMPTY
                  : findPushedObjects(request, snapshot),
              state
                  .getKeyRing()
                  .listSharesOf(
                      snapshot.getManifest().getKeyId(),
                      List.of(channel.getPeer().bytes(), invitation.getPublicKey())));
    }
  }

  /** On a host that does not own the group: names those that do, for an older invitation. */
  private @Nullable JoinDeferred redirectToOwners() {
    if (hostPolicy == null) {
      return null;
    }
    if (state.hasFounding()) {
      return state.getMembership().isHost(state.getSelf())
          ? null
          : createDeferral(
              "other hosts store the group",
              hostPolicy.listOtherHosts(state.getMembership(), state.getSelf()));
    }
    List<Endpoint> owners = hostPolicy.getHostList().selectHosts(state.getGroupId());
    return owners.stream().anyMatch(owner -> owner.id().equals(state.getSelf()))
        ? null
        : createDeferral("other hosts store the group", owners);
  }

  /** On a device whose uplink is busy: returns the reply that defers the request. */
  private @Nullable JoinDeferred deferRequest(Channel channel) {
    List<Endpoint> alternatives = state.isHost() ? null : queue.deferRequest(channel);
    return alternatives == null
        ? null
        : createDeferral("it is serving other joiners", alternatives).toBuilder()
            .setBusy(true)
            .build();
  }

  /** Returns the snapshot with which the joiner has the fewest bytes left to receive from here. */
  private @Nullable StoredSnapshot selectSnapshot(
      Channel channel, JoinRequest request, InvitationRecord invitation) {
    StoredSnapshot current =
        SnapshotRequirement.findSnapshot(
            invitation, request.getSummary().getInvalidSnapshotIdsList(), state);
    boolean prefersLog = request.getSummary().getTipsCount() > 0 || request.getWithoutSnapshot();
    if (current == null || (prefersLog && !needsSnapshot(request, invitation))) {
      return null;
    }
    ObjectRequest missing = request.getObjects();
    StoredSnapshot partial = state.getSnapshots().findById(missing.getSet().getSnapshotId());
    if (partial != null) {
      StoredObjects objects = partial.getObjects();
      long storedBytes =
          partial.getManifest().getByteCount()
              - objects.countBytes(Bitmaps.decode(missing.getAdded(), objects.getObjectCount()));
      if (canReplace(partial, current, invitation, storedBytes)) {
        return partial;
      }
    }
    StoredSnapshot shared = sharedLinks.findSharedSnapshot(channel);
    return shared != null
            && !shared.isSuspected()
            && canReplace(shared, current, invitation, shared.getManifest().getByteCount() / 2)
        ? shared
        : current;
  }

  /** Returns whether {@code older} is usable, and adds at most {@code savedBytes} of commits. */
  private static boolean canReplace(
      StoredSnapshot older, StoredSnapshot current, InvitationRecord invitation, long savedBytes) {
    return older.getState().getComplete()
        && !older.getObjects().isDeleted()
        && SnapshotRequirement.isMetBySnapshot(invitation, older)
        && current.getState().getCoveredCommitBytes() - older.getState().getCoveredCommitBytes()
            <= savedBytes;
  }

  /** Returns the bitmap of the objects that need no further request, or null for all. */
  private static @Nullable ByteString findPushedObjects(
      JoinRequest request, StoredSnapshot snapshot) {
    Manifest manifest = snapshot.getManifest();
    if (request.getObjects().getSet().equals(manifest.getSetId())) {
      return request.getObjects().getAdded();
    }
    // Two snapshots have objects in common only if they are reusable.
    return request.getRequestsObjects() && (manifest.isReusable() || !request.hasObjects())
        ? ByteString.EMPTY
        : null;
  }

  private static boolean needsSnapshot(JoinRequest request, InvitationRecord invitation) {
    return !SnapshotRequirement.isMetByFrontier(
        invitation, EntryId.fromMessages(request.getSummary().getTipsList()));
  }

  private static JoinDeferred createDeferral(String reason, List<Endpoint> donors) {
    return JoinDeferred.newBuilder()
        .setReason(reason)
        .addAllAlternatives(EndpointMessages.toMessages(donors))
        .build();
  }
}
