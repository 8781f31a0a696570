package app.dunhollow.db.internal.engine;

import app.dunhollow.db.tables.GroupDatabase;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.lang.reflect.Field;
import java.util.LinkedHashMap;

/** Injects failures before and after each SQLite statement of a group's writing connection. */
final class StatementFaults {
  private StatementFaults() {}

  /** Calls {@code injectFault} whenever a statement leaves or re-enters the statement cache. */
  static void installHook(GroupDatabase database, Runnable injectFault)
      throws ReflectiveOperationException {
    Field connection = GroupDatabase.class.getDeclaredField("connection");
    Field cache = SqlConnection.class.getDeclaredField("idleStatements");
    connection.setAccessible(true);
    cache.setAccessible(true);
    cache.set(
        connection.get(database),
        new LinkedHashMap<String, Object>() {
          @Override
          public Object remove(Object sql) {
            injectFault.run();
            return super.remove(sql);
          }

          @Override
          public Object putIfAbsent(String sql, Object statement) {
            injectFault.run();
            return super.putIfAbsent(sql, statement);
          }
        });
  }
}
