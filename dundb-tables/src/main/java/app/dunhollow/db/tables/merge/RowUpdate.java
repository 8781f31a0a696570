package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The change of one row in a commit.
 *
 * @param overwritten fingerprints of the versions that the author saw and replaced
 */
public record RowUpdate(
    ByteString tableId, ByteString key, RowState change, Set<Integer> overwritten)
    implements Causality {
  /** Returns the sum of {@link Values#estimateValueSize} over the values of the change. */
  long estimateSize() {
    long byteCount = 0;
    for (Object value : change.base().values().values()) {
      byteCount += Values.estimateValueSize(value);
    }
    for (Cell cell : change.cells().values()) {
      byteCount += Values.estimateValueSize(cell.value());
    }
    return byteCount;
  }

  @Override
  public boolean isStoredValueConcurrent(Version version, LongSupplier lossId) {
    return !overwritten.contains(version.computeFingerprint());
  }

  /** Commits arrive in causal order, so no stored change can have seen this one. */
  @Override
  public boolean isIncomingValueConcurrent(Version version) {
    return true;
  }
}
