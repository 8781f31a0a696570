package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** An argument is invalid. Nothing was changed. */
public final class InvalidRequestException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public InvalidRequestException(String message) {
    this(message, null);
  }

  public InvalidRequestException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_REQUEST, message, cause);
  }
}
