package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.row.VersionBoundary;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.GeneratedColumn;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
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

/** The columns from which a migration may have computed other values. */
final class PendingConversions {
  private static final int MAX_UNRESOLVED_CHARACTERS = 1024 * 1024;

  private final TableStore store;
  private final VersionBoundary start;

  /** Most transactions migrate nothing, so their statements are never searched for names. */
  private final Set<String> unresolvedSql = new HashSet<>();

  private int unresolvedCharacters;

  /** The stored ids of the columns that a statement has named, by table id. */
  private final Map<ByteString, Set<String>> namedIds = new HashMap<>();

  PendingConversions(TableStore store, VersionBoundary start) {
    this.start = start;
    this.store = store;
  }

  void recordStatement(ParsedStatement statement) {
    if (unresolvedSql.add(statement.sql())) {
      unresolvedCharacters += statement.sql().length();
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
                table.getId(), storedId, column.name(), start, new HashMap<>(), new HashMap<>()));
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
