package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The columns from which a migration may have computed other values. */
final class PendingConversions {
  private static final int MAX_UNRESOLVED_CHARACTERS = 1024 * 1024;

  private final TableStore store;

  /** Most transactions migrate nothing, so their statements are never searched for names. */
  private final Set<String> unresolvedSql = new HashSet<>();

  private int unresolvedCharacters;

  /** The stored ids of the columns that a statement has named, by table id. */
  private final Map<ByteString, Set<String>> namedIds = new HashMap<>();

  /** The stored ids of the columns that an UPDATE has assigned, by table id. */
  private final Map<ByteString, Set<String>> assignedIds = new HashMap<>();

  PendingConversions(TableStore store) {
    this.store = store;
  }

  void recordStatement(ParsedStatement statement) {
    if (unresolvedSql.add(statement.sql())) {
      unresolvedCharacters += statement.sql().length();
      CatalogTable table =
          statement.kind() == ParsedStatement.Kind.UPDATE
              ? store.getCatalog().findTable(statement.table())
              : null;
      if (table != null) {
        Set<String> ids = assignedIds.computeIfAbsent(table.getId(), tableId -> new HashSet<>());
        statement
            .assignedColumns()
            .forEach(id -> ids.add(table.getColumnHistory().getStoredId(id)));
      }
    }
    if (unresolvedCharacters > MAX_UNRESOLVED_CHARACTERS) {
      resolveNames();
    }
  }

  /** Call before the catalog changes. */
  void resolveNames() {
    Set<String> visitedSql = new HashSet<>(unresolvedSql);
    for (Deque<String> pending = new ArrayDeque<>(unresolvedSql); !pending.isEmpty(); ) {
      String sql = pending.remove();
      Set<String> names = StatementNames.listNames(sql);
      recordColumns(names, StatementNames.selectsAllColumns(sql));
      for (Definition definition : store.getCatalog().getIndexesAndViews()) {
        if (mayRunDefinition(names, definition) && visitedSql.add(definition.toSql())) {
          pending.add(definition.toSql());
        }
      }
    }
    unresolvedSql.clear();
    unresolvedCharacters = 0;
  }

  /**
   * Returns updates that store the defaults which the migration's UPDATEs have left in the rows
   * where this device has edited a {@code converted} column. They lose to every other write, so
   * that the device gets a conflict if a run without that edit computes another value.
   */
  List<RowUpdate> listDefaultUpdates(
      CatalogTable table, List<ColumnConversion> converted, VersionSource versions) {
    Set<String> assigned = assignedIds.getOrDefault(table.getId(), Set.of());
    if (converted.isEmpty() || assigned.isEmpty()) {
      return List.of();
    }
    List<RowUpdate> updates = new ArrayList<>();
    UnaryOperator<Version> createSuccessor = versions.createSuccessorSource();
    TableRows rows = store.getRows(table.getId());
    rows.scanVisibleRows(
        (row, rowNumber) -> {
          RowState held = table.getAliases().mergeValues(row.state());
          boolean isEdited =
              converted.stream()
                  .map(conversion -> held.cells().get(conversion.storedId()))
                  .anyMatch(
                      cell -> cell != null && cell.version().author().equals(versions.getAuthor()));
          Map<String, Cell> cells = new HashMap<>();
          for (int index = 0; isEdited && index < table.getStoredColumns().size(); index++) {
            Column column = table.getStoredColumns().get(index);
            if (assigned.contains(column.id())
                && !column.isCounter()
                && held.findVisibleCell(column.id()) == null) {
              Version version =
                  createSuccessor.apply(held.getVersionToExceed(List.of(column.id())));
              cells.put(column.id(), new Cell(version, rows.getShownValue(held, index)));
            }
          }
          if (!cells.isEmpty()) {
            updates.add(
                RowUpdate.forChange(
                    table.getId(), row.key(), held, new RowState(Base.NONE, cells)));
          }
        });
    return List.copyOf(updates);
  }

  private static boolean mayRunDefinition(Set<String> names, Definition definition) {
    return definition instanceof Definition.Trigger trigger
        ? names.contains(trigger.table())
        : definition instanceof Definition.View
            && names.contains(Names.normalize(definition.name()));
  }

  private void recordColumns(Set<String> names, boolean namesAll) {
    for (String name : names) {
      CatalogTable table = store.getCatalog().findTable(name);
      if (table != null) {
        Set<String> readIds = GeneratedColumn.addInputs(table.getDefinition(), names);
        Set<String> ids = namedIds.computeIfAbsent(table.getId(), tableId -> new HashSet<>());
        table.getValueColumns().stream()
            .filter(column -> namesAll || readIds.contains(column.id()))
            .forEach(column -> ids.add(table.getStoredId(column)));
      }
    }
  }

  /**
   * Returns the conversions of those {@code columns} that a statement has named. Call before the
   * migration drops or replaces them.
   */
  List<ColumnConversion> listConversions(CatalogTable table, List<Column> columns) {
    resolveNames();
    List<ColumnConversion> conversions = new ArrayList<>();
    for (Column column : columns) {
      String storedId = table.getStoredId(column);
      if (namedIds.getOrDefault(table.getId(), Set.of()).contains(storedId)) {
        conversions.add(
            new ColumnConversion(
                table.getId(), storedId, column.name(), new HashMap<>(), new HashMap<>()));
      }
    }
    if (!conversions.isEmpty()) {
      store
          .getRows(table.getId())
          .scanStates(
              (key, state) ->
                  conversions.forEach(
                      conversion ->
                          conversion.addReadRow(key, table.getAliases().mergeValues(state))));
    }
    return conversions;
  }
}
