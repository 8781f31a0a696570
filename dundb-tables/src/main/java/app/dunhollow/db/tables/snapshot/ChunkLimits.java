package app.dunhollow.db.tables.snapshot;

/** The format's limits for one chunk, which bound the memory that decoding it takes. */
final class ChunkLimits {
  static final int MAX_ENCODED_BYTES = 32 * 1024 * 1024;

  /** The limit for the sum of {@link ColumnReader#measureValue}. */
  static final int MAX_VALUE_BYTES = 40 * 1024 * 1024;

  /** The limit for the sum over all rows of their column counts, key columns included. */
  static final int MAX_FIELD_COUNT = 64 * 1024;

  /** A row has at most three base versions, and one version per column other than its key. */
  static final int MAX_VERSION_COUNT = 3 * MAX_FIELD_COUNT;

  private ChunkLimits() {}
}
