package app.dunhollow.db.internal.transfer;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.List;

/** The statements with which import and export copy a table. */
final class TableCopies {
  private TableCopies() {}

  static RowCursor openRows(SqlConnection source, CatalogTable table) {
    String hiddenKey = table.getDefinition().hasHiddenKey() ? ", _rowid_ AS _rowid_" : "";
    String columnsSql =
        Names.joinSql(
            table.getDefinition().listOrdinaryColumns(),
            ", ",
            column -> Names.quote(column.name()));
    return source.query(
        "SELECT " + columnsSql + hiddenKey + " FROM " + Names.quote(table.getName()));
  }

  static String createInsertSql(String table, RowCursor rows) {
    List<String> columns = rows.readColumnNames();
    return String.format(
        "INSERT INTO %s (%s) VALUES (%s)",
        Names.quote(table), Names.quoteAll(columns), Names.joinSql(columns, ", ", column -> "?"));
  }
}
