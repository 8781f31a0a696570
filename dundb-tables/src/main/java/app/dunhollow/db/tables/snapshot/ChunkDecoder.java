package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.Compression;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.storage.RowChecksums;
import app.dunhollow.db.tables.storage.RowDigests;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and hashes the row chunks of one snapshot, from the lists of its header. Thread-safe.
 *
 * @param tableIds the tables that segments name by index; null unless the chunks are reusable
 */
record ChunkDecoder(
    Vocabulary vocabulary,
    List<MachineId> authors,
    List<String> columnIds,
    BigInteger commitCount,
    @Nullable List<ByteString> tableIds) {
  /**
   * Consecutive rows of one table, the sum of their hashes, and their histories by key. Only a
   * reusable chunk gives a {@code tableId}, and the {@code checksums} of the rows.
   */
  record DecodedSegment(
      ByteString tableId,
      List<KeyedRow> rows,
      List<Integer> checksums,
      long digest,
      Map<ByteString, RowHistory> histories) {}

  /** Throws {@code MalformedDataException} if {@code chunk} is invalid or exceeds a limit. */
  List<DecodedSegment> decodeChunk(ByteString chunk) {
    ColumnReader reader = new ColumnReader(vocabulary, chunk, ChunkLimits.MAX_VALUE_BYTES);
    VersionDictionary dictionary = VersionDictionary.readFrom(reader, authors, commitCount);
    RowHasher hasher = tableIds == null ? new RowHasher() : null;
    List<DecodedSegment> segments = new ArrayList<>();
    int remainingFieldCount = ChunkLimits.MAX_FIELD_COUNT;
    int segmentCount = reader.readCount(ChunkLimits.MAX_FIELD_COUNT);
    while (segments.size() < segmentCount) {
      ByteString tableId =
          tableIds == null ? ByteString.EMPTY : tableIds.get(reader.readCount(tableIds.size() - 1));
      int tableHash = RowChecksums.hashBytes(tableId);
      SegmentReader segment = new SegmentReader(reader, columnIds, tableIds != null);
      remainingFieldCount -= checkRange("Field count", segment.countFields(), remainingFieldCount);
      List<KeyedRow> rows = segment.readRows(dictionary);
      List<Integer> checksums = new ArrayList<>(rows.size());
      long digest = 0;
      for (KeyedRow row : rows) {
        if (hasher != null) {
          digest += hasher.computeHash(row, segment.getColumnIds());
        } else {
          int checksum = RowChecksums.computeChecksum(tableHash, row.key(), row.state());
          checksums.add(checksum);
          digest += RowDigests.extendChecksum(checksum, row);
        }
      }
      segments.add(new DecodedSegment(tableId, rows, checksums, digest, new HashMap<>()));
    }
    BinaryReader histories =
        new BinaryReader(
            Bytes.wrap(
                Compression.decompressBytes(
                    reader.getHistoryFrame(), ChunkLimits.MAX_HISTORY_BYTES)));
    while (histories.hasRemaining()) {
      DecodedSegment segment = segments.get(histories.readIndex(segments.size()));
      KeyedRow row = segment.rows().get(histories.readIndex(segment.rows().size()));
      segment.histories().put(row.key(), RowHistory.readFrom(histories));
    }
    return segments;
  }
}
