package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.merge.DropRetention;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.MigrationBacklog;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.merge.RuleInputs;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restores the rows that a run of a migration has deleted for outdated values, and reverts the
 * foreign key actions of those deletes. It reads only replicated states, so all writers agree.
 */
final class DeleteReverter {
  /** Exists once this device has seen a restored row, whose children can arrive later. */
  private static final String RESTORED_PROPERTY = "has restored rows";

  private final TableStore store;
  private final Merger merger;
  private final Function<RowRule, RuleEvaluator> getEvaluator;
  private final Consumer<List<RowUpdate>> applyUpdates;

  /** The group's foreign keys, under the names that this device's tables have. */
  private final List<Relation> relations;

  /** The tables with a restored row whose children have not been examined since. */
  private final Set<ByteString> parentIds = new LinkedHashSet<>();

  DeleteReverter(
      TableStore store,
      Merger merger,
      Function<RowRule, RuleEvaluator> getEvaluator,
      Consumer<List<RowUpdate>> applyUpdates) {
    this.store = store;
    this.merger = merger;
    this.getEvaluator = getEvaluator;
    this.applyUpdates = applyUpdates;
    Catalog catalog = store.getCatalog();
    relations =
        Relation.listRelations(
            new Catalog(catalog.getReplicated(), catalog.getOverride(), store.readCalledOrdinal()));
  }

  void restoreRows(List<MigrationBacklog.DeletedRow> rows) {
    Set<ByteString> retainingTableIds = new LinkedHashSet<>();
    Set<ByteString> changedTableIds = new LinkedHashSet<>();
    for (MigrationBacklog.DeletedRow row : rows) {
      if (row.key().isEmpty()) {
        changedTableIds.add(row.tableId());
        continue;
      }
      RowState state = store.getRows(row.tableId()).readState(row.key());
      RetainedRow retained = RetainedRow.find(state);
      if (retained != null) {
        applyChange(row.tableId(), row.key(), retained.moveIncrements(row.increments(), state));
        (state.isVisible() ? parentIds : retainingTableIds).add(row.tableId());
      }
      restoreRow(row.tableId(), row.key());
    }
    retainingTableIds.addAll(changedTableIds);
    retainingTableIds.forEach(new DropRetention(store)::retainRows);
    if (store.readProperty(RESTORED_PROPERTY) != null) {
      changedTableIds.forEach(this::restoreChildren);
    } else if (!parentIds.isEmpty()) {
      store.writeProperty(RESTORED_PROPERTY, 1L);
    }
    // A child follows its parent, so each pass restores at least one more level.
    while (!parentIds.isEmpty()) {
      Set<ByteString> childIds = new LinkedHashSet<>();
      for (Relation relation : relations) {
        if (relation.parent() != null && parentIds.contains(relation.parent().getId())) {
          childIds.add(relation.child().getId());
        }
      }
      parentIds.clear();
      childIds.forEach(this::restoreChildren);
    }
  }

  private void restoreChildren(ByteString tableId) {
    List<ByteString> keys = new ArrayList<>();
    store
        .getRows(tableId)
        .scanStates(
            (key, state) -> {
              if (RetainedRow.isAffected(state)) {
                keys.add(key);
              }
            });
    keys.forEach(key -> restoreRow(tableId, key));
  }

  private void restoreRow(ByteString tableId, ByteString key) {
    CatalogTable table = store.getCatalog().findTableById(tableId);
    if (table == null) {
      return;
    }
    RowState state = store.getRows(tableId).readState(key);
    RetainedRow retained = RetainedRow.find(state);
    if (retained != null && !state.isVisible()) {
      RowState restore = retained.createRestore(state);
      if (!isSpared(tableId, key, state.merge(restore), retained)) {
        return;
      }
      state = applyChange(tableId, key, restore);
      parentIds.add(tableId);
    }
    if (state.isVisible()) {
      RowState references = restoreReferences(tableId, key, state);
      if (!references.isEmpty()) {
        state = applyChange(tableId, key, references);
        parentIds.add(tableId);
      }
      if (retained != null) {
        merger.getConflicts().dismissRestoredValues(tableId, key, state);
      }
    }
  }

  /** Returns whether one run on all rows would have kept the row that {@code restored} shows. */
  private boolean isSpared(
      ByteString tableId, ByteString key, RowState restored, RetainedRow retained) {
    int stage = MigrationStage.getStage(restored.base().version());
    boolean hasNewParent = false;
    for (Relation relation : listRelations(tableId)) {
      if (relation.foreignKey().onDelete() != ForeignKey.Action.CASCADE) {
        continue;
      }
      List<@Nullable Object> reference = listReference(relation, key, restored);
      if (!reference.contains(null)) {
        RowState parent = findParent(relation, reference);
        if (!parent.isVisible()) {
          return false;
        }
        hasNewParent |= RetainedRow.isDerived(parent.base().version());
      }
      hasNewParent |=
          listStoredIds(relation).stream()
              .map(restored.cells()::get)
              .anyMatch(cell -> cell != null && retained.isUnseen(cell));
    }
    List<Cell> unseenCells =
        restored.cells().values().stream().filter(retained::isUnseen).collect(Collectors.toList());
    // The author of a write after the migration has kept the row in its run, or received it later.
    if (unseenCells.stream()
        .map(Cell::version)
        .anyMatch(
            version ->
                !MigrationStage.isResult(version) && MigrationStage.getStage(version) > stage)) {
      return true;
    }
    for (RowRule rule : store.getCatalog().getMigrations().getRules(tableId)) {
      if (rule.kind() == ParsedStatement.Kind.DELETE && rule.stage() == stage) {
        return (hasNewParent
                || !unseenCells.isEmpty()
                || restored.cells().containsKey(Increments.COLUMN_ID))
            && !matchesRule(rule, key, restored);
      }
    }
    return hasNewParent;
  }

  private boolean matchesRule(RowRule rule, ByteString key, RowState state) {
    try {
      return getEvaluator
          .apply(rule)
          .evaluateRow(key, applyEarlierUpdates(rule, key, state))
          .isEmpty();
    } catch (InvalidSqlException
        | InvalidRequestException
        | ConstraintViolationException
        | LimitExceededException
        | UnsupportedSchemaException e) {
      // A condition that fails for these values does not select them.
      return false;
    }
  }

  /**
   * Returns {@code state} with the results that precede {@code delete}, which a tombstone lacks.
   */
  private RowState applyEarlierUpdates(RowRule delete, ByteString key, RowState state) {
    CatalogTable table =
        requireNonNull(store.getCatalog().getReplicated().findTableById(delete.sourceId()));
    RowState converted = table.getAliases().mergeValues(state);
    for (RowRule rule : store.getCatalog().getMigrations().getRules(table.getId())) {
      if (rule.kind() != ParsedStatement.Kind.UPDATE || rule.stage() >= delete.stage()) {
        continue;
      }
      RuleInputs inputs = new RuleInputs(rule, rule.createMarkColumnId(), table, converted);
      ColumnResults results =
          new ColumnResults(rule, table, store, getEvaluator, RetainedRow.AUTHOR);
      for (RowUpdate update : results.listUpdates(key, converted, inputs)) {
        converted = converted.merge(update.change());
      }
    }
    return converted;
  }

  /** Returns the change that reverts each foreign key action whose parent has been restored. */
  private RowState restoreReferences(ByteString tableId, ByteString key, RowState state) {
    Map<String, Cell> restoredCells = new HashMap<>();
    for (Relation relation : listRelations(tableId)) {
      Map<String, Cell> cells = new HashMap<>();
      for (String storedId : listStoredIds(relation)) {
        Optional.ofNullable(RetainedRow.findFormerReference(state, storedId))
            .ifPresent(cell -> cells.put(storedId, cell));
      }
      if (cells.isEmpty()) {
        continue;
      }
      List<@Nullable Object> reference =
          listReference(relation, key, state.merge(new RowState(Base.NONE, cells)));
      if (!reference.contains(null) && RetainedRow.isAffected(findParent(relation, reference))) {
        restoredCells.putAll(cells);
      }
    }
    return new RowState(Base.NONE, restoredCells);
  }

  /** Returns the new state of the row. */
  private RowState applyChange(ByteString tableId, ByteString key, RowState change) {
    if (!change.isEmpty()) {
      applyUpdates.accept(List.of(new RowUpdate(tableId, key, change, Set.of())));
    }
    return store.getRows(tableId).readState(key);
  }

  private List<Relation> listRelations(ByteString childId) {
    return relations.stream()
        .filter(relation -> relation.child().getId().equals(childId) && relation.parent() != null)
        .collect(Collectors.toList());
  }

  private static List<String> listStoredIds(Relation relation) {
    return relation.foreignKey().columns().stream()
        .map(relation.child().getColumnHistory()::getStoredId)
        .collect(Collectors.toList());
  }

  private static List<@Nullable Object> listReference(
      Relation relation, ByteString key, RowState state) {
    CatalogTable table = relation.child();
    List<@Nullable Object> values = new ArrayList<>();
    List<Object> keyValues = RowKeys.decodeKey(key);
    for (String columnId : relation.foreignKey().columns()) {
      int keyIndex = table.getDefinition().keyIds().indexOf(columnId);
      Cell cell = state.findVisibleCell(table.getColumnHistory().getStoredId(columnId));
      if (keyIndex >= 0 && keyIndex < keyValues.size()) {
        values.add(keyValues.get(keyIndex));
      } else {
        values.add(cell == null ? null : cell.value());
      }
    }
    return values;
  }

  /** Returns the empty state unless a visible row has the values of {@code reference}. */
  private RowState findParent(Relation relation, List<@Nullable Object> reference) {
    CatalogTable parent =
        requireNonNull(store.getCatalog().findTableById(requireNonNull(relation.parent()).getId()));
    List<List<Object>> keys =
        store
            .getConnection()
            .queryRows(
                String.format(
                    "SELECT %s FROM %s WHERE %s LIMIT 1",
                    Names.quoteAll(parent.getDefinition().keyIds()),
                    Names.quote(parent.getName()),
                    Names.joinSql(
                        relation.parentColumns(), " AND ", id -> Names.quote(id) + " = ?")),
                reference.toArray());
    return keys.isEmpty()
        ? RowState.EMPTY
        : store.getRows(parent.getId()).readState(RowKeys.encodeKey(keys.get(0)));
  }
}
