package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of replication, in the order of their keys.
 *
 * <p>The few small records of a commit belong to four pages of {@code _dundb_store} and its index.
 * So they first go to {@link RecentRecords}, which costs one page and takes precedence, and those
 * of about a hundred commits move together.
 */
public final class KeyValueTable {
  private final SqlConnection connection;
  private final BatchedInsert inserts;
  private RecentRecords recent;

  public KeyValueTable(SqlConnection connection) {
    this.connection = connection;
    inserts =
        new BatchedInsert(
            connection, "_dundb_store", 2, " ON CONFLICT DO UPDATE SET value = excluded.value");
    recent = connection.decodeContent(() -> new RecentRecords(connection));
  }

  /** Call after a rollback that followed {@link #writeChanges}. */
  public void reloadRecords() {
    recent = connection.decodeContent(() -> new RecentRecords(connection));
  }

  /** Returns the records that take precedence over {@code _dundb_store}. */
  public Map<ByteString, ByteString> getRecentRecords() {
    return recent.getRecords();
  }

  public @Nullable ByteString readValue(ByteString key) {
    // After a failure the buffer can hold records that are not on disk; the query then throws.
    ByteString value = connection.isAborted() ? null : recent.findValue(key);
    return value != null
        ? value
        : (ByteString) connection.queryValue("SELECT value FROM _dundb_store WHERE key = ?", key);
  }

  /** Visits the keys in {@code [startKey, endKey)} until {@code visitor} returns false. */
  public void scanRange(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    try (RowCursor cursor =
        connection.query(
            "SELECT key, value FROM _dundb_store WHERE key >= ? AND key < ? ORDER BY key",
            startKey,
            endKey)) {
      Map.Entry<ByteString, ByteString> stored = readRecord(cursor);
      Map.Entry<ByteString, ByteString> buffered = recent.getRecords().ceilingEntry(startKey);
      while (true) {
        Map.Entry<ByteString, ByteString> next = selectFirst(buffered, stored);
        if (next == null
            || Bytes.ORDER.compare(next.getKey(), endKey) >= 0
            || !visitor.test(next.getKey(), next.getValue())) {
          return;
        }
        buffered = recent.getRecords().higherEntry(next.getKey());
        if (stored != null && stored.getKey().equals(next.getKey())) {
          stored = readRecord(cursor);
        }
      }
    }
  }

  /** Writes {@code changes} in the open transaction. An empty value deletes its key. */
  public void writeChanges(SortedMap<ByteString, ByteString> changes) {
    if (!recent.tryAppend(changes)) {
      storeRecords(changes, changes.containsValue(ByteString.EMPTY));
    }
  }

  /** Overwrites, in the open transaction, the stored values that buffered records have replaced. */
  public void eraseReplacedRecords() {
    storeRecords(Map.of(), true);
  }

  private void storeRecords(Map<ByteString, ByteString> changes, boolean erasesBuffer) {
    inserts.discardRows();
    recent.getRecords().forEach(this::storeRecord);
    recent.clearRecords(erasesBuffer);
    changes.forEach(this::storeRecord);
    inserts.flushRows();
  }

  private void storeRecord(ByteString key, ByteString value) {
    if (value.isEmpty()) {
      inserts.flushRows();
      connection.execute("DELETE FROM _dundb_store WHERE key = ?", key);
    } else {
      inserts.addRow(key, value);
    }
  }

  /** Returns the record with the lesser key, and {@code buffered} for equal keys. */
  private static Map.@Nullable Entry<ByteString, ByteString> selectFirst(
      Map.@Nullable Entry<ByteString, ByteString> buffered,
      Map.@Nullable Entry<ByteString, ByteString> stored) {
    return stored == null
            || (buffered != null && Bytes.ORDER.compare(buffered.getKey(), stored.getKey()) <= 0)
        ? buffered
        : stored;
  }

  private static Map.@Nullable Entry<ByteString, ByteString> readRecord(RowCursor cursor) {
    @Nullable Object[] row = cursor.readValues();
    return row == null
        ? null
        : Map.entry((ByteString) requireNonNull(row[0]), (ByteString) requireNonNull(row[1]));
  }
}
