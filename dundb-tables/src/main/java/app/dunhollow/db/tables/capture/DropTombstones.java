package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.merge.PayloadEncoder;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.RowWriter;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes each row of a dropped table at its own version, so that a later concurrent insert of it
 * stays. Tombstones that do not fit the drop's commit go into commits of their own.
 */
final class DropTombstones {
  private static final int MAX_PART_BYTES = 1024 * 1024;

  /** About what a tombstone takes beside its key. It bounds a part's row and value counts too. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  private final ByteString tableId;
  private final SchemaChange drop;
  private final List<RowUpdate> rows = new ArrayList<>();
  private final List<ByteString> continuations = new ArrayList<>();
  private long byteCount;

  DropTombstones(ByteString tableId, SchemaChange drop) {
    this.tableId = tableId;
    this.drop = drop;
  }

  /** Returns the tombstones for the drop's own commit; none if there are continuations. */
  List<RowUpdate> getInlineRows() {
    return rows;
  }

  List<ByteString> getContinuations() {
    return continuations;
  }

  void deleteRows(TableRows table) {
    table.writeRows(
        writer -> {
          table.scanVisibleRows((row, rowNumber) -> addTombstone(row, writer));
          writer.deleteVisibleRows();
        });
    if (!continuations.isEmpty()) {
      addContinuation(drop);
    }
  }

  private void addTombstone(KeyedRow row, RowWriter writer) {
    if (byteCount >= MAX_PART_BYTES) {
      addContinuation(drop.withAction(SchemaChange.Action.BEGIN_DROP));
    }
    RowState tombstone = new RowState(Base.forDelete(row.state().getHighestVersion()), Map.of());
    Set<Integer> overwritten = PendingRow.listOverwritten(row.state(), row.state().listColumns());
    writer.writeMetadata(row.key(), null, tombstone);
    rows.add(new RowUpdate(tableId, row.key(), tombstone, overwritten));
    byteCount += ROW_OVERHEAD_BYTES + row.key().size() + (long) Integer.BYTES * overwritten.size();
  }

  private void addContinuation(SchemaChange change) {
    PayloadEncoder encoder = new PayloadEncoder(drop.version().author());
    rows.forEach(encoder::addRow);
    continuations.add(encoder.finishPayload(null, List.of(change)));
    rows.clear();
    byteCount = 0;
  }
}
