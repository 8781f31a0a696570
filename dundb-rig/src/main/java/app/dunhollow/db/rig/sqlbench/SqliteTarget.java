package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.rig.storage.CachingConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.sqlite.SQLiteConfig;

/**
 * The reference: plain sqlite-jdbc with DunDB's durability and cached statements. Threads share one
 * connection behind a lock, so that none of them sleeps in SQLite's busy handler.
 */
class SqliteTarget implements SqlTarget {
  private final CachingConnection connection;

  SqliteTarget(Path file) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.enableFullSync(true);
    List<String> schema = Files.exists(file) ? List.of() : SqlWorkload.SCHEMA;
    connection = new CachingConnection(file, config);
    for (String sql : schema) {
      getStatement(sql).execute();
    }
  }

  @Override
  public synchronized void writeRows(String sql, List<Object[]> parameterRows) {
    try {
      getStatement("BEGIN").execute();
      JdbcTarget.executeBatch(getStatement(sql), parameterRows);
      prepareCommit(parameterRows);
      getStatement("COMMIT").execute();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public synchronized List<Object> queryValues(String sql, Object... parameters) {
    try {
      return JdbcTarget.readValues(getStatement(sql), parameters);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Enlarges the page cache and postpones the checkpoint, as DunDB does for a large merge. */
  void prepareForBulkWrite() throws SQLException {
    getStatement("PRAGMA cache_size = -65536").execute();
    getStatement("PRAGMA wal_autocheckpoint = 0").executeQuery().close();
  }

  /** Called last in each transaction. */
  void prepareCommit(List<Object[]> parameterRows) throws SQLException {}

  final PreparedStatement getStatement(String sql) throws SQLException {
    return connection.getStatement(sql);
  }
}
