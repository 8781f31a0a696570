package app.dunhollow.db.tables;

import app.dunhollow.db.error.LimitExceededException;

/** The limits on SQL input, which docs/sql-reference.md lists. */
public final class Limits {
  public static final int MAX_STATEMENT_CHARACTERS = 4 * 1024 * 1024;
  public static final int MAX_STATEMENT_TOKENS = 500_000;
  public static final int MAX_EXPANDED_TOKENS = 1_000_000;
  public static final int MAX_QUERY_DEPTH = 100;
  public static final int MAX_PARENTHESIS_DEPTH = 1_000;
  public static final int MAX_EXPRESSION_DEPTH = 1_000;
  public static final int MAX_DEFINITION_CHARACTERS = 64 * 1024;
  public static final int MAX_NAME_CHARACTERS = 255;
  public static final int MAX_ROW_BYTES = 8 * 1024 * 1024;
  public static final int MAX_OVERSIZED_GROWTH_BYTES = 64 * 1024;
  public static final int MAX_KEY_BYTES = 4 * 1024;
  public static final int MAX_COMMIT_BYTES = 30 * 1024 * 1024;
  public static final int MAX_COMMIT_ROWS = 100_000;
  public static final int MAX_COMMIT_VALUES = 1_000_000;
  public static final int MAX_COLUMNS = 400;
  public static final int MAX_SCHEMA_OBJECTS = 1_000;

  /** The most columns that SQLite allows in a table or a result. */
  public static final int MAX_SQLITE_COLUMNS = 32_767;

  /** For concurrent additions. Internal queries repeat the key columns, and add some more. */
  public static final int MAX_MERGED_COLUMNS = 32_000;

  /** With this many copies of the largest value, an index entry is still within SQLite's 1 GB. */
  public static final int MAX_INDEX_TERMS = 30;

  /** For the source of an INSERT with OR IGNORE or ON CONFLICT, which can skip most rows. */
  public static final int MAX_SOURCE_ROWS = 2_000_000;

  public static final int MAX_SOURCE_BYTES = 256 * 1024 * 1024;

  /** For a result that is held in memory; a cursor has no limit. */
  public static final int MAX_RESULT_BYTES = 64 * 1024 * 1024;

  public static final int MAX_RESULT_ROW_BYTES = 16 * 1024 * 1024;

  /** For the results that are kept with an idempotency key. */
  public static final int MAX_STORED_RESULT_BYTES = 8 * 1024 * 1024;

  /** For the values that one statement holds in SQLite's native memory at once. */
  public static final int MAX_STATEMENT_VALUE_BYTES = 512 * 1024 * 1024;

  /** For what a statement writes to temporary files while it computes one row, as in a sort. */
  public static final long MAX_TEMPORARY_BYTES = 1024 * 1024 * 1024;

  public static final long MAX_STATEMENT_MILLIS = 30_000;

  /** A merge compiles the triggers of a table, although it does not run them. */
  public static final int MAX_TRIGGER_TOKENS = 10_000;

  /** SQLite compiles the triggers that fire each other recursively, on the thread's stack. */
  public static final int MAX_CHAINED_TRIGGERS = 64;

  /** For a generated column, with the generated columns that it reads expanded. */
  public static final int MAX_GENERATED_TOKENS = 400;

  public static final int MAX_GENERATED_CHARACTERS = 8 * 1024;

  /** For a stored data statement of a named migration, which must fit a definition as base64. */
  public static final int MAX_RULE_BYTES = 45 * 1024;

  /** For what such a statement derives from one source row. */
  public static final int MAX_RULE_RESULT_ROWS = 10_000;

  /** For the primary keys in a change event. */
  public static final int MAX_EVENT_ROWS = 1_000;

  private Limits() {}

  /** Throws {@link LimitExceededException} if {@code value} is above {@code limit}. */
  public static void checkLimit(String quantity, long value, long limit) {
    if (value > limit) {
      throw new LimitExceededException(quantity + " is " + value + ", limit " + limit);
    }
  }
}
