package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Decodes and hashes the row chunks of one snapshot, from the lists of its header. Thread-safe. */
record ChunkDecoder(
    Vocabulary vocabulary,
    List<MachineId> authors,
    List<String> columnIds,
    BigInteger commitCount) {
  /** Consecutive rows of one table, and the sum of their hashes. */
  record DecodedSegment(List<KeyedRow> rows, long digest) {}

  /** Throws {@code MalformedDataException} if {@code chunk} is invalid or exceeds a limit. */
  List<DecodedSegment> decodeChunk(ByteString chunk) {
    ColumnReader reader = new ColumnReader(vocabulary, chunk, ChunkLimits.MAX_VALUE_BYTES);
    VersionDictionary dictionary = VersionDictionary.readFrom(reader, authors, commitCount);
    RowHasher hasher = new RowHasher();
    List<DecodedSegment> segments = new ArrayList<>();
    int remainingFieldCount = ChunkLimits.MAX_FIELD_COUNT;
    int segmentCount = reader.readCount(ChunkLimits.MAX_FIELD_COUNT);
    while (segments.size() < segmentCount) {
      SegmentReader segment = new SegmentReader(reader, columnIds);
      remainingFieldCount -= checkRange("Field count", segment.countFields(), remainingFieldCount);
      List<KeyedRow> rows = segment.readRows(dictionary);
      long digest = 0;
      for (KeyedRow row : rows) {
        digest += hasher.computeHash(row, segment.getColumnIds());
      }
      segments.add(new DecodedSegment(rows, digest));
    }
    return segments;
  }
}
