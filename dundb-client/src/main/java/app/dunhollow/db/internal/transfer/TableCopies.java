package app.dunhollow.db.internal.transfer;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.List;

/** The statements with which import and export copy a table. */
final class TableCopies {
  private TableCopies() {}

  static RowCursor openRows(SqlConnection source, String table) {
    return source.query("SELECT * FROM " + Names.quote(table));
  }

  static String createInsertSql(String table, RowCursor rows) {
    List<String> columns = rows.readColumnNames();
    return String.format(
        "INSERT INTO %s (%s) VALUES (%s)",
        Names.quote(table), Names.quoteAll(columns), Names.joinSql(columns, ", ", column -> "?"));
  }
}
