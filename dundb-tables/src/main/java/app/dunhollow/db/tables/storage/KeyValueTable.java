package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of replication, in the order of their keys.
 *
 * <p>The few small records of a commit belong to four pages of {@code _dundb_store} and its index.
 * So they first go to {@code _dundb_recent}, which is a single page and takes precedence, and move
 * together when that page is full.
 */
public final class KeyValueTable {
  private static final int MAX_RECENT_BYTES = 4_000;

  /** SQLite would put the rest of a larger record on an overflow page. */
  private static final int MAX_RECENT_RECORD_BYTES = 1_000;

  private static final int RECORD_OVERHEAD_BYTES = 8;

  private static final String SELECT_VALUE =
      """
      SELECT value FROM _dundb_recent WHERE key = ?1
      UNION ALL SELECT value FROM _dundb_store WHERE key = ?1
      """;
  private static final String SELECT_RANGE =
      """
      SELECT key, value FROM _dundb_recent WHERE key >= ?1 AND key < ?2
      UNION ALL SELECT key, value FROM _dundb_store
        WHERE key >= ?1 AND key < ?2 AND key NOT IN (SELECT key FROM _dundb_recent)
      ORDER BY key
      """;
  private static final String OR_UPDATE = " ON CONFLICT DO UPDATE SET value = excluded.value";

  private final SqlConnection connection;
  private final BatchedInsert recentRecords;

  /** Decides only when records move, so it need not follow a rollback. */
  private final Map<ByteString, Integer> recentSizes = new HashMap<>();

  public KeyValueTable(SqlConnection connection) {
    this.connection = connection;
    recentRecords = new BatchedInsert(connection, "_dundb_recent", 2, OR_UPDATE);
    for (List<Object> row : connection.queryRows("SELECT key, value FROM _dundb_recent")) {
      ByteString key = (ByteString) row.get(0);
      recentSizes.put(key, measureRecord(key, (ByteString) row.get(1)));
    }
  }

  public @Nullable ByteString readValue(ByteString key) {
    return (ByteString) connection.queryValue(SELECT_VALUE, key);
  }

  /** Visits the keys in {@code [startKey, endKey)} until {@code visitor} returns false. */
  public void scanRange(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    try (RowCursor cursor = connection.query(SELECT_RANGE, startKey, endKey)) {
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
    if (fitsRecentPage(changes)) {
      recentRecords.discardRows();
      changes.forEach(
          (key, value) -> {
            recentSizes.put(key, measureRecord(key, value));
            recentRecords.addRow(key, value);
          });
      recentRecords.flushRows();
      return;
    }
    connection.execute("INSERT INTO _dundb_store SELECT * FROM _dundb_recent WHERE 1" + OR_UPDATE);
    connection.execute("DELETE FROM _dundb_recent");
    recentSizes.clear();
    changes.forEach(
        (key, value) -> {
          if (value.isEmpty()) {
            connection.execute("DELETE FROM _dundb_store WHERE key = ?", key);
          } else {
            connection.execute("INSERT INTO _dundb_store VALUES (?, ?)" + OR_UPDATE, key, value);
          }
        });
  }

  private boolean fitsRecentPage(Map<ByteString, ByteString> changes) {
    long byteCount = 0;
    for (int size : recentSizes.values()) {
      byteCount += size;
    }
    for (Map.Entry<ByteString, ByteString> change : changes.entrySet()) {
      int size = measureRecord(change.getKey(), change.getValue());
      if (change.getValue().isEmpty() || size > MAX_RECENT_RECORD_BYTES) {
        return false;
      }
      byteCount += size - recentSizes.getOrDefault(change.getKey(), 0);
    }
    return byteCount <= MAX_RECENT_BYTES;
  }

  private static int measureRecord(ByteString key, ByteString value) {
    return key.size() + value.size() + RECORD_OVERHEAD_BYTES;
  }
}
