package app.dunhollow.db.tables.guard;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import java.util.Set;

/**
 * The allowlist of SQL functions: SQLite's documented core, aggregate, window, date, mathematical
 * and JSON functions, and those for decimal parameters. The driver adds others, some of which write
 * outside of their buffers.
 */
final class SqlFunctions {
  private static final Set<String> FUNCTIONS =
      splitNames(
          """
          abs char coalesce concat concat_ws format glob hex if ifnull iif instr length like
          likelihood likely lower ltrim max min nullif octet_length printf quote random randomblob
          replace round rtrim sign sqlite_version substr substring trim typeof unhex unicode unistr
          unistr_quote unlikely upper uuid zeroblob last_insert_rowid position_between
          avg count group_concat median percentile percentile_cont percentile_disc stdev string_agg
          sum total variance
          cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank
          row_number
          date datetime julianday strftime time timediff unixepoch
          acos acosh asin asinh atan atan2 atanh ceil ceiling cos cosh degrees exp floor ln log
          log10 log2 mod pi pow power radians sin sinh sqrt tan tanh trunc
          json json_array json_array_length json_error_position json_extract json_group_array
          json_group_object json_insert json_object json_patch json_pretty json_quote json_remove
          json_replace json_set json_type json_valid jsonb jsonb_array jsonb_extract
          jsonb_group_array jsonb_group_object jsonb_insert jsonb_object jsonb_patch jsonb_remove
          jsonb_replace jsonb_set
          exact_decimal_max exact_decimal_min
          """);

  private static final Set<String> FTS5_FUNCTIONS = splitNames("bm25 highlight match snippet");

  private static final Set<String> TABLE_FUNCTIONS =
      splitNames("json_each json_tree jsonb_each jsonb_tree");

  /** SQLite's other table-valued functions, which a statement can name without parentheses. */
  private static final Set<String> EXTENSION_TABLES = splitNames("fts3tokenize fts4aux fts5vocab");

  /** The keywords that a parenthesis can follow. */
  private static final Set<String> KEYWORDS =
      splitNames(
          """
          all and as between by case cast conflict distinct else escape exists filter from groups
          having in is join limit not offset on or over range returning rows select set then using
          values when where
          """);

  /** One call takes time in proportion to the product of its first two arguments' lengths. */
  private static final Set<String> SEARCH_FUNCTIONS =
      splitNames("glob instr json_patch jsonb_patch like ltrim replace rtrim trim unhex");

  private SqlFunctions() {}

  /** Throws unless a parenthesis may follow {@code name} in an expression. */
  static void checkCall(Token name) {
    String id = Names.normalize(name.value());
    if (!FUNCTIONS.contains(id) && !(name.type() == Token.Type.WORD && KEYWORDS.contains(id))) {
      throw createRefusal(id);
    }
  }

  /** Checks the lower-case {@code name} of a row source that the application has not defined. */
  static void checkSource(String name, boolean hasArguments) {
    if (EXTENSION_TABLES.contains(name)) {
      throw createRefusal(name);
    }
    if (hasArguments && !TABLE_FUNCTIONS.contains(name)) {
      // It can be a search index that has not arrived.
      throw new InvalidSqlException("no such table: " + name);
    }
  }

  static boolean needsSearchIndex(Token name) {
    return FTS5_FUNCTIONS.contains(Names.normalize(name.value()));
  }

  static boolean isSearch(Token name) {
    return SEARCH_FUNCTIONS.contains(Names.normalize(name.value()));
  }

  private static InvalidSqlException createRefusal(String name) {
    return new InvalidSqlException("no such function: " + name);
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.trim().split("\\s+", -1));
  }
}
