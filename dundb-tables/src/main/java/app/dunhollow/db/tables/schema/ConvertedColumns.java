package app.dunhollow.db.tables.schema;

import app.dunhollow.db.tables.row.MigrationStage;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a named migration's conversion in place through a concurrent rebuild, which still lists the
 * former column. Such a conversion needs feature level 2, so every member applies this rule.
 */
final class ConvertedColumns {

  private ConvertedColumns() {}

  /**
   * Returns whether {@code rebuild}, which replaces {@code former} by {@code column}, converts it.
   */
  static boolean isConversion(SchemaChange rebuild, Column former, Column column) {
    return MigrationStage.getStage(rebuild.version()) != 0 && former.storesLike(column);
  }

  /**
   * Returns whether {@code change} is another run of a conversion among the {@code earlier} changes
   * of {@code table}. At a higher revision, it would undo what has followed the first run.
   */
  static boolean isRepetition(CatalogTable table, List<SchemaChange> earlier, SchemaChange change) {
    return change.action() == SchemaChange.Action.REBUILD
        && earlier.stream()
            .filter(
                other ->
                    other.storedIds().equals(change.storedIds())
                        && other.definition().equals(change.definition()))
            .anyMatch(
                other ->
                    change.storedIds().stream()
                        .anyMatch(id -> !findConvertedId(table, List.of(other), id).equals(id)));
  }

  /**
   * Returns {@code rebuild} of {@code table} with the ids that the {@code earlier} changes gave.
   */
  static SchemaChange keepConversions(
      CatalogTable table, List<SchemaChange> earlier, SchemaChange rebuild) {
    List<Column> columns = ((Definition.Table) rebuild.definition()).columns();
    List<String> storedIds = new ArrayList<>(rebuild.storedIds());
    for (int index = 0; index < columns.size(); index++) {
      String convertedId = findConvertedId(table, earlier, storedIds.get(index));
      if (!storedIds.contains(convertedId)) {
        storedIds.set(index, convertedId);
      }
    }
    return new SchemaChange(
        rebuild.version(),
        rebuild.definition(),
        rebuild.generation(),
        rebuild.action(),
        rebuild.revision(),
        rebuild.tableId(),
        storedIds);
  }

  /**
   * Returns the id of the column into which {@code storedId} has been converted, or else itself.
   */
  private static String findConvertedId(
      CatalogTable table, List<SchemaChange> changes, String storedId) {
    String convertedId = storedId;
    for (SchemaChange change :
        table.findStoredColumn(storedId) == null ? changes : List.<SchemaChange>of()) {
      List<Column> columns = ((Definition.Table) change.definition()).columns();
      if (change.action() != SchemaChange.Action.REBUILD
          || change.storedIds().indexOf(convertedId) < columns.size()) {
        continue;
      }
      for (ColumnHistory.FormerColumn former : table.getColumnHistory().formerColumns()) {
        Column column = ((Definition.Table) change.definition()).findColumn(former.column().id());
        if (former.storedId().equals(convertedId)
            && column != null
            && isConversion(change, former.column(), column)) {
          convertedId = change.storedIds().get(columns.indexOf(column));
          break;
        }
      }
    }
    return convertedId;
  }
}
