package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.SchemaStatement;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.SqlErrors;
import app.dunhollow.db.tables.storage.TableStore;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets SQLite rename a column in one view or trigger at a time, in an empty database. Its result
 * corrects that of the catalog, which must resolve names without SQLite.
 */
final class ColumnRenameProbe implements AutoCloseable {

  private final TableStore store;
  private final String tableName;
  private final SqlConnection probe;

  ColumnRenameProbe(TableStore store, String tableName, Environment environment) {
    this.store = store;
    this.tableName = tableName;
    probe = SqlConnection.openTemporary(environment);
  }

  /** Returns null if {@code dependent} is invalid in the present schema, or after the rename. */
  @Nullable Definition renameColumn(Definition dependent, String name, String newName) {
    Set<String> objectNames = StatementNames.listNames(dependent.toSql());
    objectNames.add(Names.normalize(tableName));
    objectNames.remove(Names.normalize(dependent.name()));
    try {
      // Otherwise SQLite does not verify its result.
      probe.execute("PRAGMA legacy_alter_table = OFF");
      objectNames.forEach(this::createStub);
      probe.execute(dependent.toSql());
      probe.execute(
          String.format(
              "ALTER TABLE %s RENAME %s TO %s",
              Names.quote(tableName), Names.quote(name), Names.quote(newName)));
      return SchemaStatement.parseDefinition(
          (String)
              requireNonNull(
                  probe.queryValue(
                      "SELECT sql FROM sqlite_master WHERE type IN ('view', 'trigger')")));
    } catch (DunDbException e) {
      if (e.getCause() instanceof SQLException cause
          && SqlErrors.translate(cause) instanceof InvalidSqlException) {
        return null;
      }
      throw e;
    } finally {
      probe.rollback();
    }
  }

  /** Compares two definitions without their quotes, and without the alias {@code columnId}. */
  static boolean areEquivalent(Definition left, Definition right, String columnId) {
    return listTokens(left, columnId).equals(listTokens(right, columnId));
  }

  @Override
  public void close() {
    probe.close();
  }

  /** Creates a table with the columns of the table, view or search index {@code name}, if any. */
  private void createStub(String name) {
    Definition definition = store.getCatalog().findDefinition(name);
    if (definition instanceof Definition.SearchIndex) {
      probe.execute(definition.toStorageSql());
    } else if (definition != null
        && store.getConnection().canCompile("SELECT * FROM " + Names.quote(name))) {
      List<List<Object>> columns =
          store.getConnection().queryRows("SELECT name FROM pragma_table_xinfo(?)", name);
      probe.execute(
          String.format(
              "CREATE TABLE %s (%s)",
              Names.quote(name),
              Names.joinSql(columns, ", ", column -> Names.quote((String) column.get(0)))));
    }
  }

  private static List<String> listTokens(Definition definition, String columnId) {
    List<String> values = new ArrayList<>();
    for (TokenStream tokens = new TokenStream(definition.toSql()); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (token.matches("AS") && Names.normalize(tokens.peek().value()).equals(columnId)) {
        tokens.next();
      } else {
        values.add(Names.normalize(token.value()));
      }
    }
    return values;
  }
}
