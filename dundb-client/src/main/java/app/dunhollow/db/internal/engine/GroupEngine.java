package app.dunhollow.db.internal.engine;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.Peer;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.ReplicatedState;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.ConnectedPeer;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.ReplicaListener;
import app.dunhollow.db.replication.ReplicaStatus;
import app.dunhollow.db.replication.channel.EarlyStream;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.proto.DormantRecord;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.capture.SchemaScope;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One group on one device: a {@link Replica} joined with its {@link GroupDatabase}. Time, threads,
 * network and storage are injected, and no method blocks unless another thread owns the group's
 * executor, so the simulator runs this class unchanged. Thread-safe.
 */
public final class GroupEngine {
  private static final long REVOCATION_TIMEOUT_SECONDS = 10;
  private static final int FORGET_REPLY_TIMEOUT_SECONDS = 6;
  private static final long WRITE_LOCK_TIMEOUT_MILLIS = 30_000;

  private final GroupId groupId;
  private final TableRepair repair;
  private final GroupDatabase database;
  private final WalEraser walEraser = new WalEraser(this);
  private final Replica replica;
  private final GroupLock lock;
  private final GroupReader reader;
  private final LateRowMigrator lateRows;
  private final DeferredMigrations deferredMigrations = new DeferredMigrations(this);
  private final MembershipOperations membership;
  private final EngineAttachments attachments;

  /** The latest request would never be answered in time for waits shorter than a round trip. */
  private volatile long oldestAwaitedExchange;

  /**
   * Opens or creates {@code file}. Continue with {@link #resumeGroup}, {@link #foundGroup} or
   * {@link #joinGroup}.
   *
   * @param wrapStore lets a simulation inject storage faults
   */
  public GroupEngine(
      Machine machine,
      GroupId groupId,
      Path file,
      UnaryOperator<GroupStore> wrapStore,
      EngineListener listener) {
    this(machine, groupId, file, wrapStore, tables -> tables, listener);
  }

  /** {@code wrapTables} lets a simulation imitate an earlier or a faulty release. */
  public GroupEngine(
      Machine machine,
      GroupId groupId,
      Path file,
      UnaryOperator<GroupStore> wrapStore,
      UnaryOperator<ReplicatedState> wrapTables,
      EngineListener listener) {

    this.groupId = groupId;
    attachments = new EngineAttachments(this, machine, listener.onStatusChanged());
    repair = new TableRepair(machine, groupId, file);
    database =
        repair.openDatabase(
            changes -> {
              scheduleWalErasure();
              getAttachments().handleRowChange();
              listener.onChange().accept(() -> GroupReader.toChangeEvent(changes));
            });
    lateRows = new LateRowMigrator(this, database, machine.environment().random());
    DropPurger purger = new DropPurger(this, database, machine);
    KeyEraser keyEraser = new KeyEraser(this);
    ReplicaListener replicaListener =
        new ReplicaListener() {
          @Override
          public void onStatusChanged(ReplicaStatus status) {
            listener.onStatusChanged().run();
            purger.handleStatus(status);
            keyEraser.handleStatus(status);
            lateRows.scheduleIfDue();
            repair.handleStatus(status);
            scheduleWalErasure();
          }

          @Override
          public void onDevicePassFinished() {
            attachments.updateView();
          }

          @Override
          public void onMembershipChanged() {
            getMembership().invalidateCache();
            listener.onChange().accept(() -> new ChangeEvent(Set.of(), false, true, false));
          }
        };
    replica =
        Replica.forDevice(
            machine,
            groupId,
            wrapStore.apply(database),
            wrapTables.apply(database),
            replicaListener);
    lock =
        new GroupLock(
            groupId, replica.getExecutor(), WRITE_LOCK_TIMEOUT_MILLIS, this::flushQueuedBatches);
    membership = new MembershipOperations(machine, replica, lock);
    reader = new GroupReader(database, replica, lock, membership, repair);
    repair.attachEngine(this);
    database.getCounterSessions().setDeficitListener(new CounterCorrector(this)::queueCorrection);
  }

  static GroupState toGroupState(JoinState state) {
    return GroupState.valueOf(state.name());
  }

  /**
   * Returns whether the group was deleted. Its control records, the deletion included, still sync.
   */
  public static boolean isDeleted(GroupStatus status) {
    return status.lastError() != null
        && status.lastError().code().equals(ReplicaError.GROUP_DELETED.code());
  }

  /** Starts to sync. Returns false if a crash came before the group's first commit. */
  public boolean resumeGroup() {
    return lock.callExclusively(() -> repair.callWithRepair(this::openStoredReplica));
  }

  /** Stores the founding record, the name and the schema in one commit. Close after a failure. */
  public void foundGroup(Founding founding, String name, List<String> schema) {
    lock.runExclusively(
        () -> {
          LocalTransaction transaction = database.beginTransaction();
          transaction.setGroupName(name);
          transaction.ensureSchema(schema, SchemaScope.GROUP);
          ByteString payload = requireNonNull(transaction.finish()).payload();
          transaction.release();
          replica.found(founding, payload);
        });
  }

  /** Stores the pending join and starts it. Idempotent. */
  public void joinGroup(Invitation invitation) {
    joinGroup(invitation, null);
  }

  /** Continues {@code earlyRequest}, if there is one, instead of sending the first request. */
  public void joinGroup(Invitation invitation, @Nullable EarlyStream earlyRequest) {
    lock.runExclusively(() -> replica.join(invitation, earlyRequest));
  }

  /** Begins a transaction, which owns the group's executor until any thread ends it. */
  public EngineTransaction beginTransaction() {
    lock.acquireForWrite();
    return beginInteractive(transaction -> {});
  }

  /** Continues {@code reads} as a write transaction, or throws if their results are outdated. */
  public EngineTransaction upgradeTransaction(ReadTransaction reads) {
    lock.acquireForWrite();
    boolean isCurrent = reads.isCurrent() && !repair.isDamaged();
    return beginInteractive(isCurrent ? transaction -> {} : reads::validateReads);
  }

  private EngineTransaction beginInteractive(Consumer<EngineTransaction> validation) {
    EngineTransaction transaction = beginWithLock();
    try {
      checkRole(false);
      validation.accept(transaction);
      lock.transferOwnership(transaction);
      return transaction;
    } catch (RuntimeException | Error e) {
      transaction.close();
      throw e;
    }
  }

  private EngineTransaction beginOnThisThread() {
    lock.acquireForWrite();
    return beginWithLock();
  }

  private EngineTransaction beginWithLock() {
    try {
      return createTransaction(lock::release);
    } catch (RuntimeException | Error e) {
      lock.release();
      throw e;
    }
  }

  EngineTransaction createTransaction(Runnable releaseExecutor) {
    prepareTransaction();
    lateRows.migrateAllRows();
    deferredMigrations.runIfPromoted();
    return new EngineTransaction(this, releaseExecutor);
  }

  /** Begins a transaction in a task of the executor. It can see rows that await a migration. */
  EngineTransaction createBackgroundTransaction() {
    prepareTransaction();
    return new EngineTransaction(this, () -> {});
  }

  private void prepareTransaction() {
    repair.repairIfDamaged();
    EngineTransaction.discardIfAborted(database, replica);
    replica.ensureLoaded();
    // Such a device can still repeat a commit or run queries, so its role is checked later.
    JoinState state = replica.getStatus().state();
    if (state != JoinState.READ_ONLY && state != JoinState.REMOVED) {
      replica.checkWritable();
    }
  }

  /** A reader can write to local tables. Any other change is refused at its commit. */
  private void checkRole(boolean allowsReader) {
    boolean hasLocalObjects = !database.getCatalog().getLocalSchema().definitions().isEmpty();
    if (replica.getStatus().state() != JoinState.READ_ONLY) {
      replica.checkWritable();
    } else if (!allowsReader && !hasLocalObjects) {
      database.recordRefusedWrite();
      replica.checkWritable();
    }
  }

  /**
   * Runs {@code body} on this thread unless {@code idempotencyKey} is known, and returns the
   * acknowledgement. The future is already complete.
   */
  public CompletableFuture<CommitReceipt> runTransaction(
      @Nullable String idempotencyKey, Consumer<? super EngineTransaction> body) {
    return runBody(beginOnThisThread(), idempotencyKey, List.of(), body, false);
  }

  /**
   * Like {@link #runTransaction}, for a {@code body} without the app's code, which may therefore
   * run on another thread and share its flush. It runs again if the failure of a later batch has
   * rolled it back. Also binds {@code idempotencyKey} to the {@code statements} of {@code body}.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Android API 26 has no exceptionallyCompose.
  public CompletableFuture<CommitReceipt> runBatch(
      @Nullable String idempotencyKey,
      List<SqlStatement> statements,
      Consumer<? super EngineTransaction> body) {
    Function<Boolean, CompletableFuture<CommitReceipt>> attempt =
        sharesFlush ->
            runBody(createTransaction(() -> {}), idempotencyKey, statements, body, sharesFlush);
    CompletableFuture<CommitReceipt> first = lock.callWithoutHandover(attempt);
    return first
        .handle(
            (receipt, failure) ->
                failure != null && EngineTransaction.isSharedRollback(failure)
                    ? lock.callWithoutHandover(isTask -> attempt.apply(false))
                    : first)
        .thenCompose(Function.identity());
  }

  private CompletableFuture<CommitReceipt> runBody(
      EngineTransaction transaction,
      @Nullable String idempotencyKey,
      List<SqlStatement> statements,
      Consumer<? super EngineTransaction> body,
      boolean sharesFlush) {
    try (transaction) {
      if (idempotencyKey == null || transaction.claimIdempotencyKey(idempotencyKey, statements)) {
        if (replica.getStatus().state() != JoinState.WRITABLE
            && (idempotencyKey != null || !reader.hasOnlyQueries(statements))) {
          checkRole(false);
        }
        body.accept(transaction);
      }
      return transaction.commitAsync(sharesFlush);
    }
  }

  /** Runs setup that an app repeats at every start. A reader is refused only if it has changes. */
  public CompletableFuture<CommitReceipt> runSetup(Consumer<EngineTransaction> body) {
    try (EngineTransaction transaction = beginOnThisThread()) {
      checkRole(true);
      body.accept(transaction);
      return transaction.commitAsync(false);
    }
  }

  /** Returns false if the group has the migration {@code name}, and else runs it. */
  public boolean runMigration(String name, List<SqlStatement> statements) {
    AtomicBoolean isApplied = new AtomicBoolean();
    CommitReceipt.awaitReceipt(
        runSetup(
            transaction -> {
              if (replica.getStatus().state() == JoinState.READ_ONLY
                  && database.getCatalog().getMigrations().findOrdinal(name) == 0) {
                deferredMigrations.addMigration(name, statements);
              }
              isApplied.set(transaction.runMigration(name, statements));
            }));
    return isApplied.get();
  }

  public void dismissConflict(long conflictId) {
    lock.runExclusively(
        () -> {
          try {
            database.dismissConflict(conflictId);
          } catch (StorageException e) {
            throw replica.discardUnflushed(e);
          }
          replica.flush();
        });
  }

  /** Requests an exchange, and returns a source of statuses that are caught up only after it. */
  public Supplier<GroupStatus> requestExchange(boolean needsMajority) {
    oldestAwaitedExchange = replica.getStatus().exchangeNumber() + 1;
    long exchangeNumber = replica.requestExchange(needsMajority);
    return () -> getStatus(exchangeNumber);
  }

  public GroupStatus getStatus() {
    return getStatus(oldestAwaitedExchange);
  }

  private GroupStatus getStatus(
      long exchangeNumber) { // An import changes the status, so it is checked first.
    boolean hasDueImport = repair.findDueImport() != null;
    ReplicaStatus status = replica.getStatus();
    boolean synced =
        !toGroupState(status.state()).isJoining() && status.state() != JoinState.REJECTED;
    int tableCount = database.getCatalog().getVisibleTables().size();
    Long syncedAtMillis = status.lastSyncedAtMillis();
    ReplicaError error = status.lastError() != null ? status.lastError() : attachments.findError();
    return new GroupStatus(
        groupId.toString(),
        replica.getId().toString(),
        status.memberId(),
        toGroupState(status.state()),
        synced || tableCount > 0 ? tableCount : null,
        synced ? tableCount : database.getInstalledTableNames().size(),
        status.bytesReceived(),
        status.bytesTotal(),
        status.connectedPeerCount(),
        status.isCaughtUpSince(exchangeNumber),
        syncedAtMillis == null ? null : Instant.ofEpochMilli(syncedAtMillis),
        status.unreplicatedCommitCount(),
        status.replicated() && !hasDueImport && attachments.isReplicated(),
        error == null ? null : new SyncError(error.code(), error.message()),
        synced ? status.featureLevel().level() : null,
        formatIds(status.featureLevel().outdatedDevices()),
        formatIds(status.featureLevel().outdatedHosts()));
  }

  private static List<String> formatIds(List<MachineId> ids) {
    return ids.stream().map(MachineId::toString).collect(Collectors.toList());
  }

  public List<Peer> getPeers() {
    List<Peer> peers = new ArrayList<>();
    for (ConnectedPeer peer : lock.readExclusively(replica::listPeers)) {
      peers.add(new Peer(peer.id().toString(), peer.memberId(), peer.host(), peer.active()));
    }
    return List.copyOf(peers);
  }

  public GroupId getGroupId() {
    return groupId;
  }

  public Replica getReplica() {
    return replica;
  }

  public EngineAttachments getAttachments() {
    return attachments;
  }

  public GroupLock getLock() {
    return lock;
  }

  public GroupReader getReader() {
    return reader;
  }

  public MembershipOperations getMembership() {
    return membership;
  }

  /** Closes the group, unless its erasure could lose changes that other members need. */
  public void closeIfReplicated() {
    awaitRevocationsSent();
    awaitForgetReplies(lock.callExclusively(replica::prepareForget));
    lock.runExclusively(
        () -> {
          replica.flush();

          String refusal = replica.findForgetRefusal();
          if (refusal != null) {
            replica.cancelForget();
            throw new InvalidRequestException(refusal + ", or set discardUnreplicated");
          }

          releaseResources();
        });
  }

  /** Returns whether the app has called ensureSchema. Call it after the close. */
  public boolean hasDeclaredSchema() {
    return database.getTableStore().hasDeclaredSchema();
  }

  /** Call before {@link #resumeGroup} if this process has declared to an earlier engine. */
  public void markSchemaDeclared() {
    database.getTableStore().markSchemaDeclared();
  }

  /** Closes the file as {@link Replica#closeIfDormant} decides. Waits for no transaction. */
  public @Nullable DormantRecord closeIfDormant(Predicate<DormantRecord> condition) {
    if (!lock.tryAcquire()) {
      return null;
    }
    DormantRecord record = null;
    try {
      if (!repair.isPending()
          && !lateRows.isScheduled()
          && deferredMigrations.isEmpty()
          && attachments.isIdle()
          && !reader.hasOpenCursors()) {
        record = replica.closeIfDormant(condition);
      }
      if (record != null) {
        releaseResources();
      }
    } catch (StorageException e) {
      // The status reports a failed flush. A failed close leaves the WAL, which voids the record.
    } finally {
      lock.release();
    }
    return record;
  }

  /** Withdraws this copy from the connected writers, unless the group is closed or unusable. */
  public void announceErasure() {
    if (!lock.acquireIfOpen()) {
      return;
    }

    CompletableFuture<Void> replies;
    try {
      replies = replica.announceErasure();
    } catch (DunDbException e) {
      // A full disk or a damaged file must not prevent the erasure.
      return;
    } finally {
      lock.release();
    }
    awaitForgetReplies(replies);
  }

  /** Waits for the open transaction, stops syncing and closes the file. Idempotent. */
  public void close() {
    if (lock.acquireIfOpen()) {
      try {
        releaseResources();
      } finally {
        lock.release();
      }
    }
  }

  /**
   * Runs {@code replacement} while nothing else writes to the file. The caller owns the executor.
   */
  void replaceFile(Runnable replacement) {
    replica.replaceStore(
        () -> {
          replacement.run();
          database.reloadReplacedContent();
        });
  }

  GroupDatabase getDatabase() {
    return database;
  }

  private void flushQueuedBatches() {
    EngineTransaction.discardIfAborted(database, replica);
    replica.flushIfAwaited();
  }

  private boolean openStoredReplica() {
    AtomicBoolean hasRecord = new AtomicBoolean();
    database.scan(ByteString.EMPTY, GroupStore.END_KEY, (key, value) -> hasRecord.getAndSet(true));
    if (hasRecord.get()) {
      if (!GateBackup.hasRecord(database, RecordType.GATE)) {
        throw StorageException.forDamage("The store has lost its gate record", null);
      }
      replica.open();
      repair.getVerifier().startVerification();
    }
    return hasRecord.get();
  }

  private void scheduleWalErasure() {
    walEraser.scheduleIfDue(database);
  }

  private void releaseResources() {
    walEraser.close();
    attachments.close();
    repair.getVerifier().close();
    lock.markClosed();
    try (database) {
      replica.close();
      reader.closeCursors();
    }
  }

  /**
   * A caller has no status to wait for after it leaves or deletes the group, so this method waits.
   */
  private void awaitForgetReplies(CompletableFuture<Void> replies) {
    try {
      replies.get(FORGET_REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      // findForgetRefusal counts only the peers that have replied.
    }
  }

  private void awaitRevocationsSent() {
    try {
      lock.callExclusively(replica::whenRevocationsSent)
          .get(REVOCATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new InvalidRequestException(
          "Only this device has its latest departure, removal, revocation or deletion; retry when a peer is reachable, or set discardUnreplicated");
    }
  }
}
