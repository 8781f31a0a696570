package app.dunhollow.db.tables;

import app.dunhollow.db.tables.sql.Parameters;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** What a device keeps under each idempotency key. Requires ownership of the group's executor. */
public final class IdempotencyStore {
  /** Starts the names of the properties that a replay of the log keeps. */
  static final String RECORD_PREFIX = "idempotency:";

  private static final String RESULTS_PREFIX = "results:";

  private final TableStore store;

  IdempotencyStore(TableStore store) {
    this.store = store;
  }

  static boolean ownsProperty(String name) {
    return name.startsWith(RECORD_PREFIX) || name.startsWith(RESULTS_PREFIX);
  }

  /** Returns the value that was stored with {@code key}, committed or not. */
  public @Nullable ByteString findRecord(String key) {
    return (ByteString) store.readProperty(RECORD_PREFIX + Parameters.toValue(key));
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
  public void saveRecord(String key, ByteString value, ByteString results) {
    store.writeProperty(RECORD_PREFIX + key, value);
    if (!results.isEmpty()) {
      store.writeProperty(RESULTS_PREFIX + key, results);
    }
  }
}
