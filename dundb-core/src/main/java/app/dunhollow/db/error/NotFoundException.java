package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** The named group, member, device or invitation does not exist. */
public final class NotFoundException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public NotFoundException(String message) {
    this(message, null);
  }

  public NotFoundException(String message, @Nullable Throwable cause) {
    super(ErrorCode.NOT_FOUND, message, cause);
  }
}
