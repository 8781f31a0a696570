package app.dunhollow.db.tables.schema;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.Token;
import app.dunhollow.db.tables.sql.TokenStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses column definitions and constraints, and refuses those that cannot survive a merge. */
final class TableParser {
  private static final String[] CONSTRAINT_KEYWORDS = {
    "CONSTRAINT",
    "PRIMARY",
    "NOT",
    "NULL",
    "UNIQUE",
    "CHECK",
    "DEFAULT",
    "COLLATE",
    "REFERENCES",
    "GENERATED",
    "AS",
    "AUTOINCREMENT"
  };

  private final TokenStream tokens;
  private final String tableName;
  private final int maxColumnCount;
  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final List<String> keyIds = new ArrayList<>();
  private final List<ForeignKey> foreignKeys = new ArrayList<>();
  private final List<TableConstraint> constraints = new ArrayList<>();
  private final Map<String, List<Token>> checks = new LinkedHashMap<>();

  TableParser(TokenStream tokens, String tableName, int maxColumnCount) {
    this.maxColumnCount = maxColumnCount;
    this.tokens = tokens;
    this.tableName = tableName;
  }

  /** Parses the rest of CREATE TABLE. */
  Definition.Table parseTable() {
    if (tokens.peek().matches("AS")) {
      throw createRefusal(
          "CREATE TABLE AS is not supported; declare the columns, then use INSERT ... SELECT");
    }
    tokens.expect("(");
    do {
      if (!tokens.peek().matchesAny("CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN")) {
        parseColumn();
      }
      while (!tokens.peek().matchesAny(",", ")")) {
        parseConstraint(null);
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    do {
      if (tokens.accept("STRICT")) {
        columns.replaceAll((id, column) -> column.toStrict());
      }
      if (tokens.accept("WITHOUT", "ROWID") && keyIds.size() == 1) {
        columns.computeIfPresent(keyIds.get(0), (id, key) -> key.toKeyWithoutRowid());
      }
    } while (tokens.accept(","));
    return buildTable();
  }

  /** Parses the rest of ADD COLUMN, and returns {@code table} with the new column. */
  Definition.Table parseAddedColumn(Definition.Table table) {
    table.columns().forEach(column -> columns.put(column.id(), column));
    keyIds.addAll(table.hasHiddenKey() ? List.of() : table.keyIds());
    parseColumn();
    return buildTable();
  }

  private void parseColumn() {
    String name = tokens.readName();
    String id = Names.normalize(name);
    if (id.equals(Column.HIDDEN_KEY.id())) {
      throw new InvalidSqlException("The column name " + name + " is reserved for internal use");
    }
    String type = parseType();
    String collation = "";
    String defaultSql = "";
    boolean constantDefault = true;
    boolean notNull = false;
    Generator generator = null;
    while (!tokens.isAtEnd() && !tokens.peek().matchesAny(",", ")")) {
      if (tokens.accept("NOT", "NULL")) {
        notNull = true;
      } else if (tokens.accept("COLLATE")) {
        collation = parseCollation();
      } else if (tokens.accept("DEFAULT")) {
        int startIndex = tokens.getIndex();
        defaultSql = parseDefault();
        constantDefault = isLiteral(tokens.getTokensFrom(startIndex));
      } else if (tokens.accept("GENERATED", "ALWAYS", "AS") || tokens.accept("AS")) {
        generator = parseGenerator();
        constantDefault = false;
      } else if (!tokens.accept("NULL")) {
        parseConstraint(id);
      }
    }
    if (columns.put(
            id,
            new Column(
                name,
                id,
                type,
                Affinity.fromType(type),
                collation,
                defaultSql,
                constantDefault,
                notNull,
                List.of(),
                generator))
        != null) {
      throw new InvalidSqlException("Duplicate column name: " + name);
    }
    Limits.checkLimit("Column count of table " + tableName, columns.size(), maxColumnCount);
  }

  /**
   * Rebuilds the type from its tokens, because SQLite would derive the affinity from comments too.
   */
  private String parseType() {
    List<String> words = new ArrayList<>();
    while ((tokens.peek().isIdentifier() || tokens.peek().type() == Token.Type.STRING)
        && !tokens.peek().matchesAny(CONSTRAINT_KEYWORDS)) {
      Token word = tokens.next();
      String type = String.join(" ", words);
      if (word.type() == Token.Type.WORD) {
        words.add(word.value());
      } else if (Affinity.fromType(type + " " + word.value()) != Affinity.fromType(type)) {
        throw createRefusal("a column type is quoted; write it without quotes");
      }
    }
    int startIndex = tokens.getIndex();
    if (!words.isEmpty() && tokens.accept("(")) {
      while (tokens.peek().matches(",") || tokens.peek().value().matches("[0-9]+")) {
        tokens.next();
      }
      tokens.expect(")");
    }
    return String.join(" ", words)
        + Names.joinSql(tokens.getTokensFrom(startIndex), "", Token::value);
  }

  /** Parses a constraint of the column {@code columnId}, or of the table if that is null. */
  private void parseConstraint(@Nullable String columnId) {
    if (tokens.accept("CONSTRAINT")) {
      tokens.readName();
    } else if (tokens.accept("PRIMARY", "KEY")) {
      if (!keyIds.isEmpty()) {
        throw new InvalidSqlException("Table " + tableName + " has more than one primary key");
      }
      if (columnId != null) {
        keyIds.add(columnId);
      } else if (!parseIndexedColumns(keyIds).equals(Names.quoteAll(keyIds))) {
        throw createCollationRefusal();
      }
      skipKeyOptions();
    } else if (tokens.accept("UNIQUE")) {
      parseUnique(columnId);
    } else if (tokens.accept("CHECK") && tokens.peek().matches("(")) {
      int startIndex = tokens.getIndex();
      tokens.skipTerm();
      // The table can get another name in SQLite, so the expression must not contain its own.
      checks.put(tokens.getUnqualifiedTextFrom(startIndex), tokens.getTokensFrom(startIndex));
    } else if (columnId == null
        ? tokens.accept("FOREIGN", "KEY")
        : tokens.peek().matches("REFERENCES")) {
      parseReference(columnId == null ? tokens.readNameList() : List.of(columnId));

    } else if (tokens.startsWith("ON", "CONFLICT")) {
      if (!parseConflictPolicy().equals("abort")) {
        throw createRefusal(
            "only UNIQUE supports ON CONFLICT IGNORE or REPLACE; put OR IGNORE, OR REPLACE or an upsert in the statement");
      }
      skipKeyOptions();
    } else {
      throw tokens.createSyntaxError("a constraint");
    }
  }

  private Generator parseGenerator() {
    if (!tokens.peek().matches("(")) {
      throw tokens.createSyntaxError("an expression in parentheses");
    }
    int startIndex = tokens.getIndex();
    tokens.skipTerm();
    refuseSubqueries(tokens.getTokensFrom(startIndex), "generated columns");
    String sql = tokens.getTextFrom(startIndex);
    return new Generator(sql, !tokens.accept("VIRTUAL") && tokens.accept("STORED"), List.of());
  }

  private String parseDefault() {
    // SQLite reads any other name after DEFAULT as a string.
    if (tokens.peek().isIdentifier()
        && !tokens
            .peek()
            .matchesAny(
                "NULL", "TRUE", "FALSE", "CURRENT_TIME", "CURRENT_DATE", "CURRENT_TIMESTAMP")) {
      return Names.quoteText(tokens.next().value());
    }
    int startIndex = tokens.getIndex();
    if (tokens.peek().matchesAny("+", "-")) {
      tokens.next();
    }
    tokens.skipTerm();
    return tokens.getTextFrom(startIndex);
  }

  private void parseUnique(@Nullable String columnId) {
    List<String> ids = new ArrayList<>(columnId == null ? List.of() : List.of(columnId));
    String terms = columnId == null ? parseIndexedColumns(ids) : Names.quote(columnId);
    constraints.add(
        new TableConstraint(
            TableConstraint.Kind.UNIQUE, ids, "(" + terms + ")", parseConflictPolicy()));
  }

  /** A failed statement has no effect, so FAIL and ROLLBACK mean ABORT. */
  private String parseConflictPolicy() {
    if (!tokens.accept("ON", "CONFLICT")) {
      return "abort";
    }
    if (!tokens.peek().matchesAny("ABORT", "FAIL", "ROLLBACK", "IGNORE", "REPLACE")) {
      throw tokens.createSyntaxError("a conflict policy");
    }
    Token policy = tokens.next();
    return policy.matchesAny("IGNORE", "REPLACE") ? Names.normalize(policy.value()) : "abort";
  }

  /**
   * Adds the columns to {@code ids}, and returns them as SQL with each collation that differs from
   * its column's.
   */
  private String parseIndexedColumns(List<String> ids) {
    List<String> terms = new ArrayList<>();
    tokens.expect("(");
    do {
      String id = Names.normalize(tokens.readName());
      String term = Names.quote(id);
      if (tokens.accept("COLLATE")) {
        String collation = parseCollation();
        if (!collation.equals(getColumn(id).collation())) {
          term += " COLLATE " + (collation.isEmpty() ? "binary" : collation);
        }
      }
      ids.add(id);
      terms.add(term);
      skipKeyOptions();
    } while (tokens.accept(","));
    tokens.expect(")");
    return String.join(", ", terms);
  }

  /** An assigned key is never reused, with or without AUTOINCREMENT. */
  private void skipKeyOptions() {
    if (tokens.peek().matchesAny("ASC", "DESC")) {
      tokens.next();
    }
    tokens.accept("AUTOINCREMENT");
  }

  private String parseCollation() {
    String collation = Names.normalize(tokens.readName());
    if (!List.of("binary", "nocase", "rtrim").contains(collation)) {
      throw new InvalidSqlException("No such collation sequence: " + collation);
    }
    return collation.equals("binary") ? "" : collation;
  }

  private void parseReference(List<String> childColumns) {
    tokens.expect("REFERENCES");
    String parentTable = Names.normalize(tokens.readName());
    List<String> parentColumns = tokens.peek().matches("(") ? tokens.readNameList() : List.of();
    ForeignKey.Action onDelete = ForeignKey.Action.NO_ACTION;
    ForeignKey.Action onUpdate = ForeignKey.Action.NO_ACTION;
    while (tokens.peek().matchesAny("ON", "MATCH")) {
      if (tokens.accept("MATCH")) {
        tokens.readName();
      } else if (tokens.accept("ON", "DELETE")) {
        onDelete = parseAction();
      } else {
        tokens.expect("ON", "UPDATE");
        onUpdate = parseAction();
      }
    }
    boolean deferred = tokens.accept("DEFERRABLE", "INITIALLY", "DEFERRED");
    if ((tokens.accept("DEFERRABLE") || tokens.accept("NOT", "DEFERRABLE"))
        && tokens.accept("INITIALLY")) {
      tokens.next();
    }
    foreignKeys.add(
        new ForeignKey(childColumns, parentTable, parentColumns, onDelete, onUpdate, deferred));
  }

  private ForeignKey.Action parseAction() {
    for (ForeignKey.Action action : ForeignKey.Action.values()) {
      if (tokens.accept(action.toSql().split(" ", -1))) {
        return action;
      }
    }
    throw tokens.createSyntaxError("a foreign key action");
  }

  private Definition.Table buildTable() {
    tokens.expectEnd();
    if (columns.isEmpty()) {
      throw tokens.createSyntaxError("a column");
    }

    if (new HashSet<>(keyIds).size() < keyIds.size()) {
      throw new InvalidSqlException(
          "The primary key of table " + tableName + " names a column twice");
    }
    for (String id : keyIds) {
      Column column = getColumn(id);
      if (column.affinity() == Affinity.REAL) {
        throw createRefusal(
            "primary key column "
                + column.name()
                + " has REAL affinity; declare it TEXT, INTEGER or BLOB");
      }
      if (!column.collation().isEmpty()) {
        throw createCollationRefusal();
      }
    }
    columns.replaceAll(
        (id, column) ->
            column.generator() == null
                ? column
                : column.withGenerator(column.generator().withInputs(columns.keySet())));
    foreignKeys.forEach(this::checkForeignKey);
    checks.forEach(this::attachCheck);
    if (keyIds.isEmpty()) {
      keyIds.add(Column.HIDDEN_KEY.id());
    }
    constraints.removeIf(this::isImpliedByKey);
    for (TableConstraint constraint : constraints) {
      constraint.columnIds().forEach(this::getColumn);
      Limits.checkLimit(
          "Column count of a constraint", constraint.columnIds().size(), Limits.MAX_INDEX_TERMS);
    }
    Definition.Table table =
        new Definition.Table(
            tableName,
            List.copyOf(columns.values()),
            List.copyOf(keyIds),
            List.copyOf(foreignKeys),
            List.copyOf(constraints));
    GeneratedColumn.expandColumns(table).values().forEach(GeneratedColumn::checkDeclaration);
    return table;
  }

  private boolean isImpliedByKey(TableConstraint constraint) {
    return constraint.kind() == TableConstraint.Kind.UNIQUE
        && constraint.columnIds().containsAll(keyIds)
        && constraint.conflictPolicy().equals("abort")
        && constraint.body().equals("(" + Names.quoteAll(constraint.columnIds()) + ")");
  }

  private void checkForeignKey(ForeignKey foreignKey) {
    foreignKey.columns().forEach(this::getColumn);
    if (foreignKey.onDelete() == ForeignKey.Action.SET_DEFAULT
        && !Collections.disjoint(foreignKey.columns(), keyIds)) {
      throw createRefusal(
          "ON DELETE SET DEFAULT would give several rows one key; use ON DELETE CASCADE");
    }
  }

  private static void refuseSubqueries(List<Token> expression, String context) {
    for (int index = 0; index + 1 < expression.size(); index++) {
      Token token = expression.get(index);
      if (token.matchesAny("SELECT", "VALUES", "RAISE")
          || (token.matches("IN") && !expression.get(index + 1).matches("("))) {
        throw new InvalidSqlException("Subqueries and RAISE are prohibited in " + context);
      }
    }
  }

  private void attachCheck(String check, List<Token> expression) {
    refuseSubqueries(expression, "CHECK constraints");
    Set<String> ids = listNames(expression);
    if (ids.stream().anyMatch(id -> Names.ROWID_NAMES.contains(id) && !columns.containsKey(id))) {
      throw createRefusal("a CHECK cannot read the rowid; use the primary key");
    }
    ids.retainAll(columns.keySet());
    if (ids.size() > 1) {
      constraints.add(
          new TableConstraint(TableConstraint.Kind.CHECK, List.copyOf(ids), check, "abort"));
      return;
    }
    // A CHECK without a column belongs to the first key column, or else to the first column.
    keyIds.stream().filter(columns::containsKey).forEach(ids::add);
    ids.add(columns.keySet().iterator().next());
    columns.compute(ids.iterator().next(), (id, column) -> requireNonNull(column).withCheck(check));
  }

  /**
   * Returns the lower-case identifiers of a parenthesized {@code expression} that can name a
   * column.
   */
  static Set<String> listNames(List<Token> expression) {
    Set<String> names = new LinkedHashSet<>();
    for (int index = 0; index + 1 < expression.size(); index++) {
      Token token = expression.get(index);
      if (token.isIdentifier() && !expression.get(index + 1).matchesAny("(", ".")) {
        names.add(Names.normalize(token.value()));
      }
    }
    return names;
  }

  private Column getColumn(String id) {
    Column column = columns.get(id);
    if (column == null) {
      throw new InvalidSqlException("Table " + tableName + " has no column named " + id);
    }
    return column;
  }

  private static boolean isLiteral(List<Token> expression) {
    List<Token> terms = new ArrayList<>(expression);
    terms.removeIf(token -> token.matchesAny("(", ")", "+", "-"));
    if (terms.size() != 1
        || terms.get(0).matchesAny("CURRENT_TIME", "CURRENT_DATE", "CURRENT_TIMESTAMP")) {
      return false;
    }
    return expression.size() == 1
        || !terms.get(0).isIdentifier()
        || terms.get(0).matchesAny("NULL", "TRUE", "FALSE");
  }

  private UnsupportedSchemaException createCollationRefusal() {
    return createRefusal(
        "a key must use the BINARY collation; store it normalized, for example with lower()");
  }

  private UnsupportedSchemaException createRefusal(String reason) {
    return new UnsupportedSchemaException("Table " + tableName + ": " + reason);
  }
}
