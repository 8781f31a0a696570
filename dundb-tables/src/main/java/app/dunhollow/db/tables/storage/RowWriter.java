package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the row states of one table history, in the layout that {@link TableRows} describes.
 * Inserts are buffered, so one call of {@link TableRows#writeRows} may write each key only once.
 */
public final class RowWriter {
  private static final String OR_UPDATE = " ON CONFLICT DO UPDATE SET state = excluded.state";

  private final SqlConnection connection;
  private final RowMetadata metadata;
  private final ChecksumTotals checksums;
  private final ByteString tableId;
  private final int tableHash;
  private final Long tableNumber;
  private final @Nullable ApplicationTable applicationTable;
  private final List<Column> columns;
  private final DropMarks dropMarks;
  private final BatchedInsert visibleRecords;
  private final BatchedInsert hiddenRecords;

  RowWriter(
      SqlConnection connection,
      RowMetadata metadata,
      ChecksumTotals checksums,
      ByteString tableId,
      long tableNumber,
      @Nullable CatalogTable table,
      DropMarks dropMarks) {
    this.connection = connection;
    this.metadata = metadata;
    this.checksums = checksums;
    this.tableId = tableId;
    tableHash = RowChecksums.hashBytes(tableId);
    this.tableNumber = tableNumber;
    this.dropMarks = dropMarks;
    applicationTable = table == null ? null : new ApplicationTable(connection, table);
    columns = table == null ? List.of() : listSourceColumns(table);
    visibleRecords = new BatchedInsert(connection, "_dundb_visible", 3, OR_UPDATE);
    hiddenRecords = new BatchedInsert(connection, "_dundb_hidden", 3, OR_UPDATE);
  }

  /**
   * The metadata has all values of a column with an alias, as of a counter: SQLite holds a derived
   * one.
   */
  private static List<Column> listSourceColumns(CatalogTable table) {
    List<Column> columns = new ArrayList<>(table.getStoredColumns());
    columns.replaceAll(
        column -> table.getAliases().hasAlias(column.id()) ? column.toCounter() : column);
    return columns;
  }

  /** Replaces {@code previous} by the state of {@code row}, in the application's table too. */
  public void writeRow(KeyedRow row, StoredRow previous) {
    Long rowNumber = previous.rowNumber();
    int previousChecksum = getChecksum(row.key(), previous);
    if (!isShown(row)) {
      if (rowNumber != null) {
        getApplicationTable().deleteRow(rowNumber);
        deleteMetadata(row.key(), rowNumber);
      }
      writeMetadata(row.key(), null, row.state(), previousChecksum);
    } else if (rowNumber != null) {
      getApplicationTable().updateRow(rowNumber, previous.state(), row.state());
      writeMetadata(row.key(), rowNumber, row.state(), previousChecksum);
    } else {
      if (!previous.state().isEmpty()) {
        deleteMetadata(row.key(), null);
      }
      insertRow(row, getApplicationTable().assignRowNumber(row), previousChecksum);
    }
  }

  /** Deletes {@code previous}, and leaves no tombstone. */
  public void deleteRow(ByteString key, StoredRow previous) {
    Long rowNumber = previous.rowNumber();
    if (rowNumber != null) {
      getApplicationTable().deleteRow(rowNumber);
    }
    checksums.replaceRow(getChecksum(key, previous), 0);
    deleteMetadata(key, rowNumber);
  }

  private int getChecksum(ByteString key, StoredRow stored) {
    return stored.checksum() != null
        ? stored.checksum()
        : RowChecksums.computeChecksum(tableHash, key, stored.state());
  }

  /** Stores {@code row}, whose key has no state, with the {@code checksum} of its state. */
  public void writeNewRow(KeyedRow row, int checksum) {
    Long rowNumber = null;
    if (isShown(row)) {
      rowNumber = getApplicationTable().assignRowNumber(row);
      getApplicationTable().insertRow(row, rowNumber);
    }
    checksums.replaceRow(0, checksum);
    addRecord(row.key(), rowNumber, row.state(), checksum);
  }

  /**
   * Stores only the metadata of {@code state}; {@code rowNumber} is null for a hidden state.
   *
   * @param previousChecksum that of the state which {@code key} had, or 0 if it had none
   */
  public void writeMetadata(
      ByteString key, @Nullable Long rowNumber, RowState state, int previousChecksum) {
    int checksum = RowChecksums.computeChecksum(tableHash, key, state);
    checksums.replaceRow(previousChecksum, checksum);
    addRecord(key, rowNumber, state, checksum);
  }

  private void addRecord(ByteString key, @Nullable Long rowNumber, RowState state, int checksum) {
    connection.getWriteTracker().addRow(tableId, key);
    if (rowNumber == null) {
      hiddenRecords.addRow(
          tableNumber, HiddenKeys.packKey(key), metadata.encodeState(state, checksum, List.of()));
    } else {
      visibleRecords.addRow(tableNumber, rowNumber, metadata.encodeState(state, checksum, columns));
    }
  }

  /** Deletes, at once, what {@link #writeMetadata} has stored for the same arguments. */
  public void deleteMetadata(ByteString key, @Nullable Long rowNumber) {
    connection.getWriteTracker().addRow(tableId, key);
    if (rowNumber == null) {
      connection.execute(
          "DELETE FROM _dundb_hidden WHERE table_number = ? AND key = ?",
          tableNumber,
          HiddenKeys.packKey(key));
    } else {
      connection.execute(
          "DELETE FROM _dundb_visible WHERE table_number = ? AND row_number = ?",
          tableNumber,
          rowNumber);
    }
  }

  /** Deletes, at once, the hidden state of {@code key}, whose record has {@code checksum}. */
  public void deleteHiddenState(ByteString key, int checksum) {
    checksums.replaceRow(checksum, 0);
    deleteMetadata(key, null);
  }

  /** Empties the application's table, after the caller has written a hidden state for each row. */
  public void deleteVisibleRows() {
    getApplicationTable().deleteAllRows();
    connection.execute("DELETE FROM _dundb_visible WHERE table_number = ?", tableNumber);
  }

  /** Stores {@code rows} if all are shown and none is in the application's table. Call it first. */
  boolean tryAppendRows(List<KeyedRow> rows) {
    Long firstRowNumber =
        rows.stream().allMatch(this::isShown) ? getApplicationTable().tryAppendRows(rows) : null;
    for (int index = 0; firstRowNumber != null && index < rows.size(); index++) {
      writeMetadata(rows.get(index).key(), firstRowNumber + index, rows.get(index).state(), 0);
    }
    return firstRowNumber != null;
  }

  /** Returns whether {@code row} belongs in the application's table. */
  boolean isShown(KeyedRow row) {
    return applicationTable != null
        && row.state().isVisible()
        && !dropMarks.hidesRow(row.state())
        && applicationTable.acceptsKey(row.keyValues());
  }

  void insertRow(KeyedRow row, Long rowNumber, int previousChecksum) {
    getApplicationTable().insertRow(row, rowNumber);
    writeMetadata(row.key(), rowNumber, row.state(), previousChecksum);
  }

  void runBuffered(Consumer<RowWriter> action) {
    // An earlier call may have failed, and been rolled back, with rows in the buffers.
    visibleRecords.discardRows();
    hiddenRecords.discardRows();
    if (applicationTable != null) {
      applicationTable.resetBuffer();
    }
    action.accept(this);
    if (applicationTable != null) {
      applicationTable.flushRows();
    }
    visibleRecords.flushRows();
    hiddenRecords.flushRows();
  }

  private ApplicationTable getApplicationTable() {
    return requireNonNull(applicationTable);
  }
}
