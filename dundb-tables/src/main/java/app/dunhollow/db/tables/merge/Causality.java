package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Version;
import java.util.function.LongSupplier;

/** Tells an overwrite by an author who had seen the value from a conflict. */
interface Causality {
  /**
   * Returns whether the stored value at {@code version}, which the incoming state replaces, was
   * concurrent with what replaced it.
   *
   * @param lossId supplies {@link LostWrites#computeId} of the value
   */
  boolean isStoredValueConcurrent(Version version, LongSupplier lossId);

  /**
   * Returns whether the incoming value at {@code version} is concurrent with what hides it here.
   */
  boolean isIncomingValueConcurrent(Version version);
}
