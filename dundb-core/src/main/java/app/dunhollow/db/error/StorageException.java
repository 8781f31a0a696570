package app.dunhollow.db.error;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The local disk failed, and the write was not acknowledged. After {@link ErrorCode#STORAGE_FULL}
 * nothing was changed. After {@link ErrorCode#STORAGE_FAILURE} the outcome is unknown, so a retry
 * needs an idempotency key.
 */
public final class StorageException extends DunDbException {
  private static final long serialVersionUID = 1L;

  private final boolean damage;

  private StorageException(
      ErrorCode code, String message, @Nullable Throwable cause, boolean damage) {
    super(code, message, cause);
    this.damage = damage;
  }

  public static StorageException forFullDisk(String message, @Nullable Throwable cause) {
    return new StorageException(ErrorCode.STORAGE_FULL, message, cause, false);
  }

  public static StorageException forFailure(String message, @Nullable Throwable cause) {
    return new StorageException(ErrorCode.STORAGE_FAILURE, message, cause, false);
  }

  /**
   * An {@link IOException} has no error number, so the space at {@code path} identifies a full
   * disk.
   */
  public static StorageException forFileOperation(String message, IOException cause, Path path) {
    return path.toFile().getUsableSpace() == 0 && Files.exists(path)
        ? forFullDisk(message, cause)
        : forFailure(message, cause);
  }

  /** Reports stored content that is missing or inconsistent, as opposed to a failed I/O call. */
  public static StorageException forDamage(String message, @Nullable Throwable cause) {
    return new StorageException(ErrorCode.STORAGE_FAILURE, message, cause, true);
  }

  /** Returns whether this exception is from {@link #forDamage}. */
  public boolean isDamage() {
    return damage;
  }
}
