package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableRows;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Folds the events of a transaction's statements into one change per row. */
final class PendingChanges {
  private record RowId(CatalogTable table, ByteString key) {}

  private record Batch(TableRows table, List<PendingRow> rows) {}

  private record RowEvent(int operation, RowId row, List<@Nullable Object> values) {}

  private final Map<RowId, PendingRow> rows = new LinkedHashMap<>();
  private final List<RowEvent> stagedEvents = new ArrayList<>();
  private long rowCount;
  private long byteCount;
  private long valueCount;
  private long stagedByteCount;
  private long stagedValueCount;

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Returns the encoded primary key of the row of {@code event}. */
  static ByteString readKey(CatalogTable table, ChangeRecorder.Event event) {
    List<Object> values = new ArrayList<>();
    event
        .values()
        .subList(0, table.getKeyColumns().size())
        .forEach(value -> values.add(requireNonNull(value)));
    ByteString key = RowKeys.encodeKey(values);
    Limits.checkLimit("Primary key size in bytes", key.size(), Limits.MAX_KEY_BYTES);
    return key;
  }

  /**
   * Holds {@code event} until its statement ends. Throws if the transaction would exceed a limit.
   */
  void stageEvent(CatalogTable table, ChangeRecorder.Event event) {
    List<@Nullable Object> values = event.values();
    stagedEvents.add(
        new RowEvent(
            event.operation(),
            new RowId(table, readKey(table, event)),
            values.subList(table.getKeyColumns().size(), values.size())));
    stagedByteCount += Values.estimateSize(values);
    stagedValueCount += values.size();
    Limits.checkLimit(
        "Changed row count of the transaction",
        rowCount + stagedEvents.size(),
        Limits.MAX_COMMIT_ROWS);
    Limits.checkLimit(
        "Transaction size in bytes", byteCount + stagedByteCount, Limits.MAX_COMMIT_BYTES);
    Limits.checkLimit(
        "Value count of the transaction's changed rows",
        valueCount + stagedValueCount,
        Limits.MAX_COMMIT_VALUES);
  }

  void discardStagedEvents() {
    stagedEvents.clear();
    stagedByteCount = 0;
    stagedValueCount = 0;
  }

  /** Adds the staged events, now that {@code statement} has succeeded. */
  void addStagedEvents(ParsedStatement statement) {
    rowCount += stagedEvents.size();
    byteCount += stagedByteCount;
    valueCount += stagedValueCount;
    // REPLACE deletes a visible row and inserts it again, which replicates as an update.
    Set<RowId> replacedRows = new LinkedHashSet<>();
    for (RowEvent event : stagedEvents) {
      if (event.operation() == ChangeRecorder.DELETED
          && statement.kind() == ParsedStatement.Kind.INSERT) {
        replacedRows.add(event.row());
      } else {
        addEvent(statement, event, replacedRows.remove(event.row()));
      }
    }
    replacedRows.forEach(row -> getRow(row).recordDelete());
  }

  /**
   * Gives the pending rows one version above all of theirs, stores their metadata, and moves them
   * to {@code updates}. Key order makes page accesses sequential, here and on every peer.
   */
  void saveChanges(TableStore store, VersionSource versions, Consumer<RowUpdate> updates) {
    Queue<Batch> batches = takeSortedBatches(store);
    Version highest = Version.ZERO;
    for (Batch batch : batches) {
      List<ByteString> keys = new ArrayList<>();
      batch.rows().forEach(row -> keys.add(row.getKey()));
      Map<ByteString, ByteString> metadata = batch.table().readMetadata(keys);
      for (PendingRow row : batch.rows()) {
        highest =
            Version.max(highest, row.loadHighestVersion(batch.table(), metadata.get(row.getKey())));
      }
    }
    Version version = versions.createVersion(highest);
    for (Batch batch = batches.poll(); batch != null; batch = batches.poll()) {
      Map<ByteString, RowState> states = new LinkedHashMap<>();
      for (PendingRow row : batch.rows()) {
        updates.accept(row.createUpdate(batch.table(), version, states));
      }
      batch.table().writeMetadata(states);
    }
  }

  private Queue<Batch> takeSortedBatches(TableStore store) {
    Map<CatalogTable, List<PendingRow>> rowsByTable = new LinkedHashMap<>();
    rows.forEach(
        (id, row) -> rowsByTable.computeIfAbsent(id.table(), table -> new ArrayList<>()).add(row));
    rows.clear();
    Queue<Batch> batches = new ArrayDeque<>();
    rowsByTable.forEach(
        (table, tableRows) -> {
          tableRows.sort(Comparator.comparing(PendingRow::getKey, Bytes.ORDER));
          for (int start = 0; start < tableRows.size(); start += TableRows.BATCH_SIZE) {
            int end = Math.min(start + TableRows.BATCH_SIZE, tableRows.size());
            batches.add(
                new Batch(
                    store.getRows(table.getId()), new ArrayList<>(tableRows.subList(start, end))));
          }
        });
    return batches;
  }

  private void addEvent(ParsedStatement statement, RowEvent event, boolean replacesRow) {
    PendingRow row = getRow(event.row());
    CatalogTable table = event.row().table();
    List<String> columns = new ArrayList<>();
    if (event.operation() == ChangeRecorder.DELETED) {
      row.recordDelete();
      return;
    }
    if (!statement.assignedColumns().isEmpty()
        && Names.normalize(table.getName()).equals(statement.table())) {
      columns.addAll(statement.assignedColumns());
    }
    int columnCount = table.getValueColumns().size();
    if (replacesRow) {
      table.getValueColumns().forEach(column -> columns.add(column.id()));
    } else if (event.operation() == ChangeRecorder.INSERTED) {
      row.recordInsert(event.values(), statement.insertsIfAbsent());
    }
    for (int index = columnCount; index < event.values().size(); index++) {
      if (Long.valueOf(1).equals(event.values().get(index))) {
        columns.add(CaptureTriggers.listReferenceColumns(table).get(index - columnCount));
      }
    }
    row.recordUpdate(event.values().subList(0, columnCount), columns);
  }

  private PendingRow getRow(RowId id) {
    return rows.computeIfAbsent(id, unused -> new PendingRow(id.table(), id.key()));
  }
}
