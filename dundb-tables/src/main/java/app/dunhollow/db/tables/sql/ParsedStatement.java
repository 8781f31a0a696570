package app.dunhollow.db.tables.sql;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What DunDB must know about a statement that SQLite will run.
 *
 * @param sql the text to prepare, in which REPLACE has become an upsert
 * @param table the lower-case target of an INSERT, UPDATE or DELETE
 * @param assignedColumns the lower-case columns that an update or an upsert names
 * @param insertedColumns the lower-case column list of an INSERT
 * @param returnsRows a write has a RETURNING clause
 * @param insertsIfAbsent an inserted row must not replace a concurrent one
 * @param overridesConflicts {@code sql} has OR IGNORE or OR REPLACE
 * @param source the part of {@code sql} from which an INSERT can read more than one row
 * @param conflictPolicy the lower-case policy that the application wrote after OR; empty without
 *     one
 * @param clauses null unless this is an INSERT
 */
public record ParsedStatement(
    Kind kind,
    String sql,
    String table,
    Set<String> assignedColumns,
    List<String> insertedColumns,
    boolean returnsRows,
    boolean insertsIfAbsent,
    boolean overridesConflicts,
    @Nullable InsertSource source,
    String conflictPolicy,
    @Nullable InsertClauses clauses) {
  /** Replaces a statement that has no effect. */
  public static final String NO_OPERATION_SQL = "REINDEX";

  private static final String[] ASSIGNMENT_ENDS = {
    ",", "FROM", "WHERE", "RETURNING", "ON", "ORDER", "LIMIT"
  };

  /** The statements that are allowed. */
  public enum Kind {
    QUERY,
    QUERY_PLAN,
    INSERT,
    UPDATE,
    DELETE,
    SCHEMA_CHANGE
  }

  public boolean isQuery() {
    return kind == Kind.QUERY || kind == Kind.QUERY_PLAN;
  }

  /** Returns the ON CONFLICT clauses that the application wrote. */
  public List<InsertClauses.Upsert> getUpserts() {
    return clauses == null ? List.of() : clauses.upserts();
  }

  /** Returns the lower-case columns that an update or an upsert sets to the literal 0. */
  public Set<String> listZeroedColumns() {
    Set<String> columns = new HashSet<>();
    TokenStream tokens = new TokenStream(sql);
    for (tokens.skipUntil("SET"); tokens.accept("SET"); tokens.skipUntil("SET")) {
      do {
        List<String> names = readAssignmentTargets(tokens);
        tokens.accept("=");
        if (names.size() == 1) {
          if (skipsLiteralZero(tokens, ASSIGNMENT_ENDS)) {
            columns.addAll(names);
          }
          continue;
        }
        TokenStream values = tokens.copyStream();
        tokens.skipUntil(ASSIGNMENT_ENDS);
        if (values.accept("(") && !values.peek().matchesAny("SELECT", "VALUES", "WITH")) {
          for (String name : names) {
            if (skipsLiteralZero(values, ",", ")")) {
              columns.add(name);
            }
            values.accept(",");
          }
        }
      } while (tokens.accept(","));
    }
    return columns;
  }

  /**
   * Skips to the next of {@code terminators}, and returns whether that expression is the literal 0.
   */
  private static boolean skipsLiteralZero(TokenStream tokens, String... terminators) {
    int startIndex = tokens.getIndex();
    tokens.skipUntil(terminators);
    List<Token> expression = new ArrayList<>(tokens.getTokensFrom(startIndex));
    expression.removeIf(token -> token.matchesAny("(", ")"));
    return expression.size() == 1
        && expression.get(0).type() == Token.Type.LITERAL
        && expression.get(0).value().equals("0");
  }

  private static List<String> readAssignmentTargets(TokenStream tokens) {
    return tokens.peek().matches("(")
        ? tokens.readNameList()
        : List.of(Names.normalize(tokens.readName()));
  }

  /** Returns whether this is a REPLACE with a column list, which updates an existing row. */
  public boolean replacesColumns() {
    return conflictPolicy.equals("replace") && !insertedColumns.isEmpty() && getUpserts().isEmpty();
  }

  /** Returns this statement with {@code newSql}, which is {@link #sql} with other expressions. */
  public ParsedStatement withSql(String newSql) {
    ParsedStatement parsed = parse(newSql);

    if (!replacesColumns()) {
      return parsed;
    }
    InsertClauses parsedClauses = requireNonNull(parsed.clauses());
    if (parsedClauses.upserts().isEmpty()) {
      return parsed;
    }
    // The upsert stands for a REPLACE, which replicates differently.
    TokenStream head = new TokenStream(newSql);
    head.skipUntil("INTO");
    TokenStream tail = new TokenStream(newSql.substring(parsedClauses.sourceEnd()));
    tail.skipUntil("RETURNING");
    return parse(
        head.getTextFrom(0)
            + " OR REPLACE "
            + newSql.substring(head.peek().start(), parsedClauses.sourceEnd())
            + " "
            + tail.readRemainingText());
  }

  /**
   * Describes a foreign key action on {@code tableName}: a DELETE if {@code columnIds} is empty.
   */
  public static ParsedStatement forAction(String tableName, List<String> columnIds) {
    return new ParsedStatement(
        columnIds.isEmpty() ? Kind.DELETE : Kind.UPDATE,
        "",
        Names.normalize(tableName),
        new HashSet<>(columnIds),
        List.of(),
        false,
        false,
        false,
        null,
        columnIds.isEmpty() ? "" : "abort",
        null);
  }

  /** Classifies {@code sql}, and refuses what cannot replicate. */
  public static ParsedStatement parse(String sql) {
    if (writesSequenceTable(sql)) {
      return parse(NO_OPERATION_SQL);
    }
    TokenStream tokens = new TokenStream(sql);
    if (tokens.peek().matchesAny("CREATE", "ALTER", "DROP", "REINDEX", "ANALYZE")) {
      return new ParsedStatement(
          Kind.SCHEMA_CHANGE, sql, "", Set.of(), List.of(), false, false, false, null, "", null);
    }
    boolean explainsPlan = tokens.accept("EXPLAIN", "QUERY", "PLAN");
    if (tokens.accept("WITH")) {
      do {
        tokens.skipUntil("AS");
        tokens.skipUntil("(");
        tokens.skipTerm();
      } while (tokens.accept(","));
    }
    if (tokens.peek().matchesAny("SELECT", "VALUES")) {
      return new ParsedStatement(
          explainsPlan ? Kind.QUERY_PLAN : Kind.QUERY,
          sql,
          "",
          Set.of(),
          List.of(),
          false,
          false,
          false,
          null,
          "",
          null);
    }
    if (explainsPlan) {
      throw tokens.createSyntaxError("SELECT");
    }
    boolean returnsRows = tokens.containsKeyword("RETURNING");
    if (tokens.accept("DELETE", "FROM")) {
      return new ParsedStatement(
          Kind.DELETE,
          sql,
          Names.normalize(tokens.readObjectName()),
          Set.of(),
          List.of(),
          returnsRows,
          false,
          false,
          null,
          "",
          null);
    }
    if (tokens.accept("UPDATE")) {
      String policy = readConflictPolicy(tokens);
      String table = Names.normalize(tokens.readObjectName());
      return new ParsedStatement(
          Kind.UPDATE,
          sql,
          table,
          readAssignedColumns(tokens),
          List.of(),
          returnsRows,
          false,
          isOverride(policy),
          null,
          policy,
          null);
    }
    if (tokens.peek().matchesAny("INSERT", "REPLACE")) {
      return parseInsert(sql, tokens, returnsRows);
    }
    if (tokens.peek().matchesAny("BEGIN", "COMMIT", "END", "ROLLBACK", "SAVEPOINT", "RELEASE")) {
      throw new InvalidSqlException(
          "Transaction control statements are not allowed; pass the statements as one transaction instead");
    }
    throw new InvalidSqlException(
        "Unsupported statement; use SELECT, INSERT, UPDATE, DELETE, CREATE, ALTER TABLE or DROP");
  }

  /**
   * Migrations write sqlite_sequence to keep keys from being reused, which assigned keys never are.
   */
  private static boolean writesSequenceTable(String sql) {
    Tokenizer tokenizer = new Tokenizer(sql);
    Token token = tokenizer.readToken();
    boolean isWrite = token.matchesAny("INSERT", "REPLACE", "UPDATE", "DELETE");
    while (token.matchesAny(
        "INSERT", "REPLACE", "UPDATE", "DELETE", "OR", "IGNORE", "INTO", "FROM")) {
      token = tokenizer.readToken();
    }
    return isWrite
        && Names.normalize(token.value()).equals("sqlite_sequence")
        && Tokenizer.splitScript(sql).size() == 1;
  }

  private static ParsedStatement parseInsert(String sql, TokenStream tokens, boolean returnsRows) {
    String commonTables = tokens.getTextFrom(0);
    int start = tokens.peek().start();
    String policy = tokens.next().matches("REPLACE") ? "replace" : readConflictPolicy(tokens);
    int targetIndex = tokens.getIndex();
    tokens.expect("INTO");
    String table = Names.normalize(tokens.readObjectName());
    if (tokens.accept("AS")) {
      tokens.readName();
    }
    int targetEnd = tokens.peek().start();
    String head = commonTables + " INSERT ";
    int upsertTargetEnd = head.length() + tokens.getTextFrom(targetIndex).length();
    List<String> columns = tokens.peek().matches("(") ? tokens.readNameList() : List.of();
    String target = tokens.getTextFrom(targetIndex);
    int sourceIndex = tokens.getIndex();
    int sourceStart = tokens.peek().start();
    boolean hasManyRows = skipSource(tokens);
    String source = tokens.getTextFrom(sourceIndex);
    List<InsertClauses.Upsert> upserts = InsertClauses.Upsert.readClauses(tokens);
    boolean isUpsert = !upserts.isEmpty();
    Set<String> assignedColumns = new HashSet<>();
    upserts.forEach(clause -> assignedColumns.addAll(clause.assignedColumns()));
    if (isUpsert || !policy.equals("replace") || columns.isEmpty()) {
      return new ParsedStatement(
          Kind.INSERT,
          sql,
          table,
          assignedColumns,
          columns,
          returnsRows,
          isUpsert || policy.equals("ignore"),
          isOverride(policy),
          hasManyRows ? InsertSource.parse(source) : null,
          policy,
          new InsertClauses(start, targetEnd, sourceStart, sourceStart + source.length(), upserts));
    }
    // As an upsert, REPLACE keeps the columns that this version of the app does not know.
    String prefix = head + target + " ";
    String upsert =
        prefix
            + source
            + " ON CONFLICT DO UPDATE SET "
            + Names.joinSql(
                columns, ", ", column -> Names.quote(column) + " = excluded." + Names.quote(column))
            + " "
            + tokens.readRemainingText();
    return new ParsedStatement(
        Kind.INSERT,
        upsert,
        table,
        new HashSet<>(columns),
        columns,
        returnsRows,
        false,
        false,
        hasManyRows ? InsertSource.parse(source) : null,
        policy,
        new InsertClauses(
            commonTables.length(),
            upsertTargetEnd,
            prefix.length(),
            prefix.length() + source.length(),
            List.of()));
  }

  /** Skips the source of an INSERT, and returns whether it can have more than one row. */
  private static boolean skipSource(TokenStream tokens) {
    if (tokens.accept("VALUES")) {
      tokens.skipTerm();
    } else {
      tokens.accept("DEFAULT", "VALUES");
    }
    int firstRowEnd = tokens.getIndex();
    do {
      tokens.skipUntil("ON", "RETURNING");
    } while (!tokens.startsWith("ON", "CONFLICT", "DO")
        && !tokens.startsWith("ON", "CONFLICT", "(")
        && tokens.accept("ON"));
    return tokens.getIndex() > firstRowEnd;
  }

  private static boolean isOverride(String policy) {
    return !policy.isEmpty() && !policy.equals("abort");
  }

  private static String readConflictPolicy(TokenStream tokens) {
    String policy = tokens.accept("OR") ? Names.normalize(tokens.next().value()) : "";
    if (policy.equals("fail") || policy.equals("rollback")) {
      throw new InvalidSqlException(
          "OR FAIL and OR ROLLBACK are not supported; use OR ABORT, which is the default");
    }
    return policy;
  }

  static Set<String> readAssignedColumns(TokenStream tokens) {
    Set<String> columns = new HashSet<>();
    tokens.skipUntil("SET");
    for (boolean hasNext = tokens.accept("SET"); hasNext; hasNext = tokens.accept(",")) {
      columns.addAll(readAssignmentTargets(tokens));
      tokens.skipUntil(ASSIGNMENT_ENDS);
    }
    return columns;
  }
}
