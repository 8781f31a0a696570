package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.schema.InsertPlan;
import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Placeholders;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs an {@link InsertPlan} with a source, whose rows wait in a temporary table. */
record UpsertLoop(
    SqlConnection connection,
    BiFunction<String, List<? extends @Nullable Object>, StatementResult> runStatement) {
  /** After an exception, roll back. */
  StatementResult runRows(
      InsertPlan.Source source,
      List<String> rowStatements,
      List<? extends @Nullable Object> parameters) {
    long startMillis = connection.getMonotonicMillis();
    Placeholders.checkCount(source.totalParameterCount(), parameters.size());
    String buffer = InsertPlan.getBufferName(source.columnCount());
    connection.execute(
        "CREATE TABLE IF NOT EXISTS "
            + buffer
            + " ("
            + String.join(", ", InsertSource.listColumnNames(source.columnCount()))
            + ")");
    long rowCount =
        runStatement
            .apply(source.toInsertSql(buffer), parameters.subList(0, source.parameterCount()))
            .changedRowCount();
    List<String> statements =
        rowCount > 1
            ? CachedSubqueries.rewriteStatements(
                connection, rowStatements, /* isInTrigger= */ false)
            : rowStatements;
    List<List<Integer>> parameterNumbers = new ArrayList<>();
    statements.forEach(sql -> parameterNumbers.add(Placeholders.listNumbers(sql)));
    connection.retainStatements(statements);
    List<String> columns = List.of();
    List<@Nullable Object[]> rows = new ArrayList<>();
    long changedRowCount = 0;
    // Without rows, one execution still validates the statements and names the result's columns.
    for (long rowNumber = 1; rowNumber <= Math.max(1, rowCount); rowNumber++) {
      Limits.checkLimit(
          "Running time of the statement in milliseconds",
          connection.getMonotonicMillis() - startMillis,
          Limits.MAX_STATEMENT_MILLIS);
      for (int index = 0; index < statements.size(); index++) {
        List<@Nullable Object> values = new ArrayList<>();
        for (int number : parameterNumbers.get(index)) {
          values.add(number == 0 ? (Object) rowNumber : parameters.get(number - 1));
        }
        StatementResult result = runStatement.apply(statements.get(index), values);
        columns = result.columns();
        rows.addAll(result.rows());
        changedRowCount += result.changedRowCount();
      }
    }
    connection.execute("DELETE FROM " + buffer);
    return new StatementResult(columns, rows, changedRowCount);
  }
}
