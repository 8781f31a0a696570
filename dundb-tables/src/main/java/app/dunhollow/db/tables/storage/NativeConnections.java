package app.dunhollow.db.tables.storage;

import app.dunhollow.db.tables.Limits;
import java.sql.SQLException;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteConnection;
import org.sqlite.SQLiteLimits;
import org.sqlite.SQLiteOpenMode;

/** Opens the driver's connections, with the settings and limits of a group's file. */
final class NativeConnections {
  static final int BUSY_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_IDLE_WAL_BYTES = 16 * 1024 * 1024;

  private NativeConnections() {}

  static SQLiteConnection openConnection(String uri, boolean readOnly, int cacheKib)
      throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    // This setting reads the schema, and so opens the WAL.
    config.setCacheSize(-cacheKib);
    config.setReadOnly(readOnly);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    config.setGetGeneratedKeys(false);
    config.setPragma(SQLiteConfig.Pragma.LIMIT_COLUMN, Integer.toString(Limits.MAX_SQLITE_COLUMNS));
    config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
    if (!readOnly) {
      config.setJournalMode(SQLiteConfig.JournalMode.WAL);
      config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
      config.enableFullSync(true);
      // A replaced secret or row must not stay readable in free space.
      config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true");

      config.setJournalSizeLimit(MAX_IDLE_WAL_BYTES);
      config.enableRecursiveTriggers(true);
      config.setLegacyAlterTable(true);
    }
    TemporaryDirectory.configureOnce();
    SQLiteConnection connection;
    FileReplacement.getOpeningLock().lock();
    try {
      connection = (SQLiteConnection) config.createConnection("jdbc:sqlite:" + uri);
    } finally {
      FileReplacement.getOpeningLock().unlock();
    }
    connection.setLimit(SQLiteLimits.SQLITE_LIMIT_ATTACHED, 0);
    // The driver lowers this to 1 MB. The tokenizer enforces the documented limit instead.
    connection.setLimit(SQLiteLimits.SQLITE_LIMIT_SQL_LENGTH, Integer.MAX_VALUE);
    return connection;
  }
}
