package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** The text is not an intact invitation. Nothing was changed. */
public final class InvalidInvitationException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public InvalidInvitationException(String message) {
    this(message, null);
  }

  public InvalidInvitationException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_INVITATION, message, cause);
  }
}
