package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.PayloadEncoder;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.RowWriter;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives each row of a table the mark of a local drop; see {@link DropMarks}. The marks of a larger
 * table go into commits of their own, which precede the drop.
 */
final class DropMarker {
  static final int MAX_PART_BYTES = 1024 * 1024;

  /** So few that the drops of all tables fit one commit. */
  private static final int MAX_INLINE_ROWS = Limits.MAX_COMMIT_ROWS / Limits.MAX_SCHEMA_OBJECTS;

  /** About what a row takes beside its key and its mark. It bounds a part's row count too. */
  static final int ROW_OVERHEAD_BYTES = 32;

  private final ByteString tableId;
  private final String columnId;
  private final VersionSource versions;
  private final List<RowUpdate> rows = new ArrayList<>();
  private final List<ByteString> precedingPayloads = new ArrayList<>();
  private Version version;
  private long byteCount;

  DropMarker(ByteString tableId, SchemaChange drop, VersionSource versions) {
    this.tableId = tableId;
    this.versions = versions;
    columnId = DropMarks.toColumnId(drop.computeDropId());
    version = drop.version();
  }

  /** Returns the marks for the drop's own commit. */
  List<RowUpdate> getInlineRows() {
    return rows;
  }

  List<ByteString> getPrecedingPayloads() {
    return precedingPayloads;
  }

  /** Marks and hides all visible rows of {@code table}. */
  void markRows(TableRows table) {
    table.writeRows(
        writer -> {
          table.scanVisibleRows(
              (row, rowNumber) ->
                  markRow(row, table.computeChecksum(row.key(), row.state()), writer));
          writer.deleteVisibleRows();
        });
    if (rows.size() > MAX_INLINE_ROWS) {
      finishPart();
    }
  }

  private void markRow(KeyedRow row, int checksum, RowWriter writer) {
    if (byteCount >= MAX_PART_BYTES) {
      finishPart();
    }
    Version highest = row.state().getHighestVersion();
    if (!version.isAfter(highest)) {
      version = versions.createVersion(highest);
    }
    ByteString mark = DropMarks.createMark(row.state());
    RowState change = new RowState(Base.NONE, Map.of(columnId, new Cell(version, mark)));
    writer.writeMetadata(row.key(), null, row.state().merge(change), checksum);
    rows.add(new RowUpdate(tableId, row.key(), change, Set.of()));
    byteCount += ROW_OVERHEAD_BYTES + row.key().size() + mark.size();
  }

  private void finishPart() {
    PayloadEncoder encoder = new PayloadEncoder(versions.getAuthor());
    rows.forEach(encoder::addRow);
    precedingPayloads.add(encoder.finishPayload(null, List.of()));
    rows.clear();
    byteCount = 0;
  }
}
