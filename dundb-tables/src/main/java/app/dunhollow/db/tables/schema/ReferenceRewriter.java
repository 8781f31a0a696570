package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link Renaming} to one statement or expression. It resolves each name by the scopes of
 * the text, because every device must get the same result for any text, without SQLite.
 */
final class ReferenceRewriter {
  /** The keywords that an operand can follow. */
  private static final String[] OPERATORS =
      "SELECT DISTINCT ALL WHERE ON BY HAVING SET RETURNING FROM CASE WHEN THEN ELSE AND OR NOT IS BETWEEN LIKE GLOB MATCH REGEXP ESCAPE"
          .split(" ");

  /** The keywords that can start an operand or a clause in parentheses. */
  private static final String[] OPERAND_KEYWORDS =
      "SELECT VALUES WITH DISTINCT ALL FROM WHERE ORDER CASE WHEN NOT NULL IN BETWEEN EXISTS CURRENT_DATE CURRENT_TIME CURRENT_TIMESTAMP"
          .split(" ");

  /** What the elements of a comma-separated list are. */
  private enum Clause {
    COMMON_TABLES,
    /** The column list of a view or a common table. */
    DECLARED_NAMES,
    RESULTS,
    SOURCES,
    INSERT_TARGET,
    TARGET_COLUMNS,
    ORDER,
    EXPRESSIONS
  }

  /** The names that one SELECT or write makes visible. */
  private static final class Scope {
    private final @Nullable Scope parent;
    private final List<String> tables = new ArrayList<>();
    private final Map<String, String> tablesByAlias = new HashMap<>();
    private final Set<String> resultAliases = new HashSet<>();
    private boolean hasSubquerySource;

    Scope(@Nullable Scope parent) {
      this.parent = parent;
    }
  }

  /** The context of a token. {@code outerScope} is the scope outside its parentheses. */
  private record Position(Scope outerScope, Scope scope, Clause clause, int depth) {
    Position withClause(Clause newClause) {
      return new Position(outerScope, scope, newClause, depth);
    }

    Position startScope(Clause newClause) {
      return new Position(outerScope, new Scope(outerScope), newClause, depth);
    }
  }

  private final Renaming renaming;
  private final String sql;
  private final List<Token> tokens = new ArrayList<>();
  private final List<Position> positions = new ArrayList<>();
  private final BitSet tableIndexes = new BitSet();
  private final Set<String> commonTables = new HashSet<>();
  private final Scope rootScope = new Scope(null);
  private final Scope writeScope = new Scope(rootScope);

  ReferenceRewriter(Renaming renaming, String sql) {
    this.renaming = renaming;
    this.sql = sql;
    Tokenizer tokenizer = new Tokenizer(sql);
    do {
      tokens.add(tokenizer.readToken());
    } while (tokens.get(tokens.size() - 1).type() != Token.Type.END);
  }

  /** Rewrites expressions over the columns of the renamed table. */
  String rewriteExpressions() {
    rootScope.tables.add(renaming.table());
    return rewriteText(Clause.EXPRESSIONS);
  }

  String rewriteViewBody() {
    return rewriteText(Clause.COMMON_TABLES);
  }

  /** Rewrites the condition or a statement of a trigger on {@code table}. */
  String rewriteTriggerText(String table) {
    rootScope.tablesByAlias.putAll(Map.of("new", table, "old", table));
    return rewriteText(Clause.EXPRESSIONS);
  }

  private String rewriteText(Clause firstClause) {
    readScopes(new Position(rootScope, rootScope, firstClause, 0));
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (int index = 0; index < positions.size(); index++) {
      String replacement = findReplacement(index);
      if (replacement != null) {
        Token token = tokens.get(index);
        // Two adjacent backticks would be an escape.
        text.append(sql, offset, token.start())
            .append(sql.startsWith("`", token.start() - 1) ? " " : "")
            .append(replacement)
            .append(sql.startsWith("`", token.end()) ? " " : "");
        offset = token.end();
      }
    }
    return text + sql.substring(offset);
  }

  private void readScopes(Position start) {
    Deque<Position> enclosing = new ArrayDeque<>();
    Position position = start;
    for (int index = 0; index < tokens.size() - 1; index++) {
      positions.add(position);
      if (getToken(index).matches("(")) {
        enclosing.push(position);
        position.scope().hasSubquerySource |= startsSource(index);
        position =
            new Position(
                position.scope(), position.scope(), findInnerClause(index), enclosing.size());
      } else if (getToken(index).matches(")") && !enclosing.isEmpty()) {
        position = enclosing.pop();
      } else if (position.clause() == Clause.COMMON_TABLES
          && getToken(index - 1).matchesAny("WITH", "RECURSIVE", ",")) {
        commonTables.add(getName(index));
      } else if (isTableName(index)) {
        addTable(index, getToken(index - 1).matches("IN") ? new Scope(null) : position.scope());
      } else if (position.clause() == Clause.RESULTS && isResultAlias(index)) {
        position.scope().resultAliases.add(getName(index));
      } else {
        position = readKeyword(index, position);
      }
    }
  }

  private boolean isResultAlias(int index) {
    Token token = getToken(index);
    return getToken(index - 1).matches("AS")
        || (token.isIdentifier()
            && getToken(index + 1).matchesAny(",", "FROM")
            && !getToken(index - 1).matches(".")
            && !token.matchesAny("END", "ISNULL", "NOTNULL")
            && !token.matchesAny(OPERAND_KEYWORDS)
            && !isOperand(index));
  }

  private Position readKeyword(int index, Position position) {
    Token previous = getToken(index - 1);
    Position write = new Position(rootScope, writeScope, Clause.EXPRESSIONS, position.depth());
    return switch (getToken(index).type() == Token.Type.WORD ? getName(index) : "") {
      case "with" -> position.withClause(Clause.COMMON_TABLES);
      case "select" -> position.startScope(Clause.RESULTS);
      case "values" -> position.startScope(Clause.EXPRESSIONS);
      case "into" -> write.withClause(Clause.INSERT_TARGET);
      case "update", "delete", "returning" -> write;
      case "conflict" -> previous.matches("ON") ? write : position;
      case "set" -> position.withClause(Clause.TARGET_COLUMNS);
      case "from" -> previous.matches("DISTINCT") ? position : position.withClause(Clause.SOURCES);
      case "order" -> position.withClause(Clause.ORDER);
      case "where", "group", "having", "limit" -> position.withClause(Clause.EXPRESSIONS);
      default -> position;
    };
  }

  /** Returns the clause after the opening parenthesis at {@code index}. */
  private Clause findInnerClause(int index) {
    return switch (positions.get(index).clause()) {
      case COMMON_TABLES -> Clause.DECLARED_NAMES;
      case INSERT_TARGET -> Clause.TARGET_COLUMNS;
      default ->
          startsSource(index)
              ? Clause.SOURCES
              : isTargetColumn(index) ? Clause.TARGET_COLUMNS : Clause.EXPRESSIONS;
    };
  }

  private boolean startsSource(int index) {
    return positions.get(index).clause() == Clause.SOURCES
        && getToken(index - 1).matchesAny("FROM", "JOIN", ",", "(")
        && !getToken(index - 2).matches("DISTINCT");
  }

  private boolean isTargetColumn(int index) {
    return positions.get(index).clause() == Clause.TARGET_COLUMNS
        && getToken(index - 1).matchesAny("SET", ",", "(");
  }

  private boolean isTableName(int index) {
    int start =
        getToken(index - 1).matches(".") && getName(index - 2).equals("main") ? index - 2 : index;
    return !getToken(index).matchesAny("SELECT", "VALUES", "WITH", "OR", "SET")
        && !getToken(index + 1).matches(".")
        && (startsSource(start)
            || getToken(start - 1).matchesAny("INTO", "UPDATE", "IN")
            || (getToken(start - 3).matches("UPDATE") && getToken(start - 2).matches("OR")));
  }

  private void addTable(int index, Scope scope) {
    // The internal prefix keeps a common table apart from a table of the same name.
    String table = commonTables.contains(getName(index)) ? Names.INTERNAL_PREFIX : getName(index);
    tableIndexes.set(index);
    if (scope == writeScope && scope.tables.isEmpty()) {
      scope.tablesByAlias.put("excluded", table);
    }
    scope.tables.add(table);
    // Without an alias, this adds a keyword or a symbol, which qualifies no column.
    scope.tablesByAlias.put(getName(index + (getToken(index + 1).matches("AS") ? 2 : 1)), table);
  }

  private @Nullable String findReplacement(int index) {
    String name = getName(index);
    Position position = positions.get(index);
    if (tableIndexes.get(index) || getToken(index + 1).matches(".")) {
      return name.equals(renaming.table())
              && renaming.columnNames().isEmpty()
              && !commonTables.contains(name)
              && (tableIndexes.get(index) || findAliasedTable(name, position.scope()) == null)
          ? Names.quote(renaming.tableName())
          : null;
    }
    String columnName = renaming.columnNames().get(name);
    if (columnName == null || !renaming.table().equals(findColumnTable(index))) {
      return null;
    }
    // The enclosing query can refer to a result of a subquery by its name.
    boolean namesResult =
        position.depth() > 0
            && position.clause() == Clause.RESULTS
            && getToken(index + 1).matchesAny(",", "FROM")
            && getToken(index - (getToken(index - 1).matches(".") ? 3 : 1))
                .matchesAny("SELECT", "DISTINCT", "ALL", ",");
    return Names.quote(columnName)
        + (namesResult ? " AS " + Names.quote(getToken(index).value()) : "");
  }

  /** Returns the table of the column at {@code index}; null if unknown, or if it is no column. */
  private @Nullable String findColumnTable(int index) {
    Position position = positions.get(index);
    if (getToken(index - 1).matches(".")) {
      String qualifier = getName(index - 2);
      String table = findAliasedTable(qualifier, position.scope());
      return table != null || commonTables.contains(qualifier) ? table : qualifier;
    }
    if (isTargetColumn(index)) {
      return writeScope.tablesByAlias.get("excluded");
    }
    if (!isOperand(index)
        || (position.clause() == Clause.ORDER
            && position.scope().resultAliases.contains(getName(index)))) {
      return null;
    }
    for (Scope scope = position.scope(); scope != null; scope = scope.parent) {
      if (scope.tables.contains(renaming.table())) {
        return renaming.table();
      }
      if (scope.hasSubquerySource
          || scope.tables.stream()
              .anyMatch(table -> renaming.mayHaveColumn(table, getName(index)))) {
        break;
      }
    }
    return null;
  }

  private boolean isOperand(int index) {
    Token token = getToken(index);
    Token previous = getToken(index - 1);
    return token.isIdentifier()
        && positions.get(index).clause() != Clause.COMMON_TABLES
        && positions.get(index).clause() != Clause.DECLARED_NAMES
        && !token.matchesAny(OPERAND_KEYWORDS)
        && !getToken(index + 1).matchesAny("(", "BY")
        && !(previous.matches("NOT") && token.matchesAny(OPERATORS))
        && (index == 0
            || previous.matchesAny(OPERATORS)
            || (previous.type() == Token.Type.SYMBOL && !previous.matches(")")));
  }

  /** Returns null if {@code qualifier} is a table's own name, and an empty text for a subquery. */
  private static @Nullable String findAliasedTable(String qualifier, Scope innermost) {
    for (Scope scope = innermost; scope != null; scope = scope.parent) {
      if (scope.tablesByAlias.containsKey(qualifier) || scope.tables.contains(qualifier)) {
        return scope.tablesByAlias.get(qualifier);
      }
    }
    return "";
  }

  /** Returns the END token for an {@code index} outside the text. */
  private Token getToken(int index) {
    return tokens.get(index < 0 || index >= tokens.size() ? tokens.size() - 1 : index);
  }

  private String getName(int index) {
    return Names.normalize(getToken(index).value());
  }
}
