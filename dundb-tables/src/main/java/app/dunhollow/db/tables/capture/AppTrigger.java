package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.guard.SearchPatterns;
import app.dunhollow.db.tables.guard.SqlGuard;
import app.dunhollow.db.tables.guard.WriteReach;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.InsertPlan;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.schema.ResultAliases;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.sql.InsertSource;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.sql.TokenStream;
import app.dunhollow.db.tables.storage.SearchIndexes;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An application's trigger on the writing connection. SQLite fires temporary triggers in no defined
 * order, so its body is the INSTEAD OF trigger of a temporary view, into which a capture trigger
 * inserts the old and new values. See journal/triggers.md.
 */
final class AppTrigger {
  private final Catalog catalog;
  private final Definition.Trigger definition;
  private final CatalogTable table;
  private final int number;
  private final List<ParsedStatement> writes = new ArrayList<>();

  /** The columns of OLD and NEW that the trigger reads, and the view's column for each. */
  private final List<String> arguments = new ArrayList<>(List.of("NULL"));

  private final List<String> parameters = new ArrayList<>(List.of("NULL"));

  /** {@code number} is an index into {@link Catalog#getTriggers}. */
  AppTrigger(Catalog catalog, int number) {
    this.catalog = catalog;
    this.number = number;
    definition = catalog.getTriggers().get(number);
    table = catalog.getTable(definition.table());
  }

  Definition.Trigger getDefinition() {
    return definition;
  }

  List<ParsedStatement> getWrites() {
    return writes;
  }

  /**
   * Creates the view, and returns the statements that fire it. A merge compiles those too, so for
   * an invalid trigger they only raise its error.
   *
   * @param checkWrite throws for a write whose changes cannot be captured
   */
  String install(SqlConnection connection, Consumer<ParsedStatement> checkWrite) {
    List<String> columnIds = new ArrayList<>(definition.columnIds());
    columnIds.removeIf(id -> table.getDefinition().findColumn(id) == null);
    String condition =
        " WHERE "
            + TriggerStack.FIRES_FUNCTION
            + "("
            + number
            + ", "
            + (columnIds.isEmpty() ? "0" : CaptureTriggers.toChangedSql(columnIds))
            + "); SELECT "
            + TriggerStack.FINISH_FUNCTION
            + "();";
    String view = Names.APP_TRIGGER_PREFIX + number;
    try {
      if (replacesDeclaredTrigger()) {
        return "";
      }
      new SqlGuard(catalog).checkDefinition(definition);
      List<String> statements = new ArrayList<>();
      String triggerSql =
          String.format(
              "CREATE TEMP TRIGGER %1$s INSTEAD OF INSERT ON %1$s WHEN %2$s BEGIN %3$s END",
              view,
              SearchPatterns.addSizeChecks(rewriteText(definition.condition())),
              Names.joinSql(
                  definition.statements(),
                  "",
                  sql ->
                      SearchPatterns.addSizeChecks(
                          toStepSql(connection, sql, checkWrite, statements))));
      String viewSql = "CREATE TEMP VIEW " + view + " AS SELECT " + String.join(", ", parameters);
      statements.addAll(List.of(viewSql, triggerSql));
      for (String sql : statements) {
        connection.checkCompiles(sql);
        connection.execute(sql);
      }
      String call = "INSERT INTO " + view + " SELECT " + String.join(", ", arguments);
      SearchIndexes.callWithIndexes(
          connection,
          catalog,
          () -> {
            connection.checkCompiles("INSERT INTO " + view + " DEFAULT VALUES");
            return true;
          });
      return call + condition;
    } catch (InvalidSqlException | LimitExceededException | UnsupportedSchemaException e) {
      writes.clear();
      if (e instanceof InvalidSqlException && belongsToOlderVersion()) {
        return "";
      }
      return "SELECT RAISE(ABORT, "
          + Names.quoteText("Trigger " + definition.name() + ": " + e.getMessage())
          + ")"
          + condition;
    }
  }

  /**
   * Returns whether this undeclared trigger would repeat the effect of an older one that the group
   * has dropped, and that this device's app version still runs.
   */
  private boolean replacesDeclaredTrigger() {
    Set<String> declaredNames = catalog.getOverride().definitions().keySet();
    if (catalog.isLocal(definition.name())
        || declaredNames.contains(Names.normalize(definition.name()))) {
      return false;
    }
    return catalog.getTriggers().stream()
        .anyMatch(
            other ->
                declaredNames.contains(Names.normalize(other.name()))
                    && catalog.getReplicated().findDefinition(other.name()) == null
                    && other.table().equals(definition.table())
                    && other.event() == definition.event()
                    && !Collections.disjoint(
                        listWrittenTables(other), listWrittenTables(definition))
                    && findCreationIndex(other) < findCreationIndex(definition));
  }

  private static Set<String> listWrittenTables(Definition.Trigger trigger) {
    return trigger.statements().stream()
        .map(ParsedStatement::parse)
        .filter(statement -> !statement.isQuery())
        .map(ParsedStatement::table)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the index of the first schema change of {@code trigger}, or the change count without
   * one.
   */
  private int findCreationIndex(Definition.Trigger trigger) {
    List<SchemaChange> changes = catalog.getChanges();
    int index = 0;
    while (index < changes.size()
        && !Names.normalize(changes.get(index).definition().name())
            .equals(Names.normalize(trigger.name()))) {
      index++;
    }
    return index;
  }

  /**
   * An app version that still has a dropped column can have published a trigger on it. It can also
   * declare a trigger that was dropped together with a table that it names.
   */
  private boolean belongsToOlderVersion() {
    if (catalog.isLocal(definition.name())) {
      return false;
    }
    if (!catalog.getOverride().definitions().containsKey(Names.normalize(definition.name()))) {
      return catalog.usesDroppedColumn(definition);
    }
    return catalog.wasDropped(definition.name())
        && catalog.getReplicated().findDefinition(definition.name()) == null
        && StatementNames.listNames(definition.toSql()).stream()
            .anyMatch(name -> catalog.findDefinition(name) == null && catalog.wasDropped(name));
  }

  /** Adds the statements that create what the step needs to {@code createStatements}. */
  private String toStepSql(
      SqlConnection connection,
      String sql,
      Consumer<ParsedStatement> checkWrite,
      List<String> createStatements) {
    ParsedStatement original = ParsedStatement.parse(sql);
    if (original.isQuery()) {
      return rewriteText(sql) + ";";
    }
    if (catalog.writesSearchIndex(original)) {
      return "SELECT 0;";
    }
    ParsedStatement write = ParsedStatement.parse(rewriteText(sql));
    checkWrite.accept(write);
    Limits.checkLimit(
        "Count of the writing triggers that it can reach",
        new WriteReach(catalog, write).countWritingTriggers(),
        Limits.MAX_CHAINED_TRIGGERS);
    writes.add(write);
    InsertPlan plan =
        InsertRewriter.rewriteStatement(
            write,
            catalog,
            new SqlGuard(catalog)::isSafe,
            columnCount ->
                "SELECT "
                    + Names.joinSql(
                        InsertSource.listColumnNames(columnCount),
                        ", ",
                        name -> "NEW.source_" + name + " AS " + name));
    InsertPlan.Source source = plan.source();
    return String.format(
        "SELECT %1$s(%2$s); %3$s; SELECT %1$s();",
        TriggerStack.STEP_FUNCTION,
        writes.size() - 1,
        source == null
            ? plan.statements().get(0)
            : toLoopSql(
                source,
                CachedSubqueries.rewriteStatements(
                    connection, plan.statements(), /* isInTrigger= */ true),
                createStatements));
  }

  /**
   * Returns a statement that passes each row of {@code source} to a trigger with {@code
   * rowStatements}.
   */
  private String toLoopSql(
      InsertPlan.Source source, List<String> rowStatements, List<String> createStatements) {
    String view = Names.APP_TRIGGER_PREFIX + number + "_" + writes.size();
    String body = String.join("; ", rowStatements);
    List<String> columns = new ArrayList<>(parameters);
    List<String> values = new ArrayList<>();
    for (String name : InsertSource.listColumnNames(parameters.size())) {
      values.add(body.contains("NEW." + name) ? "NEW." + name : "NULL");
    }
    InsertSource.listColumnNames(source.columnCount())
        .forEach(name -> columns.add("NULL AS source_" + name));
    createStatements.add("CREATE TEMP VIEW " + view + " AS SELECT " + String.join(", ", columns));
    createStatements.add(
        String.format(
            "CREATE TEMP TRIGGER %1$s INSTEAD OF INSERT ON %1$s BEGIN %2$s; END",
            view, SearchPatterns.addSizeChecks(body)));
    return String.format(
        "%s INSERT INTO %s SELECT %s, * FROM (%s)",
        source.commonTablesSql(), view, String.join(", ", values), source.querySql());
  }

  /**
   * Makes {@code sql} read OLD and NEW from the view, report RAISE(IGNORE), and raise any error as
   * ABORT.
   */
  private String rewriteText(String originalSql) {
    String sql = ResultAliases.addAliases(originalSql, Set.of("old", "new"), catalog::findTable);
    StringBuilder text = new StringBuilder();
    int offset = 0;
    for (TokenStream tokens = new TokenStream(sql); !tokens.isAtEnd(); ) {
      int startIndex = tokens.getIndex();
      int start = tokens.peek().start();
      String replacement = readReplacement(tokens);
      if (replacement != null) {
        text.append(sql, offset, start).append(' ').append(replacement).append(' ');
        offset = start + tokens.getTextFrom(startIndex).length();
      }
    }
    return text + sql.substring(offset);
  }

  private @Nullable String readReplacement(TokenStream tokens) {
    if (tokens.accept("RAISE", "(", "IGNORE", ")")) {
      return "CASE WHEN NOT " + TriggerStack.IGNORED_FUNCTION + "(1) THEN RAISE(IGNORE) END";
    }
    if (tokens.accept("RAISE", "(", "FAIL") || tokens.accept("RAISE", "(", "ROLLBACK")) {
      return "RAISE(ABORT";
    }
    String row = Names.normalize(tokens.next().value());
    return (row.equals("old") || row.equals("new")) && tokens.accept(".")
        ? addArgument(row, Names.normalize(tokens.readName()))
        : null;
  }

  private String addArgument(String row, String name) {
    Column column = table.resolveColumn(name);
    String argument = row + "." + Names.quote(column.id());
    if (!arguments.contains(argument)) {
      parameters.add(
          "NULL"
              + (column.collation().isEmpty() ? "" : " COLLATE " + column.collation())
              + " AS c"
              + arguments.size());
      arguments.add(argument);
    }
    String value = "NEW.c" + arguments.indexOf(argument);
    // In SQLite, only the rowid keeps its affinity in OLD and NEW.
    return table.assignsOmittedKey() && table.getKeyColumns().contains(column)
        ? "CAST( " + value + " AS INTEGER)"
        : value;
  }
}
