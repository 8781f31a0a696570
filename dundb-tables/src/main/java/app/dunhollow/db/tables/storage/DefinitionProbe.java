package app.dunhollow.db.tables.storage;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.TableConstraint;
import app.dunhollow.db.tables.sql.Names;

/** Compiles the parts of a table's definition, without creating anything. */
final class DefinitionProbe {

  private DefinitionProbe() {}

  /** Throws {@link InvalidSqlException} unless SQLite accepts the table of {@code change}. */
  static void checkChange(SqlConnection connection, SchemaChange change) {
    if (change.definition() instanceof Definition.Table table) {
      for (TableConstraint check : table.listConstraints(TableConstraint.Kind.CHECK)) {
        SqlGuard.checkNesting(check.columnIds().get(0), check.body());
        connection.checkCompiles(
            "CREATE TABLE _dundb_probe ("
                + Names.quoteAll(check.columnIds())
                + ", "
                + check.toStorageSql()
                + ")");
      }
      // A column must be valid by itself, because a merge can combine it with any others.
      for (Column column : table.columns()) {
        if (!column.isKnownToCompile()) {
          SqlGuard.checkNesting(column.name(), column.toSql());
          String inputsSql = "";
          if (column.generator() != null) {
            SqlGuard.checkIsolatedExpression(column.generator().sql());
            inputsSql =
                ", _dundb_ordinary"
                    + Names.joinSql(
                        column.generator().inputIds(), "", id -> ", " + Names.quote(id));
          }
          connection.checkCompiles(
              "CREATE TABLE _dundb_probe (" + column.toStorageSql(false) + inputsSql + ")");
          if (column.constantDefault() && !column.defaultSql().isEmpty()) {
            connection.checkCompiles("SELECT " + column.defaultSql());
          }
        }
      }
    }
  }
}
