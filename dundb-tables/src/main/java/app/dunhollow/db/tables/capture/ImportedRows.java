package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rows of an imported table. They are stored like merged rows, without constraints or a limit on a
 * row's size, because an export can contain whatever a merge has produced.
 *
 * @param rows values by column id, with the key, in the types of {@link Values}
 * @param continuesRow whether {@code rows} is one element with more columns of an imported row
 */
public record ImportedRows(
    String tableName, List<Map<String, @Nullable Object>> rows, boolean continuesRow) {
  /** Returns the rows of the SQLite table of {@code table}. */
  static ImportedRows readTable(SqlConnection connection, CatalogTable table) {
    List<String> columnIds = new ArrayList<>(table.getDefinition().keyIds());
    table.getValueColumns().forEach(column -> columnIds.add(column.id()));
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    long byteCount = 0;
    try (RowCursor cursor =
        connection.query(
            "SELECT " + Names.quoteAll(columnIds) + " FROM " + Names.quote(table.getName()))) {
      for (@Nullable Object[] values = cursor.readValues();
          values != null;
          values = cursor.readValues()) {
        Map<String, @Nullable Object> row = new LinkedHashMap<>();
        for (String columnId : columnIds) {
          row.put(columnId, values[row.size()]);
        }
        rows.add(row);
        byteCount += Values.estimateSize(Arrays.asList(values));
        Limits.checkLimit("Row count of the copy", rows.size(), Limits.MAX_COMMIT_ROWS);
        Limits.checkLimit(
            "Value count of the copy",
            (long) rows.size() * values.length,
            Limits.MAX_COMMIT_VALUES);
        Limits.checkLimit("Size of the copy in bytes", byteCount, Limits.MAX_COMMIT_BYTES);
      }
    }
    return new ImportedRows(table.getName(), rows, false);
  }

  List<RowUpdate> toUpdates(TableStore store, VersionSource versions) {
    CatalogTable table = store.getCatalog().getTable(tableName);
    RowState held =
        continuesRow
            ? store.getRows(table.getId()).readState(encodeKey(table, rows.get(0)))
            : RowState.EMPTY;
    Version version = versions.createVersion(held.getHighestVersion());
    List<RowUpdate> updates = new ArrayList<>();
    for (Map<String, @Nullable Object> row : rows) {
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      row.forEach(
          (columnId, value) -> values.put(table.getColumnHistory().getStoredId(columnId), value));
      table.getKeyColumns().forEach(column -> values.remove(table.getStoredId(column)));
      values.values().forEach(Values::checkSize);
      Map<String, Cell> cells = new LinkedHashMap<>();
      if (continuesRow) {
        values.forEach((columnId, value) -> cells.put(columnId, new Cell(version, value)));
      }
      RowState change =
          new RowState(continuesRow ? Base.NONE : Base.forInsert(version, values), cells);
      updates.add(new RowUpdate(table.getId(), encodeKey(table, row), change, Set.of()));
    }
    return updates;
  }

  private static ByteString encodeKey(CatalogTable table, Map<String, @Nullable Object> row) {
    List<Object> keyValues = new ArrayList<>();
    for (Column column : table.getKeyColumns()) {
      Object value = row.get(column.id());
      if (value == null || !column.acceptsKey(value)) {
        throw new ConstraintViolationException(table.describeKeyRule(column));
      }
      keyValues.add(value);
    }
    ByteString key = RowKeys.encodeKey(keyValues);
    Limits.checkLimit("Primary key size in bytes", key.size(), Limits.MAX_KEY_BYTES);
    return key;
  }
}
