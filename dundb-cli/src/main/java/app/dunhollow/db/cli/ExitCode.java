package app.dunhollow.db.cli;

import app.dunhollow.db.error.ErrorCode;

/** The exit codes of a failed {@code dundb} command. */
public enum ExitCode {
  FAILURE(1, "A check failed, or an I/O or internal error occurred."),
  INVALID_INPUT(2, "An option, file, statement or invitation is invalid or past a limit."),
  NOT_FOUND(3, "The group, member, invitation or attachment does not exist."),
  PERMISSION_DENIED(4, "The role does not allow it, or the join was rejected."),
  CONSTRAINT_VIOLATION(5, "A constraint was violated; the transaction was rolled back."),
  /** {@code EX_TEMPFAIL} of {@code sysexits.h}. */
  RETRYABLE(75, "Not yet synced, timed out or out of disk space; retry later.");

  private final int value;
  private final String description;

  ExitCode(int value, String description) {
    this.value = value;
    this.description = description;
  }

  public static ExitCode forErrorCode(ErrorCode code) {
    return switch (code) {
      case NOT_YET_SYNCED, BUSY, STORAGE_FULL, ATTACHMENT_UNAVAILABLE -> RETRYABLE;
      case INVALID_REQUEST, INVALID_SQL, UNSUPPORTED_SCHEMA, INVALID_INVITATION, LIMIT_EXCEEDED ->
          INVALID_INPUT;
      case NOT_FOUND, ATTACHMENT_ERASED -> NOT_FOUND;
      case PERMISSION_DENIED -> PERMISSION_DENIED;
      case CONSTRAINT_VIOLATION -> CONSTRAINT_VIOLATION;
      default -> FAILURE;
    };
  }

  public int getValue() {
    return value;
  }

  String getDescription() {
    return description;
  }
}
