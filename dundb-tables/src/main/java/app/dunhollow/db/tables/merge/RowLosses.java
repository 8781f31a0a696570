package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MigrationStage;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.storage.TableRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the values that lose, and those that an equal value replaces, in the merge of one row. */
final class RowLosses {
  /** The value of {@link EqualWrites#ROW_COLUMN_ID}. */
  private static final Long EXISTS = 1L;

  private final RowState before;
  private final RowState incoming;
  private final RowState after;
  private final Causality causality;
  private final OwnAuthors ownAuthors;
  private final SealedLosses losses;
  private final Map<String, Set<Version>> incomingEqual;
  private final Map<String, @Nullable Object> ownValues = new HashMap<>();

  /** The lost updates of columns with increments. These values include the lost increments. */
  private final Map<String, @Nullable Object> ownAssignedCounts = new HashMap<>();

  /** Adds every lost value to {@code losses}. */
  RowLosses(
      KeyedRow row,
      RowState before,
      RowState after,
      Causality causality,
      OwnAuthors ownAuthors,
      SealedLosses losses) {
    this.before = before;
    this.after = after;
    this.causality = causality;
    this.ownAuthors = ownAuthors;
    this.losses = losses;
    incomingEqual = causality.getHistory(row.key()).equalVersions();
    incoming = row.state();
  }

  /** Returns the lost values of this device, by stored column id. */
  Map<String, @Nullable Object> getOwnValues() {
    return ownValues;
  }

  /** Takes the row's {@link EqualWrites} before the merge, and returns those after it. */
  Map<String, Set<Version>> findLosses(TableRows rows, Map<String, Set<Version>> storedEqual) {

    Map<String, Set<Version>> equal = new HashMap<>(storedEqual);
    List<String> columnIds = new ArrayList<>(List.of(EqualWrites.ROW_COLUMN_ID));
    CatalogTable table = requireNonNull(rows.getTable());
    table.getStoredColumns().forEach(column -> columnIds.add(column.id()));
    if (!after.isVisible()) {
      // A migration can have deleted the row for an outdated value of a column that it drops.
      table.getDroppedColumns().stream()
          .filter(
              column ->
                  before.cells().containsKey(column.id())
                      || incoming.cells().containsKey(column.id()))
          .forEach(column -> columnIds.add(column.id()));
    }
    RowState storedWrites = removeDefaults(rows, before);
    RowState incomingWrites = removeDefaults(rows, incoming);
    for (String columnId : columnIds) {
      if (incoming.writesColumn(columnId)) {
        Set<Version> versions =
            mergeColumn(
                columnId,
                listVersions(storedWrites, columnId, storedEqual),
                listVersions(incomingWrites, columnId, incomingEqual));
        equal.compute(columnId, (id, unused) -> versions.isEmpty() ? null : versions);
      }
    }
    if (incoming.base().kind() != Base.Kind.NONE) {
      findStoredIncrements();
    }
    findIncomingIncrements();
    ownValues.putAll(ownAssignedCounts);
    return equal;
  }

  /**
   * Returns {@code state} without the defaults that an insert-if-absent has for omitted columns.
   */
  private RowState removeDefaults(TableRows rows, RowState state) {
    if (state.base().kind() != Base.Kind.INSERT_IF_ABSENT) {
      return state;
    }
    Map<String, @Nullable Object> values = new HashMap<>(state.base().values());
    for (Column column : requireNonNull(rows.getTable()).getStoredColumns()) {
      if (incoming.writesColumn(column.id())
          && values.containsKey(column.id())
          && rows.isInsertDefault(column, values.get(column.id()))) {
        values.remove(column.id());
      }
    }
    return new RowState(state.base().withValues(values), state.cells());
  }

  /** Returns the versions that the winner replaces without a change of the value. */
  private Set<Version> mergeColumn(
      String columnId, Set<Version> storedVersions, Set<Version> incomingVersions) {
    Cell winner = findCell(after, columnId);
    Set<Version> equal = new HashSet<>();
    // A change that has seen a base with values names it as their version.
    boolean isNamed =
        !columnId.equals(EqualWrites.ROW_COLUMN_ID)
            || !before.base().values().isEmpty()
            || causality.namesReplacedRow();
    for (Version version : storedVersions) {
      boolean isOwn = ownAuthors.test(version.author());
      if (isNamed
          && !isWinner(version, winner)
          && (incomingVersions.contains(version)
              || causality.isStoredValueConcurrent(
                  version, isOwn, () -> losses.computeId(columnId, version)))) {
        addReplacedValue(columnId, version, findCell(before, columnId), isOwn, equal);
      }
    }
    for (Version version : incomingVersions) {
      if (!isWinner(version, winner)
          && !storedVersions.contains(version)
          && causality.isIncomingValueConcurrent(version)) {
        addReplacedValue(
            columnId, version, findCell(incoming, columnId), isRestoredCommit(version), equal);
      }
    }
    return equal;
  }

  private void addReplacedValue(
      String columnId, Version version, @Nullable Cell cell, boolean isOwn, Set<Version> equal) {
    Cell winner = findCell(after, columnId);
    if (cell == null) {
      return;
    }
    if (winner != null && Objects.equals(winner.value(), cell.value())) {
      equal.add(version);
      return;
    }
    losses.addCell(columnId, version, addSeenSum(columnId, cell));
    if (isOwn) {
      ownValues.put(columnId, cell.value());
      if (cell.equals(before.cells().get(columnId))
          && Increments.findSum(before, columnId) != null) {
        ownAssignedCounts.put(columnId, Increments.addSum(before, columnId, cell.value()));
      }
    }
  }

  /** Returns what the author of an incoming assignment wrote to a column with increments. */
  private @Nullable Object addSeenSum(String columnId, Cell cell) {
    return causality instanceof RowUpdate update
            && cell.equals(incoming.cells().get(columnId))
            && cell.value() instanceof Long assigned
            && update.amounts().get(columnId) instanceof Long sum
            && Increments.listTotals(incoming.cells().get(Increments.COLUMN_ID)).stream()
                .noneMatch(total -> total.columnId().equals(columnId))
        ? (Object) (assigned + sum)
        : cell.equals(before.cells().get(columnId))
            ? Increments.addSum(before, columnId, cell.value())
            : cell.value();
  }

  private void findStoredIncrements() {
    List<Increments.SessionTotal> totals = listDiscardedTotals(before);
    List<Increments.SessionTotal> ownTotals = ownAuthors.selectOwnTotals(totals);
    List<Increments.SessionTotal> seenTotals =
        Increments.listTotals(incoming.cells().get(Increments.SEEN_COLUMN_ID));
    for (Increments.SessionTotal total : totals) {
      boolean isOwn = ownTotals.contains(total);
      long lossId = losses.computeId(total.columnId(), total.toVersion());
      if (causality.isStoredTotalConcurrent(total, isOwn, () -> lossId)) {
        Increments.SessionTotal seen =
            seenTotals.stream()
                .filter(total::hasSlotOf)
                .findAny()
                .orElseGet(() -> causality.findSeenPart(total, isOwn, lossId));
        if (seen.count() < total.count()) {
          addLostTotal(total, seen, seenTotals.contains(seen), isOwn);
        }
      }
    }
  }

  private void findIncomingIncrements() {
    for (Increments.SessionTotal total : listDiscardedTotals(incoming)) {
      if (causality.isIncomingValueConcurrent(total.toVersion())) {
        Increments.SessionTotal seen =
            causality.findDiscardedPart(
                total, losses.computeId(total.columnId(), total.toVersion()));
        addLostTotal(
            total,
            seen,
            /* hasSeenSum= */ seen.sum() != 0,
            isRestoredCommit(total.highestVersion()));
      }
    }
  }

  private void addLostTotal(
      Increments.SessionTotal total,
      Increments.SessionTotal seen,
      boolean hasSeenSum,
      boolean isOwn) {
    losses.addTotal(total, seen, hasSeenSum);
    if (isOwn) {
      addAmount(ownValues, total.columnId(), total.sum() - seen.sum());
    }
  }

  /** Adds lost increments to the lost value of {@code columnId} in {@code values}. */
  static void addAmount(Map<String, @Nullable Object> values, String columnId, long amount) {
    values.put(columnId, amount + (values.get(columnId) instanceof Long lost ? lost : 0));
  }

  private List<Increments.SessionTotal> listDiscardedTotals(RowState state) {
    List<Increments.SessionTotal> totals =
        Increments.listTotals(state.cells().get(Increments.COLUMN_ID));
    totals.removeIf(total -> !after.base().anchor().isAfter(total.anchor()));
    RetainedRow restored = after.isVisible() ? RetainedRow.find(after) : null;
    if (restored != null) {
      // The migration backlog moves them to the restored row.
      totals.removeIf(total -> restored.ownsAnchor(after, total.anchor()));
    }
    return totals;
  }

  /** Returns whether a commit that this device wrote after its backup is returning from a peer. */
  private boolean isRestoredCommit(Version version) {
    return causality instanceof RowUpdate && ownAuthors.isRestoredAuthor(version.author());
  }

  private static boolean isWinner(Version version, @Nullable Cell winner) {
    return winner != null && winner.version().equals(version);
  }

  /**
   * Returns the versions that have written the value of a column, except that of a seed or a
   * migration.
   */
  private static Set<Version> listVersions(
      RowState state, String columnId, Map<String, Set<Version>> equal) {
    Base base = state.base();
    Cell cell = findCell(state, columnId);
    Set<Version> versions = equal.getOrDefault(columnId, Set.of());
    if (cell == null
        || MigrationStage.isResult(cell.version())
        || (base.kind() == Base.Kind.SEED && cell.version().equals(base.version()))
        || (columnId.equals(EqualWrites.ROW_COLUMN_ID) && !base.values().isEmpty())) {
      return versions;
    }
    if (versions.isEmpty()) {
      return Set.of(cell.version());
    }
    Set<Version> allVersions = new HashSet<>(versions);
    allVersions.add(cell.version());
    return allVersions;
  }

  private static @Nullable Cell findCell(RowState state, String columnId) {
    if (columnId.equals(EqualWrites.ROW_COLUMN_ID)) {
      return state.isVisible() ? new Cell(state.base().version(), EXISTS) : null;
    }
    return state.base().kind() == Base.Kind.NONE
        ? state.cells().get(columnId)
        : state.findVisibleCell(columnId);
  }
}
