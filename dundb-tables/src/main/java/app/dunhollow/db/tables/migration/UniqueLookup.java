package app.dunhollow.db.tables.migration;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells whether a table already has a UNIQUE value of a row that a migration has derived. */
final class UniqueLookup {

  private final TableStore store;
  private final CatalogTable table;
  private final String sql;

  private UniqueLookup(TableStore store, CatalogTable table, List<UniqueKey> keys) {
    this.store = store;
    this.table = table;
    List<String> results = new ArrayList<>();
    table.getKeyColumns().forEach(column -> addResult(column, results));
    table.getValueColumns().forEach(column -> addResult(column, results));
    String rowSql =
        "(SELECT *"
            + Names.joinSql(table.getGeneratedColumns(), "", column -> ", " + column.toResultSql())
            + " FROM (SELECT "
            + String.join(", ", results)
            + "))";
    sql =
        "SELECT 1 WHERE "
            + Names.joinSql(
                keys,
                " OR ",
                key -> "EXISTS (SELECT 1" + key.terms().toMatchSql(table.getName(), rowSql) + ")");
  }

  /** Returns null unless this device shows the table {@code tableId} with a unique key. */
  static @Nullable UniqueLookup create(TableStore store, ByteString tableId) {
    CatalogTable table = store.getCatalog().findTableById(tableId);
    if (table == null || table.isDropped()) {
      return null;
    }
    List<UniqueKey> keys = UniqueKey.listKeys(store.getCatalog(), table);
    keys.removeIf(key -> !store.getConnection().canEvaluateKey(key));
    return keys.isEmpty() ? null : new UniqueLookup(store, table, keys);
  }

  boolean hasConflict(ByteString key, RowState row) {
    List<@Nullable Object> values = new ArrayList<>(RowKeys.decodeKey(key));
    for (Column column : table.getStoredColumns()) {
      Cell cell = row.findVisibleCell(column.id());
      values.add(cell == null ? store.getRows(table.getId()).getAbsentValue(column) : cell.value());
    }
    return store.getConnection().queryValue(sql, values.toArray()) != null;
  }

  private static void addResult(Column column, List<String> results) {
    results.add(column.toResultSql("?" + (results.size() + 1)));
  }
}
