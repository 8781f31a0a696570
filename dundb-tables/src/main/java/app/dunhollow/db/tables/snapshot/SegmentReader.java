package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;
import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowKeys;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reverses {@link SegmentWriter}. It accepts only states that a merge can produce, with distinct
 * keys, and throws {@link MalformedDataException} on other input.
 */
final class SegmentReader {
  /** A base has a version, an anchor and a floor. */
  private static final int BASE_VERSION_COUNT = 3;

  private final ColumnReader reader;
  private final boolean reusable;
  private final int rowCount;
  private final int keyColumnCount;
  private final List<String> columnIds = new ArrayList<>();

  /** Reads the dimensions of the next segment. */
  SegmentReader(ColumnReader reader, List<String> headerColumnIds, boolean reusable) {
    this.reusable = reusable;
    this.reader = reader;
    rowCount = reader.readCount(ChunkLimits.MAX_FIELD_COUNT);
    keyColumnCount = reader.readCount(ChunkLimits.MAX_FIELD_COUNT);
    checkData(rowCount > 0 && keyColumnCount > 0, "Segment has no row or no key column");
    for (long index : reader.readIntegers(reader.readCount(ChunkLimits.MAX_FIELD_COUNT))) {
      String columnId =
          headerColumnIds.get(checkRange("Column index", index, headerColumnIds.size() - 1));
      checkData(
          columnIds.isEmpty() || columnId.compareTo(columnIds.get(columnIds.size() - 1)) > 0,
          "Columns are out of order");
      columnIds.add(columnId);
    }
  }

  /** Returns what {@link #readRows} allocates memory for. */
  long countFields() {
    return rowCount * ChunkLimits.countRowFields(keyColumnCount, columnIds);
  }

  List<String> getColumnIds() {
    return columnIds;
  }

  List<KeyedRow> readRows(VersionDictionary dictionary) {
    Object[][] keyColumns = new Object[keyColumnCount][];
    for (int index = 0; index < keyColumnCount; index++) {
      keyColumns[index] = reader.readValues(rowCount);
    }
    long[] kindCodes = reader.readIntegers(rowCount);
    int[] highestRanks = new int[rowCount];
    long[][] baseRanks = readRanks(BASE_VERSION_COUNT, highestRanks);
    long[][] cellRanks = readRanks(columnIds.size(), highestRanks);
    Version[][] versionsByRow = readVersions(dictionary, highestRanks);
    KeyedRow[] rows = new KeyedRow[rowCount];
    Set<ByteString> keys = new HashSet<>();
    for (int index = 0; index < rowCount; index++) {
      Base base = createBase(kindCodes[index], versionsByRow[index], baseRanks, index);
      rows[index] = createRow(keyColumns, index, new RowState(base, new HashMap<>()));
      checkData(
          reusable
              ? keys.add(rows[index].key())
              : index == 0 || Bytes.ORDER.compare(rows[index - 1].key(), rows[index].key()) < 0,
          "Keys are repeated or out of order");
    }
    for (int index = 0; index < cellRanks.length; index++) {
      readColumnValues(index, cellRanks[index], versionsByRow, rows);
    }
    return Arrays.asList(rows);
  }

  /** Reads sequences of one rank per row, and raises {@code highestRanks} to them. */
  private long[][] readRanks(int sequenceCount, int[] highestRanks) {
    int maxRank = BASE_VERSION_COUNT + columnIds.size() - 1;
    long[][] sequences = new long[sequenceCount][];
    for (int sequenceIndex = 0; sequenceIndex < sequenceCount; sequenceIndex++) {
      long[] ranks = reader.readIntegers(rowCount);
      for (int index = 0; index < rowCount; index++) {
        if (ranks[index] < 0 || ranks[index] > highestRanks[index]) {
          highestRanks[index] = checkRange("Version rank", ranks[index], maxRank);
        }
      }
      sequences[sequenceIndex] = ranks;
    }
    return sequences;
  }

  private Version[][] readVersions(VersionDictionary dictionary, int[] highestRanks) {
    long[] firstIndexes = reader.readIntegers(rowCount);
    long[] gaps = reader.readIntegers(Arrays.stream(highestRanks).sum());
    Version[][] versionsByRow = new Version[rowCount][];
    int gapIndex = 0;
    for (int index = 0; index < rowCount; index++) {
      Version[] versions = new Version[highestRanks[index] + 1];
      long dictionaryIndex = firstIndexes[index];
      for (int rank = 0; rank < versions.length; rank++) {
        dictionaryIndex += rank == 0 ? 0 : gaps[gapIndex++];
        versions[rank] = dictionary.getVersion(dictionaryIndex);
      }
      versionsByRow[index] = versions;
    }
    return versionsByRow;
  }

  private static Base createBase(long kindCode, Version[] versions, long[][] ranks, int rowIndex) {
    Base.Kind kind = Base.Kind.fromCode((int) kindCode);
    Version version = versions[(int) ranks[0][rowIndex]];
    Version anchor = versions[(int) ranks[1][rowIndex]];
    Version floor = versions[(int) ranks[2][rowIndex]];
    return switch (kind) {
      case NONE -> Base.NONE;
      case DELETE -> Base.forDelete(version);
      case INSERT -> Base.forInsert(version, new HashMap<>());
      case SEED, INSERT_IF_ABSENT -> {
        Base base = new Base(kind, anchor, version, floor, new HashMap<>());
        checkData(base.hasOrderedVersions(), "Base versions are out of order");
        yield base;
      }
    };
  }

  private static KeyedRow createRow(Object[][] keyColumns, int rowIndex, RowState state) {
    List<Object> keyValues = new ArrayList<>(keyColumns.length);
    for (Object[] keyColumn : keyColumns) {
      Object value = keyColumn[rowIndex];
      checkData(value != null && !(value instanceof Double), "Key value is NULL or REAL");
      keyValues.add(value);
    }
    ByteString key = RowKeys.encodeKey(keyValues);
    checkRange("Key size", key.size(), Limits.MAX_KEY_BYTES);
    return new KeyedRow(keyValues, key, state);
  }

  /** Adds one column to the base values and the cells of {@code rows}. */
  private void readColumnValues(
      int columnIndex, long[] cellRanks, Version[][] versionsByRow, KeyedRow[] rows) {
    String columnId = columnIds.get(columnIndex);
    long[] exceptionFlags = reader.readIntegers(rowCount);
    boolean[] hasBaseValue = new boolean[rowCount];
    int valueCount = 0;
    for (int index = 0; index < rowCount; index++) {
      boolean hasCell = cellRanks[index] != 0;
      hasBaseValue[index] =
          (rows[index].state().isVisible() && !hasCell) == (exceptionFlags[index] == 0);
      valueCount += (hasBaseValue[index] ? 1 : 0) + (hasCell ? 1 : 0);
    }
    int code =
        reusable
            ? reader.readCount(IntegerPredictor.FIRST_COLUMN + columnIndex - 1)
            : IntegerPredictor.NONE;
    Object[] values = reader.readValues(valueCount);
    int valueIndex = 0;
    for (int index = 0; index < rowCount; index++) {
      RowState state = rows[index].state();
      if (hasBaseValue[index]) {
        checkData(state.isVisible(), "Tombstone has a base value");
        state
            .base()
            .values()
            .put(columnId, restoreValue(values[valueIndex++], code, state, state.base().version()));
      }
      if (cellRanks[index] != 0) {
        Version version = versionsByRow[index][(int) cellRanks[index]];
        checkData(version.isAfter(state.base().anchor()), "Cell is not after its anchor");
        checkData(
            !hasBaseValue[index] || !version.isAfter(state.base().floor()),
            "Cell hides a base value");
        state
            .cells()
            .put(
                columnId,
                new Cell(version, restoreValue(values[valueIndex++], code, state, version)));
      }
    }
  }

  /** Adds the prediction of the {@link IntegerPredictor} {@code code} to an integer. */
  private @Nullable Object restoreValue(
      @Nullable Object stored, int code, RowState state, Version version) {
    return code != IntegerPredictor.NONE && stored instanceof Long residual
        ? (Object)
            IntegerPredictor.fromResidual(
                residual, IntegerPredictor.predictValue(code, columnIds, state, version))
        : stored;
  }
}
