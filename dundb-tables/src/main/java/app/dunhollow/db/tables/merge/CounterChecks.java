package app.dunhollow.db.tables.merge;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.UserExecution;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the rows in which concurrent increments, which all count, have violated a CHECK. */
final class CounterChecks {
  private static final Logger LOG = LoggerFactory.getLogger(CounterChecks.class);

  private CounterChecks() {}

  /**
   * Returns the keys of up to {@code maxCount} rows per CHECK of {@code table} that reads a
   * counter.
   */
  static Set<List<Object>> listKeys(
      SqlConnection connection, Catalog catalog, CatalogTable table, long maxCount) {
    Set<List<Object>> keys = new LinkedHashSet<>();
    for (String check : listChecks(table)) {
      String sql =
          String.format(
              "SELECT %1$s FROM %2$s WHERE NOT %3$s ORDER BY %1$s LIMIT %4$s",
              Names.quoteAll(table.getDefinition().keyIds()),
              Names.quote(table.getName()),
              check,
              maxCount);
      // Another member may have written the CHECK, so it runs with the limits of a query.
      try (RowCursor cursor =
          UserExecution.startStatement(
              connection, ParsedStatement.parse(sql), List.of(), catalog, () -> {})) {
        for (@Nullable Object[] key = cursor.readValues(); key != null; key = cursor.readValues()) {
          keys.add(List.of(key));
        }
      } catch (InvalidSqlException | LimitExceededException e) {
        LOG.warn("Cannot evaluate a CHECK for merged values: table={}", table.getName());
      } finally {
        connection.setLengthLimit(Integer.MAX_VALUE);
      }
    }
    return keys;
  }

  private static List<String> listChecks(CatalogTable table) {
    Set<String> checks = new LinkedHashSet<>();
    for (Column column : table.getValueColumns()) {
      if (column.isCounter()) {
        checks.addAll(column.checks());
        table.getDefinition().listConstraints(TableConstraint.Kind.CHECK).stream()
            .filter(check -> check.columnIds().contains(column.id()))
            .forEach(check -> checks.add(check.body()));
      }
    }
    return new ArrayList<>(checks);
  }
}
