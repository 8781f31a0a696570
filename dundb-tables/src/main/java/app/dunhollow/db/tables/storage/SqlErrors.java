package app.dunhollow.db.tables.storage;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.InsertSource;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** Translates the driver's exceptions. */
public final class SqlErrors {
  private static final Logger LOG = LoggerFactory.getLogger(SqlErrors.class);
  private static final String JSON_PATH_ERROR = "bad JSON path";
  private static final String VALUE_TOO_LARGE = "A value or row is too large, limit ";

  /**
   * Internal statements follow the catalog, so these errors mean that SQLite's schema is damaged.
   */
  private static final Pattern MISSING_DEFINITION =
      Pattern.compile(
          "no such (table|column)|table .* has no column named|unsupported file format|table _dundb_store already exists");

  private SqlErrors() {}

  /** Translates the failure of a statement whose text came from an application or a peer. */
  public static DunDbException translate(SQLException failure) {
    String message = getDetail(failure);
    if (message.startsWith(PatternFunction.FAILURE)) {
      return new LimitExceededException(message);
    }
    return switch (getPrimaryCode(failure)) {
      case SQLITE_MISMATCH ->
          new ConstraintViolationException(
              "PRIMARY KEY column, LIMIT or OFFSET needs a value of type INTEGER");
      case SQLITE_CONSTRAINT ->
          new ConstraintViolationException(
              message.replace(
                  "CHECK constraint failed: " + Column.NOT_NULL_FAILURE, Column.NOT_NULL_FAILURE));
      case SQLITE_TOOBIG ->
          new LimitExceededException(
              VALUE_TOO_LARGE
                  + Limits.MAX_ROW_BYTES
                  + " bytes in a write and "
                  + Limits.MAX_RESULT_ROW_BYTES
                  + " in a query; a statement that holds N values at once has at most "
                  + Limits.MAX_STATEMENT_VALUE_BYTES
                  + " / N bytes for each, and less if a view, CHECK or default searches for a pattern that is no short literal");
      case SQLITE_INTERRUPT ->
          new LimitExceededException(
              "The statement ran too long, limit "
                  + Limits.MAX_STATEMENT_MILLIS
                  + " ms, or its temporary files are too large, limit "
                  + Limits.MAX_TEMPORARY_BYTES
                  + " bytes");
      // SQLite quotes an invalid JSON path, which can be a row value.
      case SQLITE_ERROR, SQLITE_RANGE ->
          new InvalidSqlException(
              message.startsWith(JSON_PATH_ERROR)
                  ? JSON_PATH_ERROR
                  : message.replace("table " + InsertSource.TABLE_NAME + " has ", ""));
      default -> toStorageException(failure);
    };
  }

  /** Translates the failure of an internal statement. */
  public static StorageException toStorageException(SQLException failure) {
    if (isCorruption(failure) || MISSING_DEFINITION.matcher(getDetail(failure)).lookingAt()) {
      return StorageException.forDamage("SQLite failed: " + getDetail(failure), failure);
    }
    return isFullDisk(failure)
        ? StorageException.forFullDisk("The disk is full; the write was not stored", failure)
        : StorageException.forFailure("SQLite failed: " + getDetail(failure), failure);
  }

  /**
   * Returns false if {@code action} met damage. Any other failure, such as a full disk, is thrown.
   */
  public static boolean runUntilDamage(Runnable action) {
    try {
      action.run();
      return true;
    } catch (StorageException e) {
      if (!e.isDamage()) {
        throw e;
      }
      LOG.debug("Skipping damaged content: {}", e.getMessage());
      return false;
    }
  }

  /** A short read means that a record continues on a page beyond the end of the file. */
  private static boolean isCorruption(SQLException failure) {
    return getPrimaryCode(failure) == SQLiteErrorCode.SQLITE_CORRUPT
        || getPrimaryCode(failure) == SQLiteErrorCode.SQLITE_NOTADB
        || hasExtendedCode(failure, SQLiteErrorCode.SQLITE_IOERR_SHORT_READ);
  }

  /** SQLite reports a WAL index that cannot grow as an I/O error. */
  private static boolean isFullDisk(SQLException failure) {
    return getPrimaryCode(failure) == SQLiteErrorCode.SQLITE_FULL
        || hasExtendedCode(failure, SQLiteErrorCode.SQLITE_IOERR_SHMSIZE);
  }

  private static boolean hasExtendedCode(SQLException failure, SQLiteErrorCode code) {
    return failure instanceof SQLiteException sqliteFailure
        && sqliteFailure.getResultCode() == code;
  }

  /** Returns whether {@code failure} is the translation of SQLITE_TOOBIG. */
  public static boolean isValueTooLarge(LimitExceededException failure) {
    return String.valueOf(failure.getMessage()).startsWith(VALUE_TOO_LARGE);
  }

  static boolean isValueTooLarge(SQLException failure) {
    return getPrimaryCode(failure) == SQLiteErrorCode.SQLITE_TOOBIG;
  }

  private static SQLiteErrorCode getPrimaryCode(SQLException failure) {
    return SQLiteErrorCode.getErrorCode(failure.getErrorCode() & 0xFF);
  }

  /** The driver's message has the form "[CODE] generic text (SQLite's message)". */
  private static String getDetail(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    int start = message.indexOf(" (");
    return start >= 0 && message.endsWith(")")
        ? message.substring(start + 2, message.length() - 1)
        : message;
  }
}
