package app.dunhollow.db;

import app.dunhollow.db.error.DunDbException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One replicated SQL database. All methods are thread-safe, work offline, and report failure as a
 * {@link app.dunhollow.db.error.DunDbException}.
 *
 * <p>A write method returns after its commit is on the local disk. Until a joining device has
 * synced, every write throws the retryable {@link app.dunhollow.db.error.NotYetSyncedException}.
 * Reads never wait for writes or for the network, and see every acknowledged local write.
 *
 * <p>A parameter for a {@code ?} placeholder is null, a {@link String}, a {@code byte[]}, a boxed
 * primitive, a {@code BigDecimal}, {@code BigInteger} or {@code UUID}, or a date or time of {@code
 * java.time} or {@code java.sql}. {@link Row#getValue(String, Class)} reads each of them back.
 *
 * <p>The calls of one listener never overlap. A slow listener gets merged updates, and neither it
 * nor one that throws delays replication.
 */
public interface Group {
  /** Returns the URL-safe id of this group. */
  String getId();

  /** Returns the name that the founder chose, or null until it has arrived. */
  @Nullable String getName();

  /** Returns the present join and sync status. */
  GroupStatus getStatus();

  /** Returns the connected hosts and devices. Waits for an open transaction. */
  List<Peer> getPeers();

  /** Passes the present status, and then each new one, to {@code listener}. */
  Subscription watchStatus(Consumer<GroupStatus> listener);

  /**
   * Waits until the join has ended, in {@link GroupState#WRITABLE} or in a state that will not lead
   * there, or until {@code timeout} has passed or the thread is interrupted.
   *
   * @return the status at that moment, which tells the outcome
   */
  GroupStatus awaitWritable(Duration timeout);

  /** Waits like {@link #awaitWritable}, for {@link GroupStatus#replicated}. */
  GroupStatus awaitReplicated(Duration timeout);

  /**
   * Waits like {@link #awaitWritable}, for {@link GroupStatus#caughtUp} after an exchange with the
   * peers that this call starts. So it takes at least one round trip.
   */
  GroupStatus awaitCaughtUp(Duration timeout);

  /** The non-blocking form of {@link #awaitWritable}. Cancel the future to stop waiting. */
  CompletableFuture<GroupStatus> whenWritable();

  /** The non-blocking form of {@link #awaitReplicated}. Cancel the future to stop waiting. */
  CompletableFuture<GroupStatus> whenReplicated();

  /** The non-blocking form of {@link #awaitCaughtUp}. Cancel the future to stop waiting. */
  CompletableFuture<GroupStatus> whenCaughtUp();

  /**
   * Runs {@code body} on the calling thread as one transaction, which every member sees whole or
   * not at all. An exception from {@code body} rolls it back and is rethrown. Other writes and the
   * sync of this group wait meanwhile, so keep it short.
   */
  default Commit runTransaction(Consumer<Transaction> body) {
    return runTransaction(null, body);
  }

  /**
   * Runs a transaction unless this device has already committed one with {@code idempotencyKey}; in
   * that case returns the earlier commit without calling {@code body}.
   */
  Commit runTransaction(@Nullable String idempotencyKey, Consumer<Transaction> body);

  /** Runs one statement as a transaction. */
  default Commit execute(String sql, @Nullable Object... parameters) {
    return executeBatch(null, List.of(SqlStatement.of(sql, parameters)));
  }

  /**
   * Runs {@code statements} as one transaction; see {@link #runTransaction(String, Consumer)}. A
   * retry must have the same statements and parameters; any other reuse of the key is refused.
   * Several queries without a key read one committed state, and do not take the write lock.
   */
  default Commit executeBatch(@Nullable String idempotencyKey, List<SqlStatement> statements) {
    return executeBatch(idempotencyKey, statements, CompletableFuture.completedFuture(null));
  }

  /**
   * Like {@link #executeBatch(String, List)}, for a server that sends the results to a slow client.
   * They count toward the process's result memory until {@code resultsConsumed} completes.
   */
  Commit executeBatch(
      @Nullable String idempotencyKey,
      List<SqlStatement> statements,
      CompletableFuture<?> resultsConsumed);

  /**
   * Declares the whole schema of this app version. Missing tables, columns, indexes and views are
   * added for the group, or on a reader for this device. Changed constraints, defaults, indexes and
   * views apply on this device only. Safe at every start, on any number of devices at once. Never
   * recreates a dropped table, and refuses a changed key or column type.
   *
   * @param schema CREATE statements, one per element
   */
  Commit ensureSchema(List<String> schema);

  /**
   * Runs {@code statements} as one transaction, unless the group has the migration {@code name}.
   * The effect is that of one run, however many devices run it, also offline: rows and edits that
   * arrive later are migrated then, and no result replaces a later edit.
   *
   * <p>Call it at every start for each of this app version's migrations, in order, and then call
   * {@link #ensureSchema}. Until an app has called a migration, it keeps the columns that the
   * migration converts.
   *
   * @param statements schema changes, and INSERT, UPDATE and DELETE statements that are
   *     deterministic functions of one row
   * @return false if the migration had already run
   * @throws app.dunhollow.db.error.UnsupportedSchemaException for a statement with a join, an
   *     aggregate, the time or randomness
   */
  boolean migrate(String name, List<SqlStatement> statements);

  /** Like {@link #migrate(String, List)}, for statements that semicolons separate. */
  default boolean migrate(String name, String script) {
    List<SqlStatement> statements = new ArrayList<>();
    SqlStatement.splitScript(script).forEach(sql -> statements.add(SqlStatement.of(sql)));
    return migrate(name, statements);
  }

  /** Returns the names of the group's migrations, oldest first; partial during a join. */
  List<String> getMigrationNames();

  /**
   * Adds default rows, except those that any device has ever written or deleted.
   *
   * @param inserts INSERT statements with explicit primary keys
   */
  Commit seed(List<SqlStatement> inserts);

  /** Runs a read-only statement and returns all of its rows. */
  QueryResult query(String sql, @Nullable Object... parameters);

  /** Runs a read-only statement and streams its rows in constant memory. Close the cursor. */
  Cursor openCursor(String sql, @Nullable Object... parameters);

  /**
   * Like {@link #openCursor(String, Object...)}. Once {@code cancellation} completes, a call that
   * is computing a row fails, as for a server whose client has disconnected.
   */
  Cursor openCursor(SqlStatement query, CompletableFuture<?> cancellation);

  /** Returns the names of the tables in alphabetical order; partial during a join. */
  List<String> getTableNames();

  /** Returns the CREATE statements of the tables, indexes and views; partial during a join. */
  List<String> getSchema();

  /** Watches a query that has no parameters; see {@link #watchQuery(SqlStatement, Consumer)}. */
  default Subscription watchQuery(String sql, Consumer<QueryResult> listener) {
    return watchQuery(SqlStatement.of(sql), listener);
  }

  /**
   * Like {@link #watchQuery(SqlStatement, Consumer, Consumer)}. Without an error listener, a
   * failure of the query is logged.
   */
  default Subscription watchQuery(SqlStatement query, Consumer<QueryResult> listener) {
    return watchQuery(
        query,
        listener,
        failure -> LoggerFactory.getLogger(Group.class).warn("A live query failed", failure));
  }

  /**
   * Passes the result of {@code query} to {@code listener} now and whenever it changes. If a table
   * of the query does not exist yet, the first call follows its creation or arrival.
   *
   * @param errorListener gets the failure of a later run, such as an oversized result or a dropped
   *     table. The query runs again at the next change, or by itself after BUSY, and its next
   *     result is always reported.
   */
  Subscription watchQuery(
      SqlStatement query, Consumer<QueryResult> listener, Consumer<DunDbException> errorListener);

  /** Tells {@code listener} what has changed after each local or remote commit. */
  Subscription watchChanges(Consumer<ChangeEvent> listener);

  /**
   * Calls {@code listener} on a background thread once this object is closed, as by {@link
   * #forget}. Its other listeners have then ended, also if the device joins the group again.
   */
  Subscription watchClose(Runnable listener);

  /** Returns what concurrent changes have overridden or left inconsistent, oldest first. */
  List<Conflict> getConflicts();

  /** Removes the conflict with {@code conflictId} from this device's list. */
  void dismissConflict(long conflictId);

  /** Returns who last changed the row with {@code primaryKey}, or nothing if nobody has. */
  Optional<RowChange> getLastChange(String table, Object... primaryKey);

  /** Returns a JDBC view of this group, for libraries such as JDBI and jOOQ. */
  DataSource getDataSource();

  /** Returns the photos and files that the columns of type {@code TEXT ATTACHMENT} refer to. */
  Attachments getAttachments();

  /** Writes the present tables, indexes and views to {@code sqliteFile}, which must not exist. */
  default void exportDatabase(Path sqliteFile) {
    exportDatabase(sqliteFile, true);
  }

  /**
   * With {@code includesAttachments}, it downloads the missing ones into the file, and throws
   * {@link app.dunhollow.db.error.AttachmentException} if one is unavailable.
   */
  void exportDatabase(Path sqliteFile, boolean includesAttachments);

  /** Returns the group's size and erasure. Waits up to 6 s for the answer of a connected host. */
  GroupStorage getStorage();

  /**
   * Sets how long deleted and overwritten values stay in the encrypted log, from which wrong rows
   * can be repaired. The default is 30 days. Needs an admin and feature level 2.
   *
   * @param retention from 1 second to 3,650 days; a fraction of a second is ignored
   */
  void setRetention(Duration retention);

  /**
   * Erases all values that are deleted or overwritten by now, without waiting for the retention
   * period, and also conflicts and the results of idempotent writes. If the most senior admin calls
   * it, it erases the rows of dropped tables too. It returns at once, and is done when {@link
   * GroupStorage#erasedBefore} has passed the time of the call. Needs an admin and feature level 2.
   */
  void purge();

  /** Creates an invitation with {@link InvitationOptions#DEFAULT}. */
  default IssuedInvitation createInvitation() {
    return createInvitation(InvitationOptions.DEFAULT);
  }

  /**
   * Creates an invitation. Any member can link a device; other invitations need an admin. Hosts can
   * admit its holders while this device is offline once the status says replicated. One with a use
   * limit first waits until the group has caught up with its hosts, or has been open for 10 s.
   */
  IssuedInvitation createInvitation(InvitationOptions options);

  /** Returns the invitations of this group, without their secrets. */
  List<InvitationInfo> getInvitations();

  /** Stops further admissions with an invitation. Those who have joined stay members. */
  void revokeInvitation(String invitationId);

  /** Returns the present members. */
  List<Member> getMembers();

  /** Changes the role of a member. Needs an admin. */
  void changeRole(String memberId, Role role);

  /** Removes all devices of a member, who cannot read later commits. Needs an admin. */
  void removeMember(String memberId);

  /**
   * Removes one device. Needs an admin, unless the device belongs to the caller's member. The
   * removal of an admin's more senior device takes effect once a majority of the hosts, else
   * another admin if there is one, has stored it.
   */
  void removeDevice(String deviceId);

  /** Entitles one of {@link Member#unconfirmedDeviceIds} to new keys. Needs an admin. */
  void confirmDevice(String deviceId);

  /**
   * Encrypts later commits under a new content key, for example after a copy of the present one has
   * leaked. A removal or revocation does this by itself. Needs an admin.
   */
  void rotateKey();

  /**
   * Raises the group's {@link GroupStatus#featureLevel} to at least {@code level} now, and for
   * good. Each device of an older release then reports {@code UPGRADE_REQUIRED}, and each such host
   * stops admitting joiners, until its upgrade. Needs an admin.
   */
  void requireFeatureLevel(int level);

  /**
   * Adds the group's first recovery key, and returns its secret text, which no device stores. Needs
   * a device of the founder's member. The key takes effect once a majority of the hosts, else
   * another admin if there is one, has stored it; see {@link #isRecoveryKeyActive}.
   */
  String createRecoveryKey();

  /** Like {@link #createRecoveryKey}, but ends {@code presentKey}. Needs an admin. */
  String replaceRecoveryKey(String presentKey);

  /** Returns whether {@code recoveryKey} is in effect, by the records that this device holds. */
  boolean isRecoveryKeyActive(String recoveryKey);

  /**
   * Makes this a device of the founder's member that outranks every other device. A device that is
   * not a member passes the key to {@link Device#joinGroup} instead.
   */
  void recoverAdmin(String recoveryKey);

  /**
   * Hosts this group on another fleet, or with another quota, from now on. Needs an admin.
   *
   * @param credential the result of {@link FleetIssuer#authorizeGroup} for this group, or a {@link
   *     DeviceBuilder#fleetCredential}; null for the device's own fleet
   */
  void changeFleet(@Nullable String credential);

  /**
   * Ends the membership of this device's member. The local data stays readable until {@link
   * #forget}, and the departure is delivered, after all earlier writes, when a peer is reachable.
   * Forgetting the group before that leaves the member in the list of the others.
   */
  void leave();

  /**
   * Erases this group from this device only. This object is unusable afterward.
   *
   * @param discardUnreplicated whether to proceed although other members could lose changes or keys
   * @throws app.dunhollow.db.error.InvalidRequestException if writes would be lost and {@code
   *     discardUnreplicated} is false
   */
  void forget(boolean discardUnreplicated);

  /**
   * Deletes this group for everyone: members erase their tables as they learn, and the encrypted
   * log follows once every machine has learned, or after 30 days. {@link #awaitReplicated} tells
   * when the deletion has left this device. Needs an admin.
   */
  void delete();
}
