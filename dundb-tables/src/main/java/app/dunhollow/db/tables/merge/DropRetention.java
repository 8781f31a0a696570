package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how long this device has held the hidden rows of each dropped table. They are retained,
 * because a demotion that arrives late can void the drop. Afterward an admin deletes them, so that
 * they leave the file and the snapshots.
 */
public final class DropRetention {
  private static final long RETENTION_MILLIS = TimeUnit.DAYS.toMillis(30);

  /** With the longest keys and the most columns, this many tombstones still fit a commit. */
  private static final int MAX_BATCH_ROWS = 1_000;

  private final TableStore store;
  private final Clock clock;

  public DropRetention(TableStore store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Returns the id of a dropped table whose retention has ended, or null. */
  public @Nullable ByteString findExpiredTable() {
    for (CatalogTable table : store.getCatalog().getDroppedTables()) {
      if (store.readProperty(getStartProperty(table.getId())) instanceof Long startMillis
          && clock.getWallMillis() - startMillis >= RETENTION_MILLIS) {
        return table.getId();
      }
    }
    return null;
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
              if (table.getDropMarks().hidesRow(row.state())) {
                rows.add(row);
              }
            });
    if (lastKey == null) {
      store.deleteProperty(keyProperty);
      store.deleteProperty(getStartProperty(tableId));
    } else {
      store.writeProperty(keyProperty, lastKey);
    }
    return rows;
  }

  void startRetention(ByteString tableId) {
    store.writeProperty(getStartProperty(tableId), clock.getWallMillis());
    store.deleteProperty(getKeyProperty(tableId));
  }

  private static String getStartProperty(ByteString tableId) {
    return "dropped at:" + Bytes.encodeText(tableId);
  }

  private static String getKeyProperty(ByteString tableId) {
    return "purged to:" + Bytes.encodeText(tableId);
  }
}
