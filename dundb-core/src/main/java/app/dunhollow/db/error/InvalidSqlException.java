package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** A statement is invalid or not allowed. Nothing was changed. */
public final class InvalidSqlException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public InvalidSqlException(String message) {
    this(message, null);
  }

  public InvalidSqlException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_SQL, message, cause);
  }
}
