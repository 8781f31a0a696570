package app.dunhollow.db.tables.capture;

import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.sql.StatementNames;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns from which a migration may have computed other values. */
final class PendingConversions {
  private final TableStore store;

  /** The stored ids of the columns that a statement has named, by table id. */
  private final Map<ByteString, Set<String>> namedIds = new HashMap<>();

  PendingConversions(TableStore store) {
    this.store = store;
  }

  void recordStatement(ParsedStatement statement) {
    Set<String> names = StatementNames.listNames(statement.sql());
    boolean namesAll = StatementNames.selectsAllColumns(statement.sql());
    for (String name : names) {
      if (store.getCatalog().findDefinition(name) instanceof Definition.Table) {
        CatalogTable table = store.getCatalog().getTable(name);
        Set<String> ids = namedIds.computeIfAbsent(table.getId(), tableId -> new HashSet<>());
        table.getValueColumns().stream()
            .filter(column -> namesAll || names.contains(column.id()))
            .forEach(column -> ids.add(table.getStoredId(column)));
      }
    }
  }

  /**
   * Returns the conversions of those {@code columns} that a statement has named. Call before the
   * migration drops or replaces them.
   */
  List<ColumnConversion> listConversions(CatalogTable table, List<Column> columns) {
    List<ColumnConversion> conversions = new ArrayList<>();
    for (Column column : columns) {
      String storedId = table.getStoredId(column);
      if (namedIds.getOrDefault(table.getId(), Set.of()).contains(storedId)) {
        conversions.add(
            new ColumnConversion(table.getId(), storedId, column.name(), new HashMap<>()));
      }
    }
    if (!conversions.isEmpty()) {
      store
          .getRows(table.getId())
          .scanStates(
              (key, state) -> {
                for (ColumnConversion conversion : conversions) {
                  conversion
                      .listCells(state)
                      .forEach(cell -> conversion.addReadVersion(cell.version()));
                }
              });
    }
    return conversions;
  }
}
