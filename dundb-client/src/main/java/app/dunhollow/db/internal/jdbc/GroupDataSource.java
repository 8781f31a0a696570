package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.internal.engine.GroupEngine;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The JDBC entry point of one group. Its connections are cheap, so they need no pool. */
public final class GroupDataSource implements DataSource {
  private final GroupEngine engine;
  private volatile @Nullable PrintWriter logWriter;
  private volatile int loginTimeoutSeconds;

  public GroupDataSource(GroupEngine engine) {
    this.engine = engine;
  }

  @Override
  public Connection getConnection() {
    return new JdbcConnection(engine).getProxy();
  }

  /** Ignores its arguments, because the device's key decides what a connection may do. */
  @Override
  public Connection getConnection(String username, String password) {
    return getConnection();
  }

  @Override
  public @Nullable PrintWriter getLogWriter() {
    return logWriter;
  }

  @Override
  public void setLogWriter(PrintWriter logWriter) {
    this.logWriter = logWriter;
  }

  @Override
  public int getLoginTimeout() {
    return loginTimeoutSeconds;
  }

  @Override
  public void setLoginTimeout(int seconds) {
    loginTimeoutSeconds = seconds;
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    throw new SQLFeatureNotSupportedException("DunDB logs through SLF4J");
  }

  @Override
  public <T> T unwrap(Class<T> expectedType) throws SQLException {
    return SqlExceptions.unwrapObject(this, expectedType);
  }

  @Override
  public boolean isWrapperFor(Class<?> expectedType) {
    return expectedType.isInstance(this);
  }
}
