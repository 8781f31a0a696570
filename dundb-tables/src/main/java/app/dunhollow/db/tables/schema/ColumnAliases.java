package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The second stored ids of a table's columns. Of two concurrent runs of a rebuild, one can continue
 * a column to which the other gives a new id. See journal/bugs/rebuild-differs-across-releases.md.
 *
 * @param storedIds the id of each continued column, by its alias
 */
public record ColumnAliases(Map<String, String> storedIds) {
  static final ColumnAliases NONE = new ColumnAliases(Map.of());

  /** Returns {@code table} with the aliases that two of its rebuilds of one revision give. */
  static CatalogTable addAliases(
      CatalogTable table, SchemaChange continuing, SchemaChange replacing) {
    List<Column> columns = ((Definition.Table) continuing.definition()).columns();
    List<Column> otherColumns = ((Definition.Table) replacing.definition()).columns();
    CatalogTable result = table;
    for (int index = 0; columns.size() == otherColumns.size() && index < columns.size(); index++) {
      ColumnAliases aliases = result.getColumnHistory().aliases();
      List<String> continuingIds = aliases.replaceAliases(continuing).storedIds();
      List<String> replacingIds = aliases.replaceAliases(replacing).storedIds();
      String storedId = continuingIds.get(index);
      String aliasId = replacingIds.get(index);
      Column column = result.getDefinition().findColumn(columns.get(index).id());
      if (column != null
          && column.id().equals(otherColumns.get(index).id())
          && !column.isCounter()
          && !ConvertedColumns.isConversion(replacing, columns.get(index), otherColumns.get(index))
          && result.getValueColumns().contains(column)
          && List.of(storedId, aliasId).contains(result.getStoredId(column))
          && (result.findStoredColumn(storedId) == null || result.findStoredColumn(aliasId) == null)
          && replacingIds.indexOf(storedId) >= columns.size()
          && !continuingIds.contains(aliasId)
          && !aliases.hasAlias(aliasId)) {
        result =
            result.withColumnHistory(
                result.getColumnHistory().withAlias(column.id(), storedId, aliasId));
      }
    }
    return result;
  }

  public boolean hasAlias(String storedId) {
    return storedIds.containsValue(storedId);
  }

  /** Returns {@code change} without aliases, unless two of its columns would then have one id. */
  SchemaChange replaceAliases(SchemaChange change) {
    if (storedIds.isEmpty()) {
      return change;
    }
    List<String> ids = new ArrayList<>(change.storedIds());
    ids.replaceAll(id -> storedIds.getOrDefault(id, id));
    int columnCount = ((Definition.Table) change.definition()).columns().size();
    return ids.stream().limit(columnCount).distinct().count() < columnCount
        ? change
        : new SchemaChange(
            change.version(),
            change.definition(),
            change.generation(),
            change.action(),
            change.revision(),
            change.tableId(),
            ids);
  }

  /**
   * Returns a view of {@code state} in which each stored id has the latest of its own and its
   * aliases' values.
   */
  public RowState mergeValues(RowState state) {
    if (storedIds.isEmpty()) {
      return state;
    }
    Base base = state.base();
    Map<String, @Nullable Object> values = new HashMap<>(base.values());
    Map<String, Cell> cells = new HashMap<>(state.cells());
    new TreeMap<>(storedIds)
        .forEach(
            (aliasId, storedId) -> {
              if (values.containsKey(aliasId)) {
                values.put(storedId, values.get(aliasId));
              }
              Cell cell = cells.get(aliasId);
              if (cell != null) {
                cells.merge(
                    storedId,
                    cell,
                    (first, second) -> first.version().isAfter(second.version()) ? first : second);
              }
            });
    return new RowState(
        new Base(base.kind(), base.anchor(), base.version(), base.floor(), values), cells);
  }

  /**
   * Repeats the {@code cells} of a local change under their aliases, so that it replaces those
   * values too.
   */
  public void addAliasCells(Map<String, Cell> cells) {
    storedIds.forEach(
        (aliasId, storedId) ->
            Optional.ofNullable(cells.get(storedId)).ifPresent(cell -> cells.put(aliasId, cell)));
  }
}
