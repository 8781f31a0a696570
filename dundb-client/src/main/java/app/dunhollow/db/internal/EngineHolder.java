package app.dunhollow.db.internal;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.engine.EngineLease;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.engine.GroupLock;
import app.dunhollow.db.internal.files.GroupFiles;
import app.dunhollow.db.internal.files.KeyGenerations;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.attachment.AttachmentCache;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.join.EndpointMessages;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.watch.GroupWatcher;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Opens and closes the engine of one group. Thread-safe.
 *
 * <pre>
 * unloaded -> dormant: the directory has a valid dormant record
 * unloaded, dormant, unreadable -> open: a call or a stream needs it, or its hosts report a change
 * unloaded, dormant -> unreadable: that open fails; it is retried with a backoff
 * open -> dormant: too many groups are open, and this one is idle and synced with its hosts
 * </pre>
 *
 * <p>The monitor is held during each transition. The status needs no lock, because the engine
 * publishes it during a transition.
 */
final class EngineHolder {
  /** What all groups of a device share. */
  record Context(
      Machine machine,
      KeyGenerations keys,
      GroupFiles files,
      OpenGroups openGroups,
      AttachmentCache attachments) {}

  /** An app that has used a group will probably use it again within this time. */
  private static final long MIN_IDLE_MILLIS = 2_000;

  private static final long MAX_SUSPENSION_DELAY_MILLIS = 3_600_000;

  private final Context context;
  private final GroupId groupId;
  private final EngineListener listener;
  private final OpenFailures failures;

  /** The {@link GroupEngine} or the {@link DormantState}; null until the first of them. */
  private final AtomicReference<@Nullable Object> state = new AtomicReference<>();

  private volatile long lastUseMillis = Long.MIN_VALUE / 2;
  private int leaseCount;
  private boolean closed;
  private volatile boolean paused;

  /** Without this, a write after a dormant period would count as a migration after a restart. */
  private boolean hasDeclaredSchema;

  private Cancellable watch = () -> {};

  /** A host that keeps reporting the same digest as changed must not cause a cycle of opens. */
  private ByteString suspendedDigest = ByteString.EMPTY;

  private long suspensionDelayMillis;
  private long earliestSuspensionMillis = Long.MIN_VALUE;

  EngineHolder(Context context, GroupId groupId, EngineListener listener) {
    this.context = context;
    this.groupId = groupId;
    this.listener =
        new EngineListener(
            () -> {
              listener.onStatusChanged().run();
              context.openGroups().requestCheck();
            },
            listener.onChange());
    failures = new OpenFailures(context, groupId, this::openIfPossible);
  }

  GroupId getGroupId() {
    return groupId;
  }

  Path getDatabaseFile() {
    return context.files().getDatabaseFile(groupId);
  }

  Context getContext() {
    return context;
  }

  long getLastUseMillis() {
    return lastUseMillis;
  }

  /** Returns the engine if the group is open now. It may close at any time. */
  @Nullable GroupEngine findEngine() {
    return state.get() instanceof GroupEngine engine ? engine : null;
  }

  /** See {@code Replica.setPaused}. It also applies to a later engine. Does not block. */
  void setPaused(boolean newPaused) {
    paused = newPaused;
    applyPause();
  }

  /** Returns why the latest open has failed, or null. */
  @Nullable DunDbException findFailure() {
    return failures.findLatest();
  }

  /** Throws if the calling thread has an open transaction, for which {@link #close} would wait. */
  void checkNoOpenTransaction() {
    GroupEngine engine = findEngine();
    if (engine != null) {
      engine.getLock().checkNotOwner();
    }
  }

  /** Creates the file, and passes its engine to {@code initializer}. Close after a failure. */
  synchronized void createGroup(Consumer<GroupEngine> initializer) {
    GroupEngine engine = createEngine();
    state.set(engine);
    applyPause();
    initializer.accept(engine);
    lastUseMillis = getNowMillis();
    context.openGroups().addHolder(this);
  }

  /** Makes an unloaded group dormant if it has a valid record, and else opens it. */
  void ensureLoaded() {
    if (state.get() == null) {
      loadGroup();
    }
  }

  /** Like {@link #ensureLoaded}, for a call of the app. Throws unless {@link #isAvailable}. */
  void ensureAvailable() {
    if (state.get() == null && findFailure() == null) {
      context.openGroups().runOpenForApp(this::loadGroup);
    } else if (failures.isTemporary()) {
      openIfPossible();
    }
    if (!isAvailable()) {
      throw createUnavailableException();
    }
  }

  /** Returns whether the group is open or dormant. */
  boolean isAvailable() {
    return state.get() != null && findFailure() == null;
  }

  /** Opens the group, also after a failure, unless it is open or closed for good. */
  synchronized void openIfPossible() {
    if (closed || findEngine() != null) {
      return;
    }
    endWatch();
    failures.runAttempt(() -> state.set(resumeEngine()));
    applyPause();
    if (findEngine() != null) {
      earliestSuspensionMillis = getNowMillis() + suspensionDelayMillis;
      context.openGroups().addHolder(this);
    }
    listener.onStatusChanged().run();
  }

  /** Opens the group on this thread if needed, and keeps it open until the result is closed. */
  synchronized EngineLease acquireLease() {
    if (findEngine() == null && (findFailure() == null || failures.isTemporary())) {
      context.openGroups().runOpenForApp(this::openIfPossible);
    }
    GroupEngine engine = findEngine();
    if (engine == null) {
      throw createUnavailableException();
    }
    leaseCount++;
    return new EngineLease(engine, this::releaseLease);
  }

  /** Like {@link #acquireLease}, but returns null instead of opening the group. */
  synchronized @Nullable EngineLease leaseIfOpen() {
    return findEngine() == null ? null : acquireLease();
  }

  <T extends @Nullable Object> T call(Function<GroupEngine, T> action) {
    try (EngineLease lease = acquireLease()) {
      return action.apply(lease.getEngine());
    }
  }

  void run(Consumer<GroupEngine> action) {
    try (EngineLease lease = acquireLease()) {
      action.accept(lease.getEngine());
    }
  }

  /** This method and the next ones require that the group has been available. */
  GroupStatus getStatus() {
    return getStatus(0);
  }

  @Nullable String getName() {
    Object present = requireNonNull(state.get());
    return present instanceof GroupEngine engine
        ? engine.getReader().getGroupName()
        : ((DormantState) present).getName();
  }

  /** Neither blocks nor opens the group. The result is empty if its engine closes or fails. */
  CompletableFuture<Optional<DevicePushToken.GroupHosts>> requestHosts() {
    Object present = requireNonNull(state.get());
    if (present instanceof DormantState dormant) {
      return CompletableFuture.completedFuture(
          Optional.of(
              new DevicePushToken.GroupHosts(
                  context.openGroups().getWatchingMachine(),
                  EndpointMessages.fromMessages(dormant.record().getHostsList()))));
    }
    Replica replica = ((GroupEngine) present).getReplica();
    return CompletableFuture.supplyAsync(
            () ->
                Optional.of(
                    new DevicePushToken.GroupHosts(
                        replica.getMachine(), replica.getMembership().getHosts())),
            replica.getExecutor())
        .exceptionally(failure -> Optional.empty());
  }

  /** Returns whether the device has nothing left to send. */
  boolean isDelivered() {
    GroupEngine engine = findEngine();
    return engine == null
        || (engine.getReplica().getStatus().delivered() && engine.getAttachments().isReplicated());
  }

  /** Returns the key under which the device is or was in this group. */
  MachineId getDeviceId() {
    Object present = requireNonNull(state.get());
    return present instanceof GroupEngine engine
        ? engine.getReplica().getId()
        : ((DormantState) present).deviceId();
  }

  /**
   * Requests an exchange, and returns a source of statuses that are caught up only after it. A
   * later engine or watch has only later exchanges.
   */
  synchronized Supplier<GroupStatus> requestExchange(boolean needsMajority) {
    GroupEngine engine = findEngine();
    if (engine == null) {
      long number = context.openGroups().getWatcher().requestExchange();
      return () -> getStatus(number);
    }
    Supplier<GroupStatus> source = engine.requestExchange(needsMajority);
    return () -> engine.equals(state.get()) ? source.get() : getStatus();
  }

  synchronized void suspendIfIdle() {
    long nowMillis = getNowMillis();
    if (nowMillis >= earliestSuspensionMillis && nowMillis - lastUseMillis >= MIN_IDLE_MILLIS) {
      DormantRecord record = closeIfDormant();
      if (record != null) {
        suspensionDelayMillis =
            record.getDigest().equals(suspendedDigest)
                ? Math.min(2 * suspensionDelayMillis + MIN_IDLE_MILLIS, MAX_SUSPENSION_DELAY_MILLIS)
                : 0;
        suspendedDigest = record.getDigest();
        startWatch(record);
        listener.onStatusChanged().run();
      }
    }
  }

  /**
   * With {@code staysDormant}, an idle group gets a record, so that the next start leaves it
   * closed.
   */
  void close(boolean staysDormant) {
    GroupEngine engine;
    synchronized (this) {
      if (staysDormant && !closed) {
        closeIfDormant();
      }
      closed = true;
      failures.cancelRetry();
      endWatch();
      engine = findEngine();
    }
    context.openGroups().removeHolder(this);
    // This waits for the open transaction, whose thread may need the monitor.
    if (engine != null) {
      engine.close();
    }
  }

  private GroupStatus getStatus(long watchExchangeNumber) {
    Object present = requireNonNull(state.get());
    return present instanceof GroupEngine engine
        ? engine.getStatus()
        : ((DormantState) present).getStatus(watchExchangeNumber);
  }

  private synchronized void loadGroup() {
    if (closed || state.get() != null || findFailure() != null) {
      return;
    }
    DormantRecord record = context.files().readDormantRecord(groupId);
    if (record != null && isForWatchingMachine(record)) {
      startWatch(record);
    } else {
      openIfPossible();
    }
  }

  private DunDbException createUnavailableException() {
    DunDbException failure = findFailure();
    return failure != null ? failure : GroupLock.createClosedException(groupId);
  }

  private void releaseLease() {
    synchronized (this) {
      leaseCount--;
      lastUseMillis = getNowMillis();
    }
    context.openGroups().requestCheck();
  }

  /** Repeats until no other thread has changed {@link #paused} meanwhile. */
  private void applyPause() {
    GroupEngine engine = findEngine();
    for (boolean stable = engine == null; !stable; ) {
      boolean value = paused;
      requireNonNull(engine).getReplica().setPaused(value);
      stable = value == paused;
    }
  }

  private GroupEngine createEngine() {
    context.keys().saveKeys();
    GroupEngine engine =
        new GroupEngine(
            context.machine(),
            groupId,
            context.files().getDatabaseFile(groupId),
            store -> store,
            listener);
    try {
      engine.getAttachments().setCache(context.attachments());
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
    return engine;
  }

  private GroupEngine resumeEngine() {
    context.files().deleteDormantRecord(groupId);
    context.files().recoverDatabase(groupId, context.machine().environment());
    GroupEngine engine = createEngine();
    try {
      engine.getReplica().setPaused(paused);
      if (hasDeclaredSchema) {
        engine.markSchemaDeclared();
      }
      if (!engine.resumeGroup()) {
        throw StorageException.forDamage("The database has no log record", null);
      }
      return engine;
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  /** Returns the stored record, or null if the engine stays open. */
  private @Nullable DormantRecord closeIfDormant() {
    GroupEngine engine = findEngine();
    if (closed || leaseCount > 0 || engine == null) {
      return null;
    }
    DormantRecord replicaRecord = engine.closeIfDormant(this::isForWatchingMachine);
    if (replicaRecord == null) {
      return null;
    }
    context.openGroups().removeHolder(this);
    hasDeclaredSchema = engine.hasDeclaredSchema();
    DormantRecord record = DormantState.addStatus(replicaRecord, getName(), engine.getStatus());
    context.files().writeDormantRecord(groupId, record);
    return record;
  }

  private boolean isForWatchingMachine(DormantRecord record) {
    return record
        .getMachineHash()
        .equals(GroupWatcher.computeMachineHash(context.openGroups().getWatchingMachine()));
  }

  private void startWatch(DormantRecord record) {
    OpenGroups openGroups = context.openGroups();
    MachineId deviceId = openGroups.getWatchingMachine().identity().getId();
    state.set(new DormantState(groupId, deviceId, record, GroupWatcher.Status.UNCONFIRMED));
    watch = openGroups.getWatcher().watchGroup(groupId, record, new WatchListener(record));
  }

  private void endWatch() {
    watch.cancel();
    if (state.get() instanceof DormantState dormant) {
      state.set(dormant.withoutWatch());
    }
  }

  private long getNowMillis() {
    return context.machine().environment().clock().getMonotonicMillis();
  }

  /** The listener of one watch. Its events are ignored once that watch has ended. */
  private final class WatchListener implements GroupWatcher.Listener {
    private final DormantRecord record;

    WatchListener(DormantRecord record) {
      this.record = record;
    }

    @Override
    public void onStatusChanged(GroupWatcher.Status status) {
      updateState(dormant -> dormant.withWatch(status));
    }

    @Override
    public void onOpenDue() {
      updateState(DormantState::withoutWatch);
      context.openGroups().queueOpen(EngineHolder.this::openIfPossible);
    }

    @SuppressWarnings("ReferenceEquality") // A later watch can have an equal record.
    private void updateState(UnaryOperator<DormantState> update) {
      Object present = state.get();
      if (present instanceof DormantState dormant
          && dormant.record() == record
          && state.compareAndSet(present, update.apply(dormant))) {
        listener.onStatusChanged().run();
      }
    }
  }
}
