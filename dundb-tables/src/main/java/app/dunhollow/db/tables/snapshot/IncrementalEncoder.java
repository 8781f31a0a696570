package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.ChunkPacker.PackedRow;
import app.dunhollow.db.tables.snapshot.RangeList.Range;
import app.dunhollow.db.tables.snapshot.format.ChunkRanges;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.RowChecksums;
import app.dunhollow.db.tables.storage.RowDigests;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Encodes the pinned tables as reusable chunks. It takes from a base snapshot each chunk whose
 * digests equal those of this device's rows, so the result holds exactly these rows whatever the
 * base is.
 */
final class IncrementalEncoder {
  /** Well below a part of a split row, which therefore ends its chunk. */
  private static final int MAX_CHUNK_WEIGHT = 1024 * 1024;

  /** Above this row count, chunks grow with its square root, as the list of chunks then does. */
  private static final double SCALING_ROW_COUNT = 250_000;

  /** The recent rows fill about two chunks. */
  private static final int WEIGHT_PER_RECENT_ROW = 80;

  /** Bounds the rows in memory while several chunks are reproduced at once. */
  private static final long MAX_BUFFERED_WEIGHT = 2 * 1024 * 1024;

  private final TableStore store;
  private final SnapshotBase base;
  private final ChunkLayout layout;
  private final HeaderBody.Builder header = HeaderBody.newBuilder();
  private final HeaderIndexes indexes;
  private final List<ByteString> tableIds;
  private final RecentRows recentRows;
  private final ChunkSurvey survey;
  private final int targetWeight;

  /** The ranges of the new snapshot, and the timestamp at which they end, by sequence. */
  private final List<List<Range>> newRanges = new ArrayList<>();

  private final long[] lastTimestamps;

  /** Compares the tables with {@code base}. */
  IncrementalEncoder(TableStore store, SnapshotBase base, int chunkWeight) {
    this.store = store;
    this.base = base;
    layout = ChunkLayout.parseOrEmpty(base.getHeader());
    // A reused chunk refers to these three lists by index, so they only grow.
    header.addAllAuthors(layout.getHeader().getAuthorsList());
    header.addAllColumnIds(layout.getHeader().getColumnIdsList());
    tableIds = layout.listTableIds(store);
    indexes = new HeaderIndexes(header);
    recentRows =
        new RecentRows(
            layout.getHeader().getRecentTimestamp(),
            Math.min(chunkWeight, MAX_CHUNK_WEIGHT) / WEIGHT_PER_RECENT_ROW + 1);
    survey = new ChunkSurvey(store, layout, tableIds, recentRows);
    double scale = Math.max(1, Math.sqrt(recentRows.getRowCount() / SCALING_ROW_COUNT));
    targetWeight = (int) Math.min(MAX_CHUNK_WEIGHT, chunkWeight * scale);
    lastTimestamps = new long[survey.getSequenceCount()];
  }

  /** See {@code SnapshotSource.reproduceChunks}. */
  void reproduceChunks() {
    reproduceChunks(survey.findEqualChunks());
  }

  /** See {@code SnapshotSource.writeReusableChunks}. */
  ByteString writeChunks(SnapshotDraft draft) {
    long recentTimestamp = recentRows.selectTimestamp(draft.isUrgent());
    BitSet reused = survey.findEqualChunks();
    excludeIncompleteChunks(reused, recentTimestamp);
    reproduceChunks(reused);
    reuseChunks(reused, draft);
    ChunkPacker packer =
        new ChunkPacker(targetWeight, recentTimestamp, rows -> writeChunk(rows, draft));
    for (int index = 0; index < survey.getSequenceCount(); index++) {
      packSequence(index, reused, packer);
    }
    packer.finish();
    for (int index = 0; index < tableIds.size(); index++) {
      header.addTables(
          TableManifest.newBuilder()
              .setGenesis(tableIds.get(index))
              .setLiveRanges(encodeRanges(ChunkLayout.toSequenceIndex(index, true)))
              .setDeletedRanges(encodeRanges(ChunkLayout.toSequenceIndex(index, false))));
    }
    return SnapshotHeader.encodeHeader(
        store, header.setRecentTimestamp(recentTimestamp), indexes, /* reusable= */ true);
  }

  /**
   * Removes from {@code reused} the chunks that should take further rows, so that none stays small.
   */
  private void excludeIncompleteChunks(BitSet reused, long recentTimestamp) {
    if (survey.getRowCount(0) > 0 || reused.cardinality() < layout.getLastChunkIndex()) {
      IntStream.rangeClosed(1, layout.getLastChunkIndex())
          .filter(index -> layout.getWeight(index) < targetWeight / 8)
          .forEach(reused::clear);
    }
    long baseTimestamp = layout.getHeader().getRecentTimestamp();
    for (int sequenceIndex = 0; sequenceIndex < survey.getSequenceCount(); sequenceIndex++) {
      List<Range> ranges = layout.getSequence(sequenceIndex).ranges();
      for (int index = ranges.size() - 1; index >= 0; index--) {
        int chunkIndex = ranges.get(index).chunkIndex();
        boolean recent = ranges.get(index).start().timestamp() >= baseTimestamp;
        boolean last = index == ranges.size() - 1;
        boolean getsNewRows = last && recent && survey.hasRowsAfterRanges(sequenceIndex);
        boolean isReclassified = recentTimestamp != baseTimestamp && (recent || !last);
        if ((getsNewRows && layout.getWeight(chunkIndex) < targetWeight)
            || ((getsNewRows || isReclassified) && layout.hasSeveralRanges(chunkIndex))) {
          reused.clear(chunkIndex);
        }
        if (!recent) {
          break;
        }
      }
    }
  }

  /**
   * Encodes each of {@code chunks} that is not stored from this device's rows, and removes it from
   * that set unless the result is that chunk. So no chunk is taken on trust.
   */
  private void reproduceChunks(BitSet chunks) {
    BitSet pending = new BitSet();
    chunks.stream().filter(index -> !base.isStored(index)).forEach(pending::set);
    chunks.andNot(pending);
    // A chunk that needs another author or column is not the base's, and must not add one.
    HeaderIndexes baseIndexes = new HeaderIndexes(header.clone());
    Map<Integer, List<ChunkRow>> buffers = new HashMap<>();
    AtomicLong bufferedWeight = new AtomicLong();
    for (int index = 0; index < survey.getSequenceCount(); index++) {
      int sequenceIndex = index;
      BitSet selected = (BitSet) pending.clone();
      survey.scanRows(
          sequenceIndex,
          selected::get,
          (rangeIndex, row, history) -> {
            int chunkIndex = layout.getSequence(sequenceIndex).getChunkIndex(rangeIndex);
            if (!pending.get(chunkIndex)) {
              return;
            }
            List<ChunkRow> rows = buffers.computeIfAbsent(chunkIndex, key -> new ArrayList<>());
            rows.add(ChunkRow.of(sequenceIndex, row, history));
            bufferedWeight.addAndGet(rows.get(rows.size() - 1).weight());
            boolean complete = rows.size() == survey.getRowCount(chunkIndex);
            if (complete || bufferedWeight.get() > MAX_BUFFERED_WEIGHT) {
              pending.clear(chunkIndex);
              buffers.remove(chunkIndex);
              bufferedWeight.addAndGet(-sumWeights(rows));
              chunks.set(chunkIndex, complete && tryStoreChunk(chunkIndex, rows, baseIndexes));
            }
          });
    }
  }

  private boolean tryStoreChunk(int chunkIndex, List<ChunkRow> rows, HeaderIndexes baseIndexes) {
    try {
      return base.tryStoreChunk(chunkIndex, ChunkWriter.encodeReusableChunk(rows, baseIndexes))
          && baseIndexes.getSize() == indexes.getSize();
    } catch (LimitExceededException e) {
      // Only an invalid header assigns that many rows to one chunk.
      return false;
    }
  }

  private void reuseChunks(BitSet reused, SnapshotDraft draft) {
    int[] newIndexes = new int[layout.getLastChunkIndex() + 1];
    for (int index : reused.stream().toArray()) {
      draft.reuseChunk(index);
      newIndexes[index] =
          listChunk(
              layout.getDigest(index), layout.getHistoryDigest(index), layout.getWeight(index));
    }
    for (int index = 0; index < survey.getSequenceCount(); index++) {
      List<Range> ranges = new ArrayList<>();
      for (Range range : layout.getSequence(index).ranges()) {
        if (reused.get(range.chunkIndex())) {
          ranges.add(new Range(range.start(), newIndexes[range.chunkIndex()]));
        }
      }
      newRanges.add(ranges);
      lastTimestamps[index] = ranges.isEmpty() ? 0 : layout.getSequence(index).lastTimestamp();
    }
  }

  private void packSequence(int sequenceIndex, BitSet reused, ChunkPacker packer) {
    RangeList ranges = layout.getSequence(sequenceIndex);
    AtomicInteger previousIndex = new AtomicInteger(-1);
    survey.scanRows(
        sequenceIndex,
        chunkIndex -> !reused.get(chunkIndex),
        (rangeIndex, row, history) -> {
          int startIndex = previousIndex.getAndSet(rangeIndex);
          if (startIndex < 0
              || (startIndex < rangeIndex
                  && IntStream.range(startIndex, rangeIndex)
                      .anyMatch(index -> reused.get(ranges.getChunkIndex(index))))) {
            packer.startRun(ranges.getLowerBound(rangeIndex));
          }
          lastTimestamps[sequenceIndex] =
              Math.max(lastTimestamps[sequenceIndex], RowPosition.of(row).timestamp());
          for (KeyedRow part : RowSplitter.splitRow(row)) {
            packer.addRow(ChunkRow.of(sequenceIndex, part, history));
          }
        });
  }

  private void writeChunk(List<PackedRow> packedRows, SnapshotDraft draft) {
    List<ChunkRow> rows = packedRows.stream().map(PackedRow::row).collect(Collectors.toList());
    if (rows.size() > 1 && ChunkWriter.exceedsFieldLimit(rows)) {
      writeChunk(packedRows.subList(0, rows.size() / 2), draft);
      writeChunk(packedRows.subList(rows.size() / 2, rows.size()), draft);
      return;
    }
    draft.addChunk(ChunkWriter.encodeReusableChunk(rows, indexes));
    long digest = 0;
    long historyDigest = 0;
    for (ChunkRow row : rows) {
      ByteString tableId = tableIds.get(ChunkLayout.toTableIndex(row.sequenceIndex()));
      digest += RowDigests.computeDigest(RowChecksums.hashBytes(tableId), row.row());
      historyDigest += row.history().computeDigest(row.row().key());
    }
    int chunkIndex = listChunk(digest, historyDigest, sumWeights(rows));
    long runNumber = -1;
    for (PackedRow row : packedRows) {
      if (row.runNumber() != runNumber) {
        runNumber = row.runNumber();
        newRanges.get(row.row().sequenceIndex()).add(new Range(row.start(), chunkIndex));
      }
    }
  }

  /** Adds the next chunk to the header, and returns its index. */
  private int listChunk(long digest, long historyDigest, int weight) {
    return header
        .addChunkDigests(digest)
        .addHistoryDigests(historyDigest)
        .addChunkWeights(weight)
        .getChunkDigestsCount();
  }

  private ChunkRanges encodeRanges(int sequenceIndex) {
    List<Range> ranges = newRanges.get(sequenceIndex);
    ranges.sort(Comparator.comparing(Range::start));
    return new RangeList(ranges, lastTimestamps[sequenceIndex]).toMessage();
  }

  private static int sumWeights(List<ChunkRow> rows) {
    return rows.stream().mapToInt(ChunkRow::weight).sum();
  }
}
