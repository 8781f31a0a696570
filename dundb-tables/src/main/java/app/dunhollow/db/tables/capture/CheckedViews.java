package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.guard.SearchPatterns;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Limits the computed patterns of all views during one write. A permanent check would cost every
 * query a callback per row.
 */
final class CheckedViews {
  private CheckedViews() {}

  /** Runs {@code action} in a savepoint, whose rollback also restores the views. */
  static <T> T runAtomically(TableStore store, Supplier<T> action) {
    SqlConnection connection = store.getConnection();
    return store.runAtomically(
        () -> {
          List<Definition.View> replacedViews = new ArrayList<>(0);
          for (Definition definition : store.getCatalog().getIndexesAndViews()) {
            if (definition instanceof Definition.View view && tryAddSizeChecks(connection, view)) {
              replacedViews.add(view);
            }
          }
          T result = action.get();
          replacedViews.forEach(view -> replaceView(connection, view));
          return result;
        });
  }

  /** Returns false if {@code view} has no computed pattern, or is not in the file. */
  private static boolean tryAddSizeChecks(SqlConnection connection, Definition.View view) {
    String body = SearchPatterns.addSizeChecks(view.body());
    if (body.equals(view.body()) || !connection.hasObject(view)) {
      return false;
    }
    // SQLite names a column without an alias after its text.
    if (!body.startsWith("(")
        && connection.canCompile("SELECT * FROM " + Names.quote(view.name()))) {
      List<String> columns = new ArrayList<>();
      connection
          .queryRows("SELECT name FROM pragma_table_info(?)", view.name())
          .forEach(row -> columns.add((String) row.get(0)));
      body = "(" + Names.quoteAll(columns) + ") " + body;
    }
    replaceView(connection, new Definition.View(view.name(), body));
    return true;
  }

  private static void replaceView(SqlConnection connection, Definition.View view) {
    connection.execute("DROP VIEW " + Names.quote(view.name()));
    connection.execute(view.toStorageSql());
  }
}
