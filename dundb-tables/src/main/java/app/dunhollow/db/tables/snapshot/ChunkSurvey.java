package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.tables.merge.EqualWrites;
import app.dunhollow.db.tables.merge.LostWrites;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.storage.RowChecksums;
import app.dunhollow.db.tables.storage.RowDigests;
import app.dunhollow.db.tables.storage.RowSummary;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.TimeOrderedRows;
import app.dunhollow.db.tables.storage.VerifiedScan;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This device's rows, summed over the ranges of a {@link ChunkLayout}. It reads only metadata, and
 * depends on no record of what has changed. So it is exact for any writer's snapshot, also after a
 * restart, a replay or a merge.
 */
final class ChunkSurvey {
  /** Exceeds the recent tombstones of a typical table. */
  private static final int MAX_LISTED_KEY_COUNT = 256;

  private static final int MAX_LISTED_KEY_BYTES = 128;

  /** The rows of one range, or those after the last range of a sequence. */
  private static final class RangeTotals {
    long rowCount;
    long digest;
    long firstTimestamp = Long.MAX_VALUE;
    long lastTimestamp;
    long firstRowNumber = Long.MAX_VALUE;
    long lastRowNumber = Long.MIN_VALUE;

    /** Null if there are many. No row number narrows a search for hidden rows. */
    @Nullable List<ByteString> hiddenKeys = new ArrayList<>(0);

    void addRow(RowSummary row, ByteString key, @Nullable Long rowNumber) {
      rowCount++;
      digest += row.digest();
      firstTimestamp = Math.min(firstTimestamp, row.timestamp());
      lastTimestamp = Math.max(lastTimestamp, row.timestamp());
      if (rowNumber == null) {
        if (hiddenKeys != null
            && hiddenKeys.size() < MAX_LISTED_KEY_COUNT
            && key.size() <= MAX_LISTED_KEY_BYTES) {
          hiddenKeys.add(key);
        } else {
          hiddenKeys = null;
        }
      } else {
        firstRowNumber = Math.min(firstRowNumber, rowNumber);
        lastRowNumber = Math.max(lastRowNumber, rowNumber);
      }
    }
  }

  /** Receives the rows of a sequence in order. */
  interface RowVisitor {
    void visitRow(int rangeIndex, KeyedRow row, RowHistory history);
  }

  private final TableStore store;
  private final ChunkLayout layout;
  private final List<ByteString> tableIds;
  private final List<RangeTotals[]> totalsBySequence = new ArrayList<>();

  /** By chunk index; 0 stands for the rows that no range includes. */
  private final long[] digests;

  private final long[] historyDigests;
  private final long[] rowCounts;
  private final LostWrites lostWrites;
  private final EqualWrites equalWrites;

  /**
   * Throws if the tables are damaged.
   *
   * @param tableIds the tables of {@code layout}, and then all others
   * @param timestampVisitor receives the timestamp of each row's position
   */
  ChunkSurvey(
      TableStore store,
      ChunkLayout layout,
      List<ByteString> tableIds,
      LongConsumer timestampVisitor) {
    this.store = store;
    this.layout = layout;
    this.tableIds = tableIds;
    digests = new long[layout.getLastChunkIndex() + 1];
    historyDigests = new long[digests.length];
    rowCounts = new long[digests.length];
    lostWrites = new LostWrites(store.getConnection());
    equalWrites = new EqualWrites(store.getConnection());
    VerifiedScan scan = new VerifiedScan(store);
    for (int tableIndex = 0; tableIndex < tableIds.size(); tableIndex++) {
      addTable(tableIndex, scan, timestampVisitor);
      addHistories(tableIndex);
    }
    scan.finish();
  }

  int getSequenceCount() {
    return totalsBySequence.size();
  }

  /** Returns the chunks that hold exactly this device's rows and histories of their ranges. */
  BitSet findEqualChunks() {
    BitSet equal = new BitSet();
    for (int index = 1; index < digests.length; index++) {
      equal.set(
          index,
          rowCounts[index] > 0
              && digests[index] == layout.getDigest(index)
              && historyDigests[index] == layout.getHistoryDigest(index));
    }
    return equal;
  }

  /** Returns the row count in the ranges of a chunk; for 0, in no range. */
  long getRowCount(int chunkIndex) {
    return rowCounts[chunkIndex];
  }

  boolean hasRowsAfterRanges(int sequenceIndex) {
    RangeTotals[] totals = totalsBySequence.get(sequenceIndex);
    return totals[totals.length - 1].rowCount > 0;
  }

  /**
   * Visits the rows of a sequence whose chunk matches {@code isSelected}, which also gets 0 for the
   * rows in no range. Throws unless they are the rows that the survey has summed.
   */
  void scanRows(int sequenceIndex, IntPredicate isSelected, RowVisitor visitor) {
    RangeList ranges = layout.getSequence(sequenceIndex);
    RangeTotals[] totals = totalsBySequence.get(sequenceIndex);
    List<RangeTotals> selected = new ArrayList<>();
    for (int index = 0; index < totals.length; index++) {
      if (totals[index].rowCount > 0 && isSelected.test(ranges.getChunkIndex(index))) {
        selected.add(totals[index]);
      }
    }
    if (selected.isEmpty()) {
      return;
    }
    ByteString tableId = tableIds.get(ChunkLayout.toTableIndex(sequenceIndex));
    int tableHash = RowChecksums.hashBytes(tableId);
    boolean hasLosses = lostWrites.hasRowLosses(tableId);
    AtomicLong missingDigest =
        new AtomicLong(selected.stream().mapToLong(range -> range.digest).sum());
    new TimeOrderedRows(store, tableId)
        .scanRows(
            ChunkLayout.isLive(sequenceIndex),
            computeBounds(selected),
            (timestamp, key) ->
                isSelected.test(ranges.getChunkIndex(ranges.findRange(timestamp, key))),
            row -> {
              missingDigest.addAndGet(-RowDigests.computeDigest(tableHash, row));
              visitor.visitRow(
                  ranges.findRange(RowPosition.of(row).timestamp(), row.key()),
                  row,
                  readHistory(tableId, row.key(), hasLosses));
            });
    if (missingDigest.get() != 0) {
      throw store.getConnection().reportDamage("A row is missing or outdated", null);
    }
  }

  private void addTable(int tableIndex, VerifiedScan scan, LongConsumer timestampVisitor) {
    boolean needsKeys = false;
    for (boolean live : List.of(true, false)) {
      RangeList ranges = layout.getSequence(ChunkLayout.toSequenceIndex(tableIndex, live));
      RangeTotals[] totals = new RangeTotals[ranges.ranges().size() + 1];
      Arrays.setAll(totals, index -> new RangeTotals());
      totalsBySequence.add(totals);
      needsKeys |= live && ranges.needsKeys();
    }
    scan.scanSummaries(
        tableIds.get(tableIndex),
        needsKeys,
        (row, key, rowNumber) -> {
          int sequenceIndex = ChunkLayout.toSequenceIndex(tableIndex, row.live());
          RangeList ranges = layout.getSequence(sequenceIndex);
          int rangeIndex = ranges.findRange(row.timestamp(), key);
          totalsBySequence.get(sequenceIndex)[rangeIndex].addRow(row, key, rowNumber);
          digests[ranges.getChunkIndex(rangeIndex)] += row.digest();
          rowCounts[ranges.getChunkIndex(rangeIndex)]++;
          timestampVisitor.accept(row.timestamp());
        });
  }

  private void addHistories(int tableIndex) {
    ByteString tableId = tableIds.get(tableIndex);
    lostWrites.forEachKeyWithHistory(
        tableId,
        key -> {
          RowState state = store.getRows(tableId).readState(key);
          if (!state.isEmpty()) {
            RangeList ranges =
                layout.getSequence(ChunkLayout.toSequenceIndex(tableIndex, state.isVisible()));
            int rangeIndex = ranges.findRange(state.base().version().timestamp(), key);
            historyDigests[ranges.getChunkIndex(rangeIndex)] +=
                readHistory(tableId, key, true).computeDigest(key);
          }
        });
  }

  private RowHistory readHistory(ByteString tableId, ByteString key, boolean hasLosses) {
    return new RowHistory(
        equalWrites.readVersions(tableId, key),
        hasLosses ? lostWrites.readRowLosses(tableId, key) : Map.of());
  }

  /** Rows of one range mostly have adjacent row numbers, so these bounds exclude most others. */
  private static TimeOrderedRows.Bounds computeBounds(List<RangeTotals> selected) {
    List<RangeTotals> visible = new ArrayList<>(selected);
    visible.removeIf(range -> range.firstRowNumber > range.lastRowNumber);
    visible.sort(Comparator.comparingLong(range -> range.firstRowNumber));
    List<TimeOrderedRows.Interval> intervals = new ArrayList<>();
    for (RangeTotals range : visible) {
      TimeOrderedRows.Interval interval =
          new TimeOrderedRows.Interval(range.firstRowNumber, range.lastRowNumber);
      if (!intervals.isEmpty() && intervals.get(intervals.size() - 1).last() >= interval.first()) {
        TimeOrderedRows.Interval previous = intervals.remove(intervals.size() - 1);
        interval =
            new TimeOrderedRows.Interval(
                previous.first(), Math.max(previous.last(), interval.last()));
      }
      intervals.add(interval);
    }
    List<ByteString> hiddenKeys = new ArrayList<>();
    for (RangeTotals range : selected) {
      if (range.hiddenKeys == null || hiddenKeys.size() > MAX_LISTED_KEY_COUNT) {
        hiddenKeys = null;
        break;
      }
      hiddenKeys.addAll(range.hiddenKeys);
    }
    return new TimeOrderedRows.Bounds(
        selected.get(0).firstTimestamp,
        selected.get(selected.size() - 1).lastTimestamp,
        intervals,
        hiddenKeys);
  }
}
