package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.SchemaChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of one commit. Only the founder's first commit has a {@code groupName}. */
public record CommitPayload(
    @Nullable String groupName, List<SchemaChange> schemaChanges, Iterable<RowUpdate> rows) {
  static final int PLAIN_FORMAT = 1;
  static final int COMPRESSED_FORMAT = 2;
  private static final int OVERFLOW_BITS_PER_VALUE = 256;

  /**
   * Returns how many values each use of {@code version} counts as. Every row stores its version in
   * full, so a long overflow counter could otherwise fill a disk from a small payload.
   */
  static int countOverflowValues(Version version) {
    return version.overflow().bitLength() / OVERFLOW_BITS_PER_VALUE;
  }

  /** Returns whether only an admin may commit {@code groupName} and {@code schemaChanges}. */
  public static boolean needsAdmin(@Nullable String groupName, List<SchemaChange> schemaChanges) {
    return groupName != null || schemaChanges.stream().anyMatch(SchemaChange::dropped);
  }
}
