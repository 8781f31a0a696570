package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.ErrorCode;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLNonTransientException;
import java.sql.SQLSyntaxErrorException;
import java.sql.SQLTransientException;

/** Creates JDBC exceptions. */
final class SqlExceptions {
  private SqlExceptions() {}

  /** Returns an exception that is transient exactly if its cause, {@code failure}, is retryable. */
  static SQLException translateException(DunDbException failure) {
    String message = failure.getCode() + ": " + failure.getMessage();
    if (failure.isRetryable()) {
      // Tools run a transaction again after this state, a serialization failure.
      return new SQLTransientException(
          message, failure.getCode() == ErrorCode.BUSY ? "40001" : null, failure);
    }
    return switch (failure.getCode()) {
      case CONSTRAINT_VIOLATION ->
          new SQLIntegrityConstraintViolationException(message, "23000", failure);
      case INVALID_SQL -> new SQLSyntaxErrorException(message, "42000", failure);
      case UNSUPPORTED_SCHEMA -> new SQLFeatureNotSupportedException(message, "0A000", failure);
      default -> new SQLNonTransientException(message, failure);
    };
  }

  /** Implements {@link java.sql.Wrapper#unwrap} for an object that wraps nothing. */
  static <T> T unwrapObject(Object object, Class<T> expectedType) throws SQLException {
    if (!expectedType.isInstance(object)) {
      throw new SQLException("Not a wrapper for " + expectedType.getName());
    }
    return expectedType.cast(object);
  }
}
