package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The internal table that holds the records of replication, in the order of their keys. */
public final class KeyValueTable {
  private final SqlConnection connection;

  public KeyValueTable(SqlConnection connection) {
    this.connection = connection;
  }

  public @Nullable ByteString readValue(ByteString key) {
    return (ByteString) connection.queryValue("SELECT value FROM _dundb_store WHERE key = ?", key);
  }

  /** Visits the keys in {@code [startKey, endKey)} until {@code visitor} returns false. */
  public void scanRange(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    try (RowCursor cursor =
        connection.query(
            "SELECT key, value FROM _dundb_store WHERE key >= ? AND key < ? ORDER BY key",
            startKey,
            endKey)) {
      @Nullable Object[] row = cursor.readValues();
      while (row != null
          && visitor.test(
              (ByteString) requireNonNull(row[0]), (ByteString) requireNonNull(row[1]))) {
        row = cursor.readValues();
      }
    }
  }

  /** Writes {@code changes} in the open transaction. An empty value deletes its key. */
  public void writeChanges(SortedMap<ByteString, ByteString> changes) {
    changes.forEach(
        (key, value) -> {
          if (value.isEmpty()) {
            connection.execute("DELETE FROM _dundb_store WHERE key = ?", key);
          } else {
            connection.execute(
                "INSERT INTO _dundb_store VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value",
                key,
                value);
          }
        });
  }
}
