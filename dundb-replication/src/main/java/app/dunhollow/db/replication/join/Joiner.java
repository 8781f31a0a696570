package app.dunhollow.db.replication.join;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.DialBackoff;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.fetch.Bitmaps;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.JoinAccepted;
import app.dunhollow.db.replication.proto.JoinDeferred;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.LogSummary;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.SessionFactory;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.InviterCommits;
import app.dunhollow.db.replication.state.OwnAddresses;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Finds a donor, and opens the gate once everything up to that donor's target is stored. See {@link
 * JoinHedging}.
 */
public final class Joiner {

  private static final long REDIAL_MILLIS = 1_000;
  private static final int MAX_CANDIDATES = 16;

  private final ReplicaState state;

  private final ChannelTable channels;
  private final DialBackoff backoff;
  private final LastError lastError;
  private final SessionFactory sessionFactory;
  private final LogSummarizer summarizer;
  private final ExpiryClock expiryClock;
  private final LocalSharing sharing;
  private final Invitation invitation;
  private ByteString proof;

  /** The donors that the invitation names, or that one of those has named. */
  private final List<Endpoint> candidates = new ArrayList<>();

  private final Map<MachineId, JoinAttempt> attempts = new LinkedHashMap<>();
  private final TransferMonitor monitor;
  private final JoinHedging hedging;
  private final WriterSearch search;
  private final ExpiryReports expiryReports = new ExpiryReports();

  /** Why the latest stream to each donor ended. */
  private final Map<MachineId, String> streamFailures = new HashMap<>();

  private boolean withoutSnapshot;

  private @Nullable SyncSession transfer;
  private List<EntryId> missingTips = List.of();
  private ByteString snapshotId = ByteString.EMPTY;
  private @Nullable Long estimatedBytes;

  public Joiner(
      ReplicaState state,
      EventLoop loop,
      ChannelTable channels,
      DialBackoff backoff,
      LastError lastError,
      SessionFactory sessionFactory,
      LogSummarizer summarizer,
      ExpiryClock expiryClock,
      LocalSharing sharing) {
    this.state = state;
    this.sharing = sharing;

    this.channels = channels;
    this.backoff = backoff;
    this.lastError = lastError;
    this.sessionFactory = sessionFactory;
    this.summarizer = summarizer;
    this.expiryClock = expiryClock;
    monitor = new TransferMonitor(loop);
    hedging = new JoinHedging(loop, new DonorStreams());
    List<Invitation> invitations = state.getGate().getInvitations();
    invitation = invitations.get(invitations.size() - 1);

    proof = createProof(state, invitation, 0);
    invitation.getDonors().forEach(this::addCandidate);
    candidates.removeAll(invitation.getStandbyWriters());
    search = new WriterSearch(state, loop, invitation);
  }

  /** Returns the size of the group as the latest donor estimated it. */
  public @Nullable Long getEstimatedBytes() {
    return estimatedBytes;
  }

  public int countConnectedDonors() {
    return (int)
            attempts.values().stream().filter(attempt -> attempt.getChannel().isConnected()).count()
        + (transfer == null ? 0 : 1);
  }

  /** Opens the gate if the join is complete. The caller commits it together with the data. */
  public void openGateIfComplete() {
    if (estimatedBytes == null || state.getLog().getEnd() == 0) {
      return;
    }
    if (state.getMembership().isDeleted()) {
      state.getGate().markRejected(ReplicaError.GROUP_DELETED);
      return;
    }
    missingTips.removeIf(state.getAncestry()::containsEntry);
    if (transfer != null
        && transfer.isCaughtUp()
        && missingTips.stream().anyMatch(state.getAncestry()::mayContainEntry)) {
      // The donor sent a snapshot that is newer than its target, so only a new target is provable.
      transfer.getChannel().close();
      return;
    }
    if (missingTips.isEmpty()
        && state.getMembership().isRemoved(state.getSelf())
        && transfer != null
        && transfer.isCaughtUp()) {
      handleVoidAdmission(transfer);
      return;
    }
    StoredSnapshot snapshot = state.getSnapshots().findById(snapshotId);
    Membership membership = state.getMembership();
    ChainId founderCommits = new ChainId(membership.getFounding().getFounder(), false);
    if (missingTips.isEmpty()
        && (snapshotId.isEmpty()
            || (transfer != null && transfer.isCaughtUp())
            || (snapshot != null && snapshot.getState().getComplete()))
        && state.getAncestry().getLastPosition(founderCommits) > 0
        && invitation.isRecordedIn(membership)
        && InviterCommits.areHeld(state, invitation.getId())
        && membership.getRole(state.getSelf()) != null
        && !state.isUpgradeRequired()
        && !invitation.lacksRecoveryKey()
        && !state.getDetachedItems().isTruncationDue()
        && !requireNonNull(state.getApplier()).isWaitingForKey(this::isGrantExpected)) {
      state.getGate().markJoined();
    }
  }

  /** Returns what keeps each donor from completing the join. */
  public String describeWait() {
    StringJoiner text =
        new StringJoiner("; ").setEmptyValue("the invitation names none with an address");
    for (Endpoint donor : collectDonors().values()) {
      JoinAttempt attempt = attempts.get(donor.id());
      String reason =
          attempt != null
              ? attempt.describeWait()
              : streamFailures.getOrDefault(donor.id(), "has not been dialed");
      text.add(
          donor.addresses().get(0).uri()
              + " "
              + (transfer != null && transfer.getPeer().equals(donor.id())
                  ? describeTransfer(transfer)
                  : reason));
    }
    return text.toString();
  }

  /** Dials and asks donors as far as needed. */
  public void updateAttempts() {
    if (isTransferProgressing()) {
      closeAttempts();
      return;
    }
    search.startDueLookups(
        transfer == null
            && !attempts.isEmpty()
            && attempts.values().stream()
                .allMatch(attempt -> attempt.getChannel().hasDialFailed()));
    Map<MachineId, Endpoint> donors = collectDonors();
    List.copyOf(attempts.values()).stream()
        .map(JoinAttempt::getChannel)
        .filter(channel -> !donors.containsKey(channel.getPeer()))
        .forEach(Channel::close);
    hedging.updateAttempts(donors.values(), state.getSnapshots().getPartial() != null);
  }

  public void cancelLookups() {
    search.postponeLookups();
  }

  public void closeAttempts() {
    cancelLookups();
    List.copyOf(attempts.values()).forEach(attempt -> attempt.getChannel().close());
  }

  void handleAccepted(Channel channel, JoinAccepted accepted) {
    Founding founding = state.verifyFounding(accepted.getFounding());
    missingTips = EntryId.fromMessages(accepted.getTargetList());
    state.storeFounding(founding);
    snapshotId = accepted.getSnapshotId();
    estimatedBytes = accepted.getEstimatedBytes();
    attempts.remove(channel.getPeer());
    closeAttempts();
    if (transfer != null) {

      transfer.getChannel().close();
    }
    transfer =
        sessionFactory.startSession(channel, SyncSession.ACTIVE_ROUTE, Route.getDefaultInstance());
    transfer
        .getExchange()
        .applySummary(
            LogSummary.newBuilder().setComplete(true).addAllTips(accepted.getTargetList()).build());
    sharing.startJoin(channel, accepted);
    monitor.startTransfer(channel);
    if (accepted.hasFleetMillis()) {
      expiryClock.recordFleetTime(accepted.getFleetMillis());
    }
  }

  void handleDeferred(MachineId donor, JoinDeferred deferred) {
    if (deferred.getBusy()) {
      hedging.markDonorsBusy();
    }
    EndpointMessages.fromMessages(deferred.getAlternativesList())
        .forEach(isCandidate(donor) ? this::addCandidate : search::addWriter);
  }

  void handleAttemptClosed(Channel channel) {
    recordStreamFailure(channel);
    attempts.remove(channel.getPeer());
    Refusal refusal = channel.getRefusal();
    if (refusal == null || !state.getGate().isJoining()) {
      return;
    }
    if (!isCandidate(channel.getPeer())) {
      backoff.postponeDial(channel.getPeer(), Channel.REFUSAL_RETRY_MILLIS);
    } else if (refusal.getUnusedGeneration() > 0 && invitation.canSign()) {
      proof = createProof(state, invitation, refusal.getUnusedGeneration());
    } else if (refusal.hasExpiry()) {
      ReplicaError error =
          ExpiryReports.describeReport(
              channel.getPeer(), refusal, state.getMachine().environment().clock().getWallMillis());
      lastError.set(error);
      if (expiryReports.addReport(
          channel.getPeer(), refusal.getExpiry().getQuorum(), candidates.size())) {
        state.getGate().markRejected(error);
      }
    } else if (refusal.getJoinRejected()) {
      state.getGate().markRejected(new ReplicaError(refusal.getCode(), refusal.getMessage()));
    }
  }

  /** A joiner sends no entries, so it can request a key only after its gate has opened. */
  private boolean isGrantExpected(ByteString keyId) {
    return state.getKeyRing().isObtainable(keyId) && !state.getKeyRing().needsRequest(keyId);
  }

  /** The donor lacks a revocation that voids its admission, and a joiner cannot send it one. */
  private void handleVoidAdmission(SyncSession donor) {
    if (state.getMembership().isInvitationRevoked(invitation.getId())) {
      state
          .getGate()
          .markRejected(
              new ReplicaError(
                  "INVITATION_REVOKED",
                  "A removal or departure that this device has not delivered revokes the invitation"));
    } else if (state.getMembership().isRemoved(donor.getPeer())) {
      candidates.removeIf(candidate -> candidate.id().equals(donor.getPeer()));
      donor.getChannel().close();
    }
  }

  private String describeTransfer(SyncSession donor) {
    return donor.isCaughtUp()
        ? "lacks commits that the inviter held (the inviter must sync, and the group must be within its quota)"
        : sharing.isLinkCongested()
            ? "is serving many joiners behind this IP address in turn"
            : donor.getTransferProgress().describeWait();
  }

  private void recordStreamFailure(Channel channel) {
    Refusal refusal = channel.getRefusal();
    streamFailures.put(
        channel.getPeer(),
        refusal == null ? "has closed the stream" : "has failed with " + refusal.getCode());
  }

  private boolean isTransferProgressing() {
    if (transfer == null) {
      return false;
    }
    Channel channel = transfer.getChannel();
    if (channel.isClosed()) {
      recordStreamFailure(channel);
      Refusal refusal = channel.getRefusal();
      withoutSnapshot |= refusal != null && refusal.getCode().equals(ReplicaError.INVALID_SNAPSHOT);
      transfer = null;
      return false;
    }
    if (!hedging.areDonorsBusy() && !sharing.isLinkCongested()) {
      return monitor.isProgressing(channel, sharing.getArrivedBytes());
    }
    StoredSnapshot partial = state.getSnapshots().getPartial();
    boolean queued = partial != null && partial.getObjects().countStoredBytes() == 0;
    return monitor.isProgressingInCongestion(channel, sharing.getArrivedBytes(), queued);
  }

  /** Returns the candidates, then the writers that the search has found. */
  private Map<MachineId, Endpoint> collectDonors() {
    Map<MachineId, Endpoint> donors = new LinkedHashMap<>();
    candidates.forEach(candidate -> donors.put(candidate.id(), candidate));
    search.listWriters().forEach(writer -> donors.putIfAbsent(writer.id(), writer));
    return donors;
  }

  private static ByteString createProof(
      ReplicaState state, Invitation invitation, int minGeneration) {
    return state.hasFounding()
        ? invitation.createJoinProof(
            state.getSelf(), state.getMembership(), minGeneration, state.lacksOwnDeparture())
        : invitation.createJoinProof(state.getSelf(), minGeneration);
  }

  private boolean isCandidate(MachineId donor) {
    return candidates.stream().anyMatch(candidate -> candidate.id().equals(donor));
  }

  static boolean isDialable(Endpoint donor, MachineId self) {
    return !donor.id().equals(self) && !donor.addresses().isEmpty();
  }

  private void addCandidate(Endpoint donor) {
    if (isDialable(donor, state.getSelf())
        && candidates.size() < MAX_CANDIDATES
        && !isCandidate(donor.id())) {
      candidates.add(donor);
    }
  }

  private JoinRequest createRequest(MachineId donor) {
    JoinRequest.Builder request =
        JoinRequest.newBuilder()
            .setProof(proof)
            .setWithoutSnapshot(withoutSnapshot)
            .setSummary(summarizer.describeFrontier(donor));
    StoredSnapshot partial = state.getSnapshots().getPartial();
    if (partial != null) {
      request
          .setRequestsObjects(true)
          .setObjects(
              ObjectRequest.newBuilder()
                  .setSet(partial.getObjects().getId())
                  .setAdded(Bitmaps.encode(partial.getObjects().listMissing())));
    }
    OwnAddresses.listAddresses(state.getMachine(), state)
        .forEach(address -> request.addAddresses(address.uri()));

    return request.build();
  }

  private final class DonorStreams implements JoinHedging.Donors {
    @Override
    public JoinHedging.DonorState getState(MachineId donor) {
      JoinAttempt attempt = attempts.get(donor);
      if (attempt != null) {
        return attempt.getState();
      }
      return (transfer == null || !transfer.getPeer().equals(donor)) && backoff.isDialDue(donor)
          ? JoinHedging.DonorState.IDLE
          : JoinHedging.DonorState.EXCLUDED;
    }

    @Override
    public void dialDonor(Endpoint donor, boolean withRequest) {
      backoff.postponeDial(donor.id(), REDIAL_MILLIS);
      attempts.put(
          donor.id(),
          new JoinAttempt(
              channels, Joiner.this, donor, withRequest ? createRequest(donor.id()) : null));
    }

    @Override
    public void sendRequest(MachineId donor) {
      requireNonNull(attempts.get(donor)).sendRequest(createRequest(donor));
    }
  }
}
