package app.dunhollow.db.tables.snapshot;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotBase;
import app.dunhollow.db.core.state.SnapshotDraft;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.tables.merge.EqualWrites;
import app.dunhollow.db.tables.merge.LostWrites;
import app.dunhollow.db.tables.merge.RowHistory;
import app.dunhollow.db.tables.query.ReaderPool;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.snapshot.column.Vocabulary;
import app.dunhollow.db.tables.snapshot.column.VocabularyBuilder;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.VerifiedScan;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Encodes the pinned state of a group's tables, as docs/format-snapshot.md specifies. It throws
 * instead of returning a header or a digest of damaged tables.
 */
public final class SnapshotEncoder implements SnapshotSource {
  /**
   * About 1,000 typical rows, or 45 KB when encoded. A larger chunk is hardly smaller per row, and
   * installing the last chunk is the only work that the download cannot overlap.
   */
  public static final int DEFAULT_CHUNK_VALUE_BYTES = 192 * 1024;

  /**
   * A reusable chunk is smaller, because an edit replaces it as a whole: about 300 typical rows, or
   * 11 KB. See journal/snapshot-partitions.md.
   */
  private static final int REUSABLE_CHUNK_DIVISOR = 5;

  private final GroupId groupId;
  private final ReaderPool.PinnedReader reader;
  private final int chunkValueBytes;
  private final Map<ByteString, TableManifest> manifests = new HashMap<>();

  /**
   * Takes ownership of {@code reader}. A chunk ends once its values reach {@code chunkValueBytes}.
   */
  public SnapshotEncoder(GroupId groupId, ReaderPool.PinnedReader reader, int chunkValueBytes) {
    this.groupId = groupId;
    this.reader = reader;
    this.chunkValueBytes = chunkValueBytes;
  }

  @Override
  public ByteString writeChunks(Consumer<ByteString> sink) {
    TableStore store = new TableStore(groupId, reader.connection());
    VerifiedScan scan = new VerifiedScan(store);
    Set<ByteString> tableIds = VerifiedScan.listTableIds(store);
    VocabularyBuilder vocabularyBuilder = new VocabularyBuilder();
    for (ByteString tableId : tableIds) {
      store
          .getRows(tableId)
          .scanStates(
              (key, state) ->
                  ChunkWriter.forEachValue(
                      KeyedRow.fromEncodedKey(key, state), vocabularyBuilder::addValue));
    }
    Vocabulary vocabulary = vocabularyBuilder.build();
    HeaderBody.Builder header =
        HeaderBody.newBuilder().setVocabulary(Bytes.wrap(vocabulary.toByteArray()));
    HeaderIndexes indexes = new HeaderIndexes(header);
    KeyRangePacker chunks = new KeyRangePacker(vocabulary, indexes, chunkValueBytes, sink);
    LostWrites lostWrites = new LostWrites(reader.connection());
    EqualWrites equalWrites = new EqualWrites(reader.connection());
    for (ByteString tableId : tableIds) {
      boolean hasLosses = lostWrites.hasRowLosses(tableId);
      header.addTables(
          readTable(
              scan,
              tableId,
              (row, columnIds) ->
                  chunks.addRow(
                      row,
                      columnIds,
                      new RowHistory(
                          equalWrites.readVersions(tableId, row.key()),
                          hasLosses ? lostWrites.readRowLosses(tableId, row.key()) : Map.of()))));
      chunks.closeSegment();
    }
    scan.finish();
    chunks.flushChunk();
    return SnapshotHeader.encodeHeader(store, header, indexes, /* reusable= */ false);
  }

  @Override
  public ByteString writeReusableChunks(SnapshotDraft draft) {
    return createIncrementalEncoder(draft.getBase()).writeChunks(draft);
  }

  @Override
  public void reproduceChunks(SnapshotBase base) {
    createIncrementalEncoder(base).reproduceChunks();
  }

  private IncrementalEncoder createIncrementalEncoder(SnapshotBase base) {
    return new IncrementalEncoder(
        new TableStore(groupId, reader.connection()),
        base,
        chunkValueBytes / REUSABLE_CHUNK_DIVISOR + 1);
  }

  @Override
  public Map<String, Long> computeTableDigests() {
    TableStore store = new TableStore(groupId, reader.connection());
    if (manifests.isEmpty()) {
      VerifiedScan scan = new VerifiedScan(store);
      VerifiedScan.listTableIds(store)
          .forEach(tableId -> readTable(scan, tableId, (row, columnIds) -> {}));
      scan.finish();
    }
    Map<String, Long> digests = new TreeMap<>();
    for (CatalogTable table : store.getCatalog().getReplicated().getVisibleTables()) {
      digests.put(table.getName(), requireNonNull(manifests.get(table.getId())).getDigest());
    }
    return digests;
  }

  @Override
  public boolean isDerivableFrom(
      List<ByteString> chunks,
      BigInteger commitCount,
      Consumer<BiConsumer<MachineId, ByteString>> commits) {
    TableStore store = new TableStore(groupId, reader.connection());
    return KnownChanges.containsAll(store, chunks, commitCount, commits);
  }

  @Override
  public TableComparison beginComparison() {
    return new CheckpointComparison(new TableStore(groupId, reader.connection()));
  }

  @Override
  public void close() {
    reader.close();
  }

  /** Passes each row with its column ids to {@code visitor}, and returns the table's manifest. */
  private TableManifest readTable(
      VerifiedScan scan, ByteString tableId, BiConsumer<KeyedRow, Set<String>> visitor) {
    TableManifest.Builder manifest = TableManifest.newBuilder().setGenesis(tableId);
    RowHasher hasher = new RowHasher();
    scan.scanTable(
        tableId,
        wholeRow -> {
          for (KeyedRow row : RowSplitter.splitRow(wholeRow)) {
            Set<String> columnIds = row.state().listColumns();
            visitor.accept(row, columnIds);
            manifest
                .setRowCount(manifest.getRowCount() + 1)
                .setDigest(manifest.getDigest() + hasher.computeHash(row, columnIds));
          }
        });
    manifests.put(tableId, manifest.build());
    return manifest.build();
  }
}
