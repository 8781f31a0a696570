package app.dunhollow.db.tables.merge;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.StoredRow;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.WriteTracker;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the writes to a group's file in a copy of it, into which a snapshot is being merged. A
 * written row returns to its state in the file, so the caller must merge it again.
 */
public final class CopyUpdater {
  /** The conflicts of the copy's merge follow this many unused ids, which the file can assign. */
  private static final long RESERVED_CONFLICT_COUNT = 1_000_000;

  private static final String CONFLICTS = "_dundb_conflicts";

  private final TableStore source;
  private final TableStore copy;
  private final Merger copyMerger;
  private final long lastReservedConflictId;
  private long lastCopiedConflictId;

  /** Call before {@code copyMerger} merges anything into {@code copy}. */
  public CopyUpdater(TableStore source, TableStore copy, Merger copyMerger) {
    this.source = source;
    this.copy = copy;
    this.copyMerger = copyMerger;
    SqlConnection connection = copy.getConnection();
    lastCopiedConflictId = readLastConflictId(connection);
    lastReservedConflictId = lastCopiedConflictId + RESERVED_CONFLICT_COUNT;
    connection.execute("DELETE FROM sqlite_sequence WHERE name = ?", CONFLICTS);
    connection.execute(
        "INSERT INTO sqlite_sequence VALUES (?, ?)", CONFLICTS, lastReservedConflictId);
  }

  /** Returns false if the copy's merge depends on one of {@code writes}, or changes it too. */
  public boolean canRepeat(WriteTracker.Writes writes) {
    return readLastConflictId(source.getConnection()) <= lastReservedConflictId
        && writes.properties().stream()
            .map(WriteTracker.PropertyRange::first)
            .noneMatch(
                name ->
                    name.startsWith(TableStore.BACKLOG_PREFIX)
                        || name.equals(TableStore.CALLED_ORDINAL_PROPERTY));
  }

  public void copyConflicts(Set<Long> dismissedIds) {
    dismissedIds.forEach(id -> copyRows(CONFLICTS, "id = ?", id));
    long lastId = readLastConflictId(source.getConnection());
    copyRows(CONFLICTS, "id > ? AND id <= ?", lastCopiedConflictId, lastId);
    lastCopiedConflictId = lastId;
  }

  public void copyProperties(WriteTracker.PropertyRange range) {
    copyRows("_dundb_properties", "name BETWEEN ? AND ?", range.first(), range.last());
  }

  /** Undoes what the copy's merge has done to the distinct {@code keys} of one table. */
  public void resetRows(ByteString tableId, Collection<ByteString> keys) {
    if (CatalogTable.isLocalId(tableId)) {
      keys.forEach(key -> copyLocalRow(tableId, key));
      return;
    }
    List<KeyedRow> rows = new ArrayList<>();
    keys.forEach(key -> rows.add(KeyedRow.fromEncodedKey(key, RowState.EMPTY)));
    TableRows sourceRows = source.getRows(tableId);
    TableRows copiedRows = copy.getRows(tableId);
    StoredRow[] present = findRows(sourceRows, rows);
    StoredRow[] replaced = findRows(copiedRows, rows);
    copiedRows.writeRows(
        writer -> {
          for (int index = 0; index < rows.size(); index++) {
            KeyedRow row = rows.get(index).withState(present[index].state());
            if (row.state().isEmpty() || isErased(sourceRows, row)) {
              writer.deleteRow(row.key(), replaced[index]);
            } else {
              writer.writeRow(row, replaced[index]);
            }
          }
        });
    copyMerger.getConflicts().deleteConflicts(lastReservedConflictId, tableId, keys);
    for (int index = 0; index < rows.size(); index++) {
      KeyedRow row = rows.get(index).withState(present[index].state());
      for (String table : LostWrites.HISTORY_TABLES) {
        copyRows(table, "table_id = ? AND key = ?", tableId, row.key());
      }
      copyMerger.applySchemaToRow(tableId, sourceRows.getTable(), row);
    }
    copy.updateDroppedTables();
  }

  /** Such a row has a record only under the hash of its key. */
  private static boolean isErased(TableRows table, KeyedRow row) {
    return row.state().equals(table.readErasedState(row.key()));
  }

  private static StoredRow[] findRows(TableRows table, List<KeyedRow> rows) {
    StoredRow[] stored = new StoredRow[rows.size()];
    Arrays.fill(stored, StoredRow.ABSENT);
    table.findRows(rows, (row, index) -> stored[index] = row);
    return stored;
  }

  private void copyLocalRow(ByteString tableId, ByteString key) {
    CatalogTable table = requireNonNull(source.getCatalog().findTableById(tableId));
    copyRows(
        Names.quote(table.getName()),
        Names.quoteAll(table.listWritableIds()),
        Names.joinSql(table.getDefinition().keyIds(), " AND ", id -> Names.quote(id) + " = ?"),
        RowKeys.decodeKey(key).toArray());
  }

  private void copyRows(String table, String condition, Object... parameters) {
    copyRows(table, "*", condition, parameters);
  }

  /** Makes the rows of {@code table} that meet {@code condition} equal those of the source. */
  private void copyRows(String table, String columns, String condition, Object[] parameters) {
    String rowsSql = " FROM " + table + " WHERE " + condition;
    SqlConnection target = copy.getConnection();
    target.execute("DELETE" + rowsSql, parameters);
    try (RowCursor cursor =
        source.getConnection().query("SELECT " + columns + rowsSql, parameters)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        target.execute(
            String.format(
                "INSERT INTO %s %s VALUES (%s)",
                table,
                columns.equals("*") ? "" : "(" + columns + ")",
                String.join(", ", Collections.nCopies(row.length, "?"))),
            row);
      }
    }
  }

  private static long readLastConflictId(SqlConnection connection) {
    return connection.queryValue("SELECT seq FROM sqlite_sequence WHERE name = ?", CONFLICTS)
            instanceof Long id
        ? id
        : 0;
  }
}
