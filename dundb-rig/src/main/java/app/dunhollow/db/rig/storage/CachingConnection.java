package app.dunhollow.db.rig.storage;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.sqlite.SQLiteConfig;

/** A SQLite connection with durable commits that prepares each statement once. Not thread-safe. */
public final class CachingConnection implements AutoCloseable {
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  /** Opens {@code file} with {@code config}, after setting its journal and synchronous modes. */
  public CachingConnection(Path file, SQLiteConfig config) throws SQLException {
    config.setJournalMode(SQLiteConfig.JournalMode.WAL);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setGetGeneratedKeys(false);
    connection = config.createConnection("jdbc:sqlite:" + file.toUri());
  }

  /** Returns the statement for {@code sql}, which the caller must not close. */
  public PreparedStatement getStatement(String sql) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /** Returns the statement for {@code sql}, with {@code parameters} bound. */
  PreparedStatement prepareStatement(String sql, ByteString... parameters) throws SQLException {
    PreparedStatement statement = getStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setBytes(index + 1, parameters[index].toByteArray());
    }
    return statement;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
