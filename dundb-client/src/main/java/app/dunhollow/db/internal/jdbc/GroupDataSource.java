package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.internal.engine.EngineLease;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.function.Supplier;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The JDBC entry point of one group. Its connections are cheap, so they need no pool. */
public final class GroupDataSource implements DataSource {
  private final Supplier<EngineLease> acquireLease;
  private volatile @Nullable PrintWriter logWriter;
  private volatile int loginTimeoutSeconds;

  public GroupDataSource(Supplier<EngineLease> acquireLease) {
    this.acquireLease = acquireLease;
  }

  @Override
  public Connection getConnection() throws SQLException {
    try {
      return new JdbcConnection(acquireLease.get()).getProxy();
    } catch (DunDbException e) {
      throw SqlExceptions.translateException(e);
    }
  }

  /** Ignores its arguments, because the device's key decides what a connection may do. */
  @Override
  public Connection getConnection(String username, String password) throws SQLException {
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
