package app.dunhollow.db.internal;

import app.dunhollow.db.ChangeEvent;
import app.dunhollow.db.Commit;
import app.dunhollow.db.Conflict;
import app.dunhollow.db.Cursor;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.GroupStatus;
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
import app.dunhollow.db.internal.engine.CommitReceipt;
import app.dunhollow.db.internal.engine.EngineListener;
import app.dunhollow.db.internal.engine.GroupEngine;
import app.dunhollow.db.internal.engine.GroupReader;
import app.dunhollow.db.internal.engine.MembershipOperations;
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
  private final GroupEngine engine;
  private final GroupReader reader;
  private final MembershipOperations membership;

  DefaultGroup(
      GroupRegistry registry,
      CallbackExecutors executors,
      Function<EngineListener, GroupEngine> createEngine) {
    this.registry = registry;
    statusPublisher = new StatusPublisher(this::getStatus, executors);
    changePublisher = new ChangePublisher(executors, () -> getEngine().getReader());
    engine =
        createEngine.apply(
            new EngineListener(statusPublisher::publishStatus, changePublisher::publishChange));
    reader = engine.getReader();
    membership = engine.getMembership();
  }

  /** Returns whether the device is outside of the group, so that no wait can succeed. */
  static boolean isExcluded(GroupStatus status) {
    return status.state() == GroupState.REJECTED || status.state() == GroupState.REMOVED;
  }

  @Override
  public String getId() {
    return engine.getGroupId().toString();
  }

  @Override
  public @Nullable String getName() {
    return reader.getGroupName();
  }

  @Override
  public GroupStatus getStatus() {
    return engine.getStatus();
  }

  @Override
  public List<Peer> getPeers() {
    return engine.getPeers();
  }

  @Override
  public Subscription watchStatus(Consumer<GroupStatus> listener) {
    return statusPublisher.addListener(listener);
  }

  @Override
  public GroupStatus awaitWritable(Duration timeout) {
    return statusPublisher.awaitStatus(DefaultGroup::endsWritableWait, timeout);
  }

  @Override
  public GroupStatus awaitReplicated(Duration timeout) {
    return statusPublisher.awaitStatus(DefaultGroup::endsReplicatedWait, timeout);
  }

  @Override
  public GroupStatus awaitCaughtUp(Duration timeout) {
    return statusPublisher.awaitStatus(
        engine.requestExchange(), DefaultGroup::endsCaughtUpWait, timeout);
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
    return statusPublisher.whenStatus(DefaultGroup::endsWritableWait);
  }

  @Override
  public CompletableFuture<GroupStatus> whenReplicated() {
    return statusPublisher.whenStatus(DefaultGroup::endsReplicatedWait);
  }

  @Override
  public CompletableFuture<GroupStatus> whenCaughtUp() {
    return statusPublisher.whenStatus(engine.requestExchange(), DefaultGroup::endsCaughtUpWait);
  }

  @Override
  public Commit runTransaction(@Nullable String idempotencyKey, Consumer<Transaction> body) {
    return awaitCommit(engine.runTransaction(idempotencyKey, body));
  }

  @Override
  public Commit executeBatch(
      @Nullable String idempotencyKey,
      List<SqlStatement> statements,
      CompletableFuture<?> resultsConsumed) {
    MemoryBudget.Reservation memory = MemoryBudget.RESULTS.createReservation();
    try {
      if (idempotencyKey == null && statements.size() > 1 && reader.hasOnlyQueries(statements)) {
        List<QueryResult> results = reader.runQueries(statements, memory);
        return awaitCommit(
            CompletableFuture.completedFuture(
                new CommitReceipt(ByteString.EMPTY, 0, false, results)));
      }
      return awaitCommit(
          engine.runBatch(
              idempotencyKey,
              statements,
              transaction -> transaction.executeBatch(statements, memory)));
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    } finally {
      var unused = resultsConsumed.whenComplete((value, failure) -> memory.close());
    }
  }

  @Override
  public Commit ensureSchema(List<String> schema) {
    return awaitCommit(engine.runSetup(transaction -> transaction.ensureSchema(schema)));
  }

  @Override
  public boolean migrate(String name, List<SqlStatement> statements) {
    return engine.runMigration(name, statements);
  }

  @Override
  public List<String> getMigrationNames() {
    return reader.getCatalog().getMigrations().listNames();
  }

  @Override
  public Commit seed(List<SqlStatement> inserts) {
    return awaitCommit(engine.runSetup(transaction -> inserts.forEach(transaction::seedRows)));
  }

  @Override
  public QueryResult query(String sql, @Nullable Object... parameters) {
    return reader.runQuery(SqlStatement.of(sql, parameters));
  }

  @Override
  public Cursor openCursor(String sql, @Nullable Object... parameters) {
    return reader.openCursor(SqlStatement.of(sql, parameters));
  }

  @Override
  public Cursor openCursor(SqlStatement query, CompletableFuture<?> cancellation) {
    return reader.openCursor(query, cancellation::isDone);
  }

  @Override
  public List<String> getTableNames() {
    return reader.getTableNames();
  }

  @Override
  public List<String> getSchema() {
    return reader.getSchema();
  }

  @Override
  public Subscription watchQuery(
      SqlStatement query, Consumer<QueryResult> listener, Consumer<DunDbException> errorListener) {
    return changePublisher.addLiveQuery(new LiveQuery(reader, query), listener, errorListener);
  }

  @Override
  public Subscription watchChanges(Consumer<ChangeEvent> listener) {
    return changePublisher.addListener(listener);
  }

  @Override
  public List<Conflict> getConflicts() {
    return reader.getConflicts();
  }

  @Override
  public void dismissConflict(long conflictId) {
    engine.dismissConflict(conflictId);
  }

  @Override
  public Optional<RowChange> getLastChange(String table, Object... primaryKey) {
    return reader.getLastChange(table, Arrays.asList(primaryKey));
  }

  @Override
  public DataSource getDataSource() {
    return new GroupDataSource(engine);
  }

  @Override
  public void exportDatabase(Path sqliteFile) {
    if (!endsWritableWait(getStatus())) {
      throw new NotYetSyncedException("Export rejected, not yet synced: groupId=" + getId());
    }
    reader.readCommitted(state -> DatabaseExporter.exportDatabase(state, sqliteFile));
  }

  @Override
  public IssuedInvitation createInvitation(InvitationOptions options) {
    statusPublisher.awaitStatus(DefaultGroup::endsCaughtUpWait, membership.getSyncTimeout(options));
    return membership.createInvitation(options);
  }

  @Override
  public List<InvitationInfo> getInvitations() {
    return membership.getInvitations();
  }

  @Override
  public void revokeInvitation(String invitationId) {
    membership.editMembership(editor -> editor.createInvitationRevocation(invitationId));
  }

  @Override
  public List<Member> getMembers() {
    return membership.getMembers();
  }

  @Override
  public void changeRole(String memberId, Role role) {
    membership.changeRole(memberId, role);
  }

  @Override
  public void removeMember(String memberId) {
    membership.editMembership(editor -> editor.createMemberRemoval(memberId));
  }

  @Override
  public void removeDevice(String deviceId) {
    membership.removeDevice(() -> parseDeviceId(deviceId));
  }

  @Override
  public void confirmDevice(String deviceId) {
    membership.editMembership(editor -> editor.createConfirmation(parseDeviceId(deviceId)));
  }

  @Override
  public void rotateKey() {
    membership.rotateKey();
  }

  @Override
  public void requireFeatureLevel(int level) {
    membership.requireFeatureLevel(level);
  }

  @Override
  public String createRecoveryKey() {
    return membership.createRecoveryKey(null);
  }

  @Override
  public String replaceRecoveryKey(String presentKey) {
    return membership.createRecoveryKey(Invitation.parse(presentKey));
  }

  @Override
  public boolean isRecoveryKeyActive(String recoveryKey) {
    return membership.isRecoveryKeyActive(Invitation.parse(recoveryKey));
  }

  @Override
  public void recoverAdmin(String recoveryKey) {
    membership.recoverAdmin(Invitation.parse(recoveryKey));
  }

  @Override
  public void changeFleet(@Nullable String credential) {
    FleetCredential fleet =
        credential == null ? registry.getFleet() : Arguments.parseFleetCredential(credential);
    if (fleet == null) {
      throw new InvalidRequestException("credential is null, and this device has no fleet");
    }
    membership.editMembership(
        editor -> Arguments.parseArgument("fleet", () -> editor.createFleetChange(fleet)));
  }

  @Override
  public void leave() {
    membership.editMembership(MembershipEditor::createLeave);
  }

  @Override
  public void forget(boolean discardUnreplicated) {
    registry.forgetGroup(this, discardUnreplicated);
  }

  @Override
  public void delete() {
    membership.editMembership(MembershipEditor::createDeletion);
  }

  @Override
  public String toString() {
    return "Group[" + getId() + "]";
  }

  GroupEngine getEngine() {
    return engine;
  }

  /** Completes when the device has nothing left to send or to receive. */
  CompletableFuture<GroupStatus> whenSynced() {
    return statusPublisher.whenStatus(
        engine.requestExchange(),
        status -> endsCaughtUpWait(status) && engine.getReplica().getStatus().delivered());
  }

  void close() {
    engine.getLock().checkNotOwner();
    changePublisher.close();
    try {
      engine.close();
    } finally {
      statusPublisher.close(engine.getLock().createClosedException());
    }
  }

  private Commit awaitCommit(CompletableFuture<CommitReceipt> receipt) {
    return new DefaultCommit(
        CommitReceipt.awaitReceipt(receipt), engine.getReplica(), statusPublisher);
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
