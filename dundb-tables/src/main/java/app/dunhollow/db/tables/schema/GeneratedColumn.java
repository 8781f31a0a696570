package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.SearchPatterns;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A generated column whose references to other generated columns are replaced by their expressions.
 */
public final class GeneratedColumn {
  private final Definition.Table table;
  private final Column column;
  private final StringBuilder expansion = new StringBuilder();
  private final Set<String> inputIds = new LinkedHashSet<>();
  private int tokenCount;

  /** False if the column is circular, too large or lacks an input, as a merge can leave it. */
  private boolean valid = true;

  private GeneratedColumn(Definition.Table table, Column column, Generator generator) {
    this.table = table;
    this.column = column;
    appendExpression(generator);
  }

  /** Returns the generated columns of {@code table} by id. */
  static Map<String, GeneratedColumn> expandColumns(Definition.Table table) {
    Map<String, GeneratedColumn> columns = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      if (column.generator() != null) {
        columns.put(column.id(), new GeneratedColumn(table, column, column.generator()));
      }
    }
    return columns;
  }

  /** Returns {@code columnIds}, and all columns of {@code table} from which they are computed. */
  public static Set<String> addInputs(Definition.Table table, Collection<String> columnIds) {
    Set<String> allIds = new LinkedHashSet<>(columnIds);
    for (Column column : table.columns()) {
      if (column.generator() != null && columnIds.contains(column.id())) {
        allIds.addAll(new GeneratedColumn(table, column, column.generator()).inputIds);
      }
    }
    return allIds;
  }

  String getId() {
    return column.id();
  }

  /** Refuses a column that its own statement declares in an unsupported way. */
  void checkDeclaration() {
    if (!valid) {
      throw createRefusal(
          "is circular, or expands to more than "
              + Limits.MAX_GENERATED_TOKENS
              + " tokens or "
              + Limits.MAX_GENERATED_CHARACTERS
              + " characters");
    }
    if (table.keyIds().contains(column.id())
        || table.foreignKeys().stream().anyMatch(key -> key.columns().contains(column.id()))) {
      throw createRefusal("cannot be part of a primary key or a foreign key");
    }
    if (table.columns().stream().allMatch(Column::isGenerated)) {
      throw createRefusal("needs an ordinary column in its table");
    }
    if (table.listConstraints(TableConstraint.Kind.UNIQUE).stream()
        .anyMatch(key -> key.columnIds().contains(column.id()))) {
      checkIndexable();
    }
  }

  void checkIndexable() {
    if (!isIndexable()) {
      throw createRefusal(
          "cannot be indexed, because its expression can fail for a merged value; let a trigger store the result in an ordinary column, and index that");
    }
  }

  /**
   * Returns a result of a SELECT that computes the column from ordinary ones, without affinities.
   */
  public String toResultSql() {
    return toExpandedSql() + " AS " + Names.quote(column.id());
  }

  private String toExpandedSql() {
    return valid ? expansion.toString() : "(NULL)";
  }

  /** Returns whether a merge can evaluate the column for any values, in linear time. */
  boolean isIndexable() {
    String sql = toExpandedSql();
    for (TokenStream tokens = new TokenStream(sql); !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      if (SchemaParser.canFail(sql, token, tokens.peek())
          || (token.matchesAny("TRIM", "LTRIM", "RTRIM") && tokens.containsKeyword(","))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the virtual column for SQLite. Unless it is indexable, it is NULL outside of the
   * application's statements, because SQLite computes every generated column in each write.
   */
  Column toStorageColumn() {
    if (!valid) {
      return column.withName(column.name(), expression -> "(NULL)").withNotNull(false);
    }
    String declaredSql = requireNonNull(column.generator()).sql();
    String sql =
        isIndexable()
            ? declaredSql
            : "(CASE WHEN "
                + Names.IN_APP_STATEMENT_FUNCTION
                + "() THEN "
                + SearchPatterns.addSizeChecks(addJsonChecks(declaredSql))
                + " END)";
    return column.withGenerator(new Generator(sql, false, List.of()));
  }

  /**
   * Makes a query read NULL for each column that {@code sql} parses as JSON, if it is malformed.
   */
  private String addJsonChecks(String sql) {
    TokenStream stream = new TokenStream(sql);
    stream.skipUntil();
    List<Token> tokens = stream.getTokensFrom(0);
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (int index = 1; index + 1 < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token previous = tokens.get(index - 1);
      Token next = tokens.get(index + 1);
      boolean isOperand =
          sql.startsWith("->", next.start())
              && !previous.matchesAny("|", "||", ".", "COLLATE")
              && !sql.substring(0, previous.end()).matches("(?s).*->>?");
      boolean isArgument =
          index > 1
              && previous.matches("(")
              && next.matchesAny(",", ")")
              && tokens
                  .get(index - 2)
                  .matchesAny(
                      "JSON", "JSON_EXTRACT", "JSONB_EXTRACT", "JSON_TYPE", "JSON_ARRAY_LENGTH");
      if ((isOperand || isArgument)
          && token.isIdentifier()
          && table.findColumn(Names.normalize(token.value())) != null) {
        // The flags of json_valid accept JSON5 and JSONB, as the other functions do.
        text.append(sql, offset, token.start())
            .append(
                String.format(
                    " iif(%1$s() = %2$s AND NOT json_valid(%3$s, 6), NULL, %3$s)",
                    Names.IN_APP_STATEMENT_FUNCTION,
                    Names.IN_APP_QUERY,
                    sql.substring(token.start(), token.end())));
        offset = token.end();
      }
    }
    return text + sql.substring(offset);
  }

  private UnsupportedSchemaException createRefusal(String reason) {
    return new UnsupportedSchemaException(
        "Generated column " + table.name() + "." + column.name() + " " + reason);
  }

  private void appendExpression(Generator generator) {
    String sql = generator.sql();
    valid &= generator.inputIds().stream().allMatch(id -> table.findColumn(id) != null);
    int offset = 0;
    for (TokenStream tokens = new TokenStream(sql); valid && !tokens.isAtEnd(); ) {
      Token token = tokens.next();
      valid =
          ++tokenCount <= Limits.MAX_GENERATED_TOKENS
              && expansion.length() + token.end() - offset <= Limits.MAX_GENERATED_CHARACTERS;
      Column input =
          token.isIdentifier() && !tokens.peek().matches("(")
              ? table.findColumn(Names.normalize(token.value()))
              : null;
      if (input != null) {
        inputIds.add(input.id());
      }
      if (input != null && input.generator() != null) {
        expansion.append(sql, offset, token.start());
        appendExpression(input.generator());
      } else {
        expansion.append(sql, offset, token.end());
      }
      offset = token.end();
    }
  }
}
