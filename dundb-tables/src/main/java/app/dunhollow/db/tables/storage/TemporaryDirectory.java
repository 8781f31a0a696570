package app.dunhollow.db.tables.storage;

import java.nio.file.Files;
import java.nio.file.Paths;
import java.sql.SQLException;
import org.sqlite.SQLiteConfig;

/**
 * Points SQLite's temporary files at {@code java.io.tmpdir}, because its default directories may
 * not be writable for an app. A savepoint's journal must be able to spill to a file: in memory,
 * each statement would walk all of it.
 */
final class TemporaryDirectory {
  private static boolean configured;

  private TemporaryDirectory() {}

  /** The setting is global, and must not change while another thread uses a connection. */
  static synchronized void configureOnce() throws SQLException {
    String directory = System.getProperty("java.io.tmpdir");
    if (!configured && Files.isWritable(Paths.get(directory))) {
      SQLiteConfig config = new SQLiteConfig();
      config.setTempStoreDirectory(directory.replace("'", "''"));
      config.createConnection("jdbc:sqlite::memory:").close();
    }
    configured = true;
  }
}
