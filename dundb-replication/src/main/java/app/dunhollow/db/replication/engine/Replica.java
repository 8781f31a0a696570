package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.FeatureLevelException;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.HostSyncResult;
import app.dunhollow.db.replication.LocalCommit;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.StorageStatus;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ChannelTable;
import app.dunhollow.db.replication.channel.EarlyStream;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.departure.ForgetCheck;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.FrontierClaim;
import app.dunhollow.db.replication.maintenance.LevelRaiser;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Retention;
import app.dunhollow.db.replication.proto.CheckpointState;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.HeldTips;
import app.dunhollow.db.replication.state.ReplicaState;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One group on one machine: a single-threaded state machine that owns no thread.
 *
 * <p>{@link #getExecutor} and {@link #getStatus} may be called from any thread. All other methods
 * require ownership of the executor, as a task or through {@link SerialExecutor#acquire}.
 *
 * <p>Changes collect in memory, and {@link #flush} makes them durable in one store commit. If the
 * store fails, the replica discards its memory, closes its streams and reloads what is on disk.
 */
public final class Replica {

  private final GroupId groupId;
  private final CommitLoop loop;

  private Replica(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      @Nullable ReplicatedState tables,
      @Nullable HostPolicy hostPolicy,
      @Nullable EntryForwarder forwarder,
      ReplicaListener listener) {

    this.groupId = groupId;
    loop = new CommitLoop(machine, groupId, store, tables, hostPolicy, forwarder, listener);
  }

  /** Creates a device's replica without any I/O. */
  public static Replica forDevice(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      ReplicatedState tables,
      ReplicaListener listener) {
    return new Replica(machine, groupId, store, tables, null, null, listener);
  }

  /** Creates a host's replica without any I/O. Its first stream loads it. */
  public static Replica forHost(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      HostPolicy policy,
      ReplicaListener listener) {
    return forHost(machine, groupId, store, policy, null, listener);
  }

  /**
   * Creates a host's replica that needs sessions with other hosts only if {@code forwarder} fails.
   */
  public static Replica forHost(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      HostPolicy policy,
      @Nullable EntryForwarder forwarder,
      ReplicaListener listener) {
    return new Replica(machine, groupId, store, null, policy, forwarder, listener);
  }

  public SerialExecutor getExecutor() {
    return loop.getExecutor();
  }

  /** Returns the machine under its key in this group, which changes after a restore. Any thread. */
  public Machine getMachine() {
    return loop.getMachine();
  }

  /** Returns the id of {@link #getMachine}. */
  public MachineId getId() {
    return getMachine().identity().getId();
  }

  public ReplicaStatus getStatus() {
    return loop.getStatus();
  }

  /**
   * Asks the peers for the present end of their logs. Any thread.
   *
   * @param needsMajority whether a second host must answer too, at the cost of a session
   * @return the argument for {@link ReplicaStatus#isCaughtUpSince}
   */
  public long requestExchange(boolean needsMajority) {
    return loop.requestExchange(needsMajority);
  }

  /** A paused device has no streams. It keeps what it has received of a join. Any thread. */
  public void setPaused(boolean paused) {
    if (loop.paused.getAndSet(paused) != paused && loop.isLoaded()) {
      loop.queueEvent(() -> {});
    }
  }

  /** Publishes this device's addresses if they have changed. Any thread. */
  public void notifyNetworkChanged() {
    loop.queueEvent(() -> {});
  }

  /** Loads the stored state and starts to sync. A host syncs with the group's other hosts once. */
  public void open() {
    loop.open();
  }

  /**
   * On a host: stores the log on those other reachable hosts that are {@code targets}, and fetches
   * the records at {@code corruptKeys} from them where that is possible.
   */
  public CompletableFuture<HostSyncResult> syncWithHosts(
      Predicate<MachineId> targets, List<ByteString> corruptKeys) {
    CompletableFuture<HostSyncResult> result = new CompletableFuture<>();
    loop.runEvent(
        () -> ((HostEngine) loop.getEngine()).syncWithHosts(targets, corruptKeys, result));
    if (!loop.isLoaded()) {
      result.complete(HostSyncResult.FAILED);
    }
    return result;
  }

  /**
   * On a host: appends the {@code entries} from the {@link EntryForwarder} of {@code host}, if they
   * complete the log of {@code claim}.
   */
  public CompletableFuture<AppendResult> appendFromHost(
      MachineId host, List<ByteString> entries, FrontierClaim claim) {
    return loop.appendFromHost(host, entries, claim);
  }

  /** Queues {@code task} before {@link #closeIfIdle}, or returns false after it. Any thread. */
  public boolean tryExecute(Runnable task) {
    return loop.tryExecute(task);
  }

  /** On a host: handles a stream that a peer has opened, and returns its listener. */
  public Channel attachStream(PeerStream stream, OpeningMessage opening) {
    return loop.attachStream(stream, opening);
  }

  /** On a host: like {@link #attachStream}, for a session that ran without the engine. */
  public Channel resumeSession(SessionHandover session) {
    return loop.resumeSession(session);
  }

  /**
   * On a host: unloads the engine, or returns null if it has work or a stream that a head record
   * cannot take over, or any stream although not {@code keepsSessions}. The next use loads it
   * again, and must follow the last use of the result.
   */
  public @Nullable GroupHandover tryUnload(boolean keepsSessions) {
    return loop.tryUnload(keepsSessions);
  }

  /** See {@code ExecutorWatchdog.awaitOperation}. */
  public void awaitOperation(
      Consumer<Consumer<@Nullable RuntimeException>> operation,
      Consumer<@Nullable RuntimeException> continuation) {
    loop.awaitOperation(operation, continuation);
  }

  /** Any thread. */
  public boolean isClosed() {
    return loop.isClosed();
  }

  /** Loads the replica if necessary, and queues a pass. */
  public void requestPass() {
    loop.runEvent(loop::getEngine);
  }

  /** On a host: acts on a change of the {@link HostPolicy}. */
  public void refreshHostPolicy() {
    if (loop.isLoaded()) {
      loop.runEvent(loop.getEngine()::reviewMembership);
    }
  }

  /** Returns a digest of the frontier, including the entries that are about to be committed. */
  public ByteString computeFrontierDigest() {
    return loop.getEngine().getState().getAncestry().computeFrontierDigest();
  }

  /** Returns the weight of the snapshot that serves joins, or 0 if there is none. */
  public long getSnapshotWeight() {
    return loop.getEngine().getState().getSnapshots().getCurrentWeight();
  }

  /** On a host: returns what the group stores, or null unless it is loaded. */
  public @Nullable QuotaUsage findUsage(HostPolicy policy) {
    return loop.isLoaded()
        ? new HostQuota(loop.getEngine().getState(), policy).measureUsage()
        : null;
  }

  /** Stores a new group: its founding record, its first commit and that commit's rows, at once. */
  public void found(Founding founding, ByteString firstPayload) {
    ReplicaState state = loop.getEngine().getState();
    if (state.hasFounding()
        || !founding.getGroupId().equals(groupId)
        || !founding.getFounder().equals(getId())) {
      throw new IllegalStateException(
          "Only its founder can found a group, once: groupId=" + groupId);
    }
    state.storeFounding(founding);
    state.appendCommit(firstPayload, true);
    state.getGate().markFounded();
    flush();
  }

  /**
   * Stores and starts a join. No effect on a join with the same invitation. On a member, applies a
   * recovery key, and throws if another invitation grants more than the member has.
   */
  public void join(Invitation invitation) {
    Gate gate = loop.getEngine().getState().getGate();
    boolean member = gate.isSynced() && getMembership().getRole(getId()) != null;
    if (member && invitation.isRecoveryKeyOf(getMembership())) {
      recoverAdmin(invitation);
    } else if (member) {
      getDeviceEngine().redemption.redeemInvitation(invitation);
    } else if (!gate.isJoiningWith(invitation)
        || (invitation.hasAccountKey() && gate.findAccountInvitation() == null)) {
      getDeviceEngine().beginJoin(invitation.withProofFor(getId()));
    }
    flush();
  }

  /**
   * Like {@link #join(Invitation)}, after {@code EarlyJoinRequest} has returned {@code request}.
   */
  public void join(Invitation invitation, @Nullable EarlyStream request) {
    ChannelTable channels = loop.getEngine().channels;
    channels.offerStream(request);
    try {
      join(invitation);
    } finally {
      channels.offerStream(null);
    }
  }

  /** Throws unless the gate is open and this device is a writer. */
  public void checkWritable() {
    createPermissions().checkCommit(false);
  }

  /** Appends a commit. It is not durable, and must not be acknowledged, until the next flush. */
  public LocalCommit appendCommit(ByteString payload, boolean needsAdmin) {
    createPermissions().checkCommit(needsAdmin);
    loop.getEngine().loop.recordLocalWrite();
    return loop.getEngine().getState().appendCommit(payload, needsAdmin);
  }

  /**
   * Like {@link #appendCommit} for a commit that needs no admin, but the next flush may sign it
   * during its fsync. So the result is available only after that flush.
   */
  public Supplier<LocalCommit> stageCommit(ByteString payload) {
    createPermissions().checkCommit(false);
    loop.loadEngine().loop.recordLocalWrite();
    return loop.loadEngine().getState().getUnsignedCommits().stageCommit(payload);
  }

  /** See {@link HeldTips#needsRowRepetition}. */
  public boolean needsRowRepetition(MachineId author) {
    return loop.loadEngine().getState().getHeldTips().needsRowRepetition(author);
  }

  /** Call before a commit that updates rows which {@code authors} have inserted. */
  public void recordUpdatedAuthors(Set<MachineId> authors) {
    loop.loadEngine().getState().getHeldTips().addUpdatedAuthors(authors);
  }

  /** Appends a control record. It is not durable until the next flush. */
  public LocalCommit appendControl(ByteString record) {
    createPermissions().checkMember();
    return loop.changeEngine(
        engine -> {
          LocalCommit appended = engine.getState().appendControl(record);
          if (engine instanceof DeviceEngine device) {
            device.scheduleEarlyRotation();
          }
          if (engine.getState().getMembership().getRole(getId()) == null) {
            // DepartureDelay needs the peers' present records.
            loop.requestExchange(/* needsMajority= */ false);
          }
          return appended;
        });
  }

  /** Removes {@code device}, durably. A restored device removes its old key under the new one. */
  public void removeDevice(MachineId device) {
    if (device.equals(getId())) {
      switchToLinkedKey();
    }
    appendControl(new MembershipEditor(getMembership(), getId()).createDeviceRemoval(device));
    flush();
  }

  /** Applies {@code recoveryKey}, durably. A restored device does so under its new key. */
  public void recoverAdmin(Invitation recoveryKey) {
    if (recoveryKey.isRecoveryKeyOf(getMembership())) {
      switchToLinkedKey();
    }
    recoveryKey.createRecoveryRecords(getMembership(), getId()).forEach(this::appendControl);
    loop.changeEngine(
        engine -> {
          getDeviceEngine().redemption.grantRecoveredKeys(recoveryKey);
          return engine;
        });
    flush();
  }

  /**
   * Appends a content key that no expired or used-up invitation can derive. Needs an admin. It is
   * not durable until the next flush.
   */
  public void rotateKey() {
    createPermissions().checkMember();
    new MembershipEditor(getMembership(), getId()).checkAdmin("Rotating the key");
    loop.changeEngine(
        engine -> {
          getDeviceEngine().rotateKey();
          return engine;
        });
  }

  /** See {@link LevelRaiser#requireLevel}. It is not durable until the next flush. */
  public void requireFeatureLevel(int level) {
    createPermissions().checkMember();
    loop.changeEngine(
        engine -> {
          getDeviceEngine().levels.requireLevel(level);
          return engine;
        });
  }

  /**
   * Throws {@link FeatureLevelException}, which names {@code operation}, unless the group has
   * {@code level} or can rise to it now. A raise is not durable until the next flush.
   */
  public void ensureFeatureLevel(int level, String operation) {
    if (getMembership().getFeatureLevel() < level) {
      loop.changeEngine(
          engine -> {
            getDeviceEngine().levels.raiseIfPossible();
            return engine;
          });
    }
    getMembership().checkFeatureLevel(level, operation);
  }

  /** Sets the group's retention period. Needs an admin. It is not durable until the next flush. */
  public void setRetention(long seconds) {
    Retention.checkSeconds(seconds);
    checkRetentionChange("A retention period");
    appendControl(new Retention(getMembership()).createPeriodRecord(getId(), seconds));
  }

  /** Ends the retention of all that this device holds now. Like {@link #setRetention} otherwise. */
  public void purge() {
    checkRetentionChange("A purge");
    appendControl(
        new Retention(getMembership())
            .createPurgeRecord(getId(), getMachine().environment().clock().getWallMillis()));
  }

  /**
   * Throws unless this device is an admin, in a group that has the level of checkpoints or gets it
   * now.
   */
  public void checkRetentionChange(String operation) {
    createPermissions().checkMember();
    new MembershipEditor(getMembership(), getId()).checkAdmin(operation);
    ensureFeatureLevel(Retention.LEVEL, operation);
  }

  /**
   * Completes with the report of a connected host, or without one after a timeout. A reload of the
   * group cancels the result.
   */
  public CompletableFuture<StorageStatus> requestStorageStatus() {
    // It throws before the founding record.
    Membership unused = getMembership();
    return loop.getEngine().compaction.getReports().requestStatus();
  }

  /** Returns the state of this machine's checkpoints. */
  public CheckpointState getCheckpoints() {
    return loop.getEngine().getState().getCheckpoints().getRecord();
  }

  /** Queues a flush, and returns the outcome of the one that covers all changes so far. */
  public CompletableFuture<Void> whenFlushed() {
    return loop.whenFlushed();
  }

  /** Flushes now if a result of {@link #whenFlushed} is pending, which then gets the outcome. */
  public void flushIfAwaited() {
    loop.flushIfAwaited();
  }

  /** Completes the recovery from an earlier failure, which may roll the store back. */
  public void ensureLoaded() {
    loop.loadEngine();
  }

  /** Makes all changes durable, or discards all of them and throws. */
  public void flush() {
    loop.flush();
  }

  /**
   * Discards every change since the last flush, fails their writers, and reloads from the store.
   * Call it when {@code cause} may have rolled back the store's open transaction.
   *
   * @return the exception with which the writers fail
   */
  public RuntimeException discardUnflushed(RuntimeException cause) {
    return loop.discardUnflushed(cause);
  }

  /**
   * Ends all streams, runs {@code replacement}, which may change the whole store, and loads the
   * result. Pending changes are committed first if the store allows it.
   */
  public void replaceStore(Runnable replacement) {
    loop.replaceStore(replacement);
  }

  /** Returns the membership; throws {@link NotYetSyncedException} before the founding record. */
  /** Ends all streams and timers, and loads the engine again in a later task. Any thread. */
  public void reload() {
    loop.reload();
  }

  public Membership getMembership() {
    return loop.getEngine().getState().getMembership();
  }

  public List<ConnectedPeer> listPeers() {
    return loop.isLoaded() ? loop.getEngine().listPeers() : List.of();
  }

  /** The caller must not change the result. */
  public Gate getGate() {
    return loop.getEngine().getState().getGate();
  }

  public ReplicaState getState() {
    return loop.getEngine().getState();
  }

  public KeyRing getKeyRing() {
    return loop.getEngine().getState().getKeyRing();
  }

  /**
   * Completes when another machine, if the group has one, has stored this device's revocations of
   * any kind, or its deletion of the group.
   */
  public CompletableFuture<Void> whenRevocationsSent() {
    return loop.whenRevocationsSent();
  }

  /**
   * Asks the peers which copies outlast this one, and completes when {@link #findForgetRefusal} has
   * the replies that it needs. Peers do not count this copy until {@link #cancelForget}.
   */
  public CompletableFuture<Void> prepareForget() {
    flush();
    CompletableFuture<Void> replies = getDeviceEngine().prepareForget();
    flush();
    return replies;
  }

  /**
   * See {@link ForgetCheck#findRefusal}. It counts other writers only after {@link #prepareForget}.
   */
  public @Nullable String findForgetRefusal() {
    return getDeviceEngine().findForgetRefusal();
  }

  /**
   * Tells the connected writers that this device erases its copy, and completes on their replies.
   */
  public CompletableFuture<Void> announceErasure() {
    flush();
    CompletableFuture<Void> replies = getDeviceEngine().announceErasure();
    flush();
    return replies;
  }

  /** Ends the effect of {@link #prepareForget} on a device that keeps the group. */
  public void cancelForget() {
    if (loop.isLoaded()) {
      getDeviceEngine().forgetAttempt.cancel();
    }
  }

  /** Closes the replica if it has no stream and no pending work. */
  public boolean closeIfIdle() {
    return loop.closeIfIdle();
  }

  /**
   * Closes a device's replica if a {@code GroupWatcher} can stand in for it, and {@code condition}
   * accepts the record of that watch. Returns that record, or null if the replica stays open.
   */
  public @Nullable DormantRecord closeIfDormant(Predicate<DormantRecord> condition) {
    // The first check spares most groups the flush.
    if (!loop.isLoaded() || DormancyCheck.createRecord(loop.loadEngine(), getStatus()) == null) {
      return null;
    }
    loop.getEngine().saveProgress();
    flush();
    DormantRecord record = DormancyCheck.createRecord(loop.getEngine(), getStatus());
    if (record == null || !condition.test(record)) {
      return null;
    }
    loop.closeWithoutFlush();
    return record;
  }

  /** Commits what is pending and ends all streams. The caller then closes the store. */
  public void close() {
    loop.close();
  }

  /** Returns the listener of {@code stream}, or null if the replica is closed. Any thread. */
  @Nullable StreamListener acceptStream(PeerStream stream, OpeningMessage opening) {
    return loop.acceptStream(stream, opening);
  }

  private DeviceEngine getDeviceEngine() {
    return (DeviceEngine) loop.getEngine();
  }

  private void switchToLinkedKey() {
    createPermissions().checkMember();
    getDeviceEngine().switchToLinkedKey();
    flush();
  }

  private WritePermissions createPermissions() {
    return new WritePermissions(loop.loadEngine().getState(), getId(), getStatus().state());
  }
}
