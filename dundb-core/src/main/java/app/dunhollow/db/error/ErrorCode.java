package app.dunhollow.db.error;

/** The stable code of a {@link DunDbException}. */
public enum ErrorCode {
  NOT_YET_SYNCED,
  INVALID_REQUEST,
  INVALID_SQL,
  UNSUPPORTED_SCHEMA,
  INVALID_INVITATION,
  PERMISSION_DENIED,
  NOT_FOUND,
  CONSTRAINT_VIOLATION,
  LIMIT_EXCEEDED,
  BUSY,
  STORAGE_FULL,
  STORAGE_FAILURE
}
