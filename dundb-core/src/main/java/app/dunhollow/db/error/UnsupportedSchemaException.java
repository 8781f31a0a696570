package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** A definition cannot survive a merge. The message names the alternative. */
public final class UnsupportedSchemaException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public UnsupportedSchemaException(String message) {
    this(message, null);
  }

  public UnsupportedSchemaException(String message, @Nullable Throwable cause) {
    super(ErrorCode.UNSUPPORTED_SCHEMA, message, cause);
  }
}
