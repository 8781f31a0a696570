package app.dunhollow.db;

import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement.
 *
 * @param sql the text, with {@code ?} placeholders
 * @param parameters one value per placeholder; {@link Group} lists the types
 */
public record SqlStatement(String sql, List<@Nullable Object> parameters) {
  /** Copies {@code parameters}. */
  public SqlStatement {
    parameters = Collections.unmodifiableList(new ArrayList<>(parameters));
  }

  /** Returns the statement {@code sql} with {@code parameters}. */
  public static SqlStatement of(String sql, @Nullable Object... parameters) {
    return new SqlStatement(sql, Arrays.asList(parameters));
  }

  /** Splits {@code script} into statements, without the comments and semicolons between them. */
  public static List<String> splitScript(String script) {
    return Tokenizer.splitScript(script);
  }

  /** Returns whether {@code script} ends with a semicolon outside of any string or comment. */
  public static boolean isCompleteScript(String script) {
    return Tokenizer.isCompleteScript(script);
  }

  /** Omits the text and the parameters, which can contain row values. */
  @Override
  public String toString() {
    return "SqlStatement[parameterCount=" + parameters.size() + "]";
  }
}
