package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.schema.AbsentValues;
import app.dunhollow.db.tables.schema.Affinity;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.Definition;
import app.dunhollow.db.tables.schema.Renaming;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.schema.SchemaOverride;
import app.dunhollow.db.tables.schema.TableCopy;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a DROP TABLE whose table the transaction has copied. The source takes the name, the
 * definition and the values of its copy, and the copy is discarded. So the rows keep their
 * versions, and concurrent writes still apply. The caller undoes a failed call.
 */
final class CopyMigration {
  /** The replicated effect. {@code rows} are those in which the copy differed from its source. */
  record Output(List<SchemaChange> changes, List<RowUpdate> rows) {}

  private final TableStore store;
  private final VersionSource versions;
  private final TableCopy copy;
  private final CatalogTable source;
  private final CatalogTable target;

  CopyMigration(TableStore store, VersionSource versions, TableCopy copy) {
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

  boolean dropsColumns() {
    return listDroppedColumns().stream().anyMatch(source.getValueColumns()::contains);
  }

  /** Returns the source's columns that the rebuild drops, or replaces by a function of them. */
  List<Column> listReplacedColumns() {
    List<Column> columns = listDroppedColumns();
    for (Column column : target.getValueColumns()) {
      Column former = findSourceColumn(column);
      if (former != null
          && copy.readsColumn(source.getStoredId(former))
          && !copy.sourceColumns().containsKey(target.getStoredId(column))
          && !source
              .getStoredId(former)
              .equals(copy.convertedColumns().get(target.getStoredId(column)))) {
        columns.add(former);
      }
    }
    return columns;
  }

  /** {@code hasTemporaryName} says that the transaction has given the source its present name. */
  Output rebuildTable(Merger merger, boolean hasTemporaryName) {
    Catalog catalog = store.getCatalog();
    MigrationEditor.checkReplicatedName(catalog, source, source.getName());
    SchemaChangeFactory factory = new SchemaChangeFactory(store, versions);
    List<SchemaChange> changes = new ArrayList<>(List.of(createChange(factory)));
    AbsentValues absentValues = computeAbsentValues();
    if (!absentValues.literals().isEmpty()) {
      changes.add(factory.createAbsentValuesChange(absentValues, changes.get(0)));
    }
    boolean movesReferences =
        catalog.wasRenamedFrom(source, target.getName())
            || (hasTemporaryName && catalog.hasPreviousName(source, target.getName()));
    Renaming renaming = Renaming.forTable(source.getName(), target.getName());
    SchemaOverride override = catalog.getOverride().withoutObject(source.getName());
    store.setOverride(movesReferences ? override.withRenaming(renaming) : override);
    store.mergeSchema(changes);
    List<RowUpdate> rows =
        new CopyDifferences(store, versions, source.getId(), target, listDroppedInputs())
            .listUpdates();
    store.discardTable(target.getId(), this::isDiscarded);
    if (movesReferences
        && store.getCatalog().getReplicated().listDefinitions().stream()
            .anyMatch(definition -> !renaming.renameReferences(definition).equals(definition))) {
      changes.add(factory.createReferenceChange(target, source.getName()));
    }
    Catalog replicated = catalog.getReplicated();
    for (Definition dependent : replicated.listDependents(source)) {
      // SQLite keeps an FTS5 table when its content table is dropped. It needs all its columns.
      if (dependent instanceof Definition.SearchIndex index
          && target.getDefinition().columns().stream()
              .map(Column::id)
              .collect(Collectors.toSet())
              .containsAll(index.columnIds())) {
        changes.add(
            factory.createChange(renaming.renameReferences(dependent), SchemaChange.Action.DEFINE));
      }
    }
    store.mergeSchema(changes);
    try {
      merger.mergeUpdates(rows);
    } finally {
      store.prepareForLocalWrites();
    }
    return new Output(changes, rows);
  }

  private SchemaChange createChange(SchemaChangeFactory factory) {
    Definition.Table definition = target.getDefinition().withKey(copy.listKeyIds(source, target));
    List<String> storedIds = source.assignStoredIds(definition.columns(), this::findSourceColumn);
    for (Column column : target.getValueColumns()) {
      definition = definition.withColumn(inheritProperties(column));
    }
    listDroppedColumns().forEach(column -> storedIds.add(source.getStoredId(column)));
    return factory.createChange(
        source,
        (Definition.Table) store.getCatalog().toReplicatedNames(definition),
        SchemaChange.Action.REBUILD,
        storedIds);
  }

  /**
   * Returns the target's {@code column} with what concurrent writes need of its former definition.
   */
  private Column inheritProperties(Column column) {
    Column former = findSourceColumn(column);
    boolean continuesCounter =
        former != null && former.isCounter() && column.affinity() == Affinity.INTEGER;
    Column typed = continuesCounter && !column.isCounter() ? column.toCounter() : column;
    String literal = findImpliedDefault(column);
    // Otherwise a row whose author did not know the column would show NULL.
    return !literal.isEmpty()
            && (column.notNull() || continuesCounter)
            && column.defaultSql().isEmpty()
        ? typed.withConstantDefault(literal)
        : typed;
  }

  /** A row without a value for a copied column must not show that column's new default. */
  private AbsentValues computeAbsentValues() {
    Map<String, String> present = source.getColumnHistory().absentValues().literals();
    Map<String, String> literals = new HashMap<>();
    for (Column column : target.getValueColumns()) {
      Column former = findSourceColumn(column);
      if (former == null) {
        continue;
      }
      Column rebuilt = inheritProperties(column);
      String formerSql = source.getAbsentValueSql(former);
      boolean isNull = formerSql.isEmpty() || formerSql.equalsIgnoreCase("NULL");
      boolean keepsValue =
          (copy.sourceColumns().containsKey(target.getStoredId(column))
                  || (!isNull
                      && source
                          .getStoredId(former)
                          .equals(copy.convertedColumns().get(target.getStoredId(column)))))
              && !(isNull && rebuilt.notNull())
              && (former.isCounter() || !rebuilt.isCounter());
      String sql =
          keepsValue ? applyCasts(former, formerSql, column) : rebuilt.getConstantDefaultSql();
      String storedId = source.getStoredId(former);
      if (!sql.equals(present.getOrDefault(storedId, rebuilt.getConstantDefaultSql()))) {
        literals.put(storedId, sql);
      }
    }
    return new AbsentValues(literals);
  }

  /** Returns the literal that the copy computes for {@code column} from {@code formerSql}. */
  private String applyCasts(Column former, String formerSql, Column column) {
    List<String> types = copy.castTypes().getOrDefault(target.getStoredId(column), List.of());
    if (types.isEmpty() || copy.sourceColumns().containsKey(target.getStoredId(column))) {
      return formerSql;
    }
    String sql = former.affinity().toConversionSql("+(" + formerSql + ")");
    for (String type : types) {
      sql = "CAST(" + sql + " AS " + type + ")";
    }
    // An unchanged value keeps its spelling, so that it equals an unchanged default.
    return (String)
        requireNonNull(
            store
                .getConnection()
                .queryValue(
                    String.format(
                        "SELECT iif(quote(%1$s) = quote(%2$s), ?, quote(%1$s))", sql, formerSql),
                    formerSql));
  }

  /** Returns by column id the dropped columns from which the copy computes each new column. */
  private Map<String, Set<String>> listDroppedInputs() {
    Set<String> droppedIds = new HashSet<>();
    listDroppedColumns().forEach(column -> droppedIds.add(source.getStoredId(column)));
    Map<String, Set<String>> inputs = new HashMap<>();
    for (Column column : target.getValueColumns()) {
      Set<String> storedIds =
          new HashSet<>(copy.inputs().getOrDefault(target.getStoredId(column), Set.of()));
      storedIds.retainAll(droppedIds);
      inputs.put(column.id(), findSourceColumn(column) == null ? storedIds : Set.of());
    }
    return inputs;
  }

  private List<Column> listDroppedColumns() {
    List<Column> columns = new ArrayList<>(source.getDefinition().columns());
    target.getDefinition().columns().forEach(column -> columns.remove(findSourceColumn(column)));
    return columns;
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
   * Returns the column that {@code column} was copied from, or else an uncopied one of its name, or
   * else the one that it converts, unless another column continues that.
   */
  private @Nullable Column findSourceColumn(Column column) {
    if (column.isGenerated()) {
      return null;
    }
    String copiedId = copy.sourceColumns().get(target.getStoredId(column));
    String convertedId = copy.convertedColumns().get(target.getStoredId(column));
    Column converted = null;
    for (Column candidate :
        target.getKeyColumns().contains(column)
            ? source.getKeyColumns()
            : source.getValueColumns()) {
      String storedId = source.getStoredId(candidate);
      boolean isFree = copiedId == null && !copy.sourceColumns().containsValue(storedId);
      if (storedId.equals(copiedId) || (isFree && candidate.id().equals(column.id()))) {
        return candidate;
      }
      if (isFree
          && storedId.equals(convertedId)
          && target.getDefinition().findColumn(candidate.id()) == null) {
        converted = candidate;
      }
    }
    return converted;
  }
}
