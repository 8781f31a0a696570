package app.dunhollow.db.tables.schema;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.IndexTerms;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.List;

/** Parses the outline of a schema statement, and the bodies of indexes and views. */
final class SchemaParser {
  /** An index must never make a merge fail, so it may only use functions that accept any value. */
  private static final String[] TOTAL_FUNCTIONS = {
    "LOWER",
    "UPPER",
    "LENGTH",
    "TRIM",
    "LTRIM",
    "RTRIM",
    "SUBSTR",
    "COALESCE",
    "IFNULL",
    "NULLIF",
    "TYPEOF",
    "CAST",
    "IN",
    "IS",
    "AND",
    "OR",
    "NOT",
    "WHERE"
  };

  private final String sql;
  private final TokenStream tokens;
  private final int maxColumnCount;

  SchemaParser(String sql, int maxColumnCount) {
    this.maxColumnCount = maxColumnCount;
    this.sql = sql;
    this.tokens = new TokenStream(sql);
  }

  SchemaStatement parseStatement() {
    if (tokens.accept("REINDEX") || tokens.accept("ANALYZE")) {
      if (!tokens.isAtEnd()) {
        tokens.readObjectName();
      }
      return finishStatement(new SchemaStatement.Maintenance());
    }
    if (tokens.accept("DROP")) {
      Definition.Kind kind = parseKind();
      boolean ifExists = tokens.accept("IF", "EXISTS");
      return finishStatement(new SchemaStatement.Drop(kind, tokens.readObjectName(), ifExists));
    }
    if (tokens.accept("ALTER", "TABLE")) {
      return parseAlteration(tokens.readObjectName());
    }
    tokens.expect("CREATE");
    boolean local = tokens.accept("LOCAL");
    boolean virtual = tokens.startsWith("VIRTUAL", "TABLE") && tokens.accept("VIRTUAL");
    boolean unique = tokens.startsWith("UNIQUE", "INDEX") && tokens.accept("UNIQUE");
    Definition.Kind kind = parseKind();
    boolean ifNotExists = tokens.accept("IF", "NOT", "EXISTS");
    String name = tokens.readObjectName();
    checkName(name);
    Definition definition =
        switch (kind) {
          case TRIGGER -> TriggerParser.parseTrigger(tokens, name);
          case TABLE ->
              virtual
                  ? SearchIndexParser.parseIndex(tokens, name)
                  : new TableParser(tokens, name, maxColumnCount).parseTable();
          case INDEX -> parseIndex(name, unique);
          case VIEW -> new Definition.View(name, tokens.readRemainingText());
        };
    return finishStatement(new SchemaStatement.Create(definition, ifNotExists, local));
  }

  private SchemaStatement parseAlteration(String name) {
    if (tokens.accept("RENAME", "TO")) {
      String newName = tokens.readName();
      checkName(newName);
      return finishStatement(new SchemaStatement.RenameTable(name, newName));
    }
    if (!tokens.peek().matchesAny("ADD", "RENAME", "DROP")) {
      throw tokens.createSyntaxError("ADD, RENAME or DROP");
    }
    Token action = tokens.next();
    tokens.accept("COLUMN");
    if (action.matches("ADD")) {
      return new SchemaStatement.AddColumn(
          name,
          table ->
              finishStatement(
                  new TableParser(tokens, table.name(), maxColumnCount).parseAddedColumn(table)));
    }
    String column = tokens.readName();
    if (action.matches("DROP")) {
      return finishStatement(new SchemaStatement.DropColumn(name, column));
    }
    tokens.expect("TO");
    return finishStatement(new SchemaStatement.RenameColumn(name, column, tokens.readName()));
  }

  private <T> T finishStatement(T result) {
    tokens.expectEnd();
    if (tokens.getTokensFrom(0).stream().anyMatch(token -> token.type() == Token.Type.PARAMETER)) {
      throw new InvalidSqlException("Parameters are not allowed in a schema statement");
    }
    return result;
  }

  private Definition.Kind parseKind() {
    for (Definition.Kind kind : Definition.Kind.values()) {
      if (tokens.accept(kind.name())) {
        return kind;
      }
    }

    if (tokens.peek().matchesAny("TEMP", "TEMPORARY")) {
      throw new UnsupportedSchemaException(
          "Temporary objects would not replicate; use an ordinary table or a WITH clause");
    }
    throw tokens.createSyntaxError("TABLE, INDEX, VIEW or TRIGGER");
  }

  private Definition parseIndex(String name, boolean unique) {
    tokens.expect("ON");
    String table = Names.normalize(tokens.readName());
    List<String> body = new ArrayList<>();
    int depth = 0;
    int termCount = 1;
    boolean hasReadTerms = false;
    while (!tokens.isAtEnd()) {
      Token token = tokens.next();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (depth == 1 && token.matches(",") && !hasReadTerms) {
        Limits.checkLimit("Term count of the index", ++termCount, Limits.MAX_INDEX_TERMS);
      }
      hasReadTerms |= depth == 0;
      if (canFail(sql, token, tokens.peek())) {
        throw new UnsupportedSchemaException(
            "Index "
                + name
                + " uses "
                + token.value()
                + ", which can fail for a merged value; store the result in a column and index that");
      }
      body.add(
          token.type() == Token.Type.QUOTED_NAME
              ? Names.quote(token.value())
              : sql.substring(token.start(), token.end()));
      body.add(
          !tokens.isAtEnd()
                  && (tokens.peek().start() > token.end() || token.type() == Token.Type.QUOTED_NAME)
              ? " "
              : "");
    }
    Definition.Index index = new Definition.Index(name, table, String.join("", body), unique);
    if (unique) {
      IndexTerms.parse(index.body());
    }
    return index;
  }

  /**
   * Returns whether {@code token} of {@code text} starts an operation that fails for some values.
   */
  static boolean canFail(String text, Token token, Token nextToken) {
    return (token.isIdentifier() && nextToken.matches("(") && !token.matchesAny(TOTAL_FUNCTIONS))
        || token.matchesAny("LIKE", "GLOB", "REGEXP", "MATCH", "|")
        || text.startsWith("->", token.start());
  }

  static void checkName(String name) {
    if (Names.normalize(name).startsWith("sqlite_")
        || Names.normalize(name).startsWith(Names.INTERNAL_PREFIX)) {
      throw new InvalidSqlException("The name " + name + " is reserved for internal use");
    }
  }
}
