package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.RowState;
import org.jspecify.annotations.Nullable;

/**
 * A row's state, and where it is stored.
 *
 * @param rowNumber identifies the row in the application's table on this device; null unless the
 *     row is in that table
 */
public record StoredRow(RowState state, @Nullable Long rowNumber) {
  public static final StoredRow ABSENT = new StoredRow(RowState.EMPTY, null);
}
