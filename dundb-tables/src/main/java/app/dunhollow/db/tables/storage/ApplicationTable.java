package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes the visible values of merged rows to the SQLite table that the application queries. */
final class ApplicationTable {
  private static final int MAX_CACHED_UPDATES = 64;

  private final SqlConnection connection;
  private final CatalogTable table;
  private final List<Column> columns;
  private final String name;
  private final String rowCondition;
  private final String deleteSql;
  private final BatchedInsert inserts;
  private final BatchedInsert insertsIfAbsent;
  private final ShownValues shownValues;
  private final Map<BitSet, String> updateSqlByColumns = new HashMap<>();

  /** Zero until it has been read from the table. */
  private long nextRowNumber;

  ApplicationTable(SqlConnection connection, CatalogTable table) {
    this.connection = connection;
    this.table = table;
    shownValues = new ShownValues(connection, table);
    columns = table.getValueColumns();
    name = "main." + Names.quote(table.getName());
    rowCondition = " WHERE " + table.getRowNumberColumn() + " = ?";
    deleteSql = "DELETE FROM " + name + rowCondition;
    List<String> names = new ArrayList<>();
    columns.forEach(column -> names.add(Names.quote(column.id())));
    table.getKeyColumns().forEach(column -> names.add(Names.quote(column.id())));
    if (table.hasLocalRowid()) {
      names.add(table.getRowNumberColumn());
    }
    String target = name + " (" + String.join(", ", names) + ")";
    inserts = new BatchedInsert(connection, target, names.size(), "");
    insertsIfAbsent =
        new BatchedInsert(connection, target, names.size(), " ON CONFLICT DO NOTHING");
  }

  boolean acceptsKey(List<Object> keyValues) {
    return table.acceptsKey(keyValues);
  }

  Long assignRowNumber(KeyedRow row) {
    if (!table.hasLocalRowid()) {
      return (Long) row.keyValues().get(0);
    }
    if (nextRowNumber == 0) {
      nextRowNumber = readLastRowid() + 1;
    }
    return nextRowNumber++;
  }

  void insertRow(KeyedRow row, Long rowNumber) {
    inserts.addRow(listValues(row, rowNumber));
  }

  /**
   * Appends {@code rows} and returns the row number of the first, or changes nothing and returns
   * null if the table has one of their keys or no rowid.
   */
  @Nullable Long tryAppendRows(List<KeyedRow> rows) {
    if (!table.hasLocalRowid()) {
      return null;
    }
    long firstRowNumber = readLastRowid() + 1;
    insertsIfAbsent.discardRows();
    for (int index = 0; index < rows.size(); index++) {
      insertsIfAbsent.addRow(listValues(rows.get(index), firstRowNumber + index));
    }
    insertsIfAbsent.flushRows();
    String appendedRows = " FROM " + name + " WHERE _rowid_ >= ?";
    if (Long.valueOf(rows.size())
        .equals(connection.queryValue("SELECT count(*)" + appendedRows, firstRowNumber))) {
      return firstRowNumber;
    }
    connection.execute("DELETE" + appendedRows, firstRowNumber);
    return null;
  }

  private @Nullable Object[] listValues(KeyedRow row, Long rowNumber) {
    List<Object> key = row.keyValues();
    @Nullable Object[] values =
        new Object[columns.size() + key.size() + (table.hasLocalRowid() ? 1 : 0)];
    for (int index = 0; index < columns.size(); index++) {
      values[index] = shownValues.getValue(row.state(), index);
    }
    for (int index = 0; index < key.size(); index++) {
      values[columns.size() + index] = key.get(index);
    }
    values[values.length - 1] = rowNumber;
    return values;
  }

  /** Assigns only the columns that differ, so that SQLite leaves the other indexes alone. */
  void updateRow(Long rowNumber, RowState before, RowState after) {
    BitSet changedColumns = new BitSet();
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Object value = shownValues.getValue(after, index);
      if (!Objects.equals(value, shownValues.getValue(before, index))) {
        changedColumns.set(index);
        parameters.add(value);
      }
    }
    if (updateSqlByColumns.size() > MAX_CACHED_UPDATES) {
      updateSqlByColumns.clear();
    }
    if (!parameters.isEmpty()) {
      parameters.add(rowNumber);
      connection.execute(
          updateSqlByColumns.computeIfAbsent(changedColumns, this::createUpdateSql),
          parameters.toArray());
    }
  }

  void deleteRow(Long rowNumber) {
    connection.execute(deleteSql, rowNumber);
  }

  void deleteAllRows() {
    connection.execute("DELETE FROM " + name);
  }

  void flushRows() {
    inserts.flushRows();
  }

  /** Forgets the buffered rows and the next row number, which a local write may have taken. */
  void resetBuffer() {
    inserts.discardRows();
    nextRowNumber = 0;
  }

  private long readLastRowid() {
    return connection.queryValue("SELECT max(_rowid_) FROM " + name) instanceof Long rowid
        ? rowid
        : 0;
  }

  private String createUpdateSql(BitSet changedColumns) {
    List<String> assignments = new ArrayList<>();
    changedColumns.stream()
        .forEach(index -> assignments.add(Names.quote(columns.get(index).id()) + " = ?"));
    return "UPDATE OR FAIL " + name + " SET " + String.join(", ", assignments) + rowCondition;
  }
}
