package app.dunhollow.db.tables.merge;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.TransactionManifest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the local transactions of which a salvage lacks a change, and withholds their other
 * changes. See journal/bugs/salvage-delivers-partial-transaction.md.
 */
public final class IncompleteTransactions {
  private record RowId(ByteString tableId, ByteString key) {}

  private final TableStore target;

  /** Newest first, because a withheld change can have overwritten one of an earlier transaction. */
  private final List<List<TransactionManifest.Change>> transactions = new ArrayList<>();

  /** The source's intact states of the rows of {@link #transactions}, without their values. */
  private final Map<RowId, RowState> sourceStates = new HashMap<>();

  private final Set<Version> schemaVersions = new HashSet<>();
  private final Set<Version> withheldSchemaVersions = new HashSet<>();
  private final Map<RowId, Set<Version>> withheldVersions = new HashMap<>();

  /** The rows whose running totals include a withheld increment, with its version. */
  private final Map<RowId, Version> withheldIncrements = new HashMap<>();

  /** The scan of a damaged table visits some rows repeatedly. */
  private final Set<RowId> listedRows = new HashSet<>();

  /** Takes the source's {@code manifests}, newest first, after the replay into {@code target}. */
  public IncompleteTransactions(TableStore target, Collection<ByteString> manifests) {
    this.target = target;
    addSchemaChanges(target.getCatalog().getChanges());
    for (ByteString manifest : manifests) {
      List<TransactionManifest.Change> changes = TransactionManifest.decodeChanges(manifest);
      if (!changes.stream().allMatch(this::hasChange)) {
        transactions.add(changes);
        changes.forEach(change -> sourceStates.put(toRowId(change), RowState.EMPTY));
      }
    }
  }

  /** Adds the transactions that the replay lacks, before the first {@link #addRow}. */
  public void addTransactions(UnlistedTransactions unlisted) {
    unlisted.forEachTransaction(
        (changes, isComplete) -> {
          if (changes.stream().allMatch(this::hasChange)) {
            return;
          }
          changes.forEach(change -> sourceStates.put(toRowId(change), RowState.EMPTY));
          if (isComplete) {
            transactions.add(new ArrayList<>(changes));
          } else {
            changes.forEach(this::withholdChange);
          }
        });
  }

  /** Returns whether {@code store} has each change of {@code manifest}, or a later one. */
  public static boolean isComplete(TableStore store, ByteString manifest) {
    return new IncompleteTransactions(store, List.of(manifest)).transactions.isEmpty();
  }

  /** Adds intact schema {@code changes}, before {@link #withholdTransactions}. */
  public void addSchemaChanges(List<SchemaChange> changes) {
    changes.forEach(change -> schemaVersions.add(change.version()));
  }

  /** Adds an intact {@code state} of the source, before {@link #withholdTransactions}. */
  public void addRow(ByteString tableId, ByteString key, RowState state) {
    sourceStates.computeIfPresent(
        new RowId(tableId, key),
        (id, unused) -> {
          Map<String, Cell> cells = new HashMap<>(state.cells());
          cells.replaceAll((columnId, cell) -> new Cell(cell.version(), null));
          return new RowState(state.base().withValues(Collections.emptyMap()), cells);
        });
  }

  /** Returns whether a transaction is incomplete. */
  public boolean withholdTransactions() {
    // A withheld insert or running total also removes the changes of later transactions.
    int previousCount;
    do {
      previousCount = transactions.size();
      transactions.removeIf(this::withholdIfIncomplete);
    } while (transactions.size() < previousCount);
    return !withheldVersions.isEmpty() || !withheldSchemaVersions.isEmpty();
  }

  public boolean isWithheld(SchemaChange change) {
    return withheldSchemaVersions.contains(change.version());
  }

  /** Returns the source's {@code state} without the changes of incomplete transactions. */
  public RowState removeWithheldChanges(ByteString tableId, ByteString key, RowState state) {
    RowId id = new RowId(tableId, key);
    Set<Version> versions = withheldVersions.get(id);
    if (versions == null) {
      return state;
    }
    Base base = state.base();
    Map<String, Cell> cells = new HashMap<>(state.cells());
    if (withheldIncrements.getOrDefault(id, Version.ZERO).isAfter(base.anchor())) {
      cells.remove(Increments.COLUMN_ID);
    }
    // A base lacks the values that its cells have replaced.
    boolean hasIncompleteBase = cells.values().removeIf(cell -> versions.contains(cell.version()));
    return (hasIncompleteBase || versions.contains(base.version()))
            && base.winsOver(target.getRows(tableId).readState(key).base())
        ? RowState.EMPTY
        : new RowState(base, cells);
  }

  /** Lists what the target lacks of the {@code state} in {@code source}, after the merge. */
  public void recordConflict(
      TableRows source, ByteString key, RowState state, ConflictLog conflicts) {
    CatalogTable table = source.getTable();
    if (table == null) {
      return;
    }
    RowId id = new RowId(table.getId(), key);
    if (!withheldVersions.containsKey(id) || !listedRows.add(id)) {
      return;
    }
    RowState kept = target.getRows(table.getId()).readState(key);
    RowState complete = kept.merge(state);
    Map<String, @Nullable Object> values = new HashMap<>();
    for (int index = 0; complete.isVisible() && index < table.getStoredColumns().size(); index++) {
      Object value = source.getShownValue(complete, index);
      if (!kept.isVisible() || !Objects.equals(value, source.getShownValue(kept, index))) {
        values.put(table.getStoredColumns().get(index).id(), value);
      }
    }
    if (!values.isEmpty() || kept.isVisible() != complete.isVisible()) {
      conflicts.recordLostValues(
          kept.isVisible() ? TableConflict.Kind.OVERWRITTEN : TableConflict.Kind.DELETED,
          table,
          key,
          values);
    }
  }

  private boolean withholdIfIncomplete(List<TransactionManifest.Change> changes) {
    if (changes.stream().allMatch(this::hasChange)) {
      return false;
    }
    changes.forEach(this::withholdChange);
    return true;
  }

  private void withholdChange(TransactionManifest.Change change) {
    if (change.tableId().isEmpty()) {
      withheldSchemaVersions.add(change.version());
      return;
    }
    withheldVersions.computeIfAbsent(toRowId(change), id -> new HashSet<>()).add(change.version());
    if (change.columnIds().contains(Increments.COLUMN_ID)) {
      withheldIncrements.merge(toRowId(change), change.version(), Version::max);
    }
  }

  /** Returns whether the salvage yields {@code change}, or a later one that replaces it. */
  private boolean hasChange(TransactionManifest.Change change) {
    if (change.tableId().isEmpty()) {
      return schemaVersions.contains(change.version());
    }
    RowState replayed = target.getRows(change.tableId()).readState(change.key());
    RowState salvaged =
        removeWithheldChanges(
            change.tableId(),
            change.key(),
            sourceStates.getOrDefault(toRowId(change), RowState.EMPTY));
    return !(change.base().winsOver(replayed.base()) && change.base().winsOver(salvaged.base()))
        && change.columnIds().stream()
            .allMatch(
                columnId ->
                    hasCell(replayed, columnId, change.version())
                        || hasCell(salvaged, columnId, change.version()));
  }

  private static boolean hasCell(RowState state, String columnId, Version version) {
    Cell cell = state.cells().get(columnId);
    return !version.isAfter(cell == null ? state.base().anchor() : cell.version());
  }

  private static RowId toRowId(TransactionManifest.Change change) {
    return new RowId(change.tableId(), change.key());
  }
}
