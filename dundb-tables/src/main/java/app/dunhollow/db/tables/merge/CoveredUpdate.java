package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.Version;
import java.util.function.LongSupplier;

/**
 * An update of a commit that a merged snapshot may contain. If so, the snapshot has listed its lost
 * values. Otherwise its author has forked, and distrusts that list; see
 * journal/snapshot-conflicts.md.
 */
record CoveredUpdate(RowUpdate update) implements Causality {
  @Override
  public boolean isStoredValueConcurrent(Version version, boolean isOwn, LongSupplier lossId) {
    return update.isStoredValueConcurrent(version, isOwn, lossId);
  }

  @Override
  public boolean isStoredTotalConcurrent(
      Increments.SessionTotal total, boolean isOwn, LongSupplier lossId) {
    return update.isStoredTotalConcurrent(total, isOwn, lossId);
  }

  @Override
  public boolean namesReplacedRow() {
    return update.namesReplacedRow();
  }

  @Override
  public boolean isIncomingValueConcurrent(Version version) {
    return false;
  }
}
