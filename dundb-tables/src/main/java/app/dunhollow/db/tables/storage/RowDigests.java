package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The 64-bit digest of a row in a reusable snapshot chunk; see docs/format-snapshot.md. It follows
 * from the row's checksum and versions, so a device computes it from the metadata alone. Every
 * change of a row changes a version or the increments, so it changes the digest beyond the 32 bits
 * of the checksum. It detects faults, not forgery.
 */
public final class RowDigests {
  private RowDigests() {}

  /** {@code tableHash} is the {@link RowChecksums#hashBytes} of the table's id. */
  public static long computeDigest(int tableHash, KeyedRow row) {
    return extendChecksum(RowChecksums.computeChecksum(tableHash, row.key(), row.state()), row);
  }

  /** Returns the digest of {@code row}, whose {@code checksum} the caller has computed. */
  public static long extendChecksum(int checksum, KeyedRow row) {
    long cellSum = 0;
    for (Map.Entry<String, Cell> cell : row.state().cells().entrySet()) {
      Version version = cell.getValue().version();
      cellSum += hashVersion(version.timestamp(), version.salt());
      cellSum += hashIncrements(cell.getKey(), cell.getValue().value());
    }
    Version base = row.state().base().version();
    return combineHashes(checksum, hashVersion(base.timestamp(), base.salt()), cellSum);
  }

  /** Returns the finalizer of SplitMix64 over {@code hash + number}. */
  public static long mixNumber(long hash, long number) {
    long mixed = hash + number + 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  static long hashVersion(long timestamp, long salt) {
    return mixNumber(mixNumber(0, timestamp), salt);
  }

  /** Returns 0 for any other cell. */
  static long hashIncrements(String columnId, @Nullable Object value) {
    long hash = 0;
    if (value instanceof ByteString totals && columnId.equals(Increments.COLUMN_ID)) {
      for (int index = 0; index < totals.size(); index++) {
        hash = mixNumber(hash, totals.byteAt(index) & 0xFF);
      }
    }
    return hash;
  }

  static long combineHashes(int checksum, long baseHash, long cellSum) {
    return mixNumber(mixNumber(baseHash, checksum), cellSum);
  }
}
