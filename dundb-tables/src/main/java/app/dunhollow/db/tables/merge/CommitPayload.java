package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The content of one commit. Only the founder's first commit has a {@code groupName}.
 *
 * @param dependencies the schema changes of other authors that define this commit's tables
 */
public record CommitPayload(
    @Nullable String groupName,
    List<SchemaChange> dependencies,
    List<SchemaChange> schemaChanges,
    Iterable<RowUpdate> rows) {
  static final int PLAIN_FORMAT = 1;
  static final int COMPRESSED_FORMAT = 2;

  /** Precedes the highest {@link Version#getRequiredCommitCount}, and then another format. */
  static final int COUNTED_FORMAT = 3;

  /** Precedes the plain or compressed format if a schema change has an extended definition. */
  static final int EXTENDED_FORMAT = 4;

  /**
   * Replaces {@link #EXTENDED_FORMAT} if a schema change has a revision, or a row has increments.
   */
  static final int REVISED_FORMAT = 5;

  /** Precedes the {@code dependencies}, and then any format but {@link #COUNTED_FORMAT}. */
  static final int DEPENDENT_FORMAT = 6;

  /**
   * Precedes {@link #DEPENDENT_FORMAT} and the formats after it if a version is that of a
   * migration's DELETE. Commit 42a1f311 would otherwise skip the commit as invalid, for good.
   */
  static final int DERIVED_FORMAT = 7;

  /** In place of a kind of base: the row's tombstone moves under the hash of its key. */
  static final int ERASED_KEY_CODE = 5;

  /** A greater format byte belongs to a later release. */
  static final int LATEST_FORMAT = DERIVED_FORMAT;

  /** Returns whether only an admin may commit {@code groupName} and {@code schemaChanges}. */
  public static boolean needsAdmin(@Nullable String groupName, List<SchemaChange> schemaChanges) {
    return groupName != null || schemaChanges.stream().anyMatch(SchemaChange::dropped);
  }

  /**
   * Returns whether a row belongs to a table that neither {@code store} nor this commit defines.
   */
  public boolean hasUndefinedTable(TableStore store) {
    Catalog catalog = store.getCatalog();
    if (!schemaChanges.isEmpty() || !dependencies.isEmpty()) {
      Set<SchemaChange> changes = new HashSet<>(catalog.getChanges());
      changes.addAll(dependencies);
      changes.addAll(schemaChanges);
      catalog = new Catalog(store.getGroupId(), changes, Set.of(), tableId -> false);
    }
    for (RowUpdate row : rows) {
      if (catalog.findTableById(row.tableId()) == null) {
        return true;
      }
    }
    return false;
  }
}
