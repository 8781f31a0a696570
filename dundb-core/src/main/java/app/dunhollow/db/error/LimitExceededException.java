package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** An input is past a documented limit. The message names the limit and the value. */
public final class LimitExceededException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public LimitExceededException(String message) {
    this(message, null);
  }

  public LimitExceededException(String message, @Nullable Throwable cause) {
    super(ErrorCode.LIMIT_EXCEEDED, message, cause);
  }
}
