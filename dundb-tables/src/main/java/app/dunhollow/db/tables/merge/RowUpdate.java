package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The change of one row in a commit.
 *
 * @param overwritten fingerprints of the versions that the author saw and replaced
 * @param amounts by column id, what the commit adds to a counter, or the sum of the increments that
 *     its author saw in a column that it assigns
 * @param repeatedState see {@link RepeatedRow}
 */
public record RowUpdate(
    ByteString tableId,
    ByteString key,
    RowState change,
    Set<Integer> overwritten,
    Map<String, @Nullable Object> amounts,
    @Nullable RowState repeatedState)
    implements Causality {
  public RowUpdate(ByteString tableId, ByteString key, RowState change, Set<Integer> overwritten) {
    this(tableId, key, change, overwritten, Collections.emptyMap(), null);
  }

  public RowUpdate withRepeatedState(RowState state) {
    return new RowUpdate(tableId, key, change, overwritten, amounts, state);
  }

  RowUpdate withOverwritten(Set<Integer> fingerprints) {
    return new RowUpdate(tableId, key, change, fingerprints, amounts, repeatedState);
  }

  public RowUpdate withAmounts(Map<String, @Nullable Object> newAmounts) {
    return newAmounts.isEmpty()
        ? this
        : new RowUpdate(tableId, key, change, overwritten, newAmounts, repeatedState);
  }

  /**
   * Returns the update that applies {@code change} to the state {@code held}, and names what it
   * saw.
   */
  public static RowUpdate forChange(
      ByteString tableId, ByteString key, RowState held, RowState change) {
    Base base = change.base();
    Set<Integer> overwritten = new HashSet<>();
    for (String column :
        base.kind() == Base.Kind.NONE ? change.cells().keySet() : held.listColumns()) {
      Cell cell = held.findVisibleCell(column);
      if (cell != null) {
        overwritten.add(cell.version().computeFingerprint());
        // The author of an input may hold another device's run of that result.
        if (base.kind() == Base.Kind.NONE) {
          overwritten.add(MigrationStage.computeRunFingerprint(cell.version()));
        }
      }
    }
    if (base.kind() != Base.Kind.INSERT && base.kind() != Base.Kind.DELETE) {
      return new RowUpdate(tableId, key, change, overwritten);
    }
    boolean lacksValues = held.base().values().isEmpty();
    if (lacksValues && held.isVisible()) {
      overwritten.add(held.base().version().computeFingerprint());
    }
    Cell increments = held.cells().get(Increments.COLUMN_ID);
    Map<String, Cell> cells = change.cells();
    if (increments != null || (lacksValues && base.kind() == Base.Kind.DELETE)) {
      cells = new LinkedHashMap<>(cells);
      cells.put(
          Increments.SEEN_COLUMN_ID,
          new Cell(base.version(), increments == null ? null : increments.value()));
    }
    return new RowUpdate(tableId, key, new RowState(base, cells), overwritten);
  }

  /** Returns the sum of {@link Values#estimateValueSize} over the values of the change. */
  public long estimateSize() {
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
  public boolean isStoredValueConcurrent(Version version, boolean isOwn, LongSupplier lossId) {
    return !overwritten.contains(version.computeFingerprint());
  }

  /**
   * Without the cell, the author saw no increments, or has a release that names only the latest.
   */
  @Override
  public boolean isStoredTotalConcurrent(
      Increments.SessionTotal total, boolean isOwn, LongSupplier lossId) {
    return change.cells().containsKey(Increments.SEEN_COLUMN_ID)
        || isStoredValueConcurrent(total.highestVersion(), isOwn, lossId);
  }

  /** The stored base can have seen all but this commit's increment. */
  @Override
  public Increments.SessionTotal findDiscardedPart(Increments.SessionTotal total, long lossId) {
    return total.withCount(
        total.count() - 1,
        total.count() > 1 && amounts.get(total.columnId()) instanceof Long amount
            ? total.sum() - amount
            : 0);
  }

  /** The delete of an earlier release has no such cell, and does not name the row's insert. */
  @Override
  public boolean namesReplacedRow() {
    return change.base().kind() != Base.Kind.DELETE
        || change.cells().containsKey(Increments.SEEN_COLUMN_ID);
  }

  /** Commits arrive in causal order, so no stored change can have seen this one. */
  @Override
  public boolean isIncomingValueConcurrent(Version version) {
    return true;
  }
}
