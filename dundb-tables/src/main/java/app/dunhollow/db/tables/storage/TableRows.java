package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the row states of one table history. A visible row is a plain row of the
 * application's table; the rest of its state is one record in {@code _dundb_rows}.
 */
public final class TableRows {
  /** The number of keys that one statement of {@link #readMetadata} looks up. */
  public static final int BATCH_SIZE = 64;

  private static final String REPLACE_METADATA = "REPLACE INTO _dundb_rows";
  private static final String SELECT_METADATA =
      "SELECT key, state FROM _dundb_rows WHERE table_number = ? AND key ";
  private static final String SELECT_METADATA_BATCH =
      SELECT_METADATA + "IN (" + String.join(",", Collections.nCopies(BATCH_SIZE, "?")) + ")";

  private final SqlConnection connection;
  private final IdDictionary ids;
  private final RowMetadata metadata;
  private final ByteString tableId;

  /** Null while changes have arrived but the table's definition has not. */
  private final @Nullable CatalogTable table;

  private final List<Column> columns;
  private final Map<String, @Nullable Object> defaults = new HashMap<>();
  private final String selectSql;
  private final String scanSql;
  private final String replaceTargetSql;
  private final String replaceSql;
  private final String deleteSql;

  TableRows(
      SqlConnection connection,
      IdDictionary ids,
      ByteString tableId,
      @Nullable CatalogTable table) {
    this.connection = connection;
    this.ids = ids;
    this.metadata = new RowMetadata(ids);
    this.tableId = tableId;
    this.table = table;
    columns = table == null ? List.of() : table.getValueColumns();
    String name = table == null ? "" : "main." + Names.quote(table.getName());
    List<String> keyIds = table == null ? List.of() : table.getDefinition().keyIds();
    List<String> columnIds = new ArrayList<>();
    columns.forEach(column -> columnIds.add(column.id()));
    columnIds.addAll(keyIds);
    String condition = " WHERE " + Names.joinSql(keyIds, " AND ", id -> Names.quote(id) + " = ?");
    String select = "SELECT " + Names.quoteAll(columnIds) + " FROM " + name;
    selectSql = select + condition;
    scanSql = select + " ORDER BY " + Names.quoteAll(keyIds);
    replaceTargetSql = "REPLACE INTO " + name + " (" + Names.quoteAll(columnIds) + ")";
    replaceSql = replaceTargetSql + " VALUES (" + Names.joinSql(columnIds, ", ", id -> "?") + ")";
    deleteSql = "DELETE FROM " + name + condition;
  }

  public @Nullable CatalogTable getTable() {
    return table;
  }

  /** Returns whether a row has a value for {@code columnId}, which the table does not have yet. */
  boolean hasValueWithoutColumn(String columnId) {
    BinaryWriter encodedId = new BinaryWriter();
    encodedId.writeText(columnId);
    try (RowCursor candidates =
        connection.query(
            "SELECT key FROM _dundb_rows WHERE table_number = ? AND instr(state, ?)",
            ids.findNumber(tableId),
            encodedId.toByteString())) {
      for (@Nullable Object[] row = candidates.readValues();
          row != null;
          row = candidates.readValues()) {
        if (readState((ByteString) requireNonNull(row[0])).findVisibleCell(columnId) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the state of the row with {@code key}, from {@link RowKeys#encodeKey}. */
  public RowState readState(ByteString key) {
    return readState(key, readMetadata(List.of(key)).get(key));
  }

  /** Completes {@code stored}, a record from {@link #readMetadata}, with its SQLite row. */
  public RowState readState(ByteString key, @Nullable ByteString stored) {
    return decodeState(
        stored,
        () ->
            Arrays.asList(
                requireNonNull(connection.queryRow(selectSql, RowKeys.decodeKey(key).toArray()))));
  }

  /** Completes {@code stored} with the value columns from {@code readRow}. */
  public RowState decodeState(
      @Nullable ByteString stored, Supplier<List<@Nullable Object>> readRow) {
    return stored == null ? RowState.EMPTY : metadata.decodeState(stored, columns, readRow);
  }

  /** Returns the encoded metadata of those {@code keys} that have any. */
  public Map<ByteString, ByteString> readMetadata(List<ByteString> keys) {
    Map<ByteString, ByteString> records = new HashMap<>();
    for (int start = 0, count; start < keys.size(); start += count) {
      count = keys.size() - start < BATCH_SIZE ? 1 : BATCH_SIZE;
      List<Object> parameters = new ArrayList<>(count + 1);
      parameters.add(ids.findNumber(tableId));
      parameters.addAll(keys.subList(start, start + count));
      connection
          .queryRows(
              count == 1 ? SELECT_METADATA + "= ?" : SELECT_METADATA_BATCH, parameters.toArray())
          .forEach(row -> records.put((ByteString) row.get(0), (ByteString) row.get(1)));
    }
    return records;
  }

  /** Visits every state, tombstones too, in key order. */
  public void scanStates(BiConsumer<ByteString, RowState> visitor) {
    // In pages, because an open cursor would visit a state again after the visitor rewrote it.
    String pageSql =
        "SELECT key, state FROM _dundb_rows WHERE table_number = ? AND key > ? ORDER BY key LIMIT 256";
    try (RowCursor rows = connection.query(table == null ? "SELECT 1" : scanSql)) {
      ByteString key = ByteString.EMPTY;
      List<List<Object>> page;
      do {
        page = connection.queryRows(pageSql, ids.findNumber(tableId), key);
        for (List<Object> stored : page) {
          key = (ByteString) stored.get(0);
          visitor.accept(
              key,
              metadata.decodeState(
                  (ByteString) stored.get(1),
                  columns,
                  () -> Arrays.asList(requireNonNull(rows.readValues()))));
        }
      } while (!page.isEmpty());
    }
  }

  /** Stores {@code state} and its visible row; {@code wasVisible} describes the previous state. */
  public void writeState(ByteString key, RowState state, boolean wasVisible) {
    List<Object> keyValues = RowKeys.decodeKey(key);
    boolean storable = table != null && table.acceptsKey(keyValues);
    if (storable && state.isVisible()) {
      connection.execute(replaceSql, listVisibleValues(keyValues, state).toArray());
    } else if (storable && wasVisible) {
      connection.execute(deleteSql, keyValues.toArray());
    }
    connection.execute(
        REPLACE_METADATA + " VALUES (?, ?, ?)",
        toMetadataRow(key, state, storable && state.isVisible()).toArray());
  }

  /** Stores the metadata of local changes, whose SQLite rows are already up to date. */
  public void writeMetadata(Map<ByteString, RowState> statesByKey) {
    List<List<@Nullable Object>> metadataRows = new ArrayList<>(statesByKey.size());
    statesByKey.forEach(
        (key, state) -> metadataRows.add(toMetadataRow(key, state, state.isVisible())));
    connection.insertRows(REPLACE_METADATA, metadataRows);
  }

  private List<@Nullable Object> toMetadataRow(ByteString key, RowState state, boolean hasRow) {
    return Arrays.asList(
        ids.assignNumber(tableId), key, metadata.encodeState(state, hasRow ? columns : List.of()));
  }

  /** Stores {@code rows}, which are in key order, unless a state exists in their key range. */
  public boolean tryInsertStates(List<KeyedRow> rows) {
    long tableNumber = ids.assignNumber(tableId);
    if (connection.queryValue(
            "SELECT 1 FROM _dundb_rows WHERE table_number = ? AND key BETWEEN ? AND ? LIMIT 1",
            tableNumber,
            rows.get(0).key(),
            rows.get(rows.size() - 1).key())
        != null) {
      return false;
    }
    insertStates(rows);
    return true;
  }

  /** Stores {@code rows}, none of which has a state yet. */
  public void insertStates(List<KeyedRow> rows) {
    List<List<@Nullable Object>> visibleRows = new ArrayList<>(rows.size());
    List<List<@Nullable Object>> metadataRows = new ArrayList<>(rows.size());
    for (KeyedRow row : rows) {
      boolean hasRow =
          table != null && row.state().isVisible() && table.acceptsKey(row.keyValues());
      if (hasRow) {
        visibleRows.add(listVisibleValues(row.keyValues(), row.state()));
      }
      metadataRows.add(toMetadataRow(row.key(), row.state(), hasRow));
    }
    connection.insertRows(replaceTargetSql, visibleRows);
    connection.insertRows(REPLACE_METADATA, metadataRows);
  }

  private List<@Nullable Object> listVisibleValues(List<Object> keyValues, RowState state) {
    List<@Nullable Object> row = new ArrayList<>(columns.size() + keyValues.size());
    for (Column column : columns) {
      Cell cell = state.findVisibleCell(column.id());
      row.add(cell == null ? getDefault(column) : cell.value());
    }
    row.addAll(keyValues);
    return row;
  }

  /** Returns what {@code column} shows in a row whose author did not know it. */
  @Nullable Object getDefault(Column column) {
    if (column.defaultSql().isEmpty() || !column.constantDefault()) {
      return null;
    }
    if (!defaults.containsKey(column.id())) {

      defaults.put(column.id(), connection.queryValue("SELECT " + column.defaultSql()));
    }
    return defaults.get(column.id());
  }
}
