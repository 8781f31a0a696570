package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the values that the application's table holds for a row state. */
final class ShownValues {
  private final SqlConnection connection;
  private final CatalogTable table;
  private final Map<String, @Nullable Object> defaults = new HashMap<>();

  ShownValues(SqlConnection connection, CatalogTable table) {
    this.connection = connection;
    this.table = table;
  }

  /** Returns null for an empty {@code sql}. */
  static @Nullable Object evaluateConstant(SqlConnection connection, String sql) {
    return sql.isEmpty() ? null : connection.queryValue("SELECT " + sql);
  }

  /** {@code columnIndex} is an index into the value columns. */
  @Nullable Object getValue(RowState state, int columnIndex) {
    String storedId = table.getStoredColumns().get(columnIndex).id();
    Cell cell =
        (table.getAliases().hasAlias(storedId) ? table.getAliases().mergeValues(state) : state)
            .findVisibleCell(storedId);
    return Increments.addSum(
        state,
        storedId,
        cell != null ? cell.value() : getDefault(table.getValueColumns().get(columnIndex)));
  }

  /** Returns whether an INSERT that omits {@code column} always stores {@code value}. */
  boolean isInsertDefault(Column column, @Nullable Object value) {
    String sql = column.defaultSql();
    if (sql.isEmpty() || !column.constantDefault()) {
      return sql.isEmpty() && value == null;
    }
    // The CAST gives the comparison the affinity of the column.
    return connection.queryValue(
            String.format(
                "SELECT 1 WHERE ?1 IS (SELECT %1$s) OR (CAST(?1 AS %2$s) = ?1 AND CAST(?1 AS %2$s) = %1$s)",
                sql, column.affinity()),
            value)
        != null;
  }

  private @Nullable Object getDefault(Column column) {
    if (!defaults.containsKey(column.id())) {
      defaults.put(column.id(), evaluateConstant(connection, table.getAbsentValueSql(column)));
    }
    return defaults.get(column.id());
  }
}
