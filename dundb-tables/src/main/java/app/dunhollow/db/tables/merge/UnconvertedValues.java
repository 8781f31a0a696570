package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.schema.ColumnConversion;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lists as conflicts the values of this device that another's migration has not converted. */
final class UnconvertedValues {
  private final TableStore store;
  private final OwnAuthors isOwnAuthor;
  private final ConflictLog conflicts;

  /** The conversions of other devices that this one has run too, in {@link #parsedCatalog}. */
  private final Map<Version, ColumnConversion> repeatedRuns = new HashMap<>();

  private @Nullable Catalog parsedCatalog;

  /** The conversions, by table, that the latest {@link #recordConflicts} has checked at once. */
  private Map<ByteString, List<ColumnConversion>> checkedConversions = Map.of();

  UnconvertedValues(TableStore store, OwnAuthors isOwnAuthor, ConflictLog conflicts) {
    this.store = store;
    this.isOwnAuthor = isOwnAuthor;
    this.conflicts = conflicts;
  }

  /**
   * Call before the merge of {@code changes}. Only the first run of each migration counts. Returns
   * the part of the work that needs the marks of the incoming rows.
   */
  Runnable recordConflicts(Collection<SchemaChange> changes) {
    if (changes.isEmpty()) {
      return () -> {};
    }
    Set<List<Object>> knownRuns = new HashSet<>();
    store.getCatalog().getChanges().forEach(change -> findNewConversion(change, knownRuns));
    changes.stream()
        .filter(change -> isOwnAuthor.test(change.version().author()))
        .forEach(change -> findNewConversion(change, knownRuns));
    Map<ByteString, List<ColumnConversion>> conversions = new LinkedHashMap<>();
    for (SchemaChange change : changes) {
      ColumnConversion conversion = findNewConversion(change, knownRuns);
      if (conversion != null) {
        conversions.computeIfAbsent(change.tableId(), id -> new ArrayList<>()).add(conversion);
      }
    }
    Map<ByteString, List<ColumnConversion>> marked = new LinkedHashMap<>(conversions);
    marked.values().removeIf(list -> list.stream().allMatch(ColumnConversion::hasAllSums));
    conversions.keySet().removeAll(marked.keySet());
    conversions.forEach(this::scanTable);
    checkedConversions = conversions;
    return () -> marked.forEach(this::scanTable);
  }

  /** Repeats the latest {@link #recordConflicts} for a {@code row} of the former {@code table}. */
  void recordConflicts(CatalogTable table, KeyedRow row) {
    List<ColumnConversion> conversions = checkedConversions.get(table.getId());
    if (conversions != null) {
      checkRow(table, row.key(), table.getAliases().mergeValues(row.state()), conversions);
    }
  }

  /**
   * Returns this device's updates that its own run of a migration has converted to the value that
   * the row showed, which is no write, if the merge stores the result of a run that has not read
   * them.
   *
   * @param listedIds the columns whose loss the merge lists anyway
   */
  Map<String, @Nullable Object> findRevertedUpdates(
      CatalogTable table, RowState before, RowState after, Set<String> listedIds) {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (Column dropped : table.getDroppedColumns()) {
      Cell cell = before.cells().get(dropped.id());
      if (cell == null || !before.isVisible() || !isOwnAuthor.test(cell.version().author())) {
        continue;
      }
      getRepeatedRuns()
          .forEach(
              (version, run) -> {
                if (run.tableId().equals(table.getId())
                    && run.storedId().equals(dropped.id())
                    && !run.hasReadVersion(cell.version())
                    && listChangedCells(table, before, after, listedIds).stream()
                        .filter(result -> run.hasWritten(version, result))
                        .anyMatch(result -> !convertsOtherUpdate(table, after, result, cell))) {
                  values.put(dropped.id(), cell.value());
                }
              });
    }
    return values;
  }

  /**
   * Returns whether a rebuild has computed the column {@code storedId} from a value that another
   * device's run has read too. An edit of that run's result then loses nothing.
   */
  boolean isRepeatedResult(CatalogTable table, RowState state, String storedId) {
    Cell result = state.cells().get(storedId);
    for (Column dropped : table.getDroppedColumns()) {
      Cell input = state.findVisibleCell(dropped.id());
      if (input != null
          && result != null
          && result.version().timestamp() == input.version().timestamp() + 1
          && isWrittenByRebuild(result.version())
          && getRepeatedRuns().values().stream()
              .anyMatch(
                  run ->
                      run.tableId().equals(table.getId())
                          && run.storedId().equals(dropped.id())
                          && run.hasReadVersion(input.version()))) {
        return true;
      }
    }
    return false;
  }

  /**
   * A rebuild reserves the salt after that of its schema change for the values that it computes.
   */
  private boolean isWrittenByRebuild(Version version) {
    return store.getCatalog().getChanges().stream()
        .anyMatch(
            change ->
                change.action() == SchemaChange.Action.REBUILD
                    && change.version().author().equals(version.author())
                    && change.version().salt() + 1 == version.salt());
  }

  private static List<Cell> listChangedCells(
      CatalogTable table, RowState before, RowState after, Set<String> excludedIds) {
    List<Cell> cells = new ArrayList<>();
    for (Column column : table.getStoredColumns()) {
      Cell held = before.findVisibleCell(column.id());
      Cell merged = after.cells().get(column.id());
      if (merged != null
          && !excludedIds.contains(column.id())
          && (held == null || !Objects.equals(held.value(), merged.value()))) {
        cells.add(merged);
      }
    }
    return cells;
  }

  /**
   * Returns whether a rebuild has computed {@code result} from its author's update of another
   * column, while {@code state} keeps the result of {@code ownUpdate}.
   */
  private static boolean convertsOtherUpdate(
      CatalogTable table, RowState state, Cell result, Cell ownUpdate) {
    return table.getDroppedColumns().stream()
            .anyMatch(column -> isDirectSuccessor(result, state.cells().get(column.id())))
        && table.getStoredColumns().stream()
            .anyMatch(column -> isDirectSuccessor(state.cells().get(column.id()), ownUpdate));
  }

  /** A rebuild orders a new column's value directly after the last update of its dropped inputs. */
  private static boolean isDirectSuccessor(@Nullable Cell result, @Nullable Cell input) {
    return result != null
        && input != null
        && result
            .version()
            .equals(
                input.version().createNext(0, input.version().author(), result.version().salt()));
  }

  private Map<Version, ColumnConversion> getRepeatedRuns() {
    if (parsedCatalog != store.getCatalog()) {
      parsedCatalog = store.getCatalog();
      repeatedRuns.clear();
      Set<List<Object>> ownRuns = new HashSet<>();
      parsedCatalog.getChanges().stream()
          .filter(change -> isOwnAuthor.test(change.version().author()))
          .forEach(change -> findNewConversion(change, ownRuns));
      for (SchemaChange change : parsedCatalog.getChanges()) {
        ColumnConversion run = ColumnConversion.parse(change);
        if (run != null
            && !isOwnAuthor.test(change.version().author())
            && ownRuns.contains(List.of(change.tableId(), change.revision(), run.storedId()))) {
          repeatedRuns.put(change.version(), run);
        }
      }
    }
    return repeatedRuns;
  }

  private void scanTable(ByteString tableId, List<ColumnConversion> conversions) {
    CatalogTable table = store.getCatalog().findTableById(tableId);
    if (table == null) {
      return;
    }
    store
        .getRows(tableId)
        .scanStates(
            (key, state) ->
                checkRow(table, key, table.getAliases().mergeValues(state), conversions));
  }

  private void checkRow(
      CatalogTable table, ByteString key, RowState state, List<ColumnConversion> conversions) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    List<Increments.SessionTotal> ownTotals =
        isOwnAuthor.selectOwnTotals(Increments.listTotals(state.cells().get(Increments.COLUMN_ID)));
    for (ColumnConversion conversion : conversions) {
      String storedId = conversion.storedId();
      long amount = 0;
      for (Increments.SessionTotal total : conversion.listTotals(state)) {
        Long unread =
            ownTotals.contains(total) ? conversion.findUnreadAmount(key, state, total) : null;
        if (unread != null) {
          amount += unread;
          values.put(storedId, amount);
        }
      }
      Cell cell = state.findVisibleCell(storedId);
      if (cell == null
          || !state.isVisible()
          || !isOwnAuthor.test(cell.version().author())
          || conversion.hasReadVersion(cell.version())) {
        continue;
      }
      if (state.cells().containsKey(storedId)) {
        values.put(storedId, Increments.addSum(state, storedId, cell.value()));
      } else if (cell.value() != null) {
        values.put(
            storedId,
            cell.value() instanceof Long number ? (Object) (number + amount) : cell.value());
      }
    }
    if (!values.isEmpty()) {
      conflicts.recordLostValues(TableConflict.Kind.OVERWRITTEN, table, key, values);
    }
  }

  private static @Nullable ColumnConversion findNewConversion(
      SchemaChange change, Set<List<Object>> knownRuns) {
    ColumnConversion conversion = ColumnConversion.parse(change);
    return conversion != null
            && knownRuns.add(List.of(change.tableId(), change.revision(), conversion.storedId()))
        ? conversion
        : null;
  }
}
