package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.column.ColumnWriter;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.snapshot.format.ColumnBlock;
import app.dunhollow.db.tables.storage.RowChecksums;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes the segments of a chunk, as {@link ChunkDecoder} reads them. */
final class ChunkWriter {
  private final ColumnWriter writer;
  private final HeaderIndexes headerIndexes;
  private final boolean reusable;

  ChunkWriter(Vocabulary vocabulary, HeaderIndexes headerIndexes, boolean reusable) {
    writer = new ColumnWriter(vocabulary);
    this.headerIndexes = headerIndexes;
    this.reusable = reusable;
  }

  /** Visits the key values, the base values and the cell values of {@code row}. */
  static void forEachValue(KeyedRow row, Consumer<@Nullable Object> visitor) {
    row.keyValues().forEach(visitor);
    row.state().base().values().values().forEach(visitor);
    row.state().cells().values().forEach(cell -> visitor.accept(cell.value()));
  }

  /**
   * Encodes {@code rows}, which are in the order of their sequences and positions. The result
   * depends only on them and on the header's indexes, so another device can reproduce it.
   */
  static ByteString encodeReusableChunk(List<ChunkRow> rows, HeaderIndexes headerIndexes) {
    BinaryWriter histories = new BinaryWriter();
    List<Segment> segments = createSegments(rows, histories);
    return new ChunkWriter(Vocabulary.EMPTY, headerIndexes, /* reusable= */ true)
        .encodeChunk(segments, histories);
  }

  static boolean exceedsFieldLimit(List<ChunkRow> rows) {
    return countFields(createSegments(rows, new BinaryWriter())) > ChunkLimits.MAX_FIELD_COUNT;
  }

  /**
   * Empties {@code histories}. Throws {@link LimitExceededException} if a reader would refuse the
   * chunk.
   */
  ByteString encodeChunk(List<Segment> segments, BinaryWriter histories) {
    Limits.checkLimit(
        "Field count of a snapshot chunk", countFields(segments), ChunkLimits.MAX_FIELD_COUNT);
    VersionDictionary dictionary = VersionDictionary.collectVersions(segments);
    dictionary.writeTo(writer, headerIndexes);
    writer.writeCount(segments.size());
    for (Segment segment : segments) {
      new SegmentWriter(writer, segment, reusable).writeSegment(dictionary, headerIndexes);
    }
    Limits.checkLimit(
        "Value size of a snapshot chunk in bytes",
        writer.getValueBytes(),
        ChunkLimits.MAX_VALUE_BYTES);
    Limits.checkLimit(
        "History size of a snapshot chunk in bytes",
        histories.getSize(),
        ChunkLimits.MAX_HISTORY_BYTES);
    ByteString historyFrame = Compression.compressBytes(histories.takeBytes().toByteArray());
    // The concatenation of two messages has the fields of both.
    ByteString chunk =
        writer
            .finishBlock()
            .concat(
                ColumnBlock.newBuilder()
                    .setHistories(historyFrame)
                    .setHistoryChecksum(RowChecksums.hashBytes(historyFrame))
                    .build()
                    .toByteString());
    Limits.checkLimit("Snapshot chunk size in bytes", chunk.size(), ChunkLimits.MAX_ENCODED_BYTES);
    return chunk;
  }

  private static List<Segment> createSegments(List<ChunkRow> rows, BinaryWriter histories) {
    List<Segment> segments = new ArrayList<>();
    Segment segment = null;
    for (ChunkRow row : rows) {
      int keyColumnCount = row.row().keyValues().size();
      if (segment == null
          || segment.sequenceIndex() != row.sequenceIndex()
          || segment.keyColumnCount() != keyColumnCount) {
        segment =
            new Segment(row.sequenceIndex(), keyColumnCount, new TreeSet<>(), new ArrayList<>());
        segments.add(segment);
      }
      if (!row.history().isEmpty()) {
        histories.writeNumber(segments.size() - 1L);
        histories.writeNumber(segment.rows().size());
        row.history().writeTo(histories);
      }
      segment.columnIds().addAll(row.columnIds());
      segment.rows().add(row.row());
    }
    return segments;
  }

  private static long countFields(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::countFields).sum();
  }
}
