package app.dunhollow.db.tables.migration;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.DropRetention;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.MigrationBacklog;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.merge.RuleInputs;
import app.dunhollow.db.tables.merge.TableConflict;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.RowRule;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules of the named migrations to the rows of the {@link MigrationBacklog}. The
 * results are ordinary changes, which it merges and passes to a commit.
 */
public final class RowMigrator implements AutoCloseable {

  private static final int BATCH_ROW_COUNT = 500;

  private final TableStore store;
  private final Merger merger;
  private final Environment environment;
  private final MachineId author;
  private final Consumer<RowUpdate> commit;
  private final Map<RowRule, RuleEvaluator> evaluators = new HashMap<>();
  private @Nullable RowRule newRule;

  public RowMigrator(
      TableStore store,
      Merger merger,
      Environment environment,
      MachineId author,
      Consumer<RowUpdate> commit) {
    this.store = store;
    this.merger = merger;
    this.environment = environment;
    this.author = author;
    this.commit = commit;
  }

  /** Validates {@code rule} of the running migration, whose failure for a row then throws. */
  public void setNewRule(RowRule rule) {
    getEvaluator(rule).prepareStatement();
    newRule = rule;
  }

  /** Inserts the rows of {@code rule}, which reads no table. */
  public void insertConstantRows(RowRule rule) {
    applyResults(rule, createTableResults(rule).listConstantRows());
  }

  /** Processes the backlog until it is empty, or until {@code maxRowCount} rows are done. */
  public void processBacklog(int maxRowCount) {
    MigrationBacklog backlog = merger.getMigrationBacklog();
    // The changes of a restore enter the backlog too, and then need no further one.
    for (List<MigrationBacklog.DeletedRow> rows = backlog.takeDeletedRows();
        !rows.isEmpty();
        rows = backlog.takeDeletedRows()) {
      new DeleteReverter(store, merger, this::getEvaluator, this::applyUpdates).restoreRows(rows);
    }
    for (long rowCount = 0; rowCount < maxRowCount; ) {
      List<MigrationBacklog.Entry> entries = backlog.takeEntries(BATCH_ROW_COUNT);
      if (entries.isEmpty()) {
        return;
      }
      rowCount += entries.size();
      Map<ByteString, List<MigrationBacklog.Entry>> entriesByTable = new LinkedHashMap<>();
      entries.forEach(
          entry ->
              entriesByTable.computeIfAbsent(entry.tableId(), id -> new ArrayList<>()).add(entry));
      entriesByTable.forEach(this::migrateRows);
    }
  }

  @Override
  public void close() {
    evaluators.values().forEach(RuleEvaluator::close);
  }

  private void migrateRows(ByteString tableId, List<MigrationBacklog.Entry> entries) {
    CatalogTable table = store.getCatalog().getReplicated().findTableById(tableId);
    for (RowRule rule : store.getCatalog().getMigrations().getRules(tableId)) {
      if (table == null
          || rule.kind() == ParsedStatement.Kind.DELETE
          || store.getCatalog().getReplicated().findTableById(rule.targetId()) == null) {
        continue;
      }
      List<RowUpdate> updates = new ArrayList<>();
      long byteCount = 0;
      for (MigrationBacklog.Entry entry : entries) {
        for (RowUpdate update : migrateRow(rule, table, entry)) {
          updates.add(update);
          byteCount += update.estimateSize();
        }
        if (byteCount > Limits.MAX_ROW_BYTES || updates.size() > Limits.MAX_RULE_RESULT_ROWS) {
          applyResults(rule, updates);
          updates.clear();
          byteCount = 0;
        }
      }
      applyResults(rule, updates);
    }
  }

  /** Applies {@code updates} of {@code rule}, except the new rows that its OR IGNORE skips. */
  private void applyResults(RowRule rule, List<RowUpdate> updates) {
    UniqueLookup lookup =
        rule.ignoresConflicts() && !updates.isEmpty()
            ? UniqueLookup.create(store, rule.targetId())
            : null;
    if (lookup == null) {
      applyUpdates(updates);
      return;
    }
    Map<Boolean, List<RowUpdate>> updatesByIsNew =
        updates.stream().collect(partitioningBy(update -> update.change().isVisible()));
    applyUpdates(requireNonNull(updatesByIsNew.get(false)));
    for (RowUpdate insert : requireNonNull(updatesByIsNew.get(true))) {
      if (!lookup.hasConflict(insert.key(), insert.change())) {
        applyUpdates(List.of(insert));
      }
    }
  }

  private List<RowUpdate> migrateRow(
      RowRule rule, CatalogTable table, MigrationBacklog.Entry entry) {
    TableRows rows = store.getRows(table.getId());
    RowState state =
        table
            .getAliases()
            .mergeValues(RetainedRow.getStateAt(rows.readState(entry.key()), rule.stage()));
    Set<ByteString> formerKeys = entry.formerTargetKeys().get(rule.id());
    if (!state.isVisible()) {
      if (formerKeys == null || rule.kind() != ParsedStatement.Kind.INSERT) {
        return List.of();
      }
      return isEarlierDelete(rule, table, state.base())
          ? createTableResults(rule).listDeletes(entry.key(), formerKeys)
          : createTableResults(rule).listUpdatesAfterDelete(entry.key(), state, formerKeys);
    }
    RuleInputs inputs = new RuleInputs(rule, rule.createMarkColumnId(), table, state);
    if (!inputs.isPending() && formerKeys == null) {
      return List.of();
    }
    try {
      return rule.kind() == ParsedStatement.Kind.UPDATE
          ? new ColumnResults(rule, table, store, this::getEvaluator, author)
              .listUpdates(entry.key(), state, inputs)
          : createTableResults(rule)
              .listUpdates(entry.key(), state, inputs, formerKeys == null ? Set.of() : formerKeys);
    } catch (InvalidSqlException
        | InvalidRequestException
        | ConstraintViolationException
        | LimitExceededException
        | UnsupportedSchemaException e) {
      if (rule.equals(newRule)) {
        throw e;
      }
      return inputs.isPending()
          ? List.of(skipRow(rule, table, entry.key(), state, inputs))
          : List.of();
    }
  }

  /** Lists the inputs for which {@code rule} fails as a conflict, and returns the row's mark. */
  private RowUpdate skipRow(
      RowRule rule, CatalogTable table, ByteString key, RowState state, RuleInputs inputs) {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (String storedId : rule.inputIds().values()) {
      Optional.ofNullable(state.findVisibleCell(storedId))
          .ifPresent(cell -> values.put(storedId, cell.value()));
    }
    merger.getConflicts().recordLostValues(TableConflict.Kind.MIGRATION_FAILED, table, key, values);
    Cell mark = inputs.getMark();
    Cell newMark =
        new Cell(inputs.createVersion(Version.ZERO, author), mark == null ? null : mark.value());
    return new RowUpdate(
        table.getId(),
        key,
        new RowState(Base.NONE, Map.of(rule.createMarkColumnId(), newMark)),
        Set.of());
  }

  /**
   * Returns whether an app that did not know the migration has deleted the source row. The purge of
   * a dropped table by a release without stages looks alike, but follows the drop by its retention.
   */
  private boolean isEarlierDelete(RowRule rule, CatalogTable table, Base base) {
    return base.kind() == Base.Kind.DELETE
        && MigrationStage.getStage(base.version()) < rule.stage()
        && store.getCatalog().getChanges().stream()
            .filter(
                change ->
                    table.isDropped()
                        && change.dropped()
                        && change.resolveTableId(store.getGroupId()).equals(table.getId()))
            .allMatch(
                drop ->
                    base.version().timestamp() - drop.version().timestamp()
                        < DropRetention.RETENTION_MILLIS / 2);
  }

  private TableResults createTableResults(RowRule rule) {
    return new TableResults(rule, store.getRows(rule.targetId()), this::getEvaluator, author);
  }

  private RuleEvaluator getEvaluator(RowRule rule) {
    return evaluators.computeIfAbsent(rule, unused -> new RuleEvaluator(rule, environment));
  }

  /** Merges {@code updates}, and passes them to the commit. */
  public void applyUpdates(List<RowUpdate> updates) {
    if (!updates.isEmpty()) {
      // A merge takes consecutive rows of one table as a batch.
      List<RowUpdate> sorted = new ArrayList<>(updates);
      sorted.sort(Comparator.comparing(RowUpdate::tableId, Bytes.ORDER));
      try {
        merger.mergeUpdates(sorted);
      } finally {
        store.prepareForLocalWrites();
      }
      sorted.forEach(commit);
    }
  }
}
