package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.SnapshotCausality;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.ChunkDecoder.DecodedSegment;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.snapshot.format.Author;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Decodes one snapshot and checks each table against its manifest, without changing any table.
 * Invalid input causes a {@link MalformedDataException} or an {@link InvalidSqlException}.
 */
public final class SnapshotVerifier {
  private final HeaderBody header;
  private final List<SchemaChange> schemaChanges;
  private final ChunkDecoder decoder;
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
    List<MachineId> authors = new ArrayList<>();
    for (Author author : header.getAuthorsList()) {
      checkData(author.getMachineId().size() == MachineId.LENGTH, "Author id has a wrong length");
      authors.add(new MachineId(author.getMachineId()));
    }
    for (TableManifest manifest : header.getTablesList()) {
      checkData(
          manifest.getGenesis().size() == CatalogTable.ID_LENGTH, "Genesis has a wrong length");
    }
    schemaChanges = SnapshotHeader.decodeCatalog(headerChunk, header, authors);
    schemaChanges.forEach(change -> change.version().checkCommitCount(commitCount));
    schemaChanges.forEach(store::checkChange);
    SnapshotCausality.checkLosses(header.getLossIdsList(), header.getLossTimestampsList());

    decoder = new ChunkDecoder(vocabulary, authors, header.getColumnIdsList(), commitCount);
    verifyCompleteTables();
  }

  /** Returns whether {@link SnapshotMerger} would accept {@code chunks}, header first. */
  public static boolean isValid(
      TableStore store, Iterator<ByteString> chunks, BigInteger commitCount) {
    try {
      SnapshotVerifier verifier =
          new SnapshotVerifier(store, chunks.next(), commitCount, InstallProgress.newBuilder());
      chunks.forEachRemaining(chunk -> verifier.decodeChunk(chunk).forEach(verifier::addSegment));
      return verifier.isComplete();
    } catch (MalformedDataException | InvalidSqlException e) {
      return false;
    }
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

  /** Counts the next {@code segment} of the snapshot, and returns the id of its table. */
  ByteString addSegment(DecodedSegment segment) {
    checkData(!isComplete(), "Rows follow the last table");
    ByteString tableId = header.getTables(progress.getCompleteTableCount()).getGenesis();
    progress
        .setRowCount(progress.getRowCount() + segment.rows().size())
        .setDigest(progress.getDigest() + segment.digest());
    verifyCompleteTables();
    return tableId;
  }

  boolean isComplete() {
    return progress.getCompleteTableCount() == header.getTablesCount();
  }

  List<TableManifest> listCompleteTables() {
    return header.getTablesList().subList(0, progress.getCompleteTableCount());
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
