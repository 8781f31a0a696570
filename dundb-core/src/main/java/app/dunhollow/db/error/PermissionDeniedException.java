package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** The role of this device does not allow the operation. Nothing was changed. */
public final class PermissionDeniedException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public PermissionDeniedException(String message) {
    this(message, null);
  }

  public PermissionDeniedException(String message, @Nullable Throwable cause) {
    super(ErrorCode.PERMISSION_DENIED, message, cause);
  }
}
