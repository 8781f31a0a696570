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
  private final ColumnWriter writer;
  private final Segment segment;
  private final Version[][] versionsByRow;

  SegmentWriter(ColumnWriter writer, Segment segment) {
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
    for (int index = 0; index < versionsByRow.length; index++) {
      RowState state = getState(index);
      Cell cell = state.cells().get(columnId);
      boolean hasBaseValue = state.base().values().containsKey(columnId);
      exceptionFlags[index] = hasBaseValue == (state.isVisible() && cell == null) ? 0 : 1;
      if (hasBaseValue) {
        values.add(state.base().values().get(columnId));
      }
      if (cell != null) {
        values.add(cell.value());
      }
    }
    writer.writeIntegers(exceptionFlags);
    writer.writeValues(values);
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
