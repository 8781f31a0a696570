package app.dunhollow.db.replication.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.DialBackoff;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.channel.LastError;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.checkpoint.Compaction;
import app.dunhollow.db.replication.departure.KeyCollector;
import app.dunhollow.db.replication.expiry.ExpiryClock;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.join.Donor;
import app.dunhollow.db.replication.join.FanOutPacer;
import app.dunhollow.db.replication.join.IncomingHandshake;
import app.dunhollow.db.replication.join.Joiner;
import app.dunhollow.db.replication.join.LimitedAdmissions;
import app.dunhollow.db.replication.join.SharedLinks;
import app.dunhollow.db.replication.maintenance.DeletionStateMachine;
import app.dunhollow.db.replication.maintenance.DigestComparison;
import app.dunhollow.db.replication.maintenance.HistoryTransfer;
import app.dunhollow.db.replication.maintenance.LostItemRecovery;
import app.dunhollow.db.replication.maintenance.ReplayedSnapshots;
import app.dunhollow.db.replication.maintenance.SnapshotScheduler;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.progress.PeerCursors;
import app.dunhollow.db.replication.progress.ProgressRecords;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.Route;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.session.BacklogScheduler;
import app.dunhollow.db.replication.session.DialTable;
import app.dunhollow.db.replication.session.HiddenAncestors;
import app.dunhollow.db.replication.session.LogSummarizer;
import app.dunhollow.db.replication.session.OutgoingHandshake;
import app.dunhollow.db.replication.session.SessionStarter;
import app.dunhollow.db.replication.session.SnapshotDemand;
import app.dunhollow.db.replication.session.StorageReceipts;
import app.dunhollow.db.replication.session.SyncComponent;
import app.dunhollow.db.replication.session.SyncSession;
import app.dunhollow.db.replication.session.SyncSessionTable;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.topology.Dialer;
import app.dunhollow.db.replication.topology.HostCatchUp;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The network side of one replica. It constructs the other parts, and gives each only the parts
 * that it uses.
 *
 * <p>Events only change state. After each batch of events, the replica calls {@link
 * #prepareCommit}, commits the store once, and calls {@link #finishCommit}, which derives all
 * dials, sends and timers from the durable state.
 */
abstract class SyncEngine implements ChannelTable.Listener {
  private static final long PROGRESS_SAVE_DELAY_MILLIS = 1_000;

  final ReplicaState state;
  final EventLoop loop;
  final LastError lastError = new LastError();
  final DialBackoff backoff;
  final ChannelTable channels;
  final SyncSessionTable sessions;
  final DialTable dials = new DialTable();
  final Dialer dialer;

  /** Requests that this machine cannot serve yet, oldest first. */
  final Set<IncomingHandshake> deferredRequests = new LinkedHashSet<>();

  final ProgressRecords progressRecords;
  final PeerCursors cursors;
  final Durability durability;
  final LogSummarizer summarizer;
  final RecordRepair repair;
  final BacklogScheduler backlogs;
  final ExpiryClock expiryClock;
  final SnapshotDemand snapshotDemand;
  final LimitedAdmissions limitedAdmissions;

  final SnapshotScheduler snapshotScheduler;
  final StatusReporter statusReporter;
  final Compaction compaction;

  final StorageReceipts receipts;

  /** Null on a device. */
  final @Nullable HostCatchUp catchUp;

  final FetchScheduler fetchScheduler;

  private final HostQuota quota;

  private final List<SyncComponent> components = new ArrayList<>();
  private final SessionStarter sessionStarter;

  private final LostItemRecovery recovery;
  private final DeletionStateMachine deletion;
  private final FanOutPacer pacer;

  private final Donor donor;
  private long membershipVersion;
  private long progressSaveMillis = Long.MAX_VALUE;

  /** {@code executor} is the group's, and runs the commit sequence after its tasks. */
  SyncEngine(ReplicaState state, @Nullable HostPolicy hostPolicy, Executor executor) {
    this.state = state;
    loop = new EventLoop(state.getMachine().environment(), executor);
    backoff = new DialBackoff(loop);
    channels = new ChannelTable(state, loop, backoff, lastError, this);
    sessions = new SyncSessionTable(state, hostPolicy);
    progressRecords = new ProgressRecords(state);
    cursors = new PeerCursors(state, progressRecords);
    durability = new Durability(state, progressRecords, cursors);

    receipts = addComponent(new StorageReceipts(state, sessions));
    summarizer = new LogSummarizer(state, durability, state.getMachine().environment().clock());
    dialer =
        new Dialer(
            state,
            loop,
            channels,
            backoff,
            sessions,
            dials,
            this::startSession,
            durability,
            summarizer);
    fetchScheduler = new FetchScheduler(loop);
    repair = new RecordRepair(state, loop, fetchScheduler);
    quota = new HostQuota(state, hostPolicy);
    backlogs = new BacklogScheduler(state, loop, sessions, dials);
    expiryClock = new ExpiryClock(state, loop, hostPolicy, durability);
    snapshotDemand = new SnapshotDemand(state, loop, sessions, expiryClock, durability);
    HiddenAncestors hiddenAncestors = addComponent(new HiddenAncestors(state, loop, sessions));
    DigestComparison digests = addComponent(new DigestComparison(state, loop, sessions));
    HistoryTransfer history =
        addComponent(new HistoryTransfer(state, sessions, repair, fetchScheduler));
    snapshotScheduler =
        new SnapshotScheduler(state, loop, sessions, snapshotDemand, hiddenAncestors, digests);
    addComponent(
        new ReplayedSnapshots(
            state, loop, sessions, snapshotDemand, snapshotScheduler, digests, history));
    recovery = new LostItemRecovery(state, loop, snapshotScheduler);
    deletion = new DeletionStateMachine(state, loop, cursors);
    limitedAdmissions = addComponent(new LimitedAdmissions(state, loop, sessions));

    catchUp =
        hostPolicy == null
            ? null
            : new HostCatchUp(state, loop, channels, sessions, dials, hostPolicy);
    SharedLinks sharedLinks = addComponent(new SharedLinks(loop));
    pacer = new FanOutPacer(state.getMachine().environment().clock());
    donor =
        new Donor(
            state,
            loop,
            hostPolicy,
            sessions,
            this::startSession,
            expiryClock,
            snapshotDemand,
            limitedAdmissions,
            catchUp,
            pacer,
            sharedLinks);
    statusReporter =
        new StatusReporter(
            state,
            loop,
            channels,
            lastError,
            sessions,
            dials,
            durability,
            digests,
            this::findJoinRefusal,
            snapshotScheduler);
    compaction = addComponent(createCompaction(hiddenAncestors));
    sessionStarter = createSessionStarter(hiddenAncestors);
  }

  private Compaction createCompaction(HiddenAncestors hiddenAncestors) {
    return new Compaction(
        state,
        loop,
        sessions,
        fetchScheduler,
        repair,
        snapshotScheduler,
        hiddenAncestors,
        quota,
        () -> requireNonNull(catchUp).canAdmit());
  }

  private SessionStarter createSessionStarter(HiddenAncestors hiddenAncestors) {
    return new SessionStarter(
        state,
        loop,
        lastError,
        sessions,
        durability,
        summarizer,
        fetchScheduler,
        repair,
        quota,
        backlogs,
        expiryClock,
        snapshotDemand,
        hiddenAncestors,
        receipts,
        components);
  }

  /** Makes the changes that belong in the same commit as the latest events. */
  abstract void prepareCommit();

  /** Acts on the committed state, and returns the replica's status. */
  abstract ReplicaStatus finishCommit();

  /** Runs before the commit that holds a change of the membership. */
  abstract void handleMembershipChange();

  /** Returns the error of an invitation that a device has redeemed as a member, or null. */
  @Nullable ReplicaError findJoinRefusal() {
    return null;
  }

  /** Answers a stream that starts with {@code request}. */
  void serveLocalPeer(Channel channel, ObjectRequest request) {
    channel.close();
  }

  @Override
  public void onOperatorDeletion(MachineId peer) {
    durability.recordOperatorDeletion(peer);
  }

  @Override
  public void onCorruption(CorruptRecordException failure) {
    repair.scheduleRepair(failure);
  }

  ReplicaState getState() {
    return state;
  }

  List<ConnectedPeer> listPeers() {
    return PeerListing.listPeers(state, channels, sessions);
  }

  void acceptStream(Channel channel, PeerStream stream, OpeningMessage opening) {
    beforeEvent();
    channel.attach(channels, stream);
    // A restored device answers for all of its keys, and so can reach itself.
    if (!state.getMachine().keys().isEmpty() && channel.getPeer().equals(state.getSelf())) {
      channel.close();
      return;
    }
    if (opening.version() != OpeningMessage.PROTOCOL_VERSION) {
      channel.refuse(
          Refusal.newBuilder()
              .setCode("UNSUPPORTED_VERSION")
              .setMessage(
                  "Sync protocol version "
                      + opening.version()
                      + " is not supported, expected "
                      + OpeningMessage.PROTOCOL_VERSION));
      return;
    }
    channel.setHandler(
        new IncomingHandshake(
            state,
            loop,
            sessions,
            this::startSession,
            quota,
            catchUp,
            deferredRequests,
            channel,
            donor,
            durability,
            new KeyCollector(state, durability, quota, channel, this::getMajorityExchangePosition),
            this::serveLocalPeer));
    channel.dispatchMessage(opening.message());
  }

  /** Returns the prefix of a host's log that it has exchanged with a majority, or 0 on a device. */
  long getMajorityExchangePosition() {
    return 0;
  }

  /** Returns whether {@link #finishCommit} left work for another commit. */
  boolean needsAnotherPass() {
    return state.getStore().hasChanges()
        || hasMembershipChanged()
        || (loop.hasTopologyChanged() && state.canSync());
  }

  /** Returns whether nothing would be lost or delayed if the replica were unloaded. */
  boolean isIdle() {
    return channels.getOpen().isEmpty() && !needsAnotherPass();
  }

  final boolean needsEngineForComponents() {
    return components.stream().anyMatch(SyncComponent::needsEngine);
  }

  /** Buffers the cursors and confirmations that are otherwise saved after a delay. */
  void saveProgress() {
    progressRecords.saveRecords();
    progressSaveMillis = Long.MAX_VALUE;
  }

  /** Ends all streams and timers without touching the store. */
  void close() {
    channels.abortAll();
    loop.cancelTimer();
    snapshotScheduler.close();
    components.forEach(SyncComponent::close);
  }

  /** Makes the next commit act as if the membership had changed. */
  final void reviewMembership() {
    membershipVersion = 0;
  }

  /** The part of {@link #prepareCommit} that derives further changes from new log items. */
  final void applyLogChanges() {
    if (hasMembershipChanged()) {
      membershipVersion = state.getMembershipVersion();
      loop.markTopologyChanged();
      state.getReviewer().appendOwedRecords();
      state.retryUnapplied();
      handleMembershipChange();
    }
    if (state.hasFounding()) {
      state.getReviewer().appendReceiptIfDue(loop::pollDeadline);
    }
    state.applyWaitingCommits();
    deletion.updateStage();
    state.getRewrite().continueRebuild();
    loop.markTopologyChangedIf(state.getDetachedItems().reattachItems());
  }

  /** Joining a commit shortly before the deadline saves an fsync. */
  final void saveProgressIfDue() {
    long advanceMillis = state.getStore().hasChanges() ? PROGRESS_SAVE_DELAY_MILLIS / 2 : 0;
    if (progressSaveMillis <= loop.getNowMillis() + advanceMillis) {
      saveProgress();
    }
  }

  /** Runs {@code updateTopology} if its inputs have changed, and chooses the sources. */
  final void updatePeers(Runnable updateTopology) {
    summarizer.detectChanges();
    if (loop.hasTopologyChanged()) {
      loop.markTopologyUpdated();
      sessions.forEach(SyncSession::updateTrust);
      updateTopology.run();
      statusReporter.setConnectedPeerCount(sessions.countUsablePeers());
    }
    dials.getHandshakes().forEach(OutgoingHandshake::refreshOpeningMessage);
    backlogs.sendRequests();
  }

  /** Sends what is due, and asks for the confirmation of {@code awaitedPosition}. */
  final void sendLog(long awaitedPosition) {
    boolean holdFanOut =
        !pacer.tryRelease(state.getLog(), state.isHost() ? sessions.size() : 0, loop::pollDeadline);
    int confirmingDevices = state.isHost() ? 0 : pacer.getMaxConfirmingPeers();
    for (SyncSession session : sessions) {
      boolean confirms = session.isPeerHost() || confirmingDevices > 0;
      confirmingDevices -= session.isActive() ? 1 : 0;
      try {
        session.sendPending(confirms ? awaitedPosition : 0, holdFanOut);
      } catch (CorruptRecordException e) {
        // The sender stays at the corrupt record, and continues when a peer has replaced it.
        repair.scheduleRepair(e);
      }
    }
    receipts.sendPending();
  }

  /** The end of {@link #finishCommit}. */
  final ReplicaStatus finishPass(@Nullable Joiner joiner, boolean retryDeferred) {
    sessions.forEach(SyncSession::sendObjects);
    repair.sendRequests(sessions::listChannels, recovery::recoverRecords);
    fetchScheduler.sendRequests();
    components.forEach(SyncComponent::finishPass);
    ReplicaStatus status = statusReporter.createStatus(joiner);
    if (progressRecords.hasUnsavedRecords()) {
      progressSaveMillis =
          Math.min(progressSaveMillis, loop.getNowMillis() + PROGRESS_SAVE_DELAY_MILLIS);
      if (channels.getOpen().isEmpty() || loop.pollDeadline(progressSaveMillis)) {
        saveProgress();
      }
    }
    // Last, because an admission appends to the log, which the steps above require to be durable.
    if (retryDeferred && state.canSync()) {
      List.copyOf(deferredRequests).forEach(IncomingHandshake::retryDeferredRequest);
    }
    return status;
  }

  /** Returns whether a deferred request may succeed now. Call it before {@link #updatePeers}. */
  final boolean updateDonor() {
    return donor.removeEndedTransfers() || loop.hasTopologyChanged();
  }

  final SyncSession startSession(Channel channel, Route route, Route peerRoute) {
    return sessionStarter.startSession(channel, route, peerRoute);
  }

  /** Registers {@code component} for messages and passes, and returns it. */
  final <T extends SyncComponent> T addComponent(T component) {
    components.add(component);
    return component;
  }

  private boolean hasMembershipChanged() {
    return state.hasFounding() && membershipVersion != state.getMembershipVersion();
  }
}
