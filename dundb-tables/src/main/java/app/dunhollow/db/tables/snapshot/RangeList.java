package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.snapshot.format.ChunkRanges;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/**
 * Assigns the live rows of one table, or its other rows, to chunks. A range ends where the next
 * starts. The first has no lower bound, and the last ends after {@code lastTimestamp}.
 *
 * @param ranges in ascending order; only the parts of a split row give ranges with equal starts
 */
record RangeList(List<Range> ranges, long lastTimestamp) {
  static final RangeList EMPTY = new RangeList(List.of(), 0);

  record Range(RowPosition start, int chunkIndex) {}

  /** Throws {@link MalformedDataException} unless {@link #toMessage} can have given the input. */
  static RangeList parse(ChunkRanges message, int lastChunkIndex) {
    int rangeCount = message.getChunkIndexesCount();
    checkData(
        message.getTimestampDifferencesCount() == rangeCount
            && message.getKeysCount() == rangeCount,
        "The lists of a table's ranges have different lengths");
    List<Range> ranges = new ArrayList<>();
    RowPosition previous = new RowPosition(0, ByteString.EMPTY);
    for (int index = 0; index < rangeCount; index++) {
      RowPosition start =
          new RowPosition(
              previous.timestamp() + message.getTimestampDifferences(index),
              message.getKeys(index));
      checkData(start.compareTo(previous) >= 0, "Ranges are out of order");
      int chunkIndex = message.getChunkIndexes(index);
      checkData(chunkIndex >= 1 && chunkIndex <= lastChunkIndex, "A range names no chunk");
      ranges.add(new Range(start, chunkIndex));
      previous = start;
    }
    long lastTimestamp = previous.timestamp() + message.getLastTimestampDifference();
    checkData(lastTimestamp >= previous.timestamp(), "The last range ends before its start");
    return new RangeList(ranges, lastTimestamp);
  }

  ChunkRanges toMessage() {
    ChunkRanges.Builder message = ChunkRanges.newBuilder();
    long timestamp = 0;
    for (Range range : ranges) {
      message
          .addChunkIndexes(range.chunkIndex())
          .addTimestampDifferences(range.start().timestamp() - timestamp)
          .addKeys(range.start().key());
      timestamp = range.start().timestamp();
    }
    return message
        .setLastTimestampDifference(ranges.isEmpty() ? 0 : lastTimestamp - timestamp)
        .build();
  }

  /** Returns the index of a row's range, or the range count if the row follows the last. */
  int findRange(long timestamp, ByteString key) {
    if (timestamp > lastTimestamp || ranges.isEmpty()) {
      return ranges.size();
    }
    int low = 0;
    for (int high = ranges.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      RowPosition start = ranges.get(middle).start();
      if (start.timestamp() < timestamp
          || (start.timestamp() == timestamp && Bytes.ORDER.compare(start.key(), key) <= 0)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the chunk of the range at {@code index}, or 0 for the rows after the last range. */
  int getChunkIndex(int index) {
    return index < ranges.size() ? ranges.get(index).chunkIndex() : 0;
  }

  /** Returns a position that no row of the ranges before {@code index} follows. */
  RowPosition getLowerBound(int index) {
    return index == 0 || index == ranges.size() ? RowPosition.FIRST : ranges.get(index).start();
  }

  /** Returns whether {@link #findRange} depends on the key. */
  boolean needsKeys() {
    return ranges.stream().anyMatch(range -> !range.start().key().isEmpty());
  }
}
