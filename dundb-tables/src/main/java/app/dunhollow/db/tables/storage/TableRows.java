package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.DropMarks;
import app.dunhollow.db.tables.row.ErasedKeys;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.Column;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the row states of one table history.
 *
 * <p>A visible row is a plain row of the application's table, and the rest of its state is a record
 * of {@code _dundb_visible} under its row number. So new rows append to both tables, whatever their
 * keys. Any other state, such as a tombstone, is a record of {@code _dundb_hidden} under its key.
 */
public final class TableRows {
  private static final String SELECT_HIDDEN =
      "SELECT key, state FROM _dundb_hidden WHERE table_number = ? AND key > ? ORDER BY key";
  private static final String SELECT_HIDDEN_IN_KEY_ORDER =
      "SELECT key, state FROM _dundb_hidden WHERE table_number = ? ORDER BY "
          + HiddenKeys.UNPACKED_SQL;
  private static final int MAX_BATCH_BYTES = 4 * 1024 * 1024;

  private final SqlConnection connection;
  private final IdDictionary ids;
  private final RowMetadata metadata;
  private final ChecksumTotals checksums;
  private final ByteString tableId;
  private final int tableHash;

  /** Null while changes have arrived but the table's definition has not. */
  private final @Nullable CatalogTable table;

  private final List<Column> columns;
  private final DropMarks dropMarks;
  private final @Nullable ShownValues shownValues;
  private @Nullable RowQueries queries;
  private @Nullable RowWriter writer;
  private boolean skipsDamagedRows;
  private final ByteString erasedKeysId;
  private @Nullable TableRows erasedKeys;

  TableRows(
      SqlConnection connection,
      IdDictionary ids,
      ChecksumTotals checksums,
      ByteString tableId,
      @Nullable CatalogTable table,
      DropMarks dropMarks) {
    this.connection = connection;
    this.ids = ids;
    this.metadata = new RowMetadata(ids);
    this.checksums = checksums;
    this.tableId = tableId;
    tableHash = RowChecksums.hashBytes(tableId);
    erasedKeysId = ErasedKeys.invertTableId(tableId);
    this.table = table;
    this.dropMarks = dropMarks;
    shownValues = table == null ? null : new ShownValues(connection, table);
    columns = table == null ? List.of() : table.getStoredColumns();
  }

  public @Nullable CatalogTable getTable() {
    return table;
  }

  public DropMarks getDropMarks() {
    return dropMarks;
  }

  /** Calls {@code action}, and then stores the writes that it has buffered. */
  public void writeRows(Consumer<RowWriter> action) {
    if (writer == null) {
      writer =
          new RowWriter(
              connection,
              metadata,
              checksums,
              tableId,
              ids.assignNumber(tableId),
              table,
              dropMarks);
    }
    writer.runBuffered(action);
  }

  /**
   * Stores {@code rows} if all are visible and none has a state yet; otherwise changes nothing. It
   * searches the key index once per row, where a lookup and a write would search it twice.
   */
  public boolean tryAppendRows(List<KeyedRow> rows) {
    if (!rows.get(0).state().isVisible() || hasErasedKeys()) {
      return false;
    }
    AtomicBoolean allNew = new AtomicBoolean(true);
    findHiddenMetadata(
        rows.size(), index -> List.of(rows.get(index).key()), (stored, index) -> allNew.set(false));
    if (allNew.get()) {
      writeRows(target -> allNew.set(target.tryAppendRows(rows)));
    }
    return allNew.get();
  }

  /** Returns whether no key has a state, not even a tombstone. */
  public boolean isEmpty() {
    return connection.queryValue(
            "SELECT 1 FROM _dundb_visible WHERE table_number = ?1 UNION ALL SELECT 1 FROM _dundb_hidden WHERE table_number IN (?1, ?2)",
            ids.findNumber(tableId),
            ids.findNumber(erasedKeysId))
        == null;
  }

  /** Deletes every state, before the caller drops the application's table. */
  void deleteStates() {
    scanStates((key, state) -> checksums.replaceRow(computeChecksum(key, state), 0));
    for (String metadataTable : List.of("_dundb_visible", "_dundb_hidden")) {
      connection.execute(
          "DELETE FROM " + metadataTable + " WHERE table_number = ?", ids.findNumber(tableId));
    }
  }

  /** Returns the state of the row with {@code key}, from {@link RowKeys#encodeKey}. */
  public RowState readState(ByteString key) {
    AtomicReference<RowState> state = new AtomicReference<>(RowState.EMPTY);
    findRows(
        List.of(KeyedRow.fromEncodedKey(key, RowState.EMPTY)),
        (stored, index) -> state.set(stored.state()));
    return requireNonNull(state.get());
  }

  /** Completes the metadata {@code stored}, which is hidden if {@code rowNumber} is null. */
  RowState readState(ByteString key, @Nullable Long rowNumber, ByteString stored) {
    @Nullable Object[] row =
        rowNumber == null
            ? null
            : connection.queryRow(getQueries().toValuesSql(requireNonNull(table)), rowNumber);
    return decodeVerifiedState(
        key,
        stored,
        row == null
            ? Collections.emptyList()
            : Arrays.asList(row).subList(RowQueries.FIRST_VALUE_INDEX, row.length));
  }

  /** Returns -1 if no key has a state. */
  long getTableNumber() {
    return ids.findNumber(tableId);
  }

  /**
   * Passes what is stored for each of the distinct keys of {@code rows}, with the index of its row,
   * to {@code visitor}, which may write that row. Skips the keys without a state.
   */
  public void findRows(List<KeyedRow> rows, ObjIntConsumer<StoredRow> visitor) {
    boolean[] found = new boolean[rows.size()];
    CatalogTable visibleTable = table;
    if (visibleTable != null && hasStates()) {
      getQueries()
          .getRowLookup(visibleTable)
          .findRows(
              rows.size(),
              index -> {
                List<Object> key = rows.get(index).keyValues();
                return visibleTable.acceptsKey(key) ? key : List.of();
              },
              (values, index) -> {
                found[index] = true;
                visitor.accept(decodeVisibleRow(rows.get(index).key(), values), index);
              });
    }
    findHiddenMetadata(
        rows.size(),
        index -> found[index] ? List.of() : List.of(rows.get(index).key()),
        (stored, index) -> {
          found[index] = true;
          visitor.accept(
              new StoredRow(decodeHiddenState(rows.get(index).key(), stored), null), index);
        });
    for (int index = 0; index < found.length && hasErasedKeys(); index++) {
      RowState erased = found[index] ? RowState.EMPTY : readErasedState(rows.get(index).key());
      if (!erased.isEmpty()) {
        // No record of this table counts toward the sum of the checksums.
        visitor.accept(new StoredRow(erased, null, 0), index);
      }
    }
  }

  /** Returns whether this table may have {@link ErasedKeys}. */
  public boolean hasErasedKeys() {
    return ids.findNumber(erasedKeysId) >= 0;
  }

  /** Returns the tombstone under the hash of {@code key}, or an empty state. */
  public RowState readErasedState(ByteString key) {
    if (!hasErasedKeys() || !ErasedKeys.isContent(RowKeys.decodeKey(key))) {
      return RowState.EMPTY;
    }
    if (erasedKeys == null) {
      erasedKeys = new TableRows(connection, ids, checksums, erasedKeysId, null, DropMarks.NONE);
    }
    RowState state = erasedKeys.readState(ErasedKeys.hashKey(tableId, key));
    return ErasedKeys.isPlainTombstone(state) ? state : RowState.EMPTY;
  }

  /** Looks up the metadata of visible rows by row number; see {@link BatchedLookup#findRows}. */
  public void findVisibleMetadata(
      int rowCount, IntFunction<List<?>> getRowNumber, ObjIntConsumer<ByteString> visitor) {
    if (hasStates()) {
      findMetadata(getQueries().getVisibleLookup(), rowCount, getRowNumber, visitor);
    }
  }

  /** Looks up the metadata of other rows by encoded key; see {@link BatchedLookup#findRows}. */
  public void findHiddenMetadata(
      int rowCount, IntFunction<List<?>> getKey, ObjIntConsumer<ByteString> visitor) {
    if (hasStates()
        && (rowCount == 1
            || connection.queryValue(
                    "SELECT 1 FROM _dundb_hidden WHERE table_number = ?", ids.findNumber(tableId))
                != null)) {
      findMetadata(
          getQueries().getHiddenLookup(),
          rowCount,
          index -> {
            List<?> key = getKey.apply(index);
            return key.isEmpty() ? key : List.of(HiddenKeys.packKey((ByteString) key.get(0)));
          },
          visitor);
    }
  }

  /** Returns what the value column at {@code columnIndex} holds for the visible {@code state}. */
  public @Nullable Object getShownValue(RowState state, int columnIndex) {
    return requireNonNull(shownValues).getValue(state, columnIndex);
  }

  /** Returns whether an INSERT that omits {@code column} always stores {@code value}. */
  public boolean isInsertDefault(Column column, @Nullable Object value) {
    return requireNonNull(shownValues).isInsertDefault(column, value);
  }

  /** Returns what one of {@link CatalogTable#getDroppedColumns} shows in a row without a value. */
  public @Nullable Object getAbsentValue(Column dropped) {
    return ShownValues.evaluateConstant(
        connection,
        requireNonNull(table)
            .getColumnHistory()
            .absentValues()
            .literals()
            .getOrDefault(dropped.id(), dropped.getConstantDefaultSql()));
  }

  public int computeChecksum(ByteString key, RowState state) {
    return RowChecksums.computeChecksum(tableHash, key, state);
  }

  /**
   * Returns the checksum in the metadata {@code stored}; throws if that is null or does not match.
   * Passes its highest version to {@code versionVisitor}.
   *
   * @param valueHashes the {@link RowChecksums#hashValue} of each value column of a visible row
   */
  public int verifyRow(
      ByteString key,
      @Nullable ByteString stored,
      int[] valueHashes,
      Consumer<Version> versionVisitor) {
    List<@Nullable Object> row = new ArrayList<>(valueHashes.length);
    for (int hash : valueHashes) {
      row.add(hash);
    }
    versionVisitor.accept(decodeVerifiedState(key, stored, row).getHighestVersion());
    return RowMetadata.readChecksum(requireNonNull(stored));
  }

  /** Completes the verified metadata {@code stored} with any values for its {@code row}. */
  public RowState decodeState(@Nullable ByteString stored, List<@Nullable Object> row) {
    return stored == null ? RowState.EMPTY : metadata.decodeState(stored, columns, row);
  }

  /**
   * Returns false only if no key from that of {@code first} to that of {@code last} has a state.
   */
  public boolean mayHaveStatesBetween(KeyedRow first, KeyedRow last) {
    if (!hasStates() || hasErasedKeys()) {
      return hasErasedKeys();
    }
    if (table != null) {
      List<Object> bounds = new ArrayList<>(first.keyValues());
      bounds.addAll(last.keyValues());
      if (!table.acceptsKey(first.keyValues())
          || !table.acceptsKey(last.keyValues())
          || connection.queryValue(RowQueries.toRangeSql(table), bounds.toArray()) != null) {
        return true;
      }
    }
    return HiddenKeys.mayHaveKeyBetween(
        connection, ids.findNumber(tableId), first.key(), last.key());
  }

  /** Visits every state, tombstones too, in key order. {@code visitor} must not write. */
  public void scanStates(BiConsumer<ByteString, RowState> visitor) {
    try (RowCursor cursor = connection.query(SELECT_HIDDEN_IN_KEY_ORDER, ids.findNumber(tableId))) {
      HiddenScan hidden = new HiddenScan(cursor, visitor);
      scanVisibleRows(
          (row, rowNumber) -> {
            hidden.visitStatesBefore(row.key());
            visitor.accept(row.key(), row.state());
          });
      hidden.visitStatesBefore(null);
    }
  }

  /**
   * Visits the states that match their checksums, in any order. Returns false if it met a damaged
   * page.
   */
  public boolean scanIntactStates(BiConsumer<ByteString, RowState> visitor) {
    BiConsumer<ByteString, RowState> filter =
        (key, state) -> {
          if (!state.isEmpty()) {
            visitor.accept(key, state);
          }
        };
    skipsDamagedRows = true;
    try {
      boolean isComplete =
          SqlErrors.runUntilDamage(
              () -> {
                try (RowCursor cursor =
                    connection.query(SELECT_HIDDEN, ids.findNumber(tableId), ByteString.EMPTY)) {
                  new HiddenScan(cursor, filter).visitStatesBefore(null);
                }
              });
      CatalogTable source = table;
      if (source != null && hasStates()) {
        isComplete &=
            RowRange.scanReadableRows(
                (range, progress) ->
                    scanRows(
                        source,
                        getQueries().toScanSql(source, range),
                        (row, rowNumber) -> {
                          filter.accept(row.key(), row.state());
                          progress.accept(rowNumber);
                        },
                        range.first(),
                        range.last()));
      }
      return isComplete;
    } finally {
      skipsDamagedRows = false;
    }
  }

  /**
   * Visits at most {@code maxRowCount} hidden states after {@code startKey}, and fewer if they are
   * large. Returns the next {@code startKey}, or null if there was no state.
   */
  public @Nullable ByteString scanHiddenStates(
      ByteString startKey, int maxRowCount, Consumer<KeyedRow> visitor) {
    ByteString key = null;
    long byteCount = 0;
    try (RowCursor cursor =
        connection.query(
            SELECT_HIDDEN + " LIMIT ?", ids.findNumber(tableId), startKey, (long) maxRowCount)) {
      for (@Nullable Object[] row = cursor.readValues();
          row != null && byteCount < MAX_BATCH_BYTES;
          row = cursor.readValues()) {
        key = toBytes(row[0]);
        ByteString stored = toBytes(row[1]);
        byteCount += stored.size();
        ByteString rowKey = HiddenKeys.unpackKey(key);
        visitor.accept(KeyedRow.fromEncodedKey(rowKey, decodeHiddenState(rowKey, stored)));
      }
    }
    return key;
  }

  /** Moves the hidden rows that now belong in the application's table there. */
  public void showHiddenRows() {
    if (hasStates()) {
      writeRows(this::showHiddenRows);
    }
  }

  private void showHiddenRows(RowWriter target) {
    // SQLite allows the deletion of the record on which a cursor stands.
    Consumer<KeyedRow> showRow =
        row -> {
          if (target.isShown(row)) {
            target.writeRow(row, new StoredRow(row.state(), null));
          }
        };
    ByteString key = ByteString.EMPTY;
    while (key != null) {
      key = scanHiddenStates(key, Integer.MAX_VALUE, showRow);
    }
  }

  /** Visits the rows of the application's table with their row numbers, in key order. */
  public void scanVisibleRows(BiConsumer<KeyedRow, Long> visitor) {
    if (table != null && hasStates()) {
      scanRows(table, getQueries().toScanSql(table), visitor);
    }
  }

  /** Returns whether a row may have a value for {@code columnId}, which the table lacks. */
  boolean hasValueWithoutColumn(String columnId) {
    BinaryWriter encodedId = new BinaryWriter();
    encodedId.writeText(columnId);
    return hasVisibleMetadata(
        encodedId.toByteString(),
        state ->
            state.findVisibleCell(columnId) != null || Increments.findSum(state, columnId) != null);
  }

  /** Tests the visible states whose metadata has {@code substring}, without reading their rows. */
  public boolean hasVisibleMetadata(ByteString substring, Predicate<RowState> condition) {
    List<@Nullable Object> emptyRow = Arrays.asList(new Object[columns.size()]);
    try (RowCursor cursor =
        connection.query(
            "SELECT state FROM _dundb_visible WHERE table_number = ? AND instr(state, ?)",
            ids.findNumber(tableId),
            substring)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        ByteString stored = toBytes(row[0]);
        if (condition.test(connection.decodeContent(() -> decodeState(stored, emptyRow)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Fills the new, empty SQLite table from {@code source}, the same history before a migration. */
  void copyRowsFrom(TableRows source) {
    if (hasStates()) {
      writeRows(
          target ->
              source.scanVisibleRows(
                  (row, rowNumber) ->
                      target.insertRow(row, rowNumber, computeChecksum(row.key(), row.state()))));
    }
  }

  private void scanRows(
      CatalogTable source, String sql, BiConsumer<KeyedRow, Long> visitor, Object... parameters) {
    int keyStart = RowQueries.FIRST_VALUE_INDEX + columns.size();
    try (RowCursor cursor = connection.query(sql, parameters)) {
      for (@Nullable Object[] row = cursor.readValues(); row != null; row = cursor.readValues()) {
        List<Object> key = toKeyValues(row, keyStart, keyStart + source.getKeyColumns().size());
        ByteString encodedKey = RowKeys.encodeKey(key);
        StoredRow stored = decodeVisibleRow(encodedKey, row);
        visitor.accept(
            new KeyedRow(key, encodedKey, stored.state()), requireNonNull(stored.rowNumber()));
      }
    }
  }

  private static void findMetadata(
      BatchedLookup lookup,
      int keyCount,
      IntFunction<List<?>> getKey,
      ObjIntConsumer<ByteString> visitor) {
    lookup.findRows(keyCount, getKey, (row, index) -> visitor.accept(toBytes(row[0]), index));
  }

  /** Only damage gives a BLOB column another type, and the empty result then fails its checksum. */
  static ByteString toBytes(@Nullable Object value) {
    return value instanceof ByteString bytes ? bytes : ByteString.EMPTY;
  }

  static List<Object> toKeyValues(@Nullable Object[] row, int startIndex, int endIndex) {
    List<Object> key = new ArrayList<>();
    for (int index = startIndex; index < endIndex; index++) {
      Object value = row[index];
      key.add(value instanceof String || value instanceof Long ? value : toBytes(value));
    }
    return key;
  }

  private StoredRow decodeVisibleRow(ByteString key, @Nullable Object[] values) {
    ByteString stored = toBytes(values[RowQueries.METADATA_INDEX]);
    RowState state =
        decodeVerifiedState(
            key,
            stored,
            Arrays.asList(values).subList(RowQueries.FIRST_VALUE_INDEX, values.length));
    return new StoredRow(
        state,
        values[RowQueries.ROW_NUMBER_INDEX] instanceof Long rowNumber ? rowNumber : 0L,
        skipsDamagedRows ? null : RowMetadata.readChecksum(stored));
  }

  private RowState decodeHiddenState(ByteString key, ByteString stored) {
    return decodeVerifiedState(key, stored, Collections.emptyList());
  }

  private RowState decodeVerifiedState(
      ByteString key, @Nullable ByteString stored, List<@Nullable Object> row) {
    RuntimeException cause = null;
    try {
      RowState state = decodeState(stored, row);
      if (stored != null
          && hasIntactCounters(state, row)
          && (RowMetadata.hasChecksum(stored)
              ? RowMetadata.readChecksum(stored) == computeChecksum(key, state)
              : skipsDamagedRows && DatabaseFormat.lacksChecksums(connection))) {
        return state;
      }
    } catch (RuntimeException e) {
      cause = e;
    }
    if (skipsDamagedRows) {
      return RowState.EMPTY;
    }
    throw connection.reportDamage("A row does not match its checksum", cause);
  }

  /** The checksum covers the parts of a counter, and {@code row} has their sum. */
  private boolean hasIntactCounters(RowState state, List<@Nullable Object> row) {
    if (table == null || !table.hasCounters() || row.isEmpty() || skipsDamagedRows) {
      return true;
    }
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).isCounter()
          && getShownValue(state, index) instanceof Long sum
          && RowChecksums.hashValue(sum) != RowChecksums.hashValue(row.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** A history gets its number with its first state. */
  private boolean hasStates() {
    return queries != null || ids.findNumber(tableId) >= 0;
  }

  private RowQueries getQueries() {
    if (queries == null) {
      queries = new RowQueries(connection, ids.findNumber(tableId));
    }
    return queries;
  }

  /** The hidden states of a scan, which alternate with the visible rows in key order. */
  private final class HiddenScan {
    private final RowCursor cursor;
    private final BiConsumer<ByteString, RowState> visitor;
    private @Nullable Object @Nullable [] nextRecord;

    HiddenScan(RowCursor cursor, BiConsumer<ByteString, RowState> visitor) {
      this.cursor = cursor;
      this.visitor = visitor;
      nextRecord = cursor.readValues();
    }

    /** A null {@code endKey} visits all remaining states. */
    void visitStatesBefore(@Nullable ByteString endKey) {
      for (; nextRecord != null; nextRecord = cursor.readValues()) {
        ByteString key = HiddenKeys.unpackKey(toBytes(nextRecord[0]));
        if (endKey != null && Bytes.ORDER.compare(key, endKey) > 0) {
          return;
        }
        visitor.accept(key, decodeHiddenState(key, toBytes(nextRecord[1])));
      }
    }
  }
}
