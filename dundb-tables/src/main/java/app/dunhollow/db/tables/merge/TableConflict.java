package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Values;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An outcome of concurrent changes that an application may want to show or repair.
 *
 * @param id positive for an event, which can be dismissed; negative for a present condition
 * @param lostValues this device's values that lost, with the types of {@link Values}
 */
public record TableConflict(
    long id,
    Kind kind,
    String table,
    List<Object> primaryKey,
    Map<String, @Nullable Object> lostValues,
    long detectedAtMillis) {
  /** Stored by name. */
  public enum Kind {
    /** A concurrent write replaced values that this device wrote. */
    OVERWRITTEN,
    /** A concurrent delete removed values that this device wrote. */
    DELETED,
    /** Every device skips this commit, because it cannot be decoded. */
    INVALID_COMMIT,
    /** The row's foreign key has no parent. */
    ORPHAN,
    /** Another row has the same values in a UNIQUE constraint or a unique index. */
    DUPLICATE,
    /** The row is its own ancestor, through other rows of its table. */
    CYCLE,
    /** Concurrent changes of a counter have together violated a CHECK. */
    CHECK_FAILED,
    /** A named migration failed for these values of a row that arrived after it. */
    MIGRATION_FAILED,
    /** The table has a suffixed name, because a concurrent one has the same name. */
    TABLE_RENAMED,
    /** The table was dropped, and shows the rows that were written concurrently. */
    TABLE_DROPPED
  }
}
