package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how long this device has held the hidden rows of each dropped table, and each {@link
 * RetainedRow}. They are retained, because a demotion that arrives late can void the drop, and a
 * late edit can revert a migration's DELETE. Afterward an admin deletes them, so that they leave
 * the file and the snapshots.
 */
public final class DropRetention {
  public static final long RETENTION_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** With the longest keys and the most columns, this many tombstones still fit a commit. */
  private static final int MAX_BATCH_ROWS = 1_000;

  private final TableStore store;

  public DropRetention(TableStore store) {
    this.store = store;
  }

  /**
   * Starts the retention of each new drop, and returns the id of a table whose retention has ended,
   * or null. The present wall time is between {@code earliestMillis} and {@code latestMillis}.
   */
  public @Nullable ByteString findExpiredTable(long earliestMillis, long latestMillis) {
    for (ByteString tableId : listRetainedTables()) {
      // A start after latestMillis was recorded while a clock was ahead.
      if (!(store.readProperty(getStartProperty(tableId)) instanceof Long startMillis)
          || startMillis > latestMillis) {
        store.writeProperty(getStartProperty(tableId), latestMillis);
      } else if (earliestMillis - startMillis >= RETENTION_MILLIS) {
        return tableId;
      }
    }
    return null;
  }

  /** Returns the ids of the tables with retained rows that this device has not purged. */
  public List<ByteString> listRetainedTables() {
    List<ByteString> tableIds = new ArrayList<>();
    for (CatalogTable table :
        store.getCatalog().getMigrations().hasDeletes()
            ? store.getCatalog().getAllTables()
            : store.getCatalog().getDroppedTables()) {
      if (store.readProperty(getRetainedProperty(table.getId())) != null) {
        tableIds.add(table.getId());
      }
    }
    return tableIds;
  }

  /**
   * Returns the next dropped rows of {@code tableId}, possibly none, which the caller must delete
   * in the open transaction. After the last batch, the table no longer counts as expired.
   */
  public List<KeyedRow> takeExpiredRows(ByteString tableId) {
    TableRows table = store.getRows(tableId);
    String keyProperty = getKeyProperty(tableId);
    List<KeyedRow> rows = new ArrayList<>();
    ByteString lastKey =
        table.scanHiddenStates(
            store.readProperty(keyProperty) instanceof ByteString key ? key : ByteString.EMPTY,
            MAX_BATCH_ROWS,
            row -> {
              if (table.getDropMarks().hidesRow(row.state())
                  || RetainedRow.find(row.state()) != null) {
                rows.add(row);
              }
            });
    if (lastKey == null) {
      store.deleteProperty(keyProperty);
      store.deleteProperty(getStartProperty(tableId));
      store.deleteProperty(getRetainedProperty(tableId));
    } else {
      store.writeProperty(keyProperty, lastKey);
    }
    return rows;
  }

  /** Starts the retention of the hidden rows of {@code tableId} again. */
  public void retainRows(ByteString tableId) {
    store.writeProperty(getRetainedProperty(tableId), "retained");
    store.deleteProperty(getStartProperty(tableId));
    store.deleteProperty(getKeyProperty(tableId));
  }

  private static String getStartProperty(ByteString tableId) {
    return "retained since:" + Bytes.encodeText(tableId);
  }

  /** Only its presence counts. Version 0.1.0 stored an unconfirmed time in it. */
  private static String getRetainedProperty(ByteString tableId) {
    return "dropped at:" + Bytes.encodeText(tableId);
  }

  private static String getKeyProperty(ByteString tableId) {
    return "purged to:" + Bytes.encodeText(tableId);
  }
}
