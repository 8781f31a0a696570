package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.schema.UniqueKey;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the tables in which a merge has violated a constraint. A migration could never copy such a
 * table, or create its unique index again, so there it is exempt from constraints too.
 */
final class MergedViolations {
  private final TableStore store;

  /** The tables that had duplicates when the transaction dropped their unique keys. */
  private final Set<ByteString> tablesWithDuplicates = new HashSet<>();

  MergedViolations(TableStore store) {
    this.store = store;
  }

  /** Call before the index or table {@code name} is dropped. */
  void prepareForDrop(String name) {
    Catalog catalog = store.getCatalog();
    CatalogTable table =
        catalog.findTable(
            catalog.findDefinition(name) instanceof Definition.Index index ? index.table() : name);
    if (table != null && hasDuplicates(table)) {
      tablesWithDuplicates.add(table.getId());
    }
  }

  boolean hadDuplicates(ByteString tableId) {
    return tablesWithDuplicates.contains(tableId);
  }

  /** Returns whether the source has a duplicate, an orphan, or NULL in a NOT NULL column. */
  boolean tryExemptCopy(TableCopy copy) {
    CatalogTable table = requireNonNull(store.getCatalog().findTableById(copy.sourceId()));
    if (hadDuplicates(table.getId()) || hasDuplicates(table)) {
      tablesWithDuplicates.add(copy.targetId());
      return true;
    }
    String selectSql = "SELECT 1 FROM " + Names.quote(table.getName()) + " WHERE ";
    return table.getValueColumns().stream()
            .anyMatch(
                column ->
                    column.notNull() && hasRow(selectSql + Names.quote(column.id()) + " ISNULL"))
        || hasOrphans(table.getId());
  }

  boolean hasOrphans(ByteString tableId) {
    return Relation.listRelations(store.getCatalog()).stream()
        .anyMatch(
            relation ->
                relation.child().getId().equals(tableId) && hasRow(relation.toChildSql(false)));
  }

  private boolean hasDuplicates(CatalogTable table) {
    return UniqueKey.listKeys(store.getCatalog(), table).stream()
        .anyMatch(
            key -> store.getConnection().canEvaluateKey(key) && hasRow(key.toDuplicatesSql()));
  }

  private boolean hasRow(String sql) {
    return store.getConnection().queryValue(sql) != null;
  }
}
