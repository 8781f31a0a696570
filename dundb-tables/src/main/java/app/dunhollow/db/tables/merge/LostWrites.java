package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which values lost to a concurrent change. Snapshots carry each row's records, so that
 * an author who catches up from a snapshot still learns of its conflicts.
 *
 * <p>An id is a hash: 16 bits of the table and the author, then 48 of the key and the column.
 * Earlier releases kept one list for all rows, which snapshots pass on in their header. In it, an
 * id can have only its first part, and then stands for all of that author's values in the table.
 */
public final class LostWrites {
  private static final int MAX_EXACT_COUNT = 10_000;

  private static final int GROUP_BITS = 16;
  private static final long GROUP_MASK = -1L << (Long.SIZE - GROUP_BITS);
  static final int MAX_COUNT = MAX_EXACT_COUNT + (1 << GROUP_BITS);

  static final List<String> HISTORY_TABLES = List.of("_dundb_row_losses", "_dundb_equal_writes");

  private final SqlConnection connection;

  public LostWrites(SqlConnection connection) {
    this.connection = connection;
  }

  static long computeId(ByteString tableId, ByteString key, String columnId, MachineId author) {
    return computeGroupId(tableId, author)
        | (computeHash(key, ByteString.copyFromUtf8(columnId)) & ~GROUP_MASK);
  }

  /** Returns how many increments of the total with the loss {@code id} did not lose, or 0. */
  static long getSeenCount(Map<Long, Long> timestamps, long id) {
    return Math.max(0, ~timestamps.getOrDefault(toSeenCountId(id), -1L));
  }

  static long toSeenCountId(long id) {
    return id ^ ~GROUP_MASK;
  }

  /** Returns the id that stands for all values of {@code author} in a table. */
  private static long computeGroupId(ByteString tableId, MachineId author) {
    return computeHash(tableId, author.bytes()) & GROUP_MASK;
  }

  /**
   * Returns whether {@code timestamps}, by id, include the loss {@code id} at {@code timestamp}.
   */
  static boolean containsLoss(Map<Long, Long> timestamps, long id, long timestamp) {
    return timestamp <= timestamps.getOrDefault(id, -1L)
        || timestamp <= timestamps.getOrDefault(id & GROUP_MASK, -1L);
  }

  public boolean hasRowLosses(ByteString tableId) {
    return connection.queryValue("SELECT 1 FROM _dundb_row_losses WHERE table_id = ?", tableId)
        != null;
  }

  /** Visits the key of each row that has lost values or equal writes. */
  public void forEachKeyWithHistory(ByteString tableId, Consumer<ByteString> visitor) {
    try (RowCursor cursor =
        connection.query(
            "SELECT key FROM _dundb_row_losses WHERE table_id = ?1 UNION SELECT key FROM _dundb_equal_writes WHERE table_id = ?1 ORDER BY key",
            tableId)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        if (row[0] instanceof ByteString key) {
          visitor.accept(key);
        }
      }
    }
  }

  /** Returns the records of a row, the most recently added first. */
  public Map<Long, RowHistory.Loss> readRowLosses(ByteString tableId, ByteString key) {
    try {
      return connection.queryValue(
                  "SELECT history FROM _dundb_row_losses WHERE table_id = ? AND key = ?",
                  tableId,
                  key)
              instanceof ByteString stored
          ? RowHistory.readFrom(new BinaryReader(stored)).losses()
          : Map.of();
    } catch (MalformedDataException e) {
      throw connection.reportDamage("A record of lost values is malformed", e);
    }
  }

  /** Deletes the lost values and equal writes of a row. */
  void deleteHistory(ByteString tableId, ByteString key) {
    connection.getWriteTracker().addRow(tableId, key);
    for (String table : HISTORY_TABLES) {
      connection.execute("DELETE FROM " + table + " WHERE table_id = ? AND key = ?", tableId, key);
    }
  }

  /** Erases the sealed values of all records. A restored device then learns only that they lost. */
  public void eraseSealedValues() {
    for (List<Object> row : connection.queryRows("SELECT table_id, key FROM _dundb_row_losses")) {
      ByteString tableId = (ByteString) row.get(0);
      ByteString key = (ByteString) row.get(1);
      Map<Long, RowHistory.Loss> losses = new LinkedHashMap<>(readRowLosses(tableId, key));
      if (losses.values().stream().anyMatch(loss -> !loss.sealedValues().isEmpty())) {
        losses.replaceAll((id, loss) -> new RowHistory.Loss(loss.timestamp(), ByteString.EMPTY, 0));
        writeRowLosses(tableId, key, losses);
      }
    }
  }

  /** Merges {@code added} into {@code stored}, the result of {@link #readRowLosses}. */
  void addRowLosses(
      ByteString tableId,
      ByteString key,
      Map<Long, RowHistory.Loss> stored,
      Map<Long, RowHistory.Loss> added) {
    Map<Long, RowHistory.Loss> merged = new LinkedHashMap<>(added);
    stored.forEach(
        (id, loss) ->
            merged.merge(id, loss, (newLoss, storedLoss) -> storedLoss.selectLater(newLoss)));
    if (!merged.equals(stored)) {
      writeRowLosses(tableId, key, merged);
    }
  }

  private void writeRowLosses(
      ByteString tableId, ByteString key, Map<Long, RowHistory.Loss> losses) {
    connection.getWriteTracker().addRow(tableId, key);
    BinaryWriter writer = new BinaryWriter();
    new RowHistory(Map.of(), losses).writeTo(writer);
    connection.execute(
        "REPLACE INTO _dundb_row_losses VALUES (?, ?, ?)", tableId, key, writer.takeBytes());
  }

  /** Returns the list for a snapshot's header: the timestamp of the latest loss for each id. */
  public Map<Long, Long> readAll() {
    Map<Long, Long> timestamps = new LinkedHashMap<>();
    connection
        .queryRows("SELECT id, timestamp FROM _dundb_losses ORDER BY id")
        .forEach(row -> timestamps.put((Long) row.get(0), (Long) row.get(1)));
    return timestamps;
  }

  void recordAll(Map<Long, Long> timestamps) {
    if (timestamps.isEmpty()) {
      return;
    }
    connection.getWriteTracker().stop();
    long count = (Long) requireNonNull(connection.queryValue("SELECT count(*) FROM _dundb_losses"));
    for (Map.Entry<Long, Long> loss : timestamps.entrySet()) {
      long id = loss.getKey();
      boolean exact =
          connection.queryValue("SELECT 1 FROM _dundb_losses WHERE id = ?", id) != null
              || count++ < MAX_EXACT_COUNT;
      connection.execute(
          "INSERT INTO _dundb_losses VALUES (?, ?) ON CONFLICT DO UPDATE SET timestamp = max(timestamp, excluded.timestamp)",
          exact ? id : id & GROUP_MASK,
          loss.getValue());
    }
  }

  private static long computeHash(ByteString first, ByteString second) {
    return Hashes.computeHash("dundb/loss/1", first, second).asReadOnlyByteBuffer().getLong();
  }
}
