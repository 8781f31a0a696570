package app.dunhollow.db.error;

import org.jspecify.annotations.Nullable;

/** A write violates a constraint of the schema. */
public final class ConstraintViolationException extends DunDbException {
  private static final long serialVersionUID = 1L;

  public ConstraintViolationException(String message) {
    this(message, null);
  }

  public ConstraintViolationException(String message, @Nullable Throwable cause) {
    super(ErrorCode.CONSTRAINT_VIOLATION, message, cause);
  }
}
