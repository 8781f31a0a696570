package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.SnapshotCausality;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.ChunkDecoder.DecodedSegment;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one snapshot and checks its rows against the digests of its header, without changing any
 * table. Invalid input causes a {@link MalformedDataException} or an {@link InvalidSqlException}.
 */
public final class SnapshotVerifier {
  private final HeaderBody header;
  private final List<SchemaChange> schemaChanges;
  private final ChunkDecoder decoder;

  /** Null unless the chunks are reusable. */
  private final @Nullable ChunkLayout layout;

  private final InstallProgress.Builder progress;

  /** Checks {@code headerChunk}. Continues from {@code progress}, which it updates. */
  SnapshotVerifier(
      TableStore store,
      ByteString headerChunk,
      BigInteger commitCount,
      InstallProgress.Builder progress) {
    this.progress = progress;
    header = SnapshotHeader.decodeHeader(headerChunk);
    Vocabulary vocabulary = Vocabulary.parse(header.getVocabulary().toByteArray());
    List<MachineId> authors = SnapshotHeader.decodeAuthors(header);
    layout = SnapshotHeader.hasReusableChunks(headerChunk) ? new ChunkLayout(header) : null;
    schemaChanges = SnapshotHeader.decodeCatalog(headerChunk, header, authors);
    schemaChanges.forEach(change -> change.version().checkCommitCount(commitCount));
    schemaChanges.forEach(store::checkChange);
    SnapshotCausality.checkLosses(header.getLossIdsList(), header.getLossTimestampsList());

    decoder =
        new ChunkDecoder(
            vocabulary,
            authors,
            header.getColumnIdsList(),
            commitCount,
            layout == null
                ? null
                : header.getTablesList().stream()
                    .map(TableManifest::getGenesis)
                    .collect(Collectors.toList()));
    if (layout == null) {
      verifyCompleteTables();
    }
  }

  /** Returns whether {@link SnapshotMerger} would accept {@code chunks}, header first. */
  public static boolean isValid(
      TableStore store, Iterator<ByteString> chunks, BigInteger commitCount) {
    SnapshotCheck check =
        new SnapshotComparison(
            store, chunks.next(), commitCount, () -> false, (comparison, all, commits) -> null);
    chunks.forEachRemaining(check::addChunk);
    return check.isValid();
  }

  HeaderBody getHeader() {
    return header;
  }

  List<SchemaChange> getSchemaChanges() {
    return schemaChanges;
  }

  /** Thread-safe. */
  List<DecodedSegment> decodeChunk(ByteString chunk) {
    return decoder.decodeChunk(chunk);
  }

  /** Returns whether the rows of each segment are in key order. */
  boolean hasKeyOrder() {
    return layout == null;
  }

  /**
   * Counts the next chunk of the snapshot, and visits its {@code segments} with their table ids.
   */
  void addChunk(List<DecodedSegment> segments, BiConsumer<ByteString, DecodedSegment> visitor) {
    int chunkIndex = progress.getChunkIndex() + 1;
    checkData(
        layout == null
            || (chunkIndex <= layout.getLastChunkIndex()
                && segments.stream().mapToLong(DecodedSegment::digest).sum()
                    == layout.getDigest(chunkIndex)),
        "Rows do not match the digest of their chunk");
    segments.forEach(
        segment ->
            visitor.accept(layout == null ? addSegment(segment) : segment.tableId(), segment));
    progress.setChunkIndex(chunkIndex);
  }

  /** Counts the next {@code segment} in key order, and returns the id of its table. */
  private ByteString addSegment(DecodedSegment segment) {
    checkData(!isComplete(), "Rows follow the last table");
    ByteString tableId = header.getTables(progress.getCompleteTableCount()).getGenesis();
    progress
        .setRowCount(progress.getRowCount() + segment.rows().size())
        .setDigest(progress.getDigest() + segment.digest());
    verifyCompleteTables();
    return tableId;
  }

  boolean isComplete() {
    return layout == null
        ? progress.getCompleteTableCount() == header.getTablesCount()
        : progress.getChunkIndex() == layout.getLastChunkIndex();
  }

  List<TableManifest> listCompleteTables() {
    ChunkLayout chunks = layout;
    return IntStream.range(0, header.getTablesCount())
        .filter(
            index ->
                chunks == null
                    ? index < progress.getCompleteTableCount()
                    : chunks.getLastChunkIndex(index) <= progress.getChunkIndex())
        .mapToObj(header::getTables)
        .collect(Collectors.toList());
  }

  /** Checks the tables whose rows have all been read, and moves on to the next incomplete one. */
  private void verifyCompleteTables() {
    for (int index = progress.getCompleteTableCount(); index < header.getTablesCount(); index++) {
      TableManifest manifest = header.getTables(index);
      if (progress.getRowCount() < manifest.getRowCount()) {
        return;
      }
      checkData(
          progress.getRowCount() == manifest.getRowCount()
              && progress.getDigest() == manifest.getDigest(),
          "Rows do not match the count and digest of their table's manifest");
      progress.setCompleteTableCount(index + 1).clearRowCount().clearDigest();
    }
  }
}
