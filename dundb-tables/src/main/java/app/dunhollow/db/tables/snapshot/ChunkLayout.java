package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.VerifiedScan;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Which rows each chunk of a reusable snapshot holds, as its header states. The rows form
 * <b>sequences</b>: for each table in the header's order, the live rows and then the others.
 */
final class ChunkLayout {
  static final ChunkLayout EMPTY = new ChunkLayout(HeaderBody.getDefaultInstance());

  private final HeaderBody header;
  private final List<RangeList> sequences = new ArrayList<>();
  private final int[] rangeCounts;
  private final int[] lastChunkIndexes;

  /** Throws {@link MalformedDataException} if {@code header} is invalid. */
  ChunkLayout(HeaderBody header) {
    this.header = header;
    checkData(
        header.getHistoryDigestsCount() == getLastChunkIndex()
            && header.getChunkWeightsCount() == getLastChunkIndex(),
        "The lists of the chunks have different lengths");
    checkData(
        header.getTablesList().stream().map(TableManifest::getGenesis).distinct().count()
            == header.getTablesCount(),
        "A table is listed twice");
    for (TableManifest table : header.getTablesList()) {
      sequences.add(RangeList.parse(table.getLiveRanges(), getLastChunkIndex()));
      sequences.add(RangeList.parse(table.getDeletedRanges(), getLastChunkIndex()));
    }
    rangeCounts = new int[getLastChunkIndex() + 1];
    lastChunkIndexes = new int[header.getTablesCount()];
    for (int index = 0; index < sequences.size(); index++) {
      int tableIndex = toTableIndex(index);
      for (RangeList.Range range : sequences.get(index).ranges()) {
        rangeCounts[range.chunkIndex()]++;
        lastChunkIndexes[tableIndex] = Math.max(lastChunkIndexes[tableIndex], range.chunkIndex());
      }
    }
  }

  /** Returns the layout of {@code headerChunk}, or {@link #EMPTY} if it has no valid one. */
  static ChunkLayout parseOrEmpty(ByteString headerChunk) {
    try {
      if (SnapshotHeader.hasReusableChunks(headerChunk)) {
        HeaderBody header = SnapshotHeader.decodeHeader(headerChunk);
        SnapshotHeader.decodeAuthors(header);
        return new ChunkLayout(header);
      }
      return EMPTY;
    } catch (MalformedDataException e) {
      return EMPTY;
    }
  }

  static int toSequenceIndex(int tableIndex, boolean live) {
    return 2 * tableIndex + (live ? 0 : 1);
  }

  static int toTableIndex(int sequenceIndex) {
    return sequenceIndex / 2;
  }

  static boolean isLive(int sequenceIndex) {
    return sequenceIndex % 2 == 0;
  }

  HeaderBody getHeader() {
    return header;
  }

  int getLastChunkIndex() {
    return header.getChunkDigestsCount();
  }

  /** Returns the tables of the header in its order, and then the others of {@code store}. */
  List<ByteString> listTableIds(TableStore store) {
    Set<ByteString> tableIds = new LinkedHashSet<>();
    header.getTablesList().forEach(table -> tableIds.add(table.getGenesis()));
    tableIds.addAll(VerifiedScan.listTableIds(store));
    return List.copyOf(tableIds);
  }

  /** A table that the header lacks has empty sequences. */
  RangeList getSequence(int sequenceIndex) {
    return sequenceIndex < sequences.size() ? sequences.get(sequenceIndex) : RangeList.EMPTY;
  }

  long getDigest(int chunkIndex) {
    return header.getChunkDigests(chunkIndex - 1);
  }

  long getHistoryDigest(int chunkIndex) {
    return header.getHistoryDigests(chunkIndex - 1);
  }

  int getWeight(int chunkIndex) {
    return header.getChunkWeights(chunkIndex - 1);
  }

  boolean hasSeveralRanges(int chunkIndex) {
    return rangeCounts[chunkIndex] > 1;
  }

  /** Returns the last chunk with a row of the table at {@code tableIndex}, or 0. */
  int getLastChunkIndex(int tableIndex) {
    return lastChunkIndexes[tableIndex];
  }
}
