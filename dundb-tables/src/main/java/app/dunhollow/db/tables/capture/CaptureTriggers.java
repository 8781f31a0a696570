package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates a table's temporary triggers at its first local write. They report changes, and enforce
 * NOT NULL, CHECK and foreign keys, which the stored schema lacks because a merge must never fail.
 */
final class CaptureTriggers {
  private static final int MAX_ARGUMENTS = 60;
  private static final String MODE = ChangeRecorder.MODE_FUNCTION + "()";

  private final TableStore store;
  private final Catalog catalog;
  private final List<CatalogTable> tables;
  private final List<Relation> relations;

  CaptureTriggers(TableStore store) {
    this.store = store;
    catalog = store.getCatalog();
    tables = new ArrayList<>(catalog.getVisibleTables());
    relations = Relation.listRelations(catalog);
  }

  boolean isCurrent() {
    return catalog == store.getCatalog();
  }

  CatalogTable getTable(int index) {
    return tables.get(index);
  }

  Relation getRelation(int index) {
    return relations.get(index);
  }

  /** Returns the columns that an action can change. An update reports whether each did, last. */
  static List<String> listReferenceColumns(CatalogTable table) {
    List<String> columns = new ArrayList<>();
    table.getDefinition().foreignKeys().forEach(foreignKey -> columns.addAll(foreignKey.columns()));
    return columns;
  }

  /** Creates the triggers of {@code table}, and of every table that its changes can cascade to. */
  void ensureTriggers(CatalogTable table) {
    if (!store.markTriggered(table)) {
      return;
    }
    int index = tables.indexOf(table);
    List<String> keyIds = table.getDefinition().keyIds();
    List<String> newRow = qualify("NEW", keyIds);
    table.getValueColumns().forEach(column -> newRow.add("NEW." + Names.quote(column.id())));
    List<String> updatedRow = new ArrayList<>(newRow);
    listReferenceColumns(table).forEach(column -> updatedRow.add(toChangedSql(List.of(column))));
    String keyChanged = toChangedSql(keyIds);
    StringBuilder afterInsert =
        new StringBuilder(toRecordSql(ChangeRecorder.INSERTED, index, newRow, "1"));
    StringBuilder afterDelete =
        new StringBuilder(toRecordSql(ChangeRecorder.DELETED, index, qualify("OLD", keyIds), "1"));
    StringBuilder afterUpdate =
        new StringBuilder(
                toRecordSql(ChangeRecorder.UPDATED, index, updatedRow, "NOT " + keyChanged))
            .append(toRecordSql(ChangeRecorder.DELETED, index, qualify("OLD", keyIds), keyChanged))
            .append(toRecordSql(ChangeRecorder.INSERTED, index, newRow, keyChanged));
    for (int number = 0; number < relations.size(); number++) {
      Relation relation = relations.get(number);
      List<String> childColumns = relation.foreignKey().columns();
      if (relation.child() == table) {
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
        afterDelete.append(toActionSql(number, false));
        afterUpdate.append(toActionSql(number, true));
        ensureTriggers(relation.child());
      }
    }
    createTrigger(table, "BEFORE INSERT", toSeedSql(table) + toConstraintSql(table, false));
    createTrigger(table, "BEFORE UPDATE", toConstraintSql(table, true));
    createTrigger(table, "AFTER INSERT", afterInsert.toString());
    createTrigger(table, "AFTER UPDATE", afterUpdate.toString());
    createTrigger(table, "AFTER DELETE", afterDelete.toString());
  }

  private void createTrigger(CatalogTable table, String event, String body) {
    store
        .getConnection()
        .execute(
            "CREATE TEMP TRIGGER "
                + Names.quote(Names.INTERNAL_PREFIX + event + " " + table.getName())
                + " "
                + event
                + " ON main."
                + Names.quote(table.getName())
                + " WHEN "
                + MODE
                + " BEGIN "
                + body
                + " END");
  }

  private String toActionSql(int number, boolean update) {
    Relation relation = relations.get(number);
    String child = Names.quote(relation.child().getName());
    String applies = update ? toChangedSql(relation.parentColumns()) : "1";
    String children =
        " WHERE "
            + applies
            + " AND "
            + relation.joinPairs(
                " AND ", (column, parentColumn) -> "OLD." + parentColumn + " = " + column);
    List<String> columns = relation.foreignKey().columns();
    String updateChildren = "UPDATE " + child + " SET ";
    return switch (update ? relation.foreignKey().onUpdate() : relation.foreignKey().onDelete()) {
      case NO_ACTION ->
          toRecordSql(
              ChangeRecorder.REFERENCE_CHANGED,
              number,
              qualify("OLD", relation.parentColumns()),
              applies);
      case RESTRICT ->
          "SELECT RAISE(ABORT, 'FOREIGN KEY constraint failed') FROM " + child + children + ";";
      case SET_NULL ->
          updateChildren
              + Names.joinSql(columns, ", ", column -> Names.quote(column) + " = NULL")
              + children
              + ";";
      case SET_DEFAULT ->
          updateChildren
              + Names.joinSql(
                  columns,
                  ", ",
                  column -> Names.quote(column) + " = " + toDefaultSql(relation.child(), column))
              + children
              + ";";
      case CASCADE ->
          (update
                  ? updateChildren
                      + relation.joinPairs(
                          ", ", (column, parentColumn) -> column + " = NEW." + parentColumn)
                  : "DELETE FROM " + child)
              + children
              + ";";
    };
  }

  private static String toDefaultSql(CatalogTable table, String columnId) {
    String defaultSql = requireNonNull(table.getDefinition().findColumn(columnId)).defaultSql();
    return defaultSql.isEmpty() ? "NULL" : defaultSql;
  }

  private static String toSeedSql(CatalogTable table) {
    return "SELECT RAISE(IGNORE) WHERE "
        + MODE
        + " = "
        + ChangeRecorder.MODE_SEED
        + " AND (SELECT 1 FROM "
        + Names.quote(table.getName())
        + " AS seeded WHERE "
        + Names.joinSql(
            table.getDefinition().keyIds(),
            " AND ",
            id -> Names.quote(id) + " = NEW." + Names.quote(id))
        + ");";
  }

  private static String toConstraintSql(CatalogTable table, boolean update) {
    StringBuilder sql = new StringBuilder();
    for (Column column : table.getDefinition().columns()) {
      String value = "NEW." + Names.quote(column.id());
      String label = table.getName() + "." + column.name();
      // A merged row can violate a constraint; that must not prevent edits of its other columns.
      String applies = update ? toChangedSql(List.of(column.id())) + " AND " : "";
      if (table.getDefinition().keyIds().contains(column.id())) {
        String type = Names.normalize(column.affinity().name());
        sql.append("SELECT RAISE(ABORT, ")
            .append(
                Names.quoteText(
                    "PRIMARY KEY column "
                        + label
                        + " needs a value of type "
                        + column.affinity()
                        + "; keys are not assigned automatically, except by DEFAULT (uuid())"))
            .append(") WHERE typeof(")
            .append(value)
            .append(") <> '")
            .append(type)
            .append("';");
      } else if (column.notNull()) {
        sql.append(
            toViolationSql("NOT NULL constraint failed: " + label, applies + value + " IS NULL"));
      }
      for (String check : column.checks()) {
        sql.append(
            toViolationSql(
                "CHECK constraint failed: " + label,
                applies
                    + "(SELECT NOT "
                    + check
                    + " FROM (SELECT "
                    + value
                    + " AS "
                    + Names.quote(column.id())
                    + ") AS "
                    + Names.quote(table.getDefinition().name())
                    + ")"));
      }
    }
    return sql.toString();
  }

  private static String toViolationSql(String message, String condition) {
    return "SELECT CASE "
        + MODE
        + " WHEN "
        + ChangeRecorder.MODE_IGNORE
        + " THEN RAISE(IGNORE) ELSE RAISE(ABORT, "
        + Names.quoteText(message)
        + ") END WHERE "
        + condition
        + ";";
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

  private static String toChangedSql(List<String> columns) {
    return "("
        + Names.joinSql(
            columns,
            " OR ",
            id -> "NEW." + Names.quote(id) + " IS NOT OLD." + Names.quote(id) + " COLLATE BINARY")
        + ")";
  }

  private static List<String> qualify(String row, List<String> columns) {
    List<String> values = new ArrayList<>();
    columns.forEach(column -> values.add(row + "." + Names.quote(column)));
    return values;
  }
}
