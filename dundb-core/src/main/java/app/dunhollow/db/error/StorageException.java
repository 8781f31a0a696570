package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/**
 * The local disk failed, and the write was not acknowledged. After {@link ErrorCode#STORAGE_FULL}
 * nothing was changed. After {@link ErrorCode#STORAGE_FAILURE} the outcome is unknown, so a retry
 * needs an idempotency key.
 */
public final class StorageException extends DunDbException {
  private static final long serialVersionUID = 1L;

  private StorageException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(code, message, cause);
  }

  public static StorageException forFullDisk(String message, @Nullable Throwable cause) {
    return new StorageException(ErrorCode.STORAGE_FULL, message, cause);
  }

  public static StorageException forFailure(String message, @Nullable Throwable cause) {
    return new StorageException(ErrorCode.STORAGE_FAILURE, message, cause);
  }
}
