package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.RowState;
import org.jspecify.annotations.Nullable;

/**
 * A row's state, and where it is stored.
 *
 * @param rowNumber identifies the row in the application's table on this device; null unless the
 *     row is in that table
 * @param checksum that of {@code state}, if it has just been verified
 */
public record StoredRow(RowState state, @Nullable Long rowNumber, @Nullable Integer checksum) {
  public static final StoredRow ABSENT = new StoredRow(RowState.EMPTY, null);

  public StoredRow(RowState state, @Nullable Long rowNumber) {
    this(state, rowNumber, null);
  }
}
