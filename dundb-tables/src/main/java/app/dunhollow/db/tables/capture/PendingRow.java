package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.merge.MigrationBacklog;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.migration.RuleGuard;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RetainedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.storage.RowChecksums;
import app.dunhollow.db.tables.storage.RowWriter;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The net effect of a transaction's statements on one row, before it has a version. */
final class PendingRow {
  private final CatalogTable table;
  private final ByteString key;

  /** Null if the row was not visible before the transaction. */
  private final @Nullable Long initialRowNumber;

  private final int[] initialValueHashes;
  private final Set<String> updatedColumns = new HashSet<>();

  /** The stored ids of the counters that a statement has set to the literal 0. */
  private Set<String> resetColumnIds = Set.of();

  private Base.Kind kind = Base.Kind.NONE;

  /** Null once the row is deleted. */
  private @Nullable Long rowNumber;

  /** The present value columns of the SQLite row; all null once it is deleted. */
  private List<@Nullable Object> row = new ArrayList<>();

  /** Stays encoded, because 100,000 decoded states would strain the heap. */
  private @Nullable ByteString metadata;

  /** The state of a key that has no {@link #metadata}. */
  private RowState erasedState = RowState.EMPTY;

  private int initialChecksum;
  private Version initialVersion = Version.ZERO;

  /** The latest insert, if the table has a counter. */
  private @Nullable RowEvent insertEvent;

  /**
   * After an insert by an update of the key, the row whose {@link #metadata} this one continues.
   */
  private @Nullable PendingRow movedFrom;

  private boolean isInserted;
  private @Nullable MachineId insertAuthor;

  PendingRow(RowEvent firstEvent) {
    table = firstEvent.table();
    key = firstEvent.key();
    initialValueHashes = firstEvent.previousHashes();
    initialRowNumber =
        firstEvent.operation() == ChangeRecorder.INSERTED ? null : firstEvent.rowNumber();
  }

  /** Call after {@link #recordInsert}, if the row had the key of {@code former} before. */
  void recordMove(PendingRow former) {
    movedFrom = former.isInserted ? former.movedFrom : former;
  }

  void recordInsert(RowEvent event) {
    isInserted = true;
    movedFrom = null;
    kind =
        event.statement().insertsIfAbsent() && kind == Base.Kind.NONE
            ? Base.Kind.INSERT_IF_ABSENT
            : Base.Kind.INSERT;
    if (table.hasCounters()) {
      insertEvent = event;
    }
  }

  void recordValues(RowEvent event, Collection<String> columns) {
    rowNumber = event.rowNumber();
    row = event.values();
    updatedColumns.addAll(columns);
  }

  void recordResets(RowEvent event, Set<String> zeroedColumnIds) {
    for (int index = 0; index < table.getValueColumns().size(); index++) {
      Column column = table.getValueColumns().get(index);
      if (column.isCounter()
          && zeroedColumnIds.contains(column.id())
          && Long.valueOf(0).equals(event.values().get(index))) {
        resetColumnIds = new HashSet<>(resetColumnIds);
        resetColumnIds.add(table.getStoredId(column));
      }
    }
  }

  void recordDelete() {
    kind = Base.Kind.DELETE;
    rowNumber = null;
    row = Arrays.asList(new Object[table.getValueColumns().size()]);
  }

  ByteString getKey() {
    return key;
  }

  @Nullable Long getInitialRowNumber() {
    return initialRowNumber;
  }

  void setMetadata(ByteString storedMetadata) {
    metadata = storedMetadata;
  }

  /** Throws if the row was damaged before the transaction, whose changes may derive from it. */
  void verifyInitialState(TableRows rows) {
    if (metadata != null || initialRowNumber != null) {
      initialChecksum =
          rows.verifyRow(key, metadata, initialValueHashes, version -> initialVersion = version);
    } else {
      erasedState = rows.readErasedState(key);
      initialVersion = erasedState.getHighestVersion();
    }
  }

  /** Call after {@link #verifyInitialState}. */
  Version getInitialVersion() {
    return initialVersion;
  }

  /** Returns the row's former versions with its new values, which is all that the merge keeps. */
  private RowState decodeHeldState(TableRows rows) {
    return metadata == null ? erasedState : rows.decodeState(metadata, row);
  }

  /** Deletes the row's former metadata, unless {@link #saveChange} will overwrite it. */
  void deleteMovedMetadata(RowWriter writer) {
    if (metadata != null && !Objects.equals(initialRowNumber, rowNumber)) {
      writer.deleteMetadata(key, initialRowNumber);
    }
  }

  /** Stores the metadata of the change at {@code version}, and returns that change. */
  RowUpdate saveChange(
      TableRows rows,
      VersionSource versions,
      Version version,
      RowWriter writer,
      MigrationBacklog.@Nullable TableObserver observer,
      Predicate<MachineId> repeatsRowsOf) {
    RowState held = decodeHeldState(rows);
    if (kind == Base.Kind.INSERT_IF_ABSENT && held.isVisible()) {
      // A drop hides the held row, to which an insert-if-absent could yield.
      kind = Base.Kind.INSERT;
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    Map<String, Cell> cells = new LinkedHashMap<>();
    Base base =
        switch (kind) {
          case INSERT -> Base.forInsert(version, values);
          case DELETE -> Base.forDelete(version);
          case INSERT_IF_ABSENT ->
              new Base(kind, held.base().anchor(), version, held.getHighestVersion(), values);
          default -> Base.NONE;
        };
    // Has the increments that will count.
    RowState target = new RowState(kind == Base.Kind.NONE ? held.base() : base, held.cells());
    Map<String, Long> amounts = new HashMap<>();
    Map<String, Long> resetValues = new HashMap<>();
    for (int index = 0; kind != Base.Kind.DELETE && index < row.size(); index++) {
      String column = table.getStoredColumns().get(index).id();
      Object value = row.get(index);
      Long initialCount = findInitialCount(rows, held, index);
      if (initialCount != null && kind == Base.Kind.NONE && resetColumnIds.contains(column)) {
        resetValues.put(
            column, initialCount - (Long) requireNonNull(Increments.addSum(target, column, 0L)));
        // A reset that a concurrent delete discards is listed like an increment.
        amounts.put(column, 0L);
        initialCount = 0L;
      }
      if (initialCount != null && value instanceof Long count && !count.equals(initialCount)) {
        amounts.put(column, count - initialCount);
        value = initialCount;
      }
      value = Increments.subtractSum(target, column, value);
      if (initialCount == null
          && kind != Base.Kind.INSERT
          && updatedColumns.contains(table.getValueColumns().get(index).id())) {
        cells.put(column, new Cell(version, value));
      } else if (kind != Base.Kind.NONE) {
        values.put(column, value);
      }
    }
    if (movedFrom != null && base.hasRow()) {
      addDroppedValues(rows, rows.decodeState(movedFrom.metadata, row), values);
    }
    if (!amounts.isEmpty()) {
      addCounterCells(
          target,
          version,
          versions.getSessions().assignSessionId(version),
          amounts,
          resetValues,
          column -> observer == null ? Set.of() : observer.listCounterSources(column),
          cells);
    }
    if (observer != null && kind != Base.Kind.NONE) {
      observer.carryKeptResults(held, base, values, cells);
    }
    table.getAliases().addAliasCells(cells);
    if (kind == Base.Kind.NONE) {
      insertAuthor = held.base().version().author();
      addSeenSums(held, cells.keySet(), amounts);
    }
    RowState change = new RowState(base, cells);
    RowState merged = held.merge(change);
    writer.writeMetadata(key, rowNumber, merged, initialChecksum);
    if (observer != null) {
      observer.observeChange(key, held, change, merged);
    }
    // Lets the values be collected while the payload grows.
    row = Collections.emptyList();
    RowUpdate update =
        RowUpdate.forChange(table.getId(), key, held, change).withAmounts(new HashMap<>(amounts));
    return needsRepetition(held, version.author(), repeatsRowsOf)
        ? update.withRepeatedState(merged)
        : update;
  }

  /** Returns whether this is the first update by {@code author} of a row that it must repeat. */
  private boolean needsRepetition(
      RowState held, MachineId author, Predicate<MachineId> repeatsRowsOf) {
    return insertAuthor != null
        && !insertAuthor.equals(author)
        && repeatsRowsOf.test(insertAuthor)
        && held.cells().values().stream().noneMatch(cell -> cell.version().author().equals(author));
  }

  /** Whoever seals an assigned value as lost may have discarded the increments of its column. */
  private static void addSeenSums(RowState held, Set<String> columnIds, Map<String, Long> amounts) {
    for (String columnId : columnIds) {
      if (!amounts.containsKey(columnId) && Increments.findSum(held, columnId) != null) {
        amounts.put(columnId, -(Long) requireNonNull(Increments.subtractSum(held, columnId, 0L)));
      }
    }
  }

  /** After {@link #saveChange}, returns the author of the insert that it has updated, or null. */
  @Nullable MachineId getInsertAuthor() {
    return insertAuthor;
  }

  /** Returns this delete or foreign key action in a form that {@link RetainedRow} can revert. */
  RowUpdate toRetainingChange(TableRows rows, int stage) {
    RowState held = rows.readState(key);
    Map<String, @Nullable Object> values = new HashMap<>();
    for (int index = 0; index < row.size(); index++) {
      if (updatedColumns.contains(table.getValueColumns().get(index).id())) {
        values.put(table.getStoredColumns().get(index).id(), row.get(index));
      }
    }
    if (kind != Base.Kind.NONE && kind != Base.Kind.DELETE) {
      throw RuleGuard.createRefusal(
          "change a key by a foreign key action",
          "delete the rows of " + table.getName() + " first");
    }
    return RowUpdate.forChange(
        table.getId(),
        key,
        held,
        kind == Base.Kind.DELETE
            ? RetainedRow.createDelete(held, stage)
            : RetainedRow.createAction(held, values, stage));
  }

  /**
   * Adds to {@code values} what {@code former} shows to the app versions that have dropped columns.
   */
  private void addDroppedValues(
      TableRows rows, RowState former, Map<String, @Nullable Object> values) {
    RowState state = table.getAliases().mergeValues(former);
    for (Column column : table.getDroppedColumns()) {
      Cell cell = state.findVisibleCell(column.id());
      if (cell != null || Increments.findSum(state, column.id()) != null) {
        values.put(
            column.id(),
            Increments.addSum(
                state, column.id(), cell == null ? rows.getAbsentValue(column) : cell.value()));
      }
    }
  }

  /**
   * Adds the increments, and cancels the assigned {@code resetValues}. A concurrent base with the
   * same anchor can have other values, so there a reset assigns its column.
   */
  private static void addCounterCells(
      RowState target,
      Version version,
      long sessionId,
      Map<String, Long> amounts,
      Map<String, Long> resetValues,
      Function<String, Set<String>> listSources,
      Map<String, Cell> cells) {
    Map<String, Long> cancelledValues = new HashMap<>(resetValues);
    if (target.base().hasOwnAnchor()) {
      cancelledValues.replaceAll((column, value) -> 0L);
    }
    cells.put(
        Increments.COLUMN_ID,
        requireNonNull(
            Increments.createCell(
                target, version, sessionId, amounts, cancelledValues, listSources)));
    resetValues.forEach(
        (column, assignedValue) -> {
          RowState merged = target.merge(new RowState(Base.NONE, cells));
          Long amount = requireNonNull(amounts.get(column));
          if (!amount.equals(Increments.addSum(merged, column, assignedValue))) {
            cells.put(column, new Cell(version, Increments.subtractSum(merged, column, amount)));
          }
        });
  }

  /** Returns the value to which the transaction has added, or null if it assigns the column. */
  private @Nullable Long findInitialCount(TableRows rows, RowState held, int columnIndex) {
    Column column = table.getValueColumns().get(columnIndex);
    if (!column.isCounter() || kind == Base.Kind.INSERT) {
      return null;
    }
    if (insertEvent != null) {
      return insertEvent.getUpsertedColumns().contains(column.id())
          ? Long.valueOf(0)
          : (Long) insertEvent.values().get(columnIndex);
    }
    // The hash differs if an earlier release has stored the former value only in the SQLite row.
    return rows.getShownValue(held, columnIndex) instanceof Long count
            && RowChecksums.hashValue(count) == initialValueHashes[columnIndex]
        ? count
        : null;
  }
}
