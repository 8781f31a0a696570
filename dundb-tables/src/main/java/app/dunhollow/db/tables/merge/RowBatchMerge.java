package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.ColumnAliases;
import app.dunhollow.db.tables.storage.RowWriter;
import app.dunhollow.db.tables.storage.StoredRow;
import app.dunhollow.db.tables.storage.TableRows;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Merges rows with distinct keys into one table, and finds the values that lose in conflicts. */
final class RowBatchMerge {
  /** For fewer rows, the lookups cost less than the statements that verify an append. */
  private static final int MIN_APPENDED_ROWS = 8;

  private final TableRows table;
  private final ByteString tableId;
  private final OwnAuthors isOwnAuthor;
  private final EqualWrites equalWrites;
  private final ConflictLog conflicts;
  private final ChangedRows changedRows;
  private final Map<Long, Long> lossTimestamps = new LinkedHashMap<>();

  private boolean foundStoredRow;

  RowBatchMerge(
      TableRows table,
      ByteString tableId,
      OwnAuthors isOwnAuthor,
      EqualWrites equalWrites,
      ConflictLog conflicts,
      ChangedRows changedRows) {
    this.changedRows = changedRows;
    this.table = table;
    this.tableId = tableId;
    this.isOwnAuthor = isOwnAuthor;
    this.equalWrites = equalWrites;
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
      equalWrites.copyVersions(tableId, rows, getCausality.apply(0));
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
              equalWrites.copyVersions(
                  tableId, rows.subList(index, index + 1), getCausality.apply(index));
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
    ColumnAliases aliases = definition.getAliases();
    RowLosses losses =
        new RowLosses(
            tableId,
            row.withState(aliases.mergeValues(row.state())),
            aliases.mergeValues(before),
            aliases.mergeValues(after),
            causality,
            isOwnAuthor,
            lossTimestamps);
    Map<String, Set<Version>> storedEqual = equalWrites.readVersions(tableId, row.key());
    Map<String, Set<Version>> equal = losses.findLosses(definition, storedEqual);
    if (!equal.equals(storedEqual)) {
      equalWrites.writeVersions(tableId, row.key(), equal);
    }
    Map<String, @Nullable Object> ownValues = losses.getOwnValues();
    if (!ownValues.isEmpty() && before.base().kind() != Base.Kind.NONE) {
      conflicts.recordConflict(
          after.isVisible() ? TableConflict.Kind.OVERWRITTEN : TableConflict.Kind.DELETED,
          definition.getName(),
          row.key(),
          ConflictLog.nameValues(definition, ownValues));
    }
  }
}
