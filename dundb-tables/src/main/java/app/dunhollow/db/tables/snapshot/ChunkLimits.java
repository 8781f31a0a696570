package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import java.util.Collection;

/** The format's limits for one chunk, which bound the memory that decoding it takes. */
final class ChunkLimits {
  static final int MAX_ENCODED_BYTES = 32 * 1024 * 1024;

  /** The limit for the sum of {@link ColumnReader#measureValue}. */
  static final int MAX_VALUE_BYTES = 40 * 1024 * 1024;

  /** The limit for the sum of {@link #countRowFields} over all rows. */
  static final int MAX_FIELD_COUNT = 64 * 1024;

  /** A row has at most three base versions, and one version per column other than its key. */
  static final int MAX_VERSION_COUNT = 3 * MAX_FIELD_COUNT;

  private static final int COLUMN_ID_CHARACTERS_PER_FIELD = 256;

  static final int MAX_HISTORY_BYTES = 8 * 1024 * 1024;

  private ChunkLimits() {}

  /** A long column id counts as several fields, because each row of an unknown column stores it. */
  static long countRowFields(int keyColumnCount, Collection<String> columnIds) {
    long fieldCount = keyColumnCount;
    for (String columnId : columnIds) {
      fieldCount += 1 + columnId.length() / COLUMN_ID_CHARACTERS_PER_FIELD;
    }
    return fieldCount;
  }
}
