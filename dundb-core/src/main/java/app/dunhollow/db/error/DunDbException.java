package app.dunhollow.db.error;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** The base of every DunDB failure. No message contains an invitation, a key or a row value. */
public abstract class DunDbException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private @Nullable Integer statementIndex;

  protected DunDbException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the position from 0 of the statement that failed in a batch or a schema, or null. */
  public @Nullable Integer getStatementIndex() {
    return statementIndex;
  }

  /** Sets the result of {@link #getStatementIndex}, and returns this exception. */
  public DunDbException initStatementIndex(int index) {
    statementIndex = index;
    return this;
  }

  /** Returns whether nothing was changed and the same call can succeed later. */
  public boolean isRetryable() {
    return code == ErrorCode.NOT_YET_SYNCED
        || code == ErrorCode.BUSY
        || code == ErrorCode.STORAGE_FULL;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
