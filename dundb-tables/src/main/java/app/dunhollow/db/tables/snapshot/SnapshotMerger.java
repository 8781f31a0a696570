package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;
import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.SnapshotCausality;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.column.ColumnReader;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.snapshot.format.Author;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Merges a snapshot into the tables one chunk at a time, and checks each table against its
 * manifest.
 *
 * <p>The progress is stored in the same transaction as the rows. So also after a restart, {@link
 * #finish} succeeds only if every row of every table was merged. An invalid chunk is reported, and
 * the chunks after it are ignored.
 */
public final class SnapshotMerger implements SnapshotInstaller {
  private final TableStore store;
  private final Merger merger;
  private final Runnable markUncommitted;
  private final String progressProperty;
  private final RowHasher hasher = new RowHasher();
  private final List<MachineId> authors = new ArrayList<>();
  private final SnapshotCausality causality;
  private final BigInteger commitCount;
  private final InstallProgress.Builder progress = InstallProgress.newBuilder();
  private HeaderBody header = HeaderBody.getDefaultInstance();
  private Vocabulary vocabulary = Vocabulary.parse(new byte[0]);
  private boolean invalid;

  /** Merges the catalog of {@code headerChunk}, and loads the progress of an earlier installer. */
  public SnapshotMerger(
      TableStore store,
      Merger merger,
      ByteString headerChunk,
      BigInteger commitCount,
      Runnable markUncommitted) {
    markUncommitted.run();
    this.markUncommitted = markUncommitted;
    this.store = store;
    this.merger = merger;
    this.commitCount = commitCount;
    causality = merger.createSnapshotCausality();
    progressProperty =
        "snapshot:" + Bytes.encodeText(Hashes.computeHash("dundb/snapshot-header/1", headerChunk));
    try {
      mergeHeader(headerChunk);
      if (store.readProperty(progressProperty) instanceof ByteString storedProgress) {
        progress.mergeFrom(storedProgress);
      }
      verifyCompleteTables();
    } catch (MalformedDataException | InvalidSqlException | InvalidProtocolBufferException e) {
      reportInvalid(0, e);
    }
  }

  @Override
  public void addConcurrentCommit(MachineId author, ByteString payload) {
    causality.addConcurrentCommit(author, payload);
  }

  @Override
  public void installChunk(int chunkIndex, ByteString chunk) {
    if (invalid || chunkIndex <= progress.getChunkIndex()) {
      return;
    }
    markUncommitted.run();
    try {
      checkData(chunkIndex == progress.getChunkIndex() + 1, "The previous chunk is missing");
      mergeChunk(new ColumnReader(vocabulary, chunk, ChunkLimits.MAX_VALUE_BYTES));
      store.writeProperty(
          progressProperty, progress.setChunkIndex(chunkIndex).build().toByteString());
    } catch (MalformedDataException e) {
      reportInvalid(chunkIndex, e);
    }
    store.updateDroppedTables();
  }

  @Override
  public boolean finish() {
    markUncommitted.run();
    store.deleteProperty(progressProperty);
    return !invalid && hasEnded();
  }

  /** Returns whether no further chunk can change a table. */
  public boolean hasEnded() {
    return invalid || progress.getCompleteTableCount() == header.getTablesCount();
  }

  /** Returns the names of the visible tables whose rows have all been merged. */
  public Set<String> listCompleteTableNames() {
    Set<String> names = new HashSet<>();
    for (TableManifest manifest :
        header.getTablesList().subList(0, progress.getCompleteTableCount())) {
      CatalogTable table = store.getCatalog().findTableById(manifest.getGenesis());
      if (table != null && !table.isHidden()) {
        names.add(table.getName());
      }
    }
    return names;
  }

  private void mergeHeader(ByteString headerChunk) {
    header = SnapshotHeader.decodeHeader(headerChunk);
    vocabulary = Vocabulary.parse(header.getVocabulary().toByteArray());
    for (Author author : header.getAuthorsList()) {
      checkData(author.getMachineId().size() == MachineId.LENGTH, "Author id has a wrong length");
      authors.add(new MachineId(author.getMachineId()));
    }
    for (TableManifest manifest : header.getTablesList()) {
      checkData(
          manifest.getGenesis().size() == CatalogTable.ID_LENGTH, "Genesis has a wrong length");
    }
    List<SchemaChange> changes = SnapshotHeader.decodeCatalog(header.getCatalog(), authors);
    changes.forEach(change -> change.version().checkCommitCount(commitCount));
    changes.forEach(store::checkChange);
    causality.addLosses(header.getLossIdsList(), header.getLossTimestampsList());
    store.mergeSchema(changes);
    if (header.hasGroupName()) {
      merger.mergeGroupName(header.getGroupName());
    }
  }

  private void mergeChunk(ColumnReader reader) {
    VersionDictionary dictionary = VersionDictionary.readFrom(reader, authors, commitCount);
    int remainingFieldCount = ChunkLimits.MAX_FIELD_COUNT;
    int segmentCount = reader.readCount(ChunkLimits.MAX_FIELD_COUNT);
    for (int index = 0; index < segmentCount; index++) {
      checkData(
          progress.getCompleteTableCount() < header.getTablesCount(), "Rows follow the last table");
      SegmentReader segment = new SegmentReader(reader, header.getColumnIdsList());
      remainingFieldCount -= checkRange("Field count", segment.countFields(), remainingFieldCount);
      List<KeyedRow> rows = segment.readRows(dictionary);
      long digest = progress.getDigest();
      for (KeyedRow row : rows) {
        digest += hasher.computeHash(row, segment.getColumnIds());
      }
      ByteString tableId = header.getTables(progress.getCompleteTableCount()).getGenesis();
      progress.setRowCount(progress.getRowCount() + rows.size()).setDigest(digest);
      verifyCompleteTables();
      merger.mergeSortedRows(tableId, rows, causality);
    }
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

  private void reportInvalid(int chunkIndex, Exception cause) {
    invalid = true;
    merger.reportInvalidSnapshot(
        "Snapshot chunk " + chunkIndex + " is invalid: " + cause.getMessage());
  }
}
