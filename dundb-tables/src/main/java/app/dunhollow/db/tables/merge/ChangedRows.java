package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables that have changed, with the keys of their changed rows while those are few. */
public final class ChangedRows {
  private record RowId(ByteString tableId, ByteString key) {}

  private final List<RowId> rows = new ArrayList<>();

  /** The tables in which any row may have changed. */
  private final Set<ByteString> wholeTableIds = new HashSet<>();

  public void addRow(ByteString tableId, ByteString key) {
    if (rows.size() < Limits.MAX_EVENT_ROWS) {
      rows.add(new RowId(tableId, key));
    } else {
      addTable(tableId);
    }
  }

  void addTable(ByteString tableId) {
    wholeTableIds.add(tableId);
  }

  void addAll(ChangedRows other) {
    other.rows.forEach(row -> addRow(row.tableId(), row.key()));
    wholeTableIds.addAll(other.wholeTableIds);
  }

  /** Returns an action that removes what is added from now on. */
  public Runnable markState() {
    int rowCount = rows.size();
    Set<ByteString> initialIds = Set.copyOf(wholeTableIds);
    return () -> {
      rows.subList(rowCount, rows.size()).clear();
      wholeTableIds.retainAll(initialIds);
    };
  }

  /** Adds the tables that differ from {@code oldCatalog}, and names all as in {@code catalog}. */
  TableChanges toChanges(Catalog catalog, Catalog oldCatalog, boolean conflictsChanged) {
    Set<String> names = new TreeSet<>();
    if (catalog != oldCatalog) {
      addRedefinedTables(catalog, oldCatalog, names);
      addRedefinedTables(oldCatalog, catalog, names);
    }
    for (ByteString tableId : wholeTableIds) {
      Optional.ofNullable(findName(catalog, tableId)).ifPresent(names::add);
    }
    Map<String, Set<ByteString>> keys = new HashMap<>();
    for (RowId row : rows) {
      String name = findName(catalog, row.tableId());
      if (name != null && !names.contains(name)) {
        keys.computeIfAbsent(name, unused -> new LinkedHashSet<>()).add(row.key());
      }
    }
    names.addAll(keys.keySet());
    return new TableChanges(names, keys, catalog, catalog != oldCatalog, conflictsChanged);
  }

  private static @Nullable String findName(Catalog catalog, ByteString tableId) {
    CatalogTable table = catalog.findTableById(tableId);
    return table == null || table.isHidden() ? null : table.getName();
  }

  private static void addRedefinedTables(Catalog catalog, Catalog other, Set<String> names) {
    for (CatalogTable table : catalog.getVisibleTables()) {
      CatalogTable otherTable = other.findTable(table.getName());
      if (otherTable == null
          || !otherTable.getId().equals(table.getId())
          || !otherTable.getStoredColumns().equals(table.getStoredColumns())
          || !otherTable.getAliases().equals(table.getAliases())
          || !otherTable.getDefinition().equals(table.getDefinition())) {
        names.add(table.getName());
      }
    }
  }
}
