package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Computes the checksum of a row's state, as docs/format-tables.md specifies. It does not depend on
 * how the row is stored, and it detects damage, not forgery. See journal/table-repair.md.
 */
public final class RowChecksums {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private RowChecksums() {}

  /** Hashes a SQL value. An Integer, which is no such value, is its own hash. */
  public static int hashValue(@Nullable Object value) {
    if (value instanceof Integer hash) {
      return hash;
    }
    if (value instanceof ByteString bytes) {
      return hashBytes(bytes) + 1;
    }
    // The Java API specifies hashCode for String, Long and Double.
    return value == null
        ? 0
        : value.hashCode() * (int) MULTIPLIER
            + (value instanceof String ? 2 : value instanceof Long ? 3 : 4);
  }

  public static int hashBytes(ByteString bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes.toByteArray(), 0, bytes.size());
    return (int) checksum.getValue();
  }

  /** Returns 0 for an empty {@code state}, which is never stored. */
  public static int computeChecksum(int tableHash, ByteString key, RowState state) {
    if (state.isEmpty()) {
      return 0;
    }
    Base base = state.base();
    long hash =
        mixVersion(
            mixNumber(mixNumber(mixNumber(0, tableHash), hashBytes(key)), base.kind().getCode()),
            base.version());
    if (base.hasOwnAnchor()) {
      hash = mixVersion(mixVersion(hash, base.anchor()), base.floor());
    }
    for (Map.Entry<String, @Nullable Object> value : base.values().entrySet()) {
      hash += hashColumn(value.getKey(), value.getValue());
    }
    for (Map.Entry<String, Cell> cell : state.cells().entrySet()) {
      hash +=
          mixVersion(hashColumn(cell.getKey(), cell.getValue().value()), cell.getValue().version());
    }
    return (int) hash;
  }

  private static long hashColumn(String columnId, @Nullable Object value) {
    return mixNumber(mixNumber(0, columnId.hashCode()), hashValue(value));
  }

  private static long mixVersion(long hash, Version version) {
    long result =
        mixNumber(
            mixNumber(mixNumber(hash, version.timestamp()), version.overflow().longValue()),
            version.salt());
    return mixNumber(result, hashBytes(version.author().bytes()));
  }

  private static long mixNumber(long hash, long number) {
    long product = (hash ^ number) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
