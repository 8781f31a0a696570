package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.MigrationBacklog;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.ForeignKey;
import app.dunhollow.db.tables.schema.NamedMigrations;
import app.dunhollow.db.tables.schema.Relation;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Restores the rows that another device's run of a migration has deleted for outdated values, and
 * reverts the foreign key actions of those deletes.
 */
final class DeleteReverter {

  private final TableStore store;
  private final Merger merger;
  private final MachineId author;
  private final Function<RowRule, RuleEvaluator> getEvaluator;
  private final Consumer<List<RowUpdate>> applyUpdates;
  private final NamedMigrations migrations;

  DeleteReverter(
      TableStore store,
      Merger merger,
      MachineId author,
      Function<RowRule, RuleEvaluator> getEvaluator,
      Consumer<List<RowUpdate>> applyUpdates) {
    this.store = store;
    this.merger = merger;
    this.author = author;
    this.getEvaluator = getEvaluator;
    this.applyUpdates = applyUpdates;
    migrations = store.getCatalog().getMigrations();
  }

  /** A child follows its parent, so each pass restores one more level. */
  void restoreRows(List<MigrationBacklog.DeletedRow> rows) {
    if (rows.stream().noneMatch(MigrationBacklog.DeletedRow::hasUnseenChange)) {
      return;
    }
    List<Relation> relations = Relation.listRelations(store.getCatalog());
    List<MigrationBacklog.DeletedRow> remaining = new ArrayList<>(rows);
    boolean hasRestoredRow = true;
    while (hasRestoredRow) {
      hasRestoredRow = remaining.removeIf(row -> tryRestoreRow(row, relations));
    }
    // Another device can have restored a row first.
    remaining.forEach(this::dismissConflictIfVisible);
  }

  private boolean tryRestoreRow(MigrationBacklog.DeletedRow row, List<Relation> relations) {
    CatalogTable table = store.getCatalog().findTableById(row.tableId());
    RowState state = store.getRows(row.tableId()).readState(row.key());
    if (table == null
        || (!state.isVisible() && !migrations.isDeleteResult(state.base().version()))) {
      return false;
    }
    Set<String> restoredIds = new HashSet<>();
    boolean lacksParent = false;
    for (Relation relation : relations) {
      if (relation.child().getId().equals(table.getId()) && relation.parent() != null) {
        List<@Nullable Object> reference = listReference(row, table, relation);
        RowState parent = reference.contains(null) ? null : findParent(relation, reference);
        if (parent != null
            && parent.isVisible()
            && migrations.isDeleteResult(parent.base().version())) {
          relation
              .foreignKey()
              .columns()
              .forEach(id -> restoredIds.add(table.getColumnHistory().getStoredId(id)));
        }
        lacksParent |=
            parent != null
                && !parent.isVisible()
                && relation.foreignKey().onDelete() == ForeignKey.Action.CASCADE;
      }
    }
    RowState change;
    if (state.isVisible()) {
      change = restoreReferences(row, state, restoredIds);
    } else {
      Version delete = state.base().version();
      Map<String, @Nullable Object> values = new HashMap<>(row.assignedValues());
      values.remove(Increments.COLUMN_ID);
      // Only one of several concurrent restores keeps its base, but all keep their cells.
      Map<String, Cell> edits = new HashMap<>();
      row.unseenValues()
          .forEach(
              (storedId, value) -> {
                if (!storedId.startsWith(Names.INTERNAL_PREFIX)
                    && !state.cells().containsKey(storedId)) {
                  edits.put(storedId, new Cell(createSuccessor(createSuccessor(delete)), value));
                }
              });
      boolean isSpared =
          !lacksParent
              && (row.hasUnseenChange() || !restoredIds.isEmpty())
              && !matchesDelete(row, state);
      change =
          isSpared
              ? new RowState(
                  new Base(
                      Base.Kind.INSERT_IF_ABSENT, delete, createSuccessor(delete), delete, values),
                  edits)
              : RowState.EMPTY;
    }
    RowState restored = state.merge(change);
    if (restored.isVisible()
        && migrations.isDeleteResult(restored.base().version())
        && row.assignedValues().get(Increments.COLUMN_ID) instanceof ByteString totals) {
      // The DELETE has removed them, and another device's restore can lack some.
      Cell cell =
          Increments.moveTotals(totals, restored, createSuccessor(restored.base().version()));
      if (cell != null) {
        Map<String, Cell> cells = new HashMap<>(change.cells());
        cells.put(Increments.COLUMN_ID, cell);
        change = new RowState(change.base(), cells);
      }
    }
    if (!change.isEmpty()) {
      applyUpdates.accept(List.of(new RowUpdate(row.tableId(), row.key(), change, Set.of())));
      dismissConflictIfVisible(row);
    }
    return !change.isEmpty();
  }

  private RowState restoreReferences(
      MigrationBacklog.DeletedRow row, RowState state, Set<String> storedIds) {
    Map<String, Cell> cells = new HashMap<>();
    for (String storedId : storedIds) {
      Cell cell = state.cells().get(storedId);
      Object value = row.values().get(storedId);
      if (cell != null
          && migrations.isDeleteResult(cell.version())
          && !Objects.equals(cell.value(), value)) {
        cells.put(storedId, new Cell(createSuccessor(cell.version()), value));
      }
    }
    return new RowState(Base.NONE, cells);
  }

  /**
   * Returns whether the statement that has left the tombstone of {@code state} deletes {@code row}.
   */
  private boolean matchesDelete(MigrationBacklog.DeletedRow row, RowState state) {
    RowState former =
        new RowState(Base.forInsert(state.base().version(), row.values()), state.cells());
    for (RowRule rule : migrations.getRules(row.tableId())) {
      try {
        if (rule.kind() == ParsedStatement.Kind.DELETE
            && rule.stage() == MigrationStage.getStage(state.base().version())
            && getEvaluator.apply(rule).evaluateRow(row.key(), former).isEmpty()) {
          return true;
        }
      } catch (InvalidSqlException
          | InvalidRequestException
          | LimitExceededException
          | UnsupportedSchemaException e) {
        // A condition that fails for these values does not select them.
      }
    }
    return false;
  }

  private static List<@Nullable Object> listReference(
      MigrationBacklog.DeletedRow row, CatalogTable table, Relation relation) {
    List<@Nullable Object> values = new ArrayList<>();
    List<Object> key = RowKeys.decodeKey(row.key());
    for (String columnId : relation.foreignKey().columns()) {
      int keyIndex = table.getDefinition().keyIds().indexOf(columnId);
      values.add(
          keyIndex >= 0 && keyIndex < key.size()
              ? key.get(keyIndex)
              : row.values().get(table.getColumnHistory().getStoredId(columnId)));
    }
    return values;
  }

  private RowState findParent(Relation relation, List<@Nullable Object> reference) {
    CatalogTable parent = requireNonNull(relation.parent());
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

  private void dismissConflictIfVisible(MigrationBacklog.DeletedRow row) {
    if (row.hasUnseenChange()) {
      RowState state = store.getRows(row.tableId()).readState(row.key());
      if (state.isVisible()
          && migrations.isDeleteResult(state.base().version())
          && showsUnseenValues(row, state)) {
        merger.getConflicts().dismissDeletedValues(row.tableId(), row.key());
      }
    }
  }

  /** Another device's restore can lack an edit that is older than the DELETE. */
  private static boolean showsUnseenValues(MigrationBacklog.DeletedRow row, RowState state) {
    return row.unseenValues().entrySet().stream()
        .filter(entry -> !entry.getKey().startsWith(Names.INTERNAL_PREFIX))
        .allMatch(
            entry -> {
              Cell cell = state.findVisibleCell(entry.getKey());
              return cell != null && Objects.equals(cell.value(), entry.getValue());
            });
  }

  private Version createSuccessor(Version version) {
    return version.createNext(
        0, author, MigrationStage.addToSalt(MigrationStage.getStage(version), 0));
  }
}
