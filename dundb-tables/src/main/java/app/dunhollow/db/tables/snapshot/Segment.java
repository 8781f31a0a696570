package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.row.KeyedRow;
import java.util.List;
import java.util.SortedSet;

/**
 * Consecutive rows of one table in one chunk, whose keys have {@code keyColumnCount} values.
 *
 * @param sequenceIndex in a reusable chunk, that of a {@link ChunkLayout}
 * @param columnIds every column for which one of the rows has a value, in the catalog or not
 */
record Segment(
    int sequenceIndex, int keyColumnCount, SortedSet<String> columnIds, List<KeyedRow> rows) {
  /** Returns what this segment counts toward {@link ChunkLimits#MAX_FIELD_COUNT}. */
  long countFields() {
    return rows.size() * ChunkLimits.countRowFields(keyColumnCount, columnIds);
  }
}
