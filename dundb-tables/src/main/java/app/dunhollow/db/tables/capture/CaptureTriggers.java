package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.ExcludedIntegers;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.InsertRewriter;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates a table's temporary triggers at its first local write. They report changes, and enforce
 * key types and foreign keys, which the stored schema lacks because a merge must never fail.
 */
final class CaptureTriggers {
  private static final int MAX_ARGUMENTS = 60;
  private static final String MODE = Names.MODE_FUNCTION + "()";

  private final TableStore store;
  private final Catalog catalog;
  private final List<CatalogTable> tables;
  private final List<Relation> relations;
  private final Set<@Nullable CatalogTable> parents = new HashSet<>();
  private final Map<Integer, AppTrigger> appTriggers = new HashMap<>();

  /**
   * The statement that describes each action, by relation index and whether it is for an update.
   */
  private final Map<List<Object>, ParsedStatement> actions = new HashMap<>();

  private @Nullable ParsedStatement checkedStatement;

  CaptureTriggers(TableStore store) {
    this.store = store;
    catalog = store.getCatalog();
    tables = new ArrayList<>(catalog.getVisibleTables());
    relations = Relation.listRelations(catalog);
    relations.forEach(relation -> parents.add(relation.parent()));
  }

  boolean isCurrent() {
    return catalog == store.getCatalog();
  }

  CatalogTable getTable(int index) {
    return tables.get(index);
  }

  AppTrigger getAppTrigger(int number) {
    return requireNonNull(appTriggers.get(number));
  }

  ParsedStatement getAction(int relationIndex, boolean isForUpdate) {
    return requireNonNull(actions.get(List.of(relationIndex, isForUpdate)));
  }

  Relation getRelation(int index) {
    return relations.get(index);
  }

  /** Returns whether a foreign key can fail after SQLite has completed a write to {@code table}. */
  boolean hasRelations(CatalogTable table) {
    return !table.getDefinition().foreignKeys().isEmpty()
        || isParent(table)
        || !catalog.getTriggers().isEmpty();
  }

  /** Refuses a {@code statement} whose changes of its {@code table} the triggers cannot capture. */
  @SuppressWarnings("ReferenceEquality") // The statement cache returns one instance per text.
  void checkStatement(ParsedStatement statement, CatalogTable table) {
    if (statement != checkedStatement) {
      checkConflictPolicy(statement, table);

      checkColumnsExist(table, statement.assignedColumns());
      checkedStatement = statement;
    }
  }

  /**
   * SQLite applies a statement's OR clause to its triggers, where it would drop or skip children.
   */
  private void checkConflictPolicy(ParsedStatement statement, CatalogTable table) {
    if (!statement.overridesConflicts() || !isParent(table)) {
      return;
    }
    for (Relation relation : relations) {
      if (relation.parent() == table
          && !Collections.disjoint(statement.assignedColumns(), relation.parentColumns())) {
        throw new InvalidSqlException(
            "A statement with OR IGNORE or OR REPLACE cannot update the key of "
                + table.getName()
                + ", which a foreign key references; omit the OR clause");
      }
    }
  }

  /** Refuses a write to the rowid, under any of its names, because metadata is stored by rowid. */
  private static void checkColumnsExist(CatalogTable table, Collection<String> columnIds) {
    for (String columnId : columnIds) {
      if (table.getDefinition().findColumn(columnId) == null) {
        throw new InvalidSqlException("no such column: " + table.getName() + "." + columnId);
      }
    }
  }

  private boolean isParent(CatalogTable table) {
    return parents.contains(table);
  }

  /** Creates the triggers of {@code table}, and of every table that its changes can cascade to. */
  void ensureTriggers(CatalogTable table) {
    if (!store.markTriggered(table)) {
      return;
    }
    int index = tables.indexOf(table);
    List<String> keyIds = table.getDefinition().keyIds();
    List<String> oldRow = listRowIdentity("OLD", table);
    List<String> newRow = listRowIdentity("NEW", table);
    table.getValueColumns().forEach(column -> newRow.add("NEW." + Names.quote(column.id())));

    String keyChanged = toChangedSql(keyIds);
    StringBuilder afterInsert =
        new StringBuilder(toRecordSql(ChangeRecorder.INSERTED, index, newRow, "1"));
    StringBuilder afterDelete =
        new StringBuilder(toRecordSql(ChangeRecorder.DELETED, index, oldRow, "1"));
    StringBuilder afterUpdate =
        new StringBuilder(toRecordSql(ChangeRecorder.UPDATED, index, newRow, "NOT " + keyChanged))
            .append(toRecordSql(ChangeRecorder.DELETED, index, oldRow, keyChanged))
            .append(toRecordSql(ChangeRecorder.MOVED, index, newRow, keyChanged));
    UniqueChecks uniqueChecks = new UniqueChecks(store, table);
    String uniqueInsertSql = uniqueChecks.toAfterSql(true);
    afterInsert.append(uniqueInsertSql);
    afterUpdate.append(uniqueChecks.toAfterSql(false));
    for (int number = 0; number < relations.size(); number++) {
      Relation relation = relations.get(number);
      List<String> childColumns = relation.foreignKey().columns();
      if (relation.child() == table && relation.restrictsChild()) {
        afterInsert.append(
            toRecordSql(
                ChangeRecorder.REFERENCE_CHANGED, number, qualify("NEW", childColumns), "1"));
        afterUpdate.append(
            toRecordSql(
                ChangeRecorder.REFERENCE_CHANGED,
                number,
                qualify("NEW", childColumns),
                toChangedSql(childColumns)));
      }
      if (relation.parent() == table) {
        afterDelete.append(toActionSql(number, false, relation.foreignKey().onDelete(), "1"));
        if (followsReplacedKey(relation)) {
          afterUpdate.append(
              toActionSql(
                  number,
                  true,
                  ForeignKey.Action.CASCADE,
                  relation.toChangedSql() + " AND " + ConflictPolicies.IN_REPLACE_FUNCTION + "()"));
        }
        afterUpdate.append(
            toActionSql(number, true, relation.foreignKey().onUpdate(), relation.toChangedSql()));
        ensureTriggers(relation.child());
      }
    }
    afterUpdate.insert(0, toPreviousValuesSql(table, keyChanged) + toChangedValuesSql(table));
    afterDelete.insert(0, toPreviousValuesSql(table, "1"));
    createBeforeTriggers(table, uniqueChecks);
    // The record function ignores a merge by itself, which saves a call. Actions and unique keys
    // need the condition.
    String condition = isParent(table) || !uniqueInsertSql.isEmpty() ? MODE : "1";
    createTrigger(
        table,
        "AFTER INSERT",
        uniqueInsertSql.isEmpty() ? "1" : MODE,
        afterInsert + installAppTriggers(table, false, ParsedStatement.Kind.INSERT));
    createTrigger(
        table,
        "AFTER UPDATE",
        condition,
        afterUpdate + installAppTriggers(table, false, ParsedStatement.Kind.UPDATE));
    createTrigger(
        table,
        "AFTER DELETE",
        condition,
        afterDelete + installAppTriggers(table, false, ParsedStatement.Kind.DELETE));
  }

  private void createBeforeTriggers(CatalogTable table, UniqueChecks uniqueChecks) {
    List<String> keyIds = table.getDefinition().keyIds();
    String keyCheck = toKeyCheckSql(table);
    // A probe lacks the key that a lookup will supply.
    createTrigger(
        table,
        "BEFORE INSERT",
        InsertRewriter.hasBeforeInsertTrigger(catalog, table)
            ? "NOT " + ConflictPolicies.PROBE_FUNCTION + "(0)"
            : "1",
        keyCheck);
    createTrigger(
        table,
        "BEFORE UPDATE OF " + Names.quoteAll(keyIds),
        "1",
        keyCheck + uniqueChecks.toActionCheckSql());
    createTrigger(
        table,
        "BEFORE INSERT",
        MODE,
        installAppTriggers(table, true, ParsedStatement.Kind.INSERT)
            + uniqueChecks.toBeforeSql(true)
            + ExcludedIntegers.toTriggerSql(table));
    createBeforeUpdateTrigger(
        table,
        installAppTriggers(table, true, ParsedStatement.Kind.UPDATE)
            + uniqueChecks.toBeforeSql(false));
    createTrigger(
        table, "BEFORE DELETE", MODE, installAppTriggers(table, true, ParsedStatement.Kind.DELETE));
  }

  /**
   * Returns the statements that fire the application's triggers of {@code table} for {@code event}.
   */
  private String installAppTriggers(
      CatalogTable table, boolean before, ParsedStatement.Kind event) {
    StringBuilder calls = new StringBuilder();
    for (int number = 0; number < catalog.getTriggers().size(); number++) {
      Definition.Trigger definition = catalog.getTriggers().get(number);
      if (definition.before() == before
          && definition.event() == event
          && catalog.findTable(definition.table()) == table) {
        AppTrigger trigger = new AppTrigger(catalog, number);
        appTriggers.put(number, trigger);
        calls.append(
            trigger.install(
                store.getConnection(),
                write -> checkStatement(write, catalog.getTable(write.table()))));
        trigger.getWrites().forEach(write -> ensureTriggers(catalog.getTable(write.table())));
      }
    }
    // RAISE(IGNORE) after the write would also skip the triggers of search indexes.
    return calls.length() == 0
        ? ""
        : calls
            + "SELECT "
            + (before ? "RAISE(IGNORE) WHERE " : "")
            + TriggerStack.IGNORED_FUNCTION
            + "(0);";
  }

  /** Runs {@code firstSql}, and then reports the constrained columns that stay unchanged. */
  private void createBeforeUpdateTrigger(CatalogTable table, String firstSql) {
    List<Column> constrained = new ArrayList<>(table.getDefinition().columns());
    constrained.removeIf(column -> !column.notNull() && !table.isChecked(column));
    String columnsSql = Names.joinSql(constrained, ", ", column -> Names.quote(column.id()));
    createTrigger(
        table,
        firstSql.isEmpty() && constrained.stream().noneMatch(Column::isGenerated)
            ? "BEFORE UPDATE OF " + columnsSql
            : "BEFORE UPDATE",
        MODE,
        constrained.isEmpty()
            ? firstSql
            : firstSql + UnchangedColumns.toTriggerSql(table, constrained));
  }

  private void createTrigger(CatalogTable table, String event, String condition, String body) {
    if (body.isEmpty()) {
      return;
    }
    String name = Names.INTERNAL_PREFIX + String.join(" ", event, condition, table.getName());
    store
        .getConnection()
        .execute(
            String.format(
                "CREATE TEMP TRIGGER IF NOT EXISTS %s %s ON main.%s WHEN %s BEGIN %s END",
                Names.quote(name), event, Names.quote(table.getName()), condition, body));
  }

  /**
   * A REPLACE that finds its row by a unique key can change the primary key. SQLite would run the
   * ON DELETE action, so the lack of an ON UPDATE action must not fail it.
   */
  private boolean followsReplacedKey(Relation relation) {
    CatalogTable parent = requireNonNull(relation.parent());
    return relation.foreignKey().onDelete().writesChildren()
        && !relation.foreignKey().onUpdate().writesChildren()
        && (!UniqueKey.listKeys(catalog, parent).isEmpty()
            || parent.getDefinition().foreignKeys().stream()
                .anyMatch(key -> !Collections.disjoint(key.columns(), relation.parentColumns())));
  }

  private String toActionSql(
      int number, boolean update, ForeignKey.Action action, String keyChanged) {
    Relation relation = relations.get(number);
    String child = Names.quote(relation.child().getName());

    String applies = keyChanged + toLastParentSql(relation);
    // In a subquery, OLD and NEW cannot be mistaken for a child table of that name.
    String children =
        " WHERE (SELECT "
            + applies
            + ") AND "
            + relation.toChildCondition(
                index -> "(SELECT OLD." + Names.quote(relation.parentColumns().get(index)) + ")");
    String checkFormerKey =
        !relation.restrictsParent()
            ? ""
            : toRecordSql(
                ChangeRecorder.REFERENCE_CHANGED,
                number,
                qualify("OLD", relation.parentColumns()),
                applies);

    if (action == ForeignKey.Action.NO_ACTION) {
      return checkFormerKey;
    }
    if (action == ForeignKey.Action.RESTRICT) {
      return !relation.restrictsParent()
          ? ""
          : "SELECT RAISE(ABORT, 'FOREIGN KEY constraint failed') FROM " + child + children + ";";
    }
    List<String> columns = relation.foreignKey().columns();
    boolean deletes = !update && action == ForeignKey.Action.CASCADE;
    String assignments =
        action == ForeignKey.Action.CASCADE
            ? relation.joinPairs(
                ", ", (column, parentColumn) -> column + " = (SELECT NEW." + parentColumn + ")")
            : Names.joinSql(
                columns,
                ", ",
                column ->
                    Names.quote(column)
                        + " = "
                        + (action == ForeignKey.Action.SET_NULL
                            ? "NULL"
                            : toDefaultSql(relation.child(), column)));
    actions.put(
        List.of(number, update),
        ParsedStatement.forAction(relation.child().getName(), deletes ? List.of() : columns));
    // The default can be the removed key itself, and an inherited OR IGNORE can skip a child.
    return String.format(
        "SELECT %1$s(%2$s, %3$s) WHERE %4$s; %5$s; SELECT %6$s() WHERE %4$s; %7$s",
        TriggerStack.ACTION_FUNCTION,
        number,
        update ? "1" : "0",
        keyChanged,
        (deletes ? "DELETE FROM " + child : "UPDATE " + child + " SET " + assignments) + children,
        TriggerStack.STEP_FUNCTION,
        update || action == ForeignKey.Action.SET_DEFAULT ? checkFormerKey : "");
  }

  /** The children of a unique key keep their parent while a merged duplicate of it remains. */
  private String toLastParentSql(Relation relation) {
    CatalogTable parent = requireNonNull(relation.parent());
    if (relation.parentColumns().containsAll(parent.getDefinition().keyIds())
        || UniqueKey.listKeys(catalog, parent).isEmpty()) {
      return "";
    }
    return String.format(
        " AND NOT EXISTS (SELECT 1 FROM %s AS _dundb_row WHERE %s)",
        Names.quote(parent.getName()),
        Names.joinSql(
            relation.parentColumns(),
            " AND ",
            id -> Names.quote(id) + " = OLD." + Names.quote(id)));
  }

  private static String toDefaultSql(CatalogTable table, String columnId) {
    return requireNonNull(table.getDefinition().findColumn(columnId)).toDefaultSql();
  }

  /** Makes a seed skip the rows that exist. Must follow {@link #ensureTriggers}. */
  void ensureSeedTrigger(CatalogTable table) {
    String sameKey =
        Names.joinSql(
            table.getDefinition().keyIds(),
            " AND ",
            id -> Names.quote(id) + " = NEW." + Names.quote(id));
    createTrigger(
        table,
        "BEFORE INSERT",
        MODE + " = " + ChangeRecorder.MODE_SEED,
        "SELECT RAISE(IGNORE) FROM "
            + Names.quote(table.getName())
            + " AS seeded WHERE "
            + sameKey
            + ";");
  }

  private static String toKeyCheckSql(CatalogTable table) {
    StringBuilder sql = new StringBuilder();
    for (Column column : table.getKeyColumns()) {
      String message = table.describeKeyRule(column);
      sql.append(
          String.format(
              "SELECT RAISE(ABORT, %s) WHERE typeof(NEW.%s) %s;",
              Names.quoteText(message),
              Names.quote(column.id()),
              column.hasExactKeyType()
                  ? "<> '" + Names.normalize(column.affinity().name()) + "'"
                  : "IN ('null', 'real')"));
    }
    return sql.toString();
  }

  private static String toRecordSql(
      int operation, int subject, List<String> values, String condition) {
    StringBuilder sql = new StringBuilder();
    for (int start = 0; start < values.size(); start += MAX_ARGUMENTS) {
      int end = Math.min(start + MAX_ARGUMENTS, values.size());
      sql.append("SELECT ")
          .append(ChangeRecorder.RECORD_FUNCTION)
          .append('(')
          .append(end == values.size() ? operation : ChangeRecorder.CONTINUED)
          .append(", ")
          .append(subject)
          .append(", ")
          .append(String.join(", ", values.subList(start, end)))
          .append(") WHERE ")
          .append(condition)
          .append(';');
    }
    return sql.toString();
  }

  private static String toPreviousValuesSql(CatalogTable table, String condition) {
    List<Column> columns = table.getValueColumns();
    StringBuilder sql = new StringBuilder();
    for (int start = 0; start < columns.size(); start += MAX_ARGUMENTS) {
      List<Column> part = columns.subList(start, Math.min(start + MAX_ARGUMENTS, columns.size()));
      sql.append(
          String.format(
              "SELECT %s(%s, %s) WHERE %s;",
              ChangeRecorder.PREVIOUS_FUNCTION,
              start,
              Names.joinSql(part, ", ", column -> "OLD." + Names.quote(column.id())),
              condition));
    }
    return sql.toString();
  }

  static String toChangedSql(List<String> columns) {
    return "("
        + Names.joinSql(
            columns,
            " OR ",
            id -> "NEW." + Names.quote(id) + " IS NOT OLD." + Names.quote(id) + " COLLATE BINARY")
        + ")";
  }

  /** Reports the former value of each column for which {@link RowEvent#hasChanged} is true. */
  private static String toChangedValuesSql(CatalogTable table) {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < table.getValueColumns().size(); index++) {
      Column column = table.getValueColumns().get(index);
      sql.append(
          String.format(
              "SELECT %s(%s, OLD.%s) WHERE %s;",
              ChangeRecorder.PREVIOUS_FUNCTION,
              index,
              Names.quote(column.id()),
              UnchangedColumns.toChangedSql(column)));
    }
    return sql.toString();
  }

  /** Returns the first arguments of a row event: the row number, and the key. */
  private static List<String> listRowIdentity(String row, CatalogTable table) {
    List<String> values = qualify(row, table.getDefinition().keyIds());
    values.add(0, row + "." + table.getRowNumberColumn());
    return values;
  }

  private static List<String> qualify(String row, List<String> columns) {
    List<String> values = new ArrayList<>();
    columns.forEach(column -> values.add(row + "." + Names.quote(column)));
    return values;
  }
}
