package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** The device has not yet synced. Nothing was changed; retry when the group is writable. */
public final class NotYetSyncedException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public NotYetSyncedException(String message) {
    this(message, null);
  }

  public NotYetSyncedException(String message, @Nullable Throwable cause) {
    super(ErrorCode.NOT_YET_SYNCED, message, cause);
  }
}
