package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Folds the events of a transaction's statements into one change per row. */
final class PendingChanges {
  private record RowId(CatalogTable table, ByteString key) {}

  private record RowEvent(int operation, RowId row, List<@Nullable Object> values) {}

  private final Map<RowId, PendingRow> rows = new LinkedHashMap<>();
  private long rowCount;
  private long byteCount;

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

  /** Adds the effects of {@code statement}, or throws past a limit and adds nothing. */
  void addStatement(
      ParsedStatement statement, List<ChangeRecorder.Event> events, CaptureTriggers triggers) {
    List<RowEvent> rowEvents = new ArrayList<>(events.size());
    long newByteCount = byteCount;
    for (ChangeRecorder.Event event : events) {
      if (event.operation() != ChangeRecorder.REFERENCE_CHANGED) {
        CatalogTable table = triggers.getTable(event.subject());
        rowEvents.add(
            new RowEvent(
                event.operation(),
                new RowId(table, readKey(table, event)),
                event.values().subList(table.getKeyColumns().size(), event.values().size())));
        newByteCount += Values.estimateSize(event.values());
      }
    }
    Limits.checkLimit(
        "Changed row count of the transaction",
        rowCount + rowEvents.size(),
        Limits.MAX_COMMIT_ROWS);
    Limits.checkLimit("Transaction size in bytes", newByteCount, Limits.MAX_COMMIT_BYTES);
    rowCount += rowEvents.size();
    byteCount = newByteCount;
    // REPLACE deletes a visible row and inserts it again, which replicates as an update.
    Set<RowId> replacedRows = new LinkedHashSet<>();
    for (RowEvent event : rowEvents) {
      if (event.operation() == ChangeRecorder.DELETED
          && statement.kind() == ParsedStatement.Kind.INSERT) {
        replacedRows.add(event.row());
      } else {
        addEvent(statement, event, replacedRows.remove(event.row()));
      }
    }
    replacedRows.forEach(row -> getRow(row).recordDelete());
  }

  /** Gives the pending rows one version above all of theirs, and moves them to {@code updates}. */
  void saveChanges(TableStore store, VersionSource versions, List<RowUpdate> updates) {
    Version highest = Version.ZERO;
    for (PendingRow row : rows.values()) {
      highest = Version.max(highest, row.loadHighestVersion(store));
    }
    Version version = versions.createVersion(highest);
    for (Iterator<PendingRow> iterator = rows.values().iterator();
        iterator.hasNext();
        iterator.remove()) {
      updates.add(iterator.next().saveChange(store, version));
    }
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
