package app.dunhollow.db.internal;

import app.dunhollow.db.Attachments;
import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.Commit;
import app.dunhollow.db.Conflict;
import app.dunhollow.db.Cursor;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
import app.dunhollow.db.GroupStorage;
import app.dunhollow.db.InvitationInfo;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.IssuedInvitation;
import app.dunhollow.db.Member;
import app.dunhollow.db.Peer;
import app.dunhollow.db.QueryResult;
import app.dunhollow.db.Role;
import app.dunhollow.db.RowChange;
import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.Subscription;
import app.dunhollow.db.Transaction;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.internal.account.AccountRunner;
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.EngineLease;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.engine.GroupLock;
import app.dunhollow.db.internal.engine.GroupReader;
import app.dunhollow.db.internal.engine.MembershipOperations;
import app.dunhollow.db.internal.engine.StorageOperations;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.internal.events.ChangePublisher;
import app.dunhollow.db.internal.events.LiveQuery;
import app.dunhollow.db.internal.events.StatusPublisher;
import app.dunhollow.db.internal.jdbc.GroupDataSource;
import app.dunhollow.db.internal.transfer.DatabaseExporter;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.tables.storage.MemoryBudget;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Implements {@link Group} by connecting its engine to the app's threads and listeners. */
final class DefaultGroup implements Group {
  private final GroupRegistry registry;
  private final StatusPublisher statusPublisher;
  private final ChangePublisher changePublisher;
  private final EngineHolder holder;
  private final DefaultAttachments attachments;

  DefaultGroup(
      GroupRegistry registry,
      CallbackExecutors executors,
      Function<EngineListener, EngineHolder> createHolder) {
    this.registry = registry;
    statusPublisher = new StatusPublisher(this::getStatus, executors);
    changePublisher = new ChangePublisher(executors, () -> getHolder().leaseIfOpen());
    holder =
        createHolder.apply(
            new EngineListener(statusPublisher::publishStatus, changePublisher::publishChange));
    attachments = new DefaultAttachments(holder, statusPublisher, executors.background());
  }

  /** Returns whether the device is outside of the group, so that no wait can succeed. */
  static boolean isExcluded(GroupStatus status) {
    return status.state() == GroupState.REJECTED || status.state() == GroupState.REMOVED;
  }

  @Override
  public String getId() {
    return holder.getGroupId().toString();
  }

  @Override
  public @Nullable String getName() {
    return holder.getName();
  }

  @Override
  public GroupStatus getStatus() {
    return holder.getStatus();
  }

  @Override
  public List<Peer> getPeers() {
    return holder.call(GroupEngine::getPeers);
  }

  @Override
  public Subscription watchStatus(Consumer<GroupStatus> listener) {
    return statusPublisher.addListener(listener);
  }

  @Override
  public GroupStatus awaitWritable(Duration timeout) {
    registry.prioritizeGroup(holder.getGroupId());
    return statusPublisher.awaitStatus(DefaultGroup::endsWritableWait, timeout);
  }

  @Override
  public GroupStatus awaitReplicated(Duration timeout) {
    if (registry.findAccountRunner() == null) {
      return statusPublisher.awaitStatus(DefaultGroup::endsReplicatedWait, timeout);
    }
    CompletableFuture<GroupStatus> status = whenReplicated();
    return DefaultAccount.awaitResult(status, timeout)
        ? status.join()
        : statusPublisher.awaitStatus(DefaultGroup::endsReplicatedWait, Duration.ZERO);
  }

  @Override
  public GroupStatus awaitCaughtUp(Duration timeout) {
    return statusPublisher.awaitStatus(
        holder.requestExchange(/* needsMajority= */ true), DefaultGroup::endsCaughtUpWait, timeout);
  }

  @Override
  public Subscription watchClose(Runnable listener) {
    CompletableFuture<GroupStatus> closed = statusPublisher.whenStatus(status -> false);
    var unused =
        closed.whenComplete(
            (status, failure) -> {
              if (failure != null) {
                listener.run();
              }
            });
    return () -> closed.complete(getStatus());
  }

  @Override
  public CompletableFuture<GroupStatus> whenWritable() {
    registry.prioritizeGroup(holder.getGroupId());
    return statusPublisher.whenStatus(DefaultGroup::endsWritableWait);
  }

  @Override
  public CompletableFuture<GroupStatus> whenReplicated() {
    CompletableFuture<GroupStatus> replicated =
        statusPublisher.whenStatus(DefaultGroup::endsReplicatedWait);
    AccountRunner runner = registry.findAccountRunner();
    if (runner == null) {
      return replicated;
    }
    // The user may lose the device after this wait, so the account's key must cover the group.
    CompletableFuture<GroupStatus> covered =
        replicated.thenCompose(
            status -> runner.whenCovered(holder.getGroupId()).thenApply(result -> status));
    var unused = covered.whenComplete((status, failure) -> replicated.cancel(false));
    return covered;
  }

  @Override
  public CompletableFuture<GroupStatus> whenCaughtUp() {
    return statusPublisher.whenStatus(
        holder.requestExchange(/* needsMajority= */ true), DefaultGroup::endsCaughtUpWait);
  }

  @Override
  public Commit runTransaction(@Nullable String idempotencyKey, Consumer<Transaction> body) {
    return awaitCommit(engine -> engine.runTransaction(idempotencyKey, body));
  }

  @Override
  public Commit executeBatch(
      @Nullable String idempotencyKey,
      List<SqlStatement> statements,
      CompletableFuture<?> resultsConsumed) {
    MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation();
    try {
      return awaitCommit(engine -> runBatch(engine, idempotencyKey, statements, memory));
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    } finally {
      var unused = resultsConsumed.whenComplete((value, failure) -> memory.close());
    }
  }

  @Override
  public Commit ensureSchema(List<String> schema) {
    return awaitCommit(engine -> engine.runSetup(transaction -> transaction.ensureSchema(schema)));
  }

  @Override
  public boolean migrate(String name, List<SqlStatement> statements) {
    return holder.call(engine -> engine.runMigration(name, statements));
  }

  @Override
  public List<String> getMigrationNames() {
    return callReader(reader -> reader.getCatalog().getMigrations().listNames());
  }

  @Override
  public Commit seed(List<SqlStatement> inserts) {
    return awaitCommit(
        engine -> engine.runSetup(transaction -> inserts.forEach(transaction::seedRows)));
  }

  @Override
  public QueryResult query(String sql, @Nullable Object... parameters) {
    return callReader(reader -> reader.runQuery(SqlStatement.of(sql, parameters)));
  }

  @Override
  public Cursor openCursor(String sql, @Nullable Object... parameters) {
    return callReader(reader -> reader.openCursor(SqlStatement.of(sql, parameters)));
  }

  @Override
  public Cursor openCursor(SqlStatement query, CompletableFuture<?> cancellation) {
    return callReader(reader -> reader.openCursor(query, cancellation::isDone));
  }

  @Override
  public List<String> getTableNames() {
    return callReader(GroupReader::getTableNames);
  }

  @Override
  public List<String> getSchema() {
    return callReader(GroupReader::getSchema);
  }

  @Override
  public Subscription watchQuery(
      SqlStatement query, Consumer<QueryResult> listener, Consumer<DunDbException> errorListener) {
    EngineLease lease = holder.acquireLease();
    try {
      LiveQuery liveQuery = new LiveQuery(lease.getEngine().getReader(), query);
      Subscription subscription = changePublisher.addLiveQuery(liveQuery, listener, errorListener);
      return () -> {
        subscription.close();
        lease.close();
      };
    } catch (RuntimeException e) {
      lease.close();
      throw e;
    }
  }

  @Override
  public Subscription watchChanges(Consumer<ChangeEvent> listener) {
    return changePublisher.addListener(listener);
  }

  @Override
  public List<Conflict> getConflicts() {
    return callReader(GroupReader::getConflicts);
  }

  @Override
  public void dismissConflict(long conflictId) {
    holder.run(engine -> engine.dismissConflict(conflictId));
  }

  @Override
  public Optional<RowChange> getLastChange(String table, Object... primaryKey) {
    return callReader(reader -> reader.getLastChange(table, Arrays.asList(primaryKey)));
  }

  @Override
  public Attachments getAttachments() {
    return attachments;
  }

  @Override
  public DataSource getDataSource() {
    return new GroupDataSource(holder::acquireLease);
  }

  @Override
  public void exportDatabase(Path sqliteFile, boolean includesAttachments) {
    if (!endsWritableWait(getStatus())) {
      throw new NotYetSyncedException("Export rejected, not yet synced: groupId=" + getId());
    }
    holder.run(
        engine ->
            engine
                .getReader()
                .readCommitted(
                    state ->
                        DatabaseExporter.exportDatabase(
                            state, includesAttachments ? attachments : null, sqliteFile)));
  }

  @Override
  public IssuedInvitation createInvitation(InvitationOptions options) {
    return callMembership(
        membership -> {
          statusPublisher.awaitStatus(
              DefaultGroup::endsCaughtUpWait, membership.getSyncTimeout(options));
          return membership.createInvitation(options);
        });
  }

  @Override
  public GroupStorage getStorage() {
    return holder.call(
        engine -> new StorageOperations(engine).getStorage(holder.getDatabaseFile()));
  }

  @Override
  @SuppressWarnings("JavaDurationGetSecondsToToSeconds") // Android API 26 lacks toSeconds.
  public void setRetention(Duration retention) {
    runMembership(membership -> membership.setRetention(retention.getSeconds()));
  }

  @Override
  public void purge() {
    holder.run(engine -> new StorageOperations(engine).purge());
  }

  @Override
  public List<InvitationInfo> getInvitations() {
    return callMembership(MembershipOperations::getInvitations);
  }

  @Override
  public void revokeInvitation(String invitationId) {
    runMembership(
        membership ->
            membership.editMembership(editor -> editor.createInvitationRevocation(invitationId)));
  }

  @Override
  public List<Member> getMembers() {
    return callMembership(MembershipOperations::getMembers);
  }

  @Override
  public void changeRole(String memberId, Role role) {
    runMembership(membership -> membership.changeRole(memberId, role));
  }

  @Override
  public void removeMember(String memberId) {
    runMembership(
        membership -> membership.editMembership(editor -> editor.createMemberRemoval(memberId)));
  }

  @Override
  public void removeDevice(String deviceId) {
    runMembership(membership -> membership.removeDevice(() -> parseDeviceId(deviceId)));
  }

  @Override
  public void confirmDevice(String deviceId) {
    runMembership(
        membership ->
            membership.editMembership(
                editor -> editor.createConfirmation(parseDeviceId(deviceId))));
  }

  @Override
  public void rotateKey() {
    runMembership(MembershipOperations::rotateKey);
  }

  @Override
  public void requireFeatureLevel(int level) {
    runMembership(membership -> membership.requireFeatureLevel(level));
  }

  @Override
  public String createRecoveryKey() {
    return callMembership(membership -> membership.createRecoveryKey(null));
  }

  @Override
  public String replaceRecoveryKey(String presentKey) {
    return callMembership(membership -> membership.createRecoveryKey(Invitation.parse(presentKey)));
  }

  @Override
  public boolean isRecoveryKeyActive(String recoveryKey) {
    return callMembership(
        membership -> membership.isRecoveryKeyActive(Invitation.parse(recoveryKey)));
  }

  @Override
  public void recoverAdmin(String recoveryKey) {
    runMembership(membership -> membership.recoverAdmin(Invitation.parse(recoveryKey)));
  }

  @Override
  public void changeFleet(@Nullable String credential) {
    FleetCredential fleet =
        credential == null ? registry.getFleet() : Arguments.parseGroupCredential(credential);
    if (fleet == null) {
      throw new InvalidRequestException("credential is null, and this device has no fleet");
    }
    holder.run(
        engine ->
            engine
                .getMembership()
                .editMembership(
                    editor -> {
                      ByteString record =
                          Arguments.parseArgument("fleet", () -> editor.createFleetChange(fleet));
                      engine.getAttachments().prepareFleetChange(fleet);
                      return record;
                    }));
  }

  @Override
  public void leave() {
    attachments.runAfterHandover(
        () -> runMembership(membership -> membership.editMembership(MembershipEditor::createLeave)),
        "delete their rows");
  }

  @Override
  public void forget(boolean discardUnreplicated) {
    if (discardUnreplicated) {
      registry.forgetGroup(this, true);
    } else {
      attachments.runAfterHandover(
          () -> registry.forgetGroup(this, false), "set discardUnreplicated");
    }
  }

  @Override
  public void delete() {
    runMembership(membership -> membership.editMembership(MembershipEditor::createDeletion));
  }

  @Override
  public String toString() {
    return "Group[" + getId() + "]";
  }

  EngineHolder getHolder() {
    return holder;
  }

  /** Completes when the device has nothing left to send or to receive. */
  CompletableFuture<GroupStatus> whenSynced() {
    return statusPublisher.whenStatus(
        holder.requestExchange(/* needsMajority= */ true),
        status -> endsCaughtUpWait(status) && holder.isDelivered());
  }

  /** See {@link EngineHolder#close}. */
  void close(boolean staysDormant) {
    holder.checkNoOpenTransaction();
    changePublisher.close();
    attachments.close();
    try {
      holder.close(staysDormant);
    } finally {
      statusPublisher.close(GroupLock.createClosedException(holder.getGroupId()));
    }
  }

  private static CompletableFuture<CommitReceipt> runBatch(
      GroupEngine engine,
      @Nullable String idempotencyKey,
      List<SqlStatement> statements,
      MemoryBudget.Reservation memory) {
    GroupReader reader = engine.getReader();
    if (idempotencyKey == null && statements.size() > 1 && reader.hasOnlyQueries(statements)) {
      List<QueryResult> results = reader.runQueries(statements, memory);
      return CompletableFuture.completedFuture(
          new CommitReceipt(ByteString.EMPTY, 0, false, results));
    }
    return engine.runBatch(
        idempotencyKey, statements, transaction -> transaction.executeBatch(statements, memory));
  }

  private Commit awaitCommit(Function<GroupEngine, CompletableFuture<CommitReceipt>> write) {
    return holder.call(
        engine ->
            new DefaultCommit(
                CommitReceipt.awaitReceipt(write.apply(engine)), engine, statusPublisher));
  }

  private <T> T callReader(Function<GroupReader, T> action) {
    return holder.call(engine -> action.apply(engine.getReader()));
  }

  private <T> T callMembership(Function<MembershipOperations, T> action) {
    return holder.call(engine -> action.apply(engine.getMembership()));
  }

  private void runMembership(Consumer<MembershipOperations> action) {
    holder.run(engine -> action.accept(engine.getMembership()));
  }

  private static boolean endsWritableWait(GroupStatus status) {
    return !status.state().isJoining();
  }

  private static boolean endsReplicatedWait(GroupStatus status) {
    return status.replicated() || (isExcluded(status) && !GroupEngine.isDeleted(status));
  }

  private static boolean endsCaughtUpWait(GroupStatus status) {
    return status.caughtUp() || isExcluded(status);
  }

  private static MachineId parseDeviceId(String deviceId) {
    try {
      return MachineId.parse(deviceId);
    } catch (IllegalArgumentException e) {
      throw new NotFoundException("deviceId is not the id of a device", e);
    }
  }
}
