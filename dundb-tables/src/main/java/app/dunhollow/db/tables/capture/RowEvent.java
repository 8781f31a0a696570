package app.dunhollow.db.tables.capture;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.AttachmentReference;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.Values;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import app.dunhollow.db.tables.sql.Names;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.RowChecksums;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A trigger's report of one inserted, updated or deleted row.
 *
 * @param values the value columns; empty for a delete
 * @param isMove whether it is an insert that reports a {@link ChangeRecorder#MOVED} row
 */
@SuppressWarnings("ArrayRecordComponent") // Events are never compared.
record RowEvent(
    ParsedStatement statement,
    int operation,
    CatalogTable table,
    Long rowNumber,
    ByteString key,
    int[] previousHashes,
    BitSet reportedColumns,
    List<@Nullable Object> values,
    boolean isMove) {
  static RowEvent parse(ParsedStatement statement, CatalogTable table, ChangeRecorder.Event event) {
    List<@Nullable Object> arguments = event.values();
    int keyEnd = 1 + table.getKeyColumns().size();
    List<Object> keyValues = new ArrayList<>(keyEnd);
    for (int index = 1; index < keyEnd; index++) {
      Column column = table.getKeyColumns().get(index - 1);
      if (!column.acceptsKey(arguments.get(index))) {
        throw new ConstraintViolationException(table.describeKeyRule(column));
      }
      keyValues.add(requireNonNull(arguments.get(index)));
    }
    ByteString key = RowKeys.encodeKey(keyValues);
    Limits.checkLimit("Primary key size in bytes", key.size(), Limits.MAX_KEY_BYTES);
    List<@Nullable Object> values = arguments.subList(keyEnd, arguments.size());
    int[] previousHashes =
        new int[event.operation() == ChangeRecorder.INSERTED ? 0 : table.getValueColumns().size()];
    BitSet reportedColumns = new BitSet(previousHashes.length);
    for (ChangeRecorder.ColumnHash previous : event.previousHashes()) {
      previousHashes[previous.index()] = previous.hash();
      reportedColumns.set(previous.index());
    }
    for (int index = 0; index < previousHashes.length; index++) {
      if (!reportedColumns.get(index)) {
        previousHashes[index] = RowChecksums.hashValue(values.get(index));
      }
    }
    RowEvent rowEvent =
        new RowEvent(
            statement,
            event.operation(),
            table,
            (Long) requireNonNull(arguments.get(0)),
            key,
            previousHashes,
            reportedColumns,
            values,
            event.isMove());
    if (table.hasCounters()) {
      rowEvent.checkCounters();
    }
    return rowEvent;
  }

  void checkAttachments(GroupId groupId) {
    for (int index = 0; index < table.getValueColumns().size(); index++) {
      Column column = table.getValueColumns().get(index);
      if (column.isAttachment()
          && (operation == ChangeRecorder.INSERTED || hasChanged(index))
          && values.get(index) != null
          && AttachmentReference.tryParse(groupId, values.get(index)) == null) {
        throw new ConstraintViolationException(
            "Column "
                + table.getName()
                + "."
                + column.name()
                + " needs NULL or the reference of an attachment of this group");
      }
    }
  }

  private void checkCounters() {
    for (int index = 0; index < table.getValueColumns().size(); index++) {
      Column column = table.getValueColumns().get(index);
      if (column.isCounter()
          && (operation == ChangeRecorder.INSERTED || hasChanged(index))
          && !(values.get(index) instanceof Long)) {
        throw new ConstraintViolationException(
            "Counter " + table.getName() + "." + column.name() + " needs a 64-bit integer");
      }
    }
  }

  /** Returns the ids of the columns that this event's statement sets as an upsert. */
  Set<String> getUpsertedColumns() {
    return statement.kind() == ParsedStatement.Kind.INSERT
            && !statement.assignedColumns().isEmpty()
            && Names.normalize(table.getName()).equals(statement.table())
        ? statement.assignedColumns()
        : Set.of();
  }

  /** Returns whether this is an update that changed the type or the bytes of a value column. */
  boolean hasChanged(int columnIndex) {
    return operation == ChangeRecorder.UPDATED && reportedColumns.get(columnIndex);
  }

  /**
   * Returns the columns that replicate as an update: those changed or named by an upsert, and those
   * that share a CHECK with them.
   */
  List<String> listUpdatedColumns() {
    Set<String> upsertedIds = getUpsertedColumns();
    List<String> columnIds = new ArrayList<>();
    List<Column> columns = table.getValueColumns();
    for (int index = 0; index < columns.size(); index++) {
      String columnId = columns.get(index).id();
      if (hasChanged(index) || upsertedIds.contains(columnId)) {
        columnIds.add(columnId);
      }
    }
    table.addConnectedColumns(columnIds);
    return columnIds;
  }

  /** Throws if a written value is too large, which SQLite allows beside an oversized merged row. */
  void checkWrittenValues() {
    for (int index = 0; index < table.getValueColumns().size(); index++) {
      if (operation == ChangeRecorder.INSERTED || hasChanged(index)) {
        Values.checkSize(values.get(index));
      }
    }
  }

  /** Throws if this update of an oversized row enlarges it, which every device must then merge. */
  void checkGrowth(List<ChangeRecorder.ColumnHash> formerValues) {
    if (operation == ChangeRecorder.UPDATED) {
      long growthBytes = 0;
      for (ChangeRecorder.ColumnHash former : formerValues) {
        growthBytes += Values.estimateValueSize(values.get(former.index())) - former.byteCount();
      }
      Limits.checkLimit(
          "Growth in bytes of a row above " + Limits.MAX_ROW_BYTES + " bytes",
          growthBytes,
          Limits.MAX_OVERSIZED_GROWTH_BYTES);
    }
  }
}
