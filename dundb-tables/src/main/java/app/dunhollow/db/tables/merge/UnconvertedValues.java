package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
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
    return () -> marked.forEach(this::scanTable);
  }

  /**
   * Returns this device's updates that its own run of a migration has converted to a default, which
   * is no write, if the merge adds the result of a run that has not read them.
   */
  Map<String, @Nullable Object> findRevertedUpdates(
      CatalogTable table, RowState before, RowState after) {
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
                    && addsValueOfRun(table, before, after, version)) {
                  values.put(dropped.id(), cell.value());
                }
              });
    }
    return values;
  }

  private static boolean addsValueOfRun(
      CatalogTable table, RowState before, RowState after, Version runVersion) {
    return table.getStoredColumns().stream()
        .filter(column -> before.findVisibleCell(column.id()) == null)
        .map(column -> after.cells().get(column.id()))
        .anyMatch(
            cell ->
                cell != null
                    && cell.version().author().equals(runVersion.author())
                    && !cell.version().isAfter(runVersion));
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
