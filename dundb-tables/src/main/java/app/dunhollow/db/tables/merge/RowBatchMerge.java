package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.storage.RowWriter;
import app.dunhollow.db.tables.storage.StoredRow;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges rows with distinct keys into one table, and finds the values that lose in conflicts. */
final class RowBatchMerge {
  /** For fewer rows, the lookups cost less than the statements that verify an append. */
  private static final int MIN_APPENDED_ROWS = 8;

  private final TableRows table;
  private final ByteString tableId;
  private final Predicate<MachineId> isOwnAuthor;
  private final ConflictLog conflicts;
  private final ChangedRows changedRows;
  private final Map<Long, Long> lossTimestamps = new LinkedHashMap<>();

  private boolean foundStoredRow;

  RowBatchMerge(
      TableRows table,
      ByteString tableId,
      Predicate<MachineId> isOwnAuthor,
      ConflictLog conflicts,
      ChangedRows changedRows) {
    this.changedRows = changedRows;
    this.table = table;
    this.tableId = tableId;
    this.isOwnAuthor = isOwnAuthor;
    this.conflicts = conflicts;
  }

  boolean hasFoundStoredRow() {
    return foundStoredRow;
  }

  /** Returns the lost values of other authors, for {@link LostWrites}. */
  Map<Long, Long> getLossTimestamps() {
    return lossTimestamps;
  }

  /** {@code getCausality} takes the index of a row. */
  void mergeRows(List<KeyedRow> rows, IntFunction<Causality> getCausality) {
    if (rows.size() >= MIN_APPENDED_ROWS
        && rows.stream().allMatch(row -> row.state().isPlainInsert())
        && table.tryAppendRows(rows)) {
      rows.forEach(row -> changedRows.addRow(tableId, row.key()));
      return;
    }
    boolean[] found = new boolean[rows.size()];
    table.writeRows(
        writer -> {
          table.findRows(
              rows,
              (stored, index) -> {
                found[index] = true;
                foundStoredRow = true;
                mergeRow(writer, rows.get(index), stored, getCausality.apply(index));
              });
          for (int index = 0; index < found.length; index++) {
            if (!found[index]) {
              insertRow(writer, rows.get(index));
            }
          }
        });
  }

  private void insertRow(RowWriter writer, KeyedRow row) {
    if (!row.state().isEmpty()) {
      writer.writeRow(row.withState(RowState.EMPTY.merge(row.state())), StoredRow.ABSENT);
      changedRows.addRow(tableId, row.key());
    }
  }

  private void mergeRow(RowWriter writer, KeyedRow row, StoredRow stored, Causality causality) {
    RowState merged = stored.state().merge(row.state());
    if (!merged.equals(stored.state())) {
      writer.writeRow(row.withState(merged), stored);
      changedRows.addRow(tableId, row.key());
      if (stored.rowNumber() != null && table.getDropMarks().hidesRow(merged)) {
        conflicts.recordDroppedValues(table, row.withState(merged), isOwnAuthor);
      }
    }
    CatalogTable definition = table.getTable();
    if (definition != null) {
      recordLosses(definition, row, stored.state(), merged, causality);
    }
  }

  private void recordLosses(
      CatalogTable definition, KeyedRow row, RowState before, RowState after, Causality causality) {
    Map<String, @Nullable Object> ownValues = new LinkedHashMap<>();
    for (Column column : definition.getStoredColumns()) {
      Cell winner = after.findVisibleCell(column.id());
      Cell stored = findLostCell(before, column, winner);
      recordStoredLoss(row, column, stored, causality, ownValues);
      recordStoredLoss(
          row, column, Increments.findLostSum(before, after, column.id()), causality, ownValues);
      recordIncomingLoss(row, column, findLostCell(row.state(), column, winner), causality);
      recordIncomingLoss(
          row, column, Increments.findLostSum(row.state(), after, column.id()), causality);
    }
    if (!ownValues.isEmpty() && before.isVisible()) {
      conflicts.recordConflict(
          after.isVisible() ? TableConflict.Kind.OVERWRITTEN : TableConflict.Kind.DELETED,
          definition.getName(),
          row.key(),
          ownValues);
    }
  }

  /**
   * Adds {@code stored} to {@code ownValues} or to the losses, unless the winner's author saw it.
   */
  private void recordStoredLoss(
      KeyedRow row,
      Column column,
      @Nullable Cell stored,
      Causality causality,
      Map<String, @Nullable Object> ownValues) {
    if (stored == null
        || !causality.isStoredValueConcurrent(
            stored.version(), () -> computeLossId(row, column, stored))) {
      return;
    }
    if (isOwnAuthor.test(stored.version().author())) {
      ownValues.put(column.name(), stored.value());
    } else {
      addLoss(row, column, stored);
    }
  }

  private void recordIncomingLoss(
      KeyedRow row, Column column, @Nullable Cell incoming, Causality causality) {
    if (incoming != null && causality.isIncomingValueConcurrent(incoming.version())) {
      addLoss(row, column, incoming);
    }
  }

  /** Returns what {@code state} gives {@code column}, unless it is a seed or equals the winner. */
  private static @Nullable Cell findLostCell(RowState state, Column column, @Nullable Cell winner) {
    Base base = state.base();
    Cell cell =
        base.kind() == Base.Kind.NONE
            ? state.cells().get(column.id())
            : state.findVisibleCell(column.id());
    return cell == null
            || (winner != null && Objects.equals(winner.value(), cell.value()))
            || (base.kind() == Base.Kind.SEED && cell.version().equals(base.version()))
        ? null
        : cell;
  }

  private void addLoss(KeyedRow row, Column column, Cell cell) {
    lossTimestamps.merge(computeLossId(row, column, cell), cell.version().timestamp(), Math::max);
  }

  private long computeLossId(KeyedRow row, Column column, Cell cell) {
    return LostWrites.computeId(tableId, row.key(), column.id(), cell.version().author());
  }
}
