package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.Version;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Hashes rows for a table's digest, which is the sum of these hashes and so does not depend on
 * chunk boundaries. The digest detects faults; the signed chunk hashes are what prevents forgery.
 */
final class RowHasher {
  private static final int HAS_BASE_VALUE = 1;
  private static final int HAS_CELL = 2;

  private final MessageDigest sha256 = Hashes.createDigest();
  private final BinaryWriter buffer = new BinaryWriter();

  /** Hashes {@code row}; {@code sortedColumnIds} includes all of its columns. */
  long computeHash(KeyedRow row, Collection<String> sortedColumnIds) {
    Base base = row.state().base();
    buffer.writeBytes(row.key());
    buffer.writeNumber(base.kind().getCode());
    addVersion(base.version());
    if (base.hasOwnAnchor()) {
      addVersion(base.anchor());
      addVersion(base.floor());
    }
    for (String columnId : sortedColumnIds) {
      Object baseValue = base.values().get(columnId);
      if (baseValue != null || base.values().containsKey(columnId)) {
        addValue(HAS_BASE_VALUE, columnId, baseValue);
      }
      Cell cell = row.state().cells().get(columnId);
      if (cell != null) {
        addValue(HAS_CELL, columnId, cell.value());
        addVersion(cell.version());
      }
    }
    buffer.drainTo(sha256);
    return ByteBuffer.wrap(sha256.digest()).getLong();
  }

  private void addValue(int source, String columnId, @Nullable Object value) {
    buffer.writeNumber(source);
    buffer.writeFixed(columnId.hashCode(), Integer.BYTES);
    buffer.writeValue(value);
  }

  private void addVersion(Version version) {
    buffer.writeNumber(version.timestamp());
    buffer.writeNumber(version.salt());
  }
}
