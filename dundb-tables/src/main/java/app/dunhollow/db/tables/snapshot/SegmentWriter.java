package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.snapshot.column.ColumnWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link Segment} column by column.
 *
 * <p>A row lists each of its distinct versions once, in ascending order. Its base and its cells
 * refer to them by rank in that list.
 */
final class SegmentWriter {
  /** A smaller integer is no time, and gains too little. */
  private static final long MIN_PREDICTED_VALUE = 1 << 24;

  private static final int MAX_PREDICTOR_COUNT = 4;

  /** An integer at {@code index} of a column's values. */
  private record StoredValue(int index, RowState state, Version version, long value) {}

  private final ColumnWriter writer;
  private final Segment segment;
  private final boolean reusable;
  private final List<String> columnIds;

  /** The codes of the predictors that the next column of large integers tries. */
  private final List<Integer> predictorCodes = new ArrayList<>(List.of(IntegerPredictor.VERSION));

  private final Version[][] versionsByRow;

  SegmentWriter(ColumnWriter writer, Segment segment, boolean reusable) {
    this.reusable = reusable;
    columnIds = List.copyOf(segment.columnIds());
    this.writer = writer;
    this.segment = segment;
    versionsByRow = new Version[segment.rows().size()][];
    for (int index = 0; index < versionsByRow.length; index++) {
      Set<Version> versions = new TreeSet<>();
      VersionDictionary.addVersions(getState(index), versions);
      versionsByRow[index] = versions.toArray(new Version[0]);
    }
  }

  void writeSegment(VersionDictionary dictionary, HeaderIndexes headerIndexes) {
    if (reusable) {
      writer.writeCount(ChunkLayout.toTableIndex(segment.sequenceIndex()));
    }
    writer.writeCount(segment.rows().size());
    writer.writeCount(segment.keyColumnCount());
    writer.writeCount(segment.columnIds().size());
    writer.writeIntegers(
        segment.columnIds().stream().mapToLong(headerIndexes::assignColumnIndex).toArray());
    for (int columnIndex = 0; columnIndex < segment.keyColumnCount(); columnIndex++) {
      writeKeyColumn(columnIndex);
    }
    writeRowIntegers(index -> getState(index).base().kind().getCode());
    writeRowIntegers(index -> getRank(index, getState(index).base().version()));
    writeRowIntegers(index -> getRank(index, getState(index).base().anchor()));
    writeRowIntegers(index -> getRank(index, getState(index).base().floor()));
    segment.columnIds().forEach(this::writeCellRanks);
    writeVersionIndexes(dictionary);
    segment.columnIds().forEach(this::writeColumnValues);
  }

  private void writeKeyColumn(int columnIndex) {
    List<Object> values = new ArrayList<>();
    segment.rows().forEach(row -> values.add(row.keyValues().get(columnIndex)));
    writer.writeValues(values);
  }

  /** A cell follows its row's anchor, so rank 0 is free to mean that there is no cell. */
  private void writeCellRanks(String columnId) {
    writeRowIntegers(
        index -> {
          Cell cell = getState(index).cells().get(columnId);
          return cell == null ? 0 : getRank(index, cell.version());
        });
  }

  private void writeVersionIndexes(VersionDictionary dictionary) {
    writeRowIntegers(index -> dictionary.getIndex(versionsByRow[index][0]));
    LongStream.Builder gaps = LongStream.builder();
    for (Version[] versions : versionsByRow) {
      for (int rank = 1; rank < versions.length; rank++) {
        gaps.add(dictionary.getIndex(versions[rank]) - dictionary.getIndex(versions[rank - 1]));
      }
    }
    writer.writeIntegers(gaps.build().toArray());
  }

  /** Flags the exceptions to the rule that a visible row has a base value where it has no cell. */
  private void writeColumnValues(String columnId) {
    long[] exceptionFlags = new long[versionsByRow.length];
    List<@Nullable Object> values = new ArrayList<>();
    List<StoredValue> integers = new ArrayList<>();
    for (int index = 0; index < versionsByRow.length; index++) {
      RowState state = getState(index);
      Cell cell = state.cells().get(columnId);
      boolean hasBaseValue = state.base().values().containsKey(columnId);
      exceptionFlags[index] = hasBaseValue == (state.isVisible() && cell == null) ? 0 : 1;
      if (hasBaseValue) {
        addValue(
            values, integers, state, state.base().version(), state.base().values().get(columnId));
      }
      if (cell != null) {
        addValue(values, integers, state, cell.version(), cell.value());
      }
    }
    writer.writeIntegers(exceptionFlags);
    if (reusable) {
      int code = selectPredictor(columnId, integers);
      writer.writeCount(code);
      if (code != IntegerPredictor.NONE) {
        integers.forEach(integer -> values.set(integer.index(), computeResidual(code, integer)));
      }
    }
    writer.writeValues(values);
  }

  private static void addValue(
      List<@Nullable Object> values,
      List<StoredValue> integers,
      RowState state,
      Version version,
      @Nullable Object value) {
    if (value instanceof Long number) {
      integers.add(new StoredValue(values.size(), state, version, number));
    }
    values.add(value);
  }

  /** Returns the code of the {@link IntegerPredictor} that makes {@code integers} shortest. */
  private int selectPredictor(String columnId, List<StoredValue> integers) {
    int bestCode = IntegerPredictor.NONE;
    if (integers.stream().anyMatch(integer -> integer.value() > MIN_PREDICTED_VALUE)) {
      long bestBitCount =
          ColumnWriter.measureIntegers(integers.stream().mapToLong(StoredValue::value).toArray());
      for (int code : predictorCodes) {
        long bitCount =
            ColumnWriter.measureIntegers(
                integers.stream().mapToLong(integer -> computeResidual(code, integer)).toArray());
        if (bitCount < bestBitCount) {
          bestBitCount = bitCount;
          bestCode = code;
        }
      }
      if (predictorCodes.size() == MAX_PREDICTOR_COUNT) {
        predictorCodes.remove(1);
      }
      predictorCodes.add(IntegerPredictor.FIRST_COLUMN + columnIds.indexOf(columnId));
    }
    return bestCode;
  }

  private long computeResidual(int code, StoredValue integer) {
    return IntegerPredictor.toResidual(
        integer.value(),
        IntegerPredictor.predictValue(code, columnIds, integer.state(), integer.version()));
  }

  private void writeRowIntegers(IntToLongFunction getRowInteger) {
    long[] integers = new long[versionsByRow.length];
    Arrays.setAll(integers, getRowInteger);
    writer.writeIntegers(integers);
  }

  private int getRank(int rowIndex, Version version) {
    return Arrays.binarySearch(versionsByRow[rowIndex], version);
  }

  private RowState getState(int rowIndex) {
    return segment.rows().get(rowIndex).state();
  }
}
