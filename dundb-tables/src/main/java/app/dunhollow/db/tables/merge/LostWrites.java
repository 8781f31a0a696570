package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.storage.SqlConnection;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers which values of other authors lost to a concurrent change. Snapshots carry the list, so
 * that an author who catches up from a snapshot still learns of its conflicts.
 *
 * <p>An id is a hash: 16 bits of the table and the author, then 48 of the key and the column. Once
 * the list is long, a new id keeps only its first part and stands for all of that author's values
 * in the table. So the list is bounded, and can overstate conflicts but never omit one.
 */
public final class LostWrites {
  private static final int MAX_EXACT_COUNT = 10_000;
  private static final int GROUP_BITS = 16;
  private static final long GROUP_MASK = -1L << (Long.SIZE - GROUP_BITS);
  static final int MAX_COUNT = MAX_EXACT_COUNT + (1 << GROUP_BITS);

  private final SqlConnection connection;

  public LostWrites(SqlConnection connection) {
    this.connection = connection;
  }

  static long computeId(ByteString tableId, ByteString key, String columnId, MachineId author) {
    return computeGroupId(tableId, author)
        | (computeHash(key, ByteString.copyFromUtf8(columnId)) & ~GROUP_MASK);
  }

  /**
   * Records in {@code timestamps} that at most {@code seenCount} increments of the total with the
   * loss {@code id} did not lose. The complement makes the least count win.
   */
  static void addSeenCount(Map<Long, Long> timestamps, long id, long seenCount) {
    timestamps.merge(toSeenCountId(id), ~seenCount, Math::max);
  }

  /** Returns the least count of {@link #addSeenCount}, or 0. */
  static long getSeenCount(Map<Long, Long> timestamps, long id) {
    return Math.max(0, ~timestamps.getOrDefault(toSeenCountId(id), -1L));
  }

  private static long toSeenCountId(long id) {
    return id ^ ~GROUP_MASK;
  }

  /** Returns the id that stands for all values of {@code author} in a table. */
  static long computeGroupId(ByteString tableId, MachineId author) {
    return computeHash(tableId, author.bytes()) & GROUP_MASK;
  }

  /**
   * Returns whether {@code timestamps}, by id, include the loss {@code id} at {@code timestamp}.
   */
  static boolean containsLoss(Map<Long, Long> timestamps, long id, long timestamp) {
    return timestamp <= timestamps.getOrDefault(id, -1L)
        || timestamp <= timestamps.getOrDefault(id & GROUP_MASK, -1L);
  }

  /** Returns the timestamp of the latest loss for each id, in a modifiable map. */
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
