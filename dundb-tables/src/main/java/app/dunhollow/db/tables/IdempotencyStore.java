package app.dunhollow.db.tables;

import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.tables.merge.IncompleteTransactions;
import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What a device keeps under each idempotency key. Requires ownership of the group's executor. */
public final class IdempotencyStore {
  /** Starts the names of the properties that a replay of the log keeps. */
  static final String RECORD_PREFIX = "idempotency:";

  private static final String RESULTS_PREFIX = "results:";

  /** The manifest of a transaction that a salvage has withheld. */
  private static final String WITHHELD_PREFIX = "withheld:";

  /** The time of the results. Those of an earlier release have none, and count as old. */
  private static final String TIME_PREFIX = "results at:";

  private final TableStore store;
  private final Clock clock;

  IdempotencyStore(TableStore store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  static boolean ownsProperty(String name) {
    return name.startsWith(RECORD_PREFIX)
        || name.startsWith(RESULTS_PREFIX)
        || name.startsWith(TIME_PREFIX)
        || name.startsWith(WITHHELD_PREFIX);
  }

  /** Makes {@code key} unknown for as long as the tables lack a change of {@code manifest}. */
  void markWithheld(String key, ByteString manifest) {
    store.writeProperty(WITHHELD_PREFIX + key, manifest);
  }

  /** Returns the value that was stored with {@code key}, committed or not. */
  public @Nullable ByteString findRecord(String key) {
    ByteString record = (ByteString) store.readProperty(RECORD_PREFIX + Parameters.toValue(key));
    // A peer that had the commit before the damage can complete the transaction.
    return record != null
            && store.readProperty(WITHHELD_PREFIX + key) instanceof ByteString manifest
            && !IncompleteTransactions.isComplete(store, manifest)
        ? null
        : record;
  }

  /** Returns the results that were stored with {@code key}; empty if there are none. */
  public ByteString readResults(String key) {
    return store.readProperty(RESULTS_PREFIX + key) instanceof ByteString results
        ? results
        : ByteString.EMPTY;
  }

  /**
   * Stores {@code value} and {@code results} in the open local transaction. A replay of the log
   * keeps {@code value} but erases {@code results}, which can contain rows.
   */
  public void saveRecord(String key, ByteString value, ByteString results, boolean hasChanges) {
    if (store.readProperty(WITHHELD_PREFIX + key) != null) {
      store.deleteProperty(WITHHELD_PREFIX + key);
      store.deleteProperty(RESULTS_PREFIX + key);
    }
    if (hasChanges) {
      store.getManifests().addIdempotencyKey(key);
    }
    store.writeProperty(RECORD_PREFIX + key, value);
    if (!results.isEmpty()) {
      store.writeProperty(RESULTS_PREFIX + key, results);
      store.writeProperty(TIME_PREFIX + key, clock.getWallMillis());
    }
  }

  /** Erases the results that were stored before {@code wallMillis}. Their keys stay known. */
  void eraseResults(long wallMillis) {
    SqlConnection connection = store.getConnection();
    connection.execute(
        "DELETE FROM _dundb_properties WHERE name GLOB ? AND value < ?",
        TIME_PREFIX + "*",
        wallMillis);
    connection.execute(
        """
    DELETE FROM _dundb_properties AS results WHERE name GLOB ?1 || '*' AND NOT EXISTS (
      SELECT 1 FROM _dundb_properties WHERE name = ?2 || substr(results.name, length(?1) + 1))
    """,
        RESULTS_PREFIX,
        TIME_PREFIX);
  }
}
