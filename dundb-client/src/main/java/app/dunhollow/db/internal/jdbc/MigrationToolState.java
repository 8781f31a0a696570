package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.internal.engine.EngineTransaction;
import app.dunhollow.db.tables.schema.Catalog;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connection's writes use the group's names or the declared ones. Flyway and
 * Liquibase run only the migrations that the group has not recorded, so they need the group's, also
 * in the metadata from which Liquibase derives its statements.
 */
final class MigrationToolState {
  private static final Pattern HISTORY_TABLE =
      Pattern.compile("flyway_schema_history|databasechangelog", Pattern.CASE_INSENSITIVE);

  private boolean hasUsedHistoryTable;
  private boolean hasListedDeclaredColumns;

  void recordStatement(String sql) {
    hasUsedHistoryTable = hasUsedHistoryTable || HISTORY_TABLE.matcher(sql).find();
  }

  void recordColumnListing(Catalog catalog) {
    hasListedDeclaredColumns |= !catalog.getOutdatedDeclarations().getObjectNames().isEmpty();
  }

  /**
   * Returns the COLUMN_DEF of {@code defaultSql}. Liquibase copies a default verbatim only if it is
   * in parentheses, which it removes. Without the spaces it would remove two pairs and quote the
   * rest.
   */
  @Nullable String formatDefault(@Nullable String defaultSql) {
    return hasUsedHistoryTable && defaultSql != null ? "( " + defaultSql + " )" : defaultSql;
  }

  /**
   * Returns an index's FILTER_CONDITION, with which Liquibase would replace each of its columns.
   */
  @Nullable String formatIndexCondition(@Nullable String conditionSql) {
    return hasUsedHistoryTable ? null : conditionSql;
  }

  /** Call before each write. */
  void prepareTransaction(EngineTransaction transaction) {
    if (hasUsedHistoryTable) {
      transaction.useGroupNames();
    }
    if (hasListedDeclaredColumns) {
      transaction.keepDeclaredNames();
    }
  }
}
