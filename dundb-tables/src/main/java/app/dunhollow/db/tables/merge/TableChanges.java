package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.schema.Catalog;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one commit of the store made visible.
 *
 * @param keys the encoded keys of the changed rows, for those of {@code tableNames} where all are
 *     known
 */
public record TableChanges(
    Set<String> tableNames,
    Map<String, Set<ByteString>> keys,
    Catalog catalog,
    boolean schemaChanged,
    boolean conflictsChanged) {
  public boolean isEmpty() {
    return tableNames.isEmpty() && !schemaChanged && !conflictsChanged;
  }

  /** Returns a change of any row in the tables of {@code catalog} and in {@code otherNames}. */
  public static TableChanges forAllRows(Catalog catalog, Set<String> otherNames) {
    Set<String> tableNames = new TreeSet<>(otherNames);
    catalog.getVisibleTables().forEach(table -> tableNames.add(table.getName()));
    return new TableChanges(tableNames, Map.of(), catalog, true, true);
  }
}
