package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.storage.StoredRow;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;

/** Hides the rows of the drops that have taken effect, and restores those of void drops. */
final class DropApplier {
  private final TableStore store;
  private final OwnAuthors isOwnAuthor;
  private final ConflictLog conflicts;
  private final DropRetention retention;

  DropApplier(TableStore store, OwnAuthors isOwnAuthor, ConflictLog conflicts) {
    this.store = store;
    this.isOwnAuthor = isOwnAuthor;
    this.conflicts = conflicts;
    retention = new DropRetention(store);
  }

  /** Returns the ids of the tables whose drops have changed since the previous call. */
  Set<ByteString> applyDrops() {
    Map<ByteString, DropMarks> previousMarks = store.activateDrops();
    previousMarks.forEach(this::moveRows);
    if (!previousMarks.isEmpty()) {
      store.updateDroppedTables();
    }
    return previousMarks.keySet();
  }

  private void moveRows(ByteString tableId, DropMarks previous) {
    TableRows table = store.getRows(tableId);
    Set<String> columnIds = table.getDropMarks().columnIds();
    store.getConnection().prepareForLargeTransaction();
    if (!previous.columnIds().containsAll(columnIds)) {
      hideMarkedRows(table);
      retention.retainRows(tableId);
    }
    if (!columnIds.containsAll(previous.columnIds())) {
      table.showHiddenRows();
    }
  }

  private void hideMarkedRows(TableRows table) {
    table.writeRows(
        writer ->
            table.scanVisibleRows(
                (row, rowNumber) -> {
                  if (table.getDropMarks().hidesRow(row.state())) {
                    writer.writeRow(row, new StoredRow(row.state(), rowNumber));
                    conflicts.recordDroppedValues(table, row, isOwnAuthor);
                  }
                }));
  }
}
