package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.ErasedKeys;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Applies the tombstones under {@link ErasedKeys} to their rows, and deletes the records that they
 * replace.
 */
final class ErasedKeyMerge {
  private final TableStore store;
  private final Function<ByteString, RowBatchMerge> createMerge;

  /** By table: the hashes whose tombstone has changed, and whose key no change has named since. */
  private final Map<ByteString, Set<ByteString>> unmatchedHashes = new LinkedHashMap<>();

  ErasedKeyMerge(TableStore store, Function<ByteString, RowBatchMerge> createMerge) {
    this.store = store;
    this.createMerge = createMerge;
  }

  /** Returns the changes that move the {@code tombstone} of {@code key} under its hash. */
  static List<RowUpdate> createUpdates(ByteString tableId, ByteString key, Version tombstone) {
    return List.of(
        new RowUpdate(
            ErasedKeys.invertTableId(tableId),
            ErasedKeys.hashKey(tableId, key),
            new RowState(Base.forDelete(tombstone), Map.of()),
            Set.of()),
        new RowUpdate(tableId, key, RowState.EMPTY, Set.of()));
  }

  /** Call before {@code rows} are merged into a history without a definition. */
  void recordHashes(ByteString historyId, List<KeyedRow> rows) {
    TableRows history = store.getRows(historyId);
    for (KeyedRow row : rows) {
      if (ErasedKeys.isHash(row.keyValues())
          && ErasedKeys.isPlainTombstone(row.state())
          && row.state().base().winsOver(history.readState(row.key()).base())) {
        unmatchedHashes
            .computeIfAbsent(ErasedKeys.invertTableId(historyId), unused -> new HashSet<>())
            .add(row.key());
      }
    }
  }

  /** Call after each merge of a change of {@code key}. */
  void applyTombstone(ByteString tableId, ByteString key, Causality causality) {
    TableRows table = store.getRows(tableId);
    RowState erased = table.readErasedState(key);
    if (erased.isEmpty()) {
      return;
    }
    Set<ByteString> hashes = unmatchedHashes.get(tableId);
    if (hashes != null) {
      hashes.remove(ErasedKeys.hashKey(tableId, key));
    }
    List<KeyedRow> rows = List.of(KeyedRow.fromEncodedKey(key, erased));
    RowState held = table.readState(key);
    RowState merged = held.merge(erased);
    if (!merged.equals(held)) {
      createMerge.apply(tableId).mergeRows(rows, index -> causality);
    }
    if (merged.equals(erased)) {
      table.writeRows(
          writer ->
              table.findHiddenMetadata(
                  1,
                  index -> List.of(key),
                  (stored, index) ->
                      writer.deleteHiddenState(key, table.computeChecksum(key, erased))));
      new LostWrites(store.getConnection()).deleteHistory(tableId, key);
    }
    store.recordOverwrite();
  }

  /**
   * Searches the tables for the keys of the hashes that have arrived without them, as in a
   * snapshot.
   */
  void applyUnmatchedHashes(Causality causality) {
    for (ByteString tableId : List.copyOf(unmatchedHashes.keySet())) {
      Set<ByteString> hashes = requireNonNull(unmatchedHashes.remove(tableId));
      List<ByteString> keys = new ArrayList<>();
      if (!hashes.isEmpty()) {
        store
            .getRows(tableId)
            .scanStates(
                (key, state) -> {
                  if (hashes.contains(ErasedKeys.hashKey(tableId, key))) {
                    keys.add(key);
                  }
                });
      }
      keys.forEach(key -> applyTombstone(tableId, key, causality));
    }
  }

  void discardUnmatchedHashes() {
    unmatchedHashes.clear();
  }
}
