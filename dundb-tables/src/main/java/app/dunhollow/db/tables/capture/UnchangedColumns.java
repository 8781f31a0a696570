package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.sql.Names;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.sqlite.Function;

/**
 * The columns that the running UPDATE names, but leaves unchanged in the present row. Their
 * constraints do not apply, so that an ORM can save a row with a merged value that violates one.
 *
 * <p>As a SQL function, it adds the column id that it gets, and without an argument removes all.
 */
final class UnchangedColumns extends Function {
  static final String FUNCTION = Names.INTERNAL_PREFIX + "unchanged";

  private final TriggerStack stack;

  UnchangedColumns(TriggerStack stack) {
    this.stack = stack;
  }

  /** Returns the body of the BEFORE UPDATE trigger that reports the constrained {@code columns}. */
  static String toTriggerSql(CatalogTable table, List<Column> columns) {
    StringBuilder sql = new StringBuilder("SELECT " + FUNCTION + "();");
    for (Column column : columns) {
      sql.append(
          String.format(
              "SELECT %s(%s) WHERE %s%s;",
              FUNCTION,
              Names.quoteText(column.id()),
              !table.isChecked(column) && !column.isGenerated()
                  ? "NEW." + Names.quote(column.id()) + " ISNULL"
                  : "1",
              Names.joinSql(
                  listInputs(table, column), "", input -> " AND NOT " + toChangedSql(input))));
    }
    return sql.toString();
  }

  /** Returns the ordinary columns that determine {@code column}. */
  private static List<Column> listInputs(CatalogTable table, Column column) {
    if (!column.isGenerated()) {
      return List.of(column);
    }
    Set<String> inputIds = GeneratedColumn.addInputs(table.getDefinition(), List.of(column.id()));
    List<Column> inputs = table.getDefinition().listOrdinaryColumns();
    inputs.removeIf(input -> !inputIds.contains(input.id()));
    return inputs;
  }

  /**
   * Returns the condition under which an update changes the type or the bytes of {@code column}.
   */
  static String toChangedSql(Column column) {
    // SQL finds 1 equal to 1.0, and 0.0 equal to -0.0, whose sign only atan2 reveals.
    return String.format(
        "(NEW.%1$s IS NOT OLD.%1$s COLLATE BINARY OR typeof(NEW.%1$s) <> typeof(OLD.%1$s)"
            + " OR CASE NEW.%1$s WHEN 0 THEN atan2(NEW.%1$s, -1) <> atan2(OLD.%1$s, -1) ELSE 0 END)",
        Names.quote(column.id()));
  }

  @Override
  protected void xFunc() throws SQLException {
    Set<String> columnIds = stack.getFrame().getUnchangedColumnIds();
    if (args() == 0) {
      columnIds.clear();
    } else {
      columnIds.add(value_text(0));
    }
  }
}
