package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.GuardCache.CheckedStatement;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.UserExecution;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the NOT NULL and CHECK constraints of a statement that ran without them. Each has its
 * own query, so the length limit of a costly CHECK applies only to the values that it reads.
 */
final class DeferredChecks {
  /** Gives each evaluation the limits of a query. */
  private static final ParsedStatement QUERY = ParsedStatement.parse("SELECT 1");

  private static final String CHECK_FAILURE = "CHECK constraint failed: ";

  private final SqlConnection connection;
  private final Catalog catalog;
  private final SqlGuard guard;
  private final long startMillis;
  private final Map<String, Integer> maxValueBytesByCondition = new HashMap<>();

  /** Create it before the statement starts, because both share one time limit. */
  DeferredChecks(SqlConnection connection, Catalog catalog) {
    this.connection = connection;
    this.catalog = catalog;
    guard = new SqlGuard(catalog);
    startMillis = connection.getMonotonicMillis();
  }

  /** Throws if the row of {@code event} violates a constraint of a column that it changed. */
  void checkRow(RowEvent event) {
    CatalogTable table = event.table();
    Set<String> changedIds = getChangedColumnIds(event);
    for (Column column : table.getDefinition().columns()) {
      if (changedIds.contains(column.id())) {
        checkColumn(event, column);
      }
    }
    for (TableConstraint check :
        table.getDefinition().listConstraints(TableConstraint.Kind.CHECK)) {
      if (!Collections.disjoint(changedIds, check.columnIds())) {
        checkCondition(
            event, "0", check.body(), CHECK_FAILURE + String.join(", ", check.columnIds()));
      }
    }
  }

  private static Set<String> getChangedColumnIds(RowEvent event) {
    boolean isInsert = event.operation() == ChangeRecorder.INSERTED;
    Set<String> columnIds =
        new HashSet<>(isInsert ? event.table().getDefinition().keyIds() : List.of());
    List<Column> columns = event.table().getValueColumns();
    for (int index = 0; index < columns.size(); index++) {
      if (isInsert || event.hasChanged(index)) {
        columnIds.add(columns.get(index).id());
      }
    }
    Definition.Table table = event.table().getDefinition();
    for (Column column : table.columns()) {
      if (column.isGenerated()
          && !Collections.disjoint(
              columnIds, GeneratedColumn.addInputs(table, List.of(column.id())))) {
        columnIds.add(column.id());
      }
    }
    return columnIds;
  }

  private void checkColumn(RowEvent event, Column column) {
    String isExempt = "0" + column.toDefaultExemptionSql(event.table().acceptsDefault(column));
    if (column.notNull()) {
      String condition = Names.quote(column.name()) + " NOTNULL";
      checkCondition(event, isExempt, condition, Column.NOT_NULL_FAILURE + column.name());
    }
    for (String check : column.checks()) {
      checkCondition(event, isExempt, check, CHECK_FAILURE + column.name());
    }
  }

  private void checkCondition(RowEvent event, String isExempt, String condition, String message) {
    Limits.checkLimit(
        "Running time of the statement in milliseconds",
        connection.getMonotonicMillis() - startMillis,
        Limits.MAX_STATEMENT_MILLIS);
    String sql =
        String.format(
            "SELECT CASE WHEN %s THEN 0 ELSE NOT (%s) END FROM %s WHERE %s = ?",
            isExempt,
            condition,
            Names.quote(event.table().getName()),
            event.table().getRowNumberColumn());
    CheckedStatement checked =
        new CheckedStatement(
            sql, maxValueBytesByCondition.computeIfAbsent(condition, guard::checkExpression));
    try (RowCursor cursor =
        UserExecution.startCheckedStatement(
            connection, QUERY, checked, List.of(event.rowNumber()), catalog, () -> {})) {
      @Nullable Object[] row = cursor.readRow();
      if (row != null && Long.valueOf(1).equals(row[0])) {
        throw new ConstraintViolationException(message);
      }
    } finally {
      connection.setLengthLimit(Integer.MAX_VALUE);
    }
  }
}
