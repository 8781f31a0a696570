package app.dunhollow.db.replication;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.link.PeerStream;
import app.dunhollow.db.replication.link.StreamListener;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.state.Gate;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.sync.Channel;
import app.dunhollow.db.replication.sync.OpeningMessage;
import app.dunhollow.db.replication.sync.SyncEngine;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long RELOAD_DELAY_MILLIS = 1_000;

  private final Machine machine;
  private final GroupId groupId;
  private final GroupStore store;
  private final @Nullable ReplicatedState tables;
  private final @Nullable HostPolicy hostPolicy;
  private final ReplicaListener listener;
  private final SerialExecutor executor;

  /** Accepted streams that are queued for the executor; negative once the replica is closed. */
  private final AtomicInteger queuedStreamCount = new AtomicInteger();

  private volatile ReplicaStatus status = ReplicaStatus.INITIAL;
  private @Nullable SyncEngine engine;
  private @Nullable CompletableFuture<Void> nextFlush;
  private @Nullable CompletableFuture<Void> revocationsSent;
  private @Nullable ReplicaError storageError;
  private Cancellable reloadTimer = () -> {};
  private boolean flushQueued;
  private long publishedMembershipVersion;

  private Replica(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      @Nullable ReplicatedState tables,
      @Nullable HostPolicy hostPolicy,
      ReplicaListener listener) {
    this.machine = machine;
    this.groupId = groupId;
    this.store = store;
    this.tables = tables;
    this.hostPolicy = hostPolicy;
    this.listener = listener;
    this.executor = new SerialExecutor(machine.environment().scheduler());
  }

  /** Creates a device's replica without any I/O. */
  public static Replica forDevice(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      ReplicatedState tables,
      ReplicaListener listener) {
    return new Replica(machine, groupId, store, tables, null, listener);
  }

  /** Creates a host's replica without any I/O. Its first stream loads it. */
  public static Replica forHost(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      HostPolicy policy,
      ReplicaListener listener) {
    return new Replica(machine, groupId, store, null, policy, listener);
  }

  public SerialExecutor getExecutor() {
    return executor;
  }

  public ReplicaStatus getStatus() {
    return status;
  }

  /** Loads the stored state and starts to sync. A host syncs with the group's other hosts once. */
  public void open() {
    getEngine().requestHostSync();
    flush();
  }

  /**
   * On a host: stores the log on those other reachable hosts that are {@code targets}, and fetches
   * the records at {@code corruptKeys} from them where that is possible.
   */
  public CompletableFuture<HostSyncResult> syncWithHosts(
      Predicate<MachineId> targets, List<ByteString> corruptKeys) {
    CompletableFuture<HostSyncResult> result = new CompletableFuture<>();
    runEvent(() -> getEngine().syncWithHosts(targets, corruptKeys, result));
    if (engine == null) {
      result.complete(HostSyncResult.FAILED);
    }
    return result;
  }

  /** On a host: acts on a change of the {@link HostPolicy}. */
  public void refreshHostPolicy() {
    if (engine != null) {
      runEvent(engine::refreshHostPolicy);
    }
  }

  /** Returns a digest of the frontier, including the entries that are about to be committed. */
  public ByteString computeFrontierDigest() {
    return getEngine().getState().getAncestry().computeFrontierDigest();
  }

  /** Stores a new group: its founding record, its first commit and that commit's rows, at once. */
  public void found(Founding founding, ByteString firstPayload) {
    ReplicaState state = getEngine().getState();
    if (state.hasFounding()
        || !founding.getGroupId().equals(groupId)
        || !founding.getFounder().equals(machine.identity().getId())) {
      throw new IllegalStateException(
          "Only its founder can found a group, once: groupId=" + groupId);
    }
    state.storeFounding(founding);
    state.appendCommit(firstPayload, true);
    state.getGate().markSynced();
    flush();
  }

  /** Stores and starts a join. No effect on a member, or on a join with the same invitation. */
  public void join(Invitation invitation) {
    Gate gate = getEngine().getState().getGate();
    boolean member = gate.isSynced() && getMembership().getRole(machine.identity().getId()) != null;
    if (!member && !gate.isJoiningWith(invitation)) {
      getEngine().beginJoin(invitation);
    }
    flush();
  }

  /** Throws unless the gate is open and this device is a writer. */
  public void checkWritable() {
    createPermissions().checkCommit(false);
  }

  /** Appends a commit. It is not durable, and must not be acknowledged, until the next flush. */
  public LocalCommit appendCommit(ByteString payload, boolean needsAdmin) {
    createPermissions().checkCommit(needsAdmin);
    return getEngine().getState().appendCommit(payload, needsAdmin);
  }

  /** Appends a control record. It is not durable until the next flush. */
  public LocalCommit appendControl(ByteString record) {
    createPermissions().checkMember();
    ReplicaState state = getEngine().getState();
    LocalCommit appended = state.appendControl(record);
    state.rotateKeyEarly();
    return appended;
  }

  /** Queues a flush, and returns the outcome of the one that covers all changes so far. */
  public CompletableFuture<Void> whenFlushed() {
    if (nextFlush == null) {
      nextFlush = new CompletableFuture<>();
    }
    queueFlush();
    return nextFlush;
  }

  /** Makes all changes durable, or discards all of them and throws. */
  public void flush() {
    SyncEngine currentEngine = getEngine();
    try {
      currentEngine.prepareCommit();
      if (currentEngine.getState().getStore().hasChanges() || store.hasUncommittedRows()) {
        currentEngine.getState().getLog().commit();
      }
    } catch (RuntimeException e) {
      throw discardUnflushed(e);
    }
    CompletableFuture<Void> flushed = nextFlush;
    nextFlush = null;
    // The changes are durable, so a failure from here on must not reach the writers.
    try {
      publishChanges(currentEngine);
    } catch (StorageException | CorruptRecordException e) {
      discardUnflushed(e);
    } finally {
      if (flushed != null) {
        flushed.complete(null);
      }
    }
  }

  /**
   * Discards every change since the last flush, fails their writers, and reloads from the store.
   * Call it when {@code cause} may have rolled back the store's open transaction.
   *
   * @return the exception with which the writers fail
   */
  public RuntimeException discardUnflushed(RuntimeException cause) {
    RuntimeException failure =
        cause instanceof CorruptRecordException
            ? StorageException.forFailure(cause.getMessage() + ", groupId=" + groupId, cause)
            : cause;
    LOG.warn(
        "Reloading the group after a failure: groupId={}, cause={}", groupId, failure.toString());
    stopEngine(failure);
    if (failure instanceof StorageException storageFailure) {
      storageError = new ReplicaError(storageFailure.getCode().name(), storageFailure.getMessage());
      publishStatus(status.withFailure(storageError));
    }
    reloadTimer.cancel();
    reloadTimer = executor.schedule(RELOAD_DELAY_MILLIS, this::queueFlush);
    store.rollback();
    return failure;
  }

  /** Returns the membership; throws {@link NotYetSyncedException} before the founding record. */
  public Membership getMembership() {
    return getEngine().getState().getMembership();
  }

  public KeyRing getKeyRing() {
    return getEngine().getState().getKeyRing();
  }

  /**
   * Completes when another machine, if the group has one, has stored this device's revocations of
   * any kind, or its deletion of the group.
   */
  public CompletableFuture<Void> whenRevocationsSent() {
    CompletableFuture<Void> sent =
        revocationsSent == null ? new CompletableFuture<>() : revocationsSent;
    revocationsSent = sent;
    flush();
    return sent;
  }

  /** Closes the replica if it has no stream and no pending work. */
  public boolean closeIfIdle() {
    if ((engine != null && !engine.isIdle())
        || !queuedStreamCount.compareAndSet(0, Integer.MIN_VALUE)) {
      return isClosed();
    }
    close();
    return true;
  }

  /** Commits what is pending and ends all streams. The caller then closes the store. */
  public void close() {
    if (engine != null && !isClosed()) {
      engine.saveProgress();
      runGuarded(this::flush);
    }
    queuedStreamCount.set(Integer.MIN_VALUE / 2);
    stopEngine(createClosedException());
  }

  /** Returns the listener of {@code stream}, or null if the replica is closed. Any thread. */
  @Nullable StreamListener acceptStream(PeerStream stream, OpeningMessage opening) {
    if (queuedStreamCount.getAndUpdate(count -> count < 0 ? count : count + 1) < 0) {
      return null;
    }
    Channel channel = Channel.createUnattached(this::queueEvent);
    executor.execute(
        () -> {
          queuedStreamCount.decrementAndGet();
          runEvent(() -> getEngine().acceptStream(channel, stream, opening));
          if (engine == null) {
            stream.close();
          }
        });
    return channel;
  }

  private WritePermissions createPermissions() {
    return new WritePermissions(getEngine().getState(), machine.identity().getId(), status.state());
  }

  private SyncEngine getEngine() {
    if (isClosed()) {
      throw createClosedException();
    }
    if (engine == null) {
      try {
        engine =
            new SyncEngine(
                machine,
                new ReplicaState(machine, groupId, store, tables),
                hostPolicy,
                this::queueEvent);
      } catch (CorruptRecordException e) {
        throw StorageException.forFailure(e.getMessage() + ", groupId=" + groupId, e);
      }
      publishedMembershipVersion = 0;
      if (storageError != null) {
        engine.reportError(storageError);
      }
    }
    return engine;
  }

  private void publishChanges(SyncEngine currentEngine) {
    if (currentEngine.getState().getEraser().isErasureDue()) {
      currentEngine.close();
      currentEngine.getState().getEraser().eraseCommits();
      engine = null;
      open();
      return;
    }
    long membershipVersion = currentEngine.getState().getMembershipVersion();
    publishStatus(currentEngine.finishCommit());
    if (membershipVersion != publishedMembershipVersion && currentEngine.getState().hasFounding()) {
      publishedMembershipVersion = membershipVersion;
      listener.onMembershipChanged();
    }
    if (revocationsSent != null && !currentEngine.hasUnsentRevocation()) {
      revocationsSent.complete(null);
      revocationsSent = null;
    }
    if (currentEngine.needsAnotherPass()) {
      queueFlush();
    } else if (hostPolicy != null && currentEngine.isIdle()) {
      listener.onIdle();
    }
  }

  private void publishStatus(ReplicaStatus newStatus) {
    if (!newStatus.equals(status)) {
      status = newStatus;
      listener.onStatusChanged(newStatus);
    }
  }

  private void queueEvent(Runnable event) {
    executor.execute(() -> runEvent(event));
  }

  private void runEvent(Runnable event) {
    runGuarded(event);
    if (engine != null) {
      queueFlush();
    }
  }

  /** The flush runs after the events that are already queued, so they share one fsync. */
  private void queueFlush() {
    if (!flushQueued) {
      flushQueued = true;
      executor.execute(
          () -> {
            flushQueued = false;
            runGuarded(this::flush);
          });
    }
  }

  private void runGuarded(Runnable action) {
    if (isClosed()) {
      return;
    }
    boolean wasLoaded = engine != null;
    try {
      action.run();
    } catch (RuntimeException e) {
      boolean alreadyDiscarded = wasLoaded && engine == null;
      RuntimeException failure = alreadyDiscarded ? e : discardUnflushed(e);
      if (!(failure instanceof StorageException)) {
        throw failure;
      }
    }
  }

  private void stopEngine(RuntimeException failure) {
    if (engine != null) {
      engine.close();
      engine = null;
    }
    CompletableFuture<Void> flushed = nextFlush;
    nextFlush = null;
    if (flushed != null) {
      flushed.completeExceptionally(failure);
    }
  }

  private boolean isClosed() {
    return queuedStreamCount.get() < 0;
  }

  private IllegalStateException createClosedException() {
    return new IllegalStateException("The group is closed: groupId=" + groupId);
  }
}
