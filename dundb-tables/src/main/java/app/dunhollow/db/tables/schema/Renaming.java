package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.sql.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A new name for one table, or for some of its columns, and its effect on any definition.
 *
 * @param table the present lower-case name of the table
 * @param tableName its new name, unless there are {@code columnNames}
 * @param columnNames the new names by present column id
 * @param findTable returns the table with a lower-case name, or null
 */
public record Renaming(
    String table,
    String tableName,
    Map<String, String> columnNames,
    Function<String, @Nullable CatalogTable> findTable) {
  public static Renaming forTable(String name, String newName) {
    return new Renaming(Names.normalize(name), newName, Map.of(), other -> null);
  }

  /** The names change simultaneously, so {@code columnNames} can exchange two. */
  public static Renaming forColumns(
      String tableName,
      Map<String, String> columnNames,
      Function<String, @Nullable CatalogTable> findTable) {
    return new Renaming(Names.normalize(tableName), tableName, columnNames, findTable);
  }

  /** Renames {@code renamed} itself. {@link #renameReferences} updates its self-references. */
  Definition.Table renameTable(Definition.Table renamed) {
    List<Column> columns = new ArrayList<>(renamed.columns());
    columns.replaceAll(
        column ->
            column.withName(
                columnNames.getOrDefault(column.id(), column.name()), this::rewriteExpressions));
    List<ForeignKey> foreignKeys = new ArrayList<>(renamed.foreignKeys());
    foreignKeys.replaceAll(
        key -> key.withNames(renameIds(key.columns()), key.parentTable(), key.parentColumns()));
    List<TableConstraint> constraints = new ArrayList<>(renamed.constraints());
    constraints.replaceAll(
        constraint ->
            new TableConstraint(
                constraint.kind(),
                renameIds(constraint.columnIds()),
                rewriteExpressions(constraint.body()),
                constraint.conflictPolicy()));
    return new Definition.Table(
        columnNames.isEmpty() ? tableName : renamed.name(),
        columns,
        renameIds(renamed.keyIds()),
        foreignKeys,
        constraints);
  }

  /** Returns {@code definition} with the new names in its references to the table. */
  public Definition renameReferences(Definition definition) {
    if (definition instanceof Definition.Table child) {
      List<ForeignKey> foreignKeys = new ArrayList<>(child.foreignKeys());
      foreignKeys.replaceAll(
          key ->
              key.parentTable().equals(table)
                  ? key.withNames(
                      key.columns(), Names.normalize(tableName), renameIds(key.parentColumns()))
                  : key);
      return new Definition.Table(
          child.name(), child.columns(), child.keyIds(), foreignKeys, child.constraints());
    }
    if (definition instanceof Definition.View view) {
      return new Definition.View(
          view.name(), new ReferenceRewriter(this, view.body()).rewriteViewBody());
    }
    if (definition instanceof Definition.Trigger trigger) {
      return renameTrigger(trigger);
    }
    if (definition instanceof Definition.Index index && index.table().equals(table)) {
      return new Definition.Index(
          index.name(),
          Names.normalize(tableName),
          rewriteExpressions(index.body()),
          index.unique());
    }
    return definition instanceof Definition.SearchIndex index && index.table().equals(table)
        ? renameSearchIndex(index)
        : definition;
  }

  /** Returns false only if {@code otherTable} is a table, and lacks {@code columnId}. */
  boolean mayHaveColumn(String otherTable, String columnId) {
    CatalogTable other = findTable.apply(otherTable);
    return other == null || other.getDefinition().findColumn(columnId) != null;
  }

  private Definition renameTrigger(Definition.Trigger trigger) {
    UnaryOperator<String> rewriteText =
        sql -> new ReferenceRewriter(this, sql).rewriteTriggerText(trigger.table());
    List<String> statements = new ArrayList<>(trigger.statements());
    statements.replaceAll(rewriteText);
    boolean isOnTable = trigger.table().equals(table);
    return new Definition.Trigger(
        trigger.name(),
        isOnTable ? Names.normalize(tableName) : trigger.table(),
        trigger.before(),
        trigger.event(),
        isOnTable ? renameIds(trigger.columnIds()) : trigger.columnIds(),
        rewriteText.apply(trigger.condition()),
        statements);
  }

  private Definition renameSearchIndex(Definition.SearchIndex index) {
    // The arguments start with the columns. The name of an option can equal that of a column.
    int columnsEnd = index.arguments().lastIndexOf('`') + 1;
    return new Definition.SearchIndex(
        index.name(),
        Names.normalize(tableName),
        renameId(index.rowidColumn()),
        renameIds(index.columnIds()),
        rewriteExpressions(index.arguments().substring(0, columnsEnd))
            + index.arguments().substring(columnsEnd));
  }

  private String rewriteExpressions(String sql) {
    return new ReferenceRewriter(this, sql).rewriteExpressions();
  }

  private List<String> renameIds(List<String> columnIds) {
    List<String> renamedIds = new ArrayList<>(columnIds);
    renamedIds.replaceAll(this::renameId);
    return renamedIds;
  }

  private String renameId(String columnId) {
    return Names.normalize(columnNames.getOrDefault(columnId, columnId));
  }
}
