package app.dunhollow.db.tables.merge;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges remote changes into the tables, and tracks what has changed since the last commit. */
public final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

  private final TableStore store;
  private final MachineId self;
  private final ConflictLog conflicts;
  private final Set<ByteString> changedTableIds = new HashSet<>();
  private boolean conflictsChanged;

  public Merger(TableStore store, MachineId self, Clock clock) {
    this.store = store;
    this.self = self;
    this.conflicts = new ConflictLog(store.getConnection(), clock);
  }

  /** Applies a whole commit, or records it as invalid and changes nothing else. */
  public void applyCommit(MachineId author, ByteString bytes, boolean byAdmin) {
    CommitPayload payload;
    try {
      payload = PayloadDecoder.decodePayload(bytes, author);
      MalformedDataException.checkData(
          byAdmin || !CommitPayload.needsAdmin(payload.groupName(), payload.schemaChanges()),
          "the commit needs an admin");
      payload.schemaChanges().forEach(store::checkChange);
    } catch (MalformedDataException | InvalidSqlException e) {
      LOG.warn("Skipping an invalid commit: groupId={}, author={}", store.getGroupId(), author);
      Map<String, @Nullable Object> details = new LinkedHashMap<>();
      details.put("author", author.toString());
      details.put("reason", e.getMessage());
      recordConflict(TableConflict.Kind.INVALID_COMMIT, "", ByteString.EMPTY, details);
      return;
    }
    if (payload.groupName() != null) {
      mergeGroupName(payload.groupName());
    }
    store.mergeSchema(payload.schemaChanges());
    Map<ByteString, RowUpdate> batch = new LinkedHashMap<>();
    ByteString tableId = ByteString.EMPTY;
    for (RowUpdate row : payload.rows()) {
      if (!row.tableId().equals(tableId)
          || batch.size() == TableRows.BATCH_SIZE
          || batch.containsKey(row.key())) {
        mergeBatch(tableId, batch);
        batch.clear();
        tableId = row.tableId();
      }
      batch.put(row.key(), row);
    }
    mergeBatch(tableId, batch);
    store.updateDroppedTables();
  }

  private void mergeBatch(ByteString tableId, Map<ByteString, RowUpdate> rowsByKey) {
    if (rowsByKey.isEmpty()) {
      return;
    }
    TableRows rows = store.getRows(tableId);
    Map<ByteString, ByteString> metadata = rows.readMetadata(new ArrayList<>(rowsByKey.keySet()));
    List<KeyedRow> newRows = new ArrayList<>();
    rowsByKey.forEach(
        (key, row) -> {
          if (metadata.containsKey(key)) {
            mergeInto(
                tableId,
                key,
                rows.readState(key, metadata.get(key)),
                row.change(),
                version -> row.overwritten().contains(version.computeFingerprint()));
          } else {
            RowState state = RowState.EMPTY.merge(row.change());
            if (!state.equals(RowState.EMPTY)) {
              newRows.add(new KeyedRow(RowKeys.decodeKey(key), key, state));
            }
          }
        });
    if (!newRows.isEmpty()) {
      rows.insertStates(newRows);
      markChanged(tableId);
    }
  }

  /**
   * Only the founder sets a name; taking the least keeps devices equal if an admin sends another.
   */
  public void mergeGroupName(String name) {
    store
        .getConnection()
        .execute(
            "INSERT INTO _dundb_properties VALUES ('name', ?) ON CONFLICT DO UPDATE SET value = min(value, excluded.value)",
            name);
  }

  /**
   * Merges {@code change} into one row. Call {@link TableStore#updateDroppedTables} after the last.
   *
   * @param wasSeen whether the author of {@code change} held a given version by this device
   */
  public void mergeRow(
      ByteString tableId, ByteString key, RowState change, Predicate<Version> wasSeen) {
    mergeInto(tableId, key, store.getRows(tableId).readState(key), change, wasSeen);
  }

  private void mergeInto(
      ByteString tableId,
      ByteString key,
      RowState before,
      RowState change,
      Predicate<Version> wasSeen) {
    TableRows rows = store.getRows(tableId);
    RowState after = before.merge(change);
    if (after.equals(before)) {
      return;
    }
    rows.writeState(key, after, before.isVisible());
    markChanged(tableId);
    CatalogTable table = rows.getTable();
    if (table == null || !before.isVisible()) {
      return;
    }
    Map<String, @Nullable Object> lostValues = new LinkedHashMap<>();
    for (Column column : table.getValueColumns()) {
      Cell own = before.findVisibleCell(column.id());
      if (own != null && isOwnEdit(before, own) && !wasSeen.test(own.version())) {
        Cell winner = after.findVisibleCell(column.id());
        if (winner == null || !Objects.equals(winner.value(), own.value())) {
          lostValues.put(column.name(), own.value());
        }
      }
    }
    if (!lostValues.isEmpty()) {
      recordConflict(
          after.isVisible() ? TableConflict.Kind.OVERWRITTEN : TableConflict.Kind.DELETED,
          table.getName(),
          key,
          lostValues);
    }
  }

  /** Like {@link #mergeRow} for each of {@code rows}, which are distinct and in key order. */
  public void mergeSortedRows(ByteString tableId, List<KeyedRow> rows, Predicate<Version> wasSeen) {
    if (store.getRows(tableId).tryInsertStates(rows)) {
      markChanged(tableId);
    } else {
      rows.forEach(row -> mergeRow(tableId, row.key(), row.state(), wasSeen));
    }
  }

  public void reportInvalidSnapshot(String reason) {
    recordConflict(
        TableConflict.Kind.INVALID_COMMIT,
        "",
        ByteString.EMPTY,
        Collections.singletonMap("reason", reason));
  }

  public void dismissConflict(long id) {
    conflicts.dismissConflict(id);
    conflictsChanged = true;
  }

  public void markChanged(ByteString tableId) {
    changedTableIds.add(tableId);
  }

  /** Returns what has changed since the previous call, when the catalog was {@code oldCatalog}. */
  public TableChanges takeChanges(Catalog oldCatalog) {
    Catalog catalog = store.getCatalog();
    Set<String> names = new TreeSet<>();
    boolean schemaChanged = catalog != oldCatalog;
    if (schemaChanged) {
      addRedefinedTables(catalog, oldCatalog, names);
      addRedefinedTables(oldCatalog, catalog, names);
    }
    for (ByteString tableId : changedTableIds) {
      CatalogTable table = catalog.findTableById(tableId);
      if (table != null && !table.isHidden()) {
        names.add(table.getName());
      }
    }
    TableChanges changes = new TableChanges(names, schemaChanged, conflictsChanged);
    changedTableIds.clear();
    conflictsChanged = false;
    return changes;
  }

  private static void addRedefinedTables(Catalog catalog, Catalog other, Set<String> names) {
    for (CatalogTable table : catalog.getVisibleTables()) {
      if (!table.getDefinition().equals(other.findDefinition(table.getName()))) {
        names.add(table.getName());
      }
    }
  }

  private boolean isOwnEdit(RowState state, Cell cell) {
    return cell.version().author().equals(self)
        && !(state.base().kind() == Base.Kind.SEED
            && cell.version().equals(state.base().version()));
  }

  private void recordConflict(
      TableConflict.Kind kind, String table, ByteString key, Map<String, @Nullable Object> values) {
    conflicts.recordConflict(kind, table, key, values);
    conflictsChanged = true;
  }
}
