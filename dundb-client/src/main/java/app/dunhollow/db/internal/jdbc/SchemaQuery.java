package app.dunhollow.db.internal.jdbc;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Replaces each {@link SchemaTable} in a query or a PRAGMA by a subquery of its rows. The result is
 * an ordinary query, to which all guards apply, so no PRAGMA reaches SQLite.
 */
final class SchemaQuery {
  private static final Pattern CANDIDATE = Pattern.compile("(?i)pragma|sqlite_(master|schema)");
  private static final String[] SOURCE_TERMINATORS = {
    ",",
    ")",
    "WHERE",
    "GROUP",
    "HAVING",
    "WINDOW",
    "ORDER",
    "LIMIT",
    "UNION",
    "INTERSECT",
    "EXCEPT",
    "JOIN",
    "LEFT",
    "RIGHT",
    "FULL",
    "INNER",
    "CROSS",
    "NATURAL"
  };

  private final String sql;
  private final JdbcConnection connection;
  private final List<Token> tokens = new ArrayList<>();

  /** The output for each token, with the white space before it. */
  private final List<String> fragments = new ArrayList<>();

  private SchemaQuery(String sql, JdbcConnection connection) {
    this.sql = sql;
    this.connection = connection;
    Tokenizer tokenizer = new Tokenizer(sql);
    int offset = 0;
    for (Token token = tokenizer.readToken();
        token.type() != Token.Type.END;
        token = tokenizer.readToken()) {
      tokens.add(token);
      fragments.add(sql.substring(offset, token.end()));
      offset = token.end();
      Limits.checkLimit("Statement length in tokens", tokens.size(), Limits.MAX_STATEMENT_TOKENS);
    }
  }

  static SqlStatement translateStatement(SqlStatement statement, JdbcConnection connection) {
    return CANDIDATE.matcher(statement.sql()).find()
        ? new SqlStatement(
            new SchemaQuery(statement.sql(), connection).translateSql(), statement.parameters())
        : statement;
  }

  private String translateSql() {
    if (getToken(0).matches("PRAGMA")) {
      return translatePragma();
    }
    if (!getToken(0).matchesAny("SELECT", "WITH")) {
      return sql;
    }
    replaceSources(0, tokens.size());
    return String.join("", fragments);
  }

  private String translatePragma() {
    int index = skipSchemaName(1);
    String name = Names.normalize(getToken(index).value());
    // SQLite ignores this inside a transaction too.
    if (name.equals("foreign_keys")
        && getToken(index + 1).matches("=")
        && isEnd(index + 3)
        && !connection.getAutoCommit()) {
      return ParsedStatement.NO_OPERATION_SQL;
    }
    SchemaTable table = SchemaTable.findTable("pragma_" + name, connection);
    if (table != null && !table.takesArgument() && isEnd(index + 1)) {
      return table.toSelectSql(false);
    }
    if (table != null && table.takesArgument() && hasSingleArgument(index) && isEnd(index + 4)) {
      return table.toSelectSql(Names.quoteText(getToken(index + 2).value()));
    }
    throw new InvalidSqlException(
        "Unsupported PRAGMA "
            + name
            + ", expected one that reads: table_info(name), table_xinfo(name), index_list(name), index_info(name), index_xinfo(name), foreign_key_list(name), foreign_keys or database_list");
  }

  private void replaceSources(int start, int end) {
    boolean inFromClause = false;
    for (int index = start; index < end; index = skipTerm(index)) {
      Token token = getToken(index);
      if (token.matches("(")) {
        replaceSources(index + 1, skipTerm(index));
      } else if (token.matchesAny("FROM", "SELECT", "WHERE", "GROUP", "ORDER", "LIMIT")
          && !getToken(index - 1).matches("DISTINCT")) {
        inFromClause = token.matches("FROM");
      }
      if (inFromClause && token.matchesAny("FROM", "JOIN", ",")) {
        replaceSource(index + 1);
      }
    }
  }

  private void replaceSource(int start) {
    int nameIndex = skipSchemaName(start);
    String name = Names.normalize(getToken(nameIndex).value());
    SchemaTable table = SchemaTable.findTable(name, connection);
    if (table == null || table.takesArgument() != getToken(nameIndex + 1).matches("(")) {
      return;
    }
    int end = table.takesArgument() ? skipTerm(nameIndex + 1) : nameIndex + 1;
    String argument = String.join("", fragments.subList(nameIndex + 1, end));
    // A subquery can read the columns of an outer query, but not those of the preceding sources.
    boolean isCorrelated =
        table.takesArgument()
            && !hasSingleArgument(nameIndex)
            && !getToken(start - 1).matches("FROM");
    end += getToken(end).matches("AS") ? 1 : 0;
    boolean hasAlias = !endsSource(end) && !getToken(end).matchesAny("ON", "USING");
    String alias = Names.quote(hasAlias ? getToken(end++).value() : name.replace("pragma_", ""));
    String select =
        argument.isEmpty() || isCorrelated
            ? table.toSelectSql(isCorrelated)
            : table.toSelectSql(argument);
    fragments.subList(start, end).replaceAll(fragment -> "");
    fragments.set(
        start,
        " ("
            + select
            + ") AS "
            + alias
            + (isCorrelated ? " ON " + alias + ".arg COLLATE NOCASE = " + argument : "")
            + " ");
    if (isCorrelated && getToken(end).matches("ON")) {
      appendJoinCondition(end);
    }
  }

  /** Makes the ON clause at {@code start} a term of the condition that precedes it. */
  private void appendJoinCondition(int start) {
    fragments.set(start, " AND (");
    int end = start;
    while (!endsSource(end)) {
      end = skipTerm(end);
    }
    fragments.set(end - 1, fragments.get(end - 1) + ")");
  }

  private boolean hasSingleArgument(int nameIndex) {
    return getToken(nameIndex + 1).matches("(") && getToken(nameIndex + 3).matches(")");
  }

  private boolean endsSource(int index) {
    return isEnd(index) || getToken(index).matchesAny(SOURCE_TERMINATORS);
  }

  private boolean isEnd(int index) {
    return index + (getToken(index).matches(";") ? 1 : 0) >= tokens.size();
  }

  private int skipSchemaName(int index) {
    return Names.normalize(getToken(index).value()).equals("main")
            && getToken(index + 1).matches(".")
        ? index + 2
        : index;
  }

  /** Returns the index after the token or the parenthesized tokens at {@code start}. */
  private int skipTerm(int start) {
    int index = start;
    int depth = 0;
    do {
      depth += getToken(index).matches("(") ? 1 : getToken(index).matches(")") ? -1 : 0;
      Limits.checkLimit("Depth of parentheses", depth, Limits.MAX_PARENTHESIS_DEPTH);
      index++;
    } while (depth > 0 && index < tokens.size());
    return index;
  }

  private Token getToken(int index) {
    return index >= 0 && index < tokens.size()
        ? tokens.get(index)
        : new Token(Token.Type.END, "", 0, 0);
  }
}
