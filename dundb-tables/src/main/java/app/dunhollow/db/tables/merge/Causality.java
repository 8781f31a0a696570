package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.Version;
import com.google.protobuf.ByteString;
import java.util.function.LongSupplier;

/** Tells an overwrite by an author who had seen the value from a conflict. */
interface Causality {
  /**
   * Returns whether the stored value at {@code version}, which the incoming state replaces, was
   * concurrent with what replaced it.
   *
   * @param isOwn whether this device wrote the value
   * @param lossId supplies {@link LostWrites#computeId} of the value
   */
  boolean isStoredValueConcurrent(Version version, boolean isOwn, LongSupplier lossId);

  /** Like {@link #isStoredValueConcurrent}, for the increments that a new base discards. */
  default boolean isStoredTotalConcurrent(
      Increments.SessionTotal total, boolean isOwn, LongSupplier lossId) {
    return isStoredValueConcurrent(total.toVersion(), isOwn, lossId);
  }

  /**
   * Returns the part of a stored {@code total} that the author of the incoming base had seen. Its
   * sum is known only if {@code isOwn}.
   *
   * @param lossId the {@link LostWrites#computeId} of {@code total}
   */
  default Increments.SessionTotal findSeenPart(
      Increments.SessionTotal total, boolean isOwn, long lossId) {
    return total.withCount(0, 0);
  }

  /**
   * Returns at most the part of a concurrent, incoming {@code total} that the stored base had seen.
   * Its sum is 0 if it is unknown.
   */
  default Increments.SessionTotal findDiscardedPart(Increments.SessionTotal total, long lossId) {
    return total.withCount(total.count() - 1, 0);
  }

  /**
   * Returns whether {@link #isStoredValueConcurrent} applies to the insert of a row without values.
   */
  default boolean namesReplacedRow() {
    return true;
  }

  /** Returns whether the incoming state can include commits of this device that its tables lack. */
  default boolean listsUnheldValues() {
    return false;
  }

  /** Returns the history of the incoming state with {@code key}. */
  default RowHistory getHistory(ByteString key) {
    return RowHistory.EMPTY;
  }

  /**
   * Returns whether the incoming value at {@code version} is concurrent with what hides it here.
   */
  boolean isIncomingValueConcurrent(Version version);
}
