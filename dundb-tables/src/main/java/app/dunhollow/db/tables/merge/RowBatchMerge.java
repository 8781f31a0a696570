package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.ColumnAliases;
import app.dunhollow.db.tables.storage.RowWriter;
import app.dunhollow.db.tables.storage.SqlConnection;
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
  private final UnconvertedValues unconverted;
  private final ChangedRows changedRows;
  private final LostWrites lostWrites;

  private final MigrationBacklog.@Nullable TableObserver migrations;
  private boolean foundStoredRow;

  RowBatchMerge(
      TableRows table,
      ByteString tableId,
      OwnAuthors isOwnAuthor,
      SqlConnection connection,
      ConflictLog conflicts,
      UnconvertedValues unconverted,
      ChangedRows changedRows,
      MigrationBacklog.@Nullable TableObserver migrations) {
    this.migrations = migrations;
    this.changedRows = changedRows;
    this.table = table;
    this.tableId = tableId;
    this.isOwnAuthor = isOwnAuthor;
    equalWrites = new EqualWrites(connection);
    lostWrites = new LostWrites(connection);
    this.conflicts = conflicts;
    this.unconverted = unconverted;
  }

  boolean hasFoundStoredRow() {
    return foundStoredRow;
  }

  /** Stores the incoming history of {@code row}, of which this device held no state. */
  void addHistory(KeyedRow row, Causality causality) {
    if (migrations != null) {
      migrations.observeChange(row.key(), RowState.EMPTY, row.state(), row.state());
    }
    RowHistory history = causality.getHistory(row.key());
    if (!history.isEmpty()) {
      equalWrites.writeVersions(tableId, row.key(), history.equalVersions());
      saveLosses(createLosses(row, causality), row, RowState.EMPTY, Map.of(), causality);
    }
  }

  /** {@code getCausality} takes the index of a row. */
  void mergeRows(List<KeyedRow> rows, IntFunction<Causality> getCausality) {
    // A change is stored as it is only if it is a plain insert, or already the result of a merge.
    if (rows.size() >= MIN_APPENDED_ROWS
        && (getCausality.apply(0) instanceof SnapshotCausality
            || rows.stream().allMatch(row -> row.state().isPlainInsert()))
        && table.tryAppendRows(rows)) {
      rows.forEach(row -> changedRows.addRow(tableId, row.key()));
      rows.forEach(row -> addHistory(row, getCausality.apply(0)));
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
              addHistory(rows.get(index), getCausality.apply(index));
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
    if (migrations != null) {
      migrations.observeChange(row.key(), stored.state(), row.state(), merged);
    }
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
    } else {
      saveLosses(createLosses(row, causality), row, stored.state(), Map.of(), causality);
    }
  }

  private void recordLosses(
      CatalogTable definition, KeyedRow row, RowState before, RowState after, Causality causality) {
    ColumnAliases aliases = definition.getAliases();
    SealedLosses records = createLosses(row, causality);
    RowState held = aliases.mergeValues(before);
    RowLosses losses =
        new RowLosses(
            row.withState(aliases.mergeValues(row.state())),
            held,
            aliases.mergeValues(after),
            causality,
            isOwnAuthor,
            records);
    Map<String, Set<Version>> storedEqual = equalWrites.readVersions(tableId, row.key());
    Map<String, Set<Version>> equal = losses.findLosses(table, storedEqual);
    if (!equal.equals(storedEqual)) {
      equalWrites.writeVersions(tableId, row.key(), equal);
    }
    Map<String, @Nullable Object> ownValues = new LinkedHashMap<>(losses.getOwnValues());
    ownValues.putAll(
        unconverted.findRevertedUpdates(definition, before, after, ownValues.keySet()));
    ownValues.keySet().removeIf(id -> unconverted.isRepeatedResult(definition, before, id));
    if (migrations != null) {
      ownValues.putAll(
          migrations.findUnseenInputs(before, row.state(), after, causality, isOwnAuthor));
    }
    if (!ownValues.isEmpty() && before.base().kind() != Base.Kind.NONE) {
      recordConflict(definition, row.withState(after), ownValues);
    }
    saveLosses(records, row.withState(after), held, storedEqual, causality);
  }

  private SealedLosses createLosses(KeyedRow row, Causality causality) {
    return new SealedLosses(
        tableId, row.key(), isOwnAuthor.getSealer(), causality.getHistory(row.key()));
  }

  /** Stores {@code records}, and lists the values in them that a restore has removed from here. */
  private void saveLosses(
      SealedLosses records,
      KeyedRow merged,
      RowState held,
      Map<String, Set<Version>> heldEqual,
      Causality causality) {
    CatalogTable definition = table.getTable();
    Map<Long, RowHistory.Loss> losses = records.sealLosses();
    if (losses.isEmpty()) {
      return;
    }
    RowHistory known = new RowHistory(heldEqual, lostWrites.readRowLosses(tableId, merged.key()));
    if (definition != null && causality.listsUnheldValues()) {
      records
          .openUnheldValues(known, held)
          .values()
          .forEach(values -> recordConflict(definition, merged, values));
    }
    lostWrites.addRowLosses(tableId, merged.key(), known.losses(), losses);
  }

  private void recordConflict(
      CatalogTable definition, KeyedRow merged, Map<String, @Nullable Object> values) {
    conflicts.recordLostValues(
        merged.state().isVisible() ? TableConflict.Kind.OVERWRITTEN : TableConflict.Kind.DELETED,
        definition,
        merged.key(),
        values);
  }
}
