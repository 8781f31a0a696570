package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.ErasedKeys;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Finds, one batch at a time, the tombstones whose keys are content. See {@link ErasedKeys}. */
public final class TombstoneScan {
  private static final int BATCH_ROWS = 1_000;

  private final Deque<ByteString> tableIds = new ArrayDeque<>();
  private ByteString startKey = ByteString.EMPTY;

  /** The {@code tombstones} of one table; possibly none. */
  public record Batch(ByteString tableId, List<KeyedRow> tombstones) {}

  public TombstoneScan(Catalog catalog) {
    for (CatalogTable table : catalog.getReplicated().getAllTables()) {
      // A migration finds the rows that it has derived from a deleted row by that row's key.
      if (catalog.getMigrations().getRules(table.getId()).isEmpty()
          && !table.getKeyColumns().stream()
              .allMatch(column -> column.affinity() == Affinity.INTEGER)) {
        tableIds.add(table.getId());
      }
    }
  }

  public boolean hasNext() {
    return !tableIds.isEmpty();
  }

  /** Returns the next batch, which must exist. */
  public Batch readBatch(TableStore store) {
    ByteString tableId = tableIds.element();
    List<KeyedRow> tombstones = new ArrayList<>();
    ByteString lastKey =
        store
            .getRows(tableId)
            .scanHiddenStates(
                startKey,
                BATCH_ROWS,
                row -> {
                  if (ErasedKeys.isPlainTombstone(row.state())
                      && ErasedKeys.isContent(row.keyValues())) {
                    tombstones.add(row);
                  }
                });
    if (lastKey == null) {
      tableIds.remove();
    }
    startKey = lastKey == null ? ByteString.EMPTY : lastKey;
    return new Batch(tableId, tombstones);
  }
}
