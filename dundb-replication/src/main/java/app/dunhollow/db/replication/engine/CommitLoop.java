package app.dunhollow.db.replication.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.OutOfMemoryRecovery;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.EntryForwarder;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.channel.ExchangeRequest;
import app.dunhollow.db.replication.channel.ExecutorWatchdog;
import app.dunhollow.db.replication.channel.OpeningMessage;
import app.dunhollow.db.replication.channel.SessionHandover;
import app.dunhollow.db.replication.log.AppendResult;
import app.dunhollow.db.replication.log.FrontierClaim;
import app.dunhollow.db.replication.state.ObjectLookup;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the events of a {@link Replica}, and commits each batch of them to the store. It loads the
 * {@link SyncEngine} on demand, and replaces it after a storage failure. The methods that {@link
 * Replica} forwards are documented there.
 */
final class CommitLoop {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long RELOAD_DELAY_MILLIS = 1_000;

  private final Machine machine;
  private final GroupId groupId;
  private final GroupStore store;
  private final @Nullable ReplicatedState tables;
  private final @Nullable HostPolicy hostPolicy;
  private final @Nullable EntryForwarder forwarder;
  private final ReplicaListener listener;
  private final SerialExecutor executor;
  private final ExecutorWatchdog watchdog;

  /**
   * The tasks of {@link #tryExecute} that have not started; negative once the replica is closed.
   */
  private final AtomicInteger queuedTaskCount = new AtomicInteger();

  private final AtomicReference<ExchangeRequest> exchange =
      new AtomicReference<>(ExchangeRequest.NONE);
  final AtomicBoolean paused = new AtomicBoolean();
  private volatile ReplicaStatus status = ReplicaStatus.INITIAL;
  private volatile Machine selectedMachine;
  private volatile @Nullable SyncEngine engine;
  private @Nullable CompletableFuture<Void> nextFlush;
  private @Nullable CompletableFuture<Void> revocationsSent;
  private @Nullable ReplicaError storageError;
  private final SpaceProbe spaceProbe;

  /** Set until the changes that an Error interrupted are discarded, which can fail in turn. */
  private @Nullable Error pendingError;

  private Cancellable reloadTimer = () -> {};
  private boolean flushQueued;
  private long publishedMembershipVersion;

  CommitLoop(
      Machine machine,
      GroupId groupId,
      GroupStore store,
      @Nullable ReplicatedState tables,
      @Nullable HostPolicy hostPolicy,
      @Nullable EntryForwarder forwarder,
      ReplicaListener listener) {
    this.machine = machine;
    selectedMachine = machine;
    this.groupId = groupId;
    this.store = store;
    this.tables = tables;
    this.hostPolicy = hostPolicy;
    this.forwarder = forwarder;
    this.listener = listener;
    spaceProbe = new SpaceProbe(store, machine.environment().clock());
    this.executor = new SerialExecutor(machine.environment().scheduler());
    watchdog = new ExecutorWatchdog(executor, machine, this::announceBlocked);
  }

  SerialExecutor getExecutor() {
    return executor;
  }

  Machine getMachine() {
    return selectedMachine;
  }

  ReplicaStatus getStatus() {
    return status;
  }

  void open() {
    // A crash can interrupt a probe.
    getEngine().getState().getStore().deleteRecords(RecordType.SPACE_PROBE);
    if (getEngine() instanceof HostEngine host) {
      host.requestSync();
    }
    flush();
  }

  long requestExchange(boolean needsMajority) {
    long number = exchange.updateAndGet(last -> last.createNext(needsMajority)).number();
    queueEvent(() -> {});
    return number;
  }

  CompletableFuture<Void> whenFlushed() {
    if (nextFlush == null) {
      nextFlush = new CompletableFuture<>();
    }
    queueFlush();
    return nextFlush;
  }

  void flushIfAwaited() {
    if (nextFlush != null) {
      runGuarded(this::flush);
    }
  }

  void flush() {
    flush(/* asynchronous= */ false);
  }

  /** An {@code asynchronous} flush must be the last step of a task of the executor. */
  private void flush(boolean asynchronous) {
    SyncEngine currentEngine = loadEngine();
    try {
      currentEngine.channels.setExchangeRequest(requireNonNull(exchange.get()));
      currentEngine.channels.setPaused(paused.get());
      currentEngine.prepareCommit();
      ReplicaState state = currentEngine.getState();
      if (asynchronous && state.getStore().hasChanges()) {
        watchdog.awaitOperation(
            state.getLog()::beginCommit,
            failure -> runGuarded(() -> finishFlush(currentEngine, failure)));
        return;
      }
      if (state.getStore().hasChanges()
          || store.hasUncommittedRows()
          || !state.getUnsignedCommits().isEmpty()) {
        state.getUnsignedCommits().commitLog();
      }
    } catch (RuntimeException e) {
      throw discardUnflushed(e);
    } catch (Error e) {
      throw discardAfterError(e);
    }
    finishFlush(currentEngine, null);
  }

  private void finishFlush(SyncEngine currentEngine, @Nullable RuntimeException commitFailure) {
    if (commitFailure != null) {
      throw discardUnflushed(commitFailure);
    }
    CompletableFuture<Void> flushed = nextFlush;
    nextFlush = null;
    // The changes are durable, so a failure from here on must not reach the writers.
    try {
      publishChanges(currentEngine);
    } catch (StorageException | CorruptRecordException e) {
      discardUnflushed(e);
    } catch (Error e) {
      throw discardAfterError(e);
    } finally {
      if (flushed != null) {
        flushed.complete(null);
      }
    }
  }

  RuntimeException discardUnflushed(RuntimeException cause) {
    try {
      return discardChanges(cause);
    } catch (Error e) {
      pendingError = e;
      throw e;
    }
  }

  private RuntimeException discardChanges(RuntimeException cause) {
    RuntimeException failure =
        cause instanceof CorruptRecordException
            ? StorageException.forFailure(cause.getMessage() + ", groupId=" + groupId, cause)
            : cause;
    LOG.warn(
        "Reloading the group after a failure: groupId={}, cause={}", groupId, failure.toString());
    if (engine != null
        && failure instanceof StorageException storageFailure
        && storageFailure.getCode() == ErrorCode.STORAGE_FULL) {
      spaceProbe.recordFailure(
          engine.channels.getUncommittedBytes(), ObjectLookup.countPartialBytes(engine.getState()));
    }
    stopEngine(() -> failure);
    if (failure instanceof StorageException storageFailure) {
      storageError = new ReplicaError(storageFailure.getCode().name(), storageFailure.getMessage());
      publishStatus(status.withFailure(storageError));
    }
    // A flush that is already queued would reload the store before its repair.
    flushQueued = false;
    reloadTimer.cancel();
    reloadTimer = executor.schedule(RELOAD_DELAY_MILLIS, this::queueFlush);
    store.rollback();
    pendingError = null;
    return failure;
  }

  void replaceStore(Runnable replacement) {
    try {
      if (engine != null) {
        flush();
      }
      store.rollback();
    } catch (StorageException e) {
      LOG.warn(
          "The store fails before its replacement: groupId={}, cause={}", groupId, e.getMessage());
    }
    try {
      stopEngine(
          () ->
              StorageException.forFailure("The store is being replaced: groupId=" + groupId, null));
      replacement.run();
      storageError = spaceProbe.isWaiting() ? storageError : null;
      open();
    } catch (RuntimeException e) {
      throw discardUnflushed(e);
    }
  }

  void reload() {
    executor.execute(
        () -> {
          if (!isClosed()) {
            watchdog.reset();
            replaceStore(() -> {});
          }
        });
  }

  /** Calls {@code change}, which must leave the engine consistent unless it throws an Error. */
  <T> T changeEngine(Function<SyncEngine, T> change) {
    try {
      return change.apply(getEngine());
    } catch (Error e) {
      throw discardAfterError(e);
    }
  }

  CompletableFuture<Void> whenRevocationsSent() {
    CompletableFuture<Void> sent =
        revocationsSent == null ? new CompletableFuture<>() : revocationsSent;
    revocationsSent = sent;
    flush();
    return sent;
  }

  boolean closeIfIdle() {
    if ((engine != null && !engine.isIdle())
        || !queuedTaskCount.compareAndSet(0, Integer.MIN_VALUE)) {
      return isClosed();
    }
    close();
    return true;
  }

  void close() {
    if (engine != null && !isClosed()) {
      engine.saveProgress();
      runGuarded(this::flush);
    }
    closeWithoutFlush();
  }

  /** Unlike {@link #close}, it runs no further pass, which could append a record. */
  void closeWithoutFlush() {
    queuedTaskCount.set(Integer.MIN_VALUE / 2);
    stopEngine(this::createClosedException);
  }

  /** Returns the listener of {@code stream}, or null if the replica is closed. Any thread. */
  @Nullable StreamListener acceptStream(PeerStream stream, OpeningMessage opening) {
    Channel channel = Channel.createUnattached(this::queueEvent);
    return !paused.get() && tryExecute(() -> attachStream(channel, stream, opening))
        ? channel
        : null;
  }

  Channel attachStream(PeerStream stream, OpeningMessage opening) {
    return attachStream(Channel.createUnattached(this::queueEvent), stream, opening);
  }

  private Channel attachStream(Channel channel, PeerStream stream, OpeningMessage opening) {
    if (!spaceProbe.isWaiting()) {
      runEvent(() -> getEngine().acceptStream(channel, stream, opening));
    }
    if (engine == null || spaceProbe.isWaiting()) {
      stream.close();
    }
    return channel;
  }

  Channel resumeSession(SessionHandover session) {
    Channel channel = Channel.createUnattached(this::queueEvent);
    if (session.answered()) {
      channel.skipNextState();
      runEvent(
          () ->
              getEngine()
                  .sessions
                  .setDefaultRoute(session.hostRoute().toBuilder().clearConnectedPeers().build()));
    }
    attachStream(
        channel,
        session.stream(),
        new OpeningMessage(
            OpeningMessage.PROTOCOL_VERSION, groupId, session.opening().toByteString()));
    if (engine instanceof HostEngine host && !spaceProbe.isWaiting()) {
      runEvent(() -> host.resumeSession(channel, session));
    }
    return channel;
  }

  @Nullable GroupHandover tryUnload(boolean keepsSessions) {
    if (!(engine instanceof HostEngine host)
        || flushQueued
        || nextFlush != null
        || spaceProbe.isWaiting()) {
      return null;
    }
    AtomicReference<GroupHandover> handover = new AtomicReference<>();
    runGuarded(() -> handover.set(host.tryHandOver(keepsSessions)));
    if (handover.get() != null) {
      reloadTimer.cancel();
      stopEngine(this::createClosedException);
    }
    return handover.get();
  }

  void awaitOperation(
      Consumer<Consumer<@Nullable RuntimeException>> operation,
      Consumer<@Nullable RuntimeException> continuation) {
    watchdog.awaitOperation(operation, continuation);
  }

  boolean tryExecute(Runnable task) {
    if (queuedTaskCount.getAndUpdate(count -> count < 0 ? count : count + 1) < 0) {
      return false;
    }
    watchdog.execute(
        () -> {
          queuedTaskCount.decrementAndGet();
          task.run();
        });
    return true;
  }

  CompletableFuture<AppendResult> appendFromHost(
      MachineId host, List<ByteString> entries, FrontierClaim claim) {
    AtomicReference<AppendResult> appended = new AtomicReference<>(AppendResult.REFUSED);
    if (!spaceProbe.isWaiting()) {
      runEvent(() -> appended.set(((HostEngine) getEngine()).appendFromHost(host, entries, claim)));
    }
    AppendResult result = engine == null ? AppendResult.REFUSED : requireNonNull(appended.get());
    return result.stored()
        ? whenFlushed().handle((unused, failure) -> failure == null ? result : AppendResult.REFUSED)
        : CompletableFuture.completedFuture(result);
  }

  boolean isLoaded() {
    return engine != null;
  }

  /** Returns the engine with a log that has every local commit. */
  SyncEngine getEngine() {
    SyncEngine loaded = loadEngine();
    appendStagedCommits();
    return loaded;
  }

  /** Returns the engine, whose log may lack the staged local commits. */
  SyncEngine loadEngine() {
    if (isClosed()) {
      throw createClosedException();
    }
    if (pendingError != null) {
      discardAfterError(pendingError);
    }
    if (engine == null) {
      try {
        ReplicaState state = new ReplicaState(machine, groupId, store, tables);
        selectedMachine = state.getMachine();
        engine =
            hostPolicy == null
                ? new DeviceEngine(state, this::queueEvent)
                : new HostEngine(state, hostPolicy, forwarder, this::queueEvent);
      } catch (CorruptRecordException e) {
        throw StorageException.forDamage(e.getMessage() + ", groupId=" + groupId, e);
      }
      publishedMembershipVersion = 0;
      if (storageError != null) {
        engine.lastError.set(storageError);
      }
    }
    return engine;
  }

  private void appendStagedCommits() {
    try {
      if (engine != null) {
        engine.getState().getUnsignedCommits().appendEntries();
      }
    } catch (Error e) {
      pendingError = e;
      throw e;
    }
  }

  private void publishChanges(SyncEngine currentEngine) {
    ReplicaState state = currentEngine.getState();
    if (state.hasSwitchedKey()) {
      currentEngine.close();
      engine = null;
      open();
      return;
    }
    if (state.getEraser().isErasureDue() || state.getDetachedItems().isTruncationDue()) {
      currentEngine.close();
      if (state.getEraser().isErasureDue()) {
        state.getEraser().eraseCommits();
      } else {
        state.getDetachedItems().truncateLog();
      }
      engine = null;
      open();
      return;
    }
    long membershipVersion = currentEngine.getState().getMembershipVersion();
    if (spaceProbe.isSpaceLacking(currentEngine.loop)) {
      publishStatus(
          currentEngine
              .statusReporter
              .createStatus(null)
              .withFailure(requireNonNull(storageError)));
      return;
    }
    publishStatus(currentEngine.finishCommit());
    if (membershipVersion != publishedMembershipVersion && currentEngine.getState().hasFounding()) {
      publishedMembershipVersion = membershipVersion;
      listener.onMembershipChanged();
    }
    if (hostPolicy == null) {
      listener.onDevicePassFinished();
    }
    if (revocationsSent != null && !currentEngine.durability.hasUnsentRevocation()) {
      revocationsSent.complete(null);
      revocationsSent = null;
    }
    if (currentEngine.needsAnotherPass()) {
      queueFlush();
    } else if (hostPolicy != null && currentEngine.isIdle()) {
      listener.onIdle();
    } else if (hostPolicy != null) {
      listener.onPassFinished();
    }
  }

  private void publishStatus(ReplicaStatus newStatus) {
    if (!newStatus.equals(status)) {
      status = newStatus;
      listener.onStatusChanged(newStatus);
    }
  }

  /** Any thread. */
  private void announceBlocked(boolean blocked) {
    SyncEngine currentEngine = engine;
    if (currentEngine != null) {
      currentEngine.channels.announceBlocked(blocked);
    }
    listener.onBlockedChanged(blocked);
  }

  /** Runs {@code event} in a later task. Any thread. */
  void queueEvent(Runnable event) {
    watchdog.execute(() -> runEvent(event));
  }

  /** Runs {@code event}, and queues the flush of its changes. */
  void runEvent(Runnable event) {
    runGuarded(
        () -> {
          appendStagedCommits();
          event.run();
        });
    if (engine != null) {
      queueFlush();
    }
  }

  /** The flush runs after the events that are already queued, so they share one fsync. */
  private void queueFlush() {
    if (!flushQueued) {
      watchdog.execute(
          () -> {
            if (flushQueued) {
              flushQueued = false;
              runGuarded(() -> flush(store.commitsAsynchronously()));
            }
          });
      flushQueued = true;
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
    } catch (Error e) {
      throw wasLoaded && engine == null ? e : discardAfterError(e);
    }
  }

  /**
   * An Error, such as OutOfMemoryError, can end a change at any point. Committing its first part
   * would record an entry as stored without its content or its rows.
   */
  private Error discardAfterError(Error error) {
    OutOfMemoryRecovery.recordFailure(error);
    pendingError = error;
    discardUnflushed(StorageException.forFailure("A change was not stored: " + error, error));
    return error;
  }

  /**
   * {@code failure} is lazy, because a host stops an engine far more often than a flush is awaited.
   */
  private void stopEngine(Supplier<RuntimeException> failure) {
    if (engine != null) {
      engine.close();
      engine = null;
    }
    if (nextFlush != null) {
      nextFlush.completeExceptionally(failure.get());
      nextFlush = null;
    }
  }

  boolean isClosed() {
    return queuedTaskCount.get() < 0;
  }

  private IllegalStateException createClosedException() {
    return new IllegalStateException("The group is closed: groupId=" + groupId);
  }
}
