package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Renaming;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a DROP TABLE whose table the transaction has copied. The source takes the name, the
 * definition and the values of its copy, and the copy is discarded. So the rows keep their
 * versions, and concurrent writes still apply. The caller undoes a failed call.
 */
final class TableRebuilder {
  /** The replicated effect. {@code rows} are those in which the copy differed from its source. */
  record Output(SchemaChange change, List<RowUpdate> rows) {}

  private final TableStore store;
  private final VersionSource versions;
  private final TableCopy copy;
  private final CatalogTable source;
  private final CatalogTable target;

  TableRebuilder(TableStore store, VersionSource versions, TableCopy copy) {
    this.store = store;
    this.versions = versions;
    this.copy = copy;
    source = requireNonNull(store.getCatalog().findTableById(copy.sourceId()));
    target = requireNonNull(store.getCatalog().findTableById(copy.targetId()));
  }

  /** Returns whether {@code change} defines the copy, and so must not be committed. */
  boolean isDiscarded(SchemaChange change) {
    return change.action() == SchemaChange.Action.DEFINE
        && change.resolveTableId(store.getGroupId()).equals(target.getId());
  }

  Output rebuildTable(Merger merger) {
    SchemaChange change = createChange();
    SchemaOverride override = store.getCatalog().getOverride().withoutObject(source.getName());
    if (store.getCatalog().wasRenamedFrom(source, target.getName())) {
      override = override.withRenaming(Renaming.forTable(source.getName(), target.getName()));
    }
    store.setOverride(override);
    store.mergeSchema(List.of(change));
    List<RowUpdate> rows =
        new CopyDifferences(store, versions, source.getId(), target).listUpdates();
    store.discardTable(target.getId(), this::isDiscarded);
    try {
      merger.mergeUpdates(rows);
    } finally {
      store.prepareForLocalWrites();
    }
    return new Output(change, rows);
  }

  private SchemaChange createChange() {
    Definition.Table definition = target.getDefinition();
    List<String> storedIds = source.assignStoredIds(definition.columns(), this::findSourceColumn);
    for (Column column : target.getValueColumns()) {
      String literal = findImpliedDefault(column);
      // Otherwise a row whose author did not know the column would show NULL.
      if (!literal.isEmpty() && column.notNull() && column.defaultSql().isEmpty()) {
        definition = definition.withColumn(column.withConstantDefault(literal));
      }
    }
    for (Column column : source.getDefinition().columns()) {
      if (source.isKnownColumn(column) && !storedIds.contains(source.getStoredId(column))) {
        storedIds.add(source.getStoredId(column));
      }
    }
    return new SchemaChangeFactory(store, versions)
        .createChange(
            source,
            (Definition.Table) store.getCatalog().toReplicatedNames(definition),
            SchemaChange.Action.REBUILD,
            storedIds);
  }

  /** Returns the constant that the copy would give a row without a value, or an empty text. */
  private String findImpliedDefault(Column column) {
    Column former = findSourceColumn(column);
    return copy.literals()
        .getOrDefault(
            target.getStoredId(column),
            former != null && former.constantDefault() ? former.defaultSql() : "");
  }

  /**
   * Returns the column that {@code column} was copied from, or else an uncopied one of its name.
   */
  private @Nullable Column findSourceColumn(Column column) {
    int keyIndex = target.getKeyColumns().indexOf(column);
    if (keyIndex >= 0) {
      return source.getKeyColumns().get(keyIndex);
    }
    if (column.isGenerated()) {
      return null;
    }
    String storedId = copy.sourceColumns().get(target.getStoredId(column));
    for (Column candidate : source.getValueColumns()) {
      if (storedId != null
          ? storedId.equals(source.getStoredId(candidate))
          : candidate.id().equals(column.id())
              && !copy.sourceColumns().containsValue(source.getStoredId(candidate))) {
        return candidate;
      }
    }
    return null;
  }
}
