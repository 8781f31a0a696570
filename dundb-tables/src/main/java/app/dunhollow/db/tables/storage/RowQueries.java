package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries with which {@link TableRows} reads one table history. */
final class RowQueries {
  /** The result columns of a visible row. In a scan, its key follows its value columns. */
  static final int ROW_NUMBER_INDEX = 0;

  static final int METADATA_INDEX = 1;
  static final int FIRST_VALUE_INDEX = 2;

  private static final String ROW = "_dundb_row";

  private final SqlConnection connection;
  private final long tableNumber;
  private final BatchedLookup visibleLookup;
  private final BatchedLookup hiddenLookup;
  private @Nullable BatchedLookup rowLookup;
  private @Nullable String valuesSql;

  RowQueries(SqlConnection connection, long tableNumber) {
    this.connection = connection;
    this.tableNumber = tableNumber;
    String key = BatchedLookup.getKeyColumn(0);
    String ofTable = " ON table_number = " + tableNumber;
    visibleLookup =
        new BatchedLookup(
            connection, 1, "state", "_dundb_visible" + ofTable + " AND row_number = " + key);
    hiddenLookup =
        new BatchedLookup(connection, 1, "state", "_dundb_hidden" + ofTable + " AND key = " + key);
  }

  /** Returns a query for any row of {@code table} between two keys, which are its parameters. */
  static String toRangeSql(CatalogTable table) {
    List<String> keyIds = table.getDefinition().keyIds();
    String bound = "(" + Names.joinSql(keyIds, ",", id -> "?") + ")";
    return String.format(
        "SELECT 1 FROM %s WHERE (%s) BETWEEN %s AND %s",
        toSourceSql(table), Names.quoteAll(keyIds), bound, bound);
  }

  /** Returns the lookup of metadata by row number. */
  BatchedLookup getVisibleLookup() {
    return visibleLookup;
  }

  /** Returns the lookup of metadata by encoded key. */
  BatchedLookup getHiddenLookup() {
    return hiddenLookup;
  }

  /** Returns the lookup of whole visible rows by key values. */
  BatchedLookup getRowLookup(CatalogTable table) {
    if (rowLookup == null) {
      List<String> keyIds = table.getDefinition().keyIds();
      String sameKey =
          Names.joinSql(
              keyIds,
              " AND ",
              id -> qualify(id) + " = " + BatchedLookup.getKeyColumn(keyIds.indexOf(id)));
      rowLookup =
          new BatchedLookup(
              connection,
              keyIds.size(),
              toColumnsSql(table),
              toSourceSql(table) + " ON " + sameKey);
    }
    return rowLookup;
  }

  String toScanSql(CatalogTable table) {
    return toSelectSql(table) + " ORDER BY " + toKeySql(table);
  }

  String toScanSql(CatalogTable table, RowRange range) {
    return toSelectSql(table) + range.toClausesSql(toRowNumberSql(table));
  }

  /** Returns the query for a visible row without its metadata, by row number. */
  String toValuesSql(CatalogTable table) {
    if (valuesSql == null) {
      valuesSql =
          "SELECT NULL, NULL"
              + Names.joinSql(table.getValueColumns(), "", column -> ", " + qualify(column.id()))
              + " FROM "
              + toSourceSql(table)
              + " WHERE "
              + toRowNumberSql(table)
              + " = ?";
    }
    return valuesSql;
  }

  static String toRowNumberSql(CatalogTable table) {
    return ROW + "." + table.getRowNumberColumn();
  }

  private String toSelectSql(CatalogTable table) {
    return "SELECT " + toColumnsSql(table) + ", " + toKeySql(table) + " FROM " + toSourceSql(table);
  }

  static String toKeySql(CatalogTable table) {
    return Names.joinSql(table.getDefinition().keyIds(), ", ", RowQueries::qualify);
  }

  private String toColumnsSql(CatalogTable table) {
    String rowNumber = toRowNumberSql(table);
    return rowNumber
        + ", (SELECT state FROM _dundb_visible WHERE table_number = "
        + tableNumber
        + " AND row_number = "
        + rowNumber
        + ")"
        + Names.joinSql(table.getValueColumns(), "", column -> ", " + qualify(column.id()));
  }

  static String toSourceSql(CatalogTable table) {
    return "main." + Names.quote(table.getName()) + " AS " + ROW;
  }

  static String qualify(String columnId) {
    return ROW + "." + Names.quote(columnId);
  }
}
