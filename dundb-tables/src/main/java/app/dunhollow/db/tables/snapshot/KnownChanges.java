package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.CommitPayload;
import app.dunhollow.db.tables.merge.PayloadDecoder;
import app.dunhollow.db.tables.row.Base;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.Cell;
import app.dunhollow.db.tables.row.Increments;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.row.Version;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Compares tables with a snapshot and commits. A change is identified by its table, key and
 * version, and takes 8 bytes of memory. Increments share one version, so each session's total also
 * counts as a change. A reusable chunk whose digest equals that of the stored rows is not read.
 */
final class KnownChanges {
  private final MessageDigest sha256 = Hashes.createDigest();
  private final BinaryWriter buffer = new BinaryWriter();
  private final LongConsumer sink;

  private KnownChanges(LongConsumer sink) {
    this.sink = sink;
  }

  /** See {@link SnapshotEncoder#isDerivableFrom}. Throws if the tables are damaged. */
  static boolean containsAll(
      TableStore store,
      List<ByteString> chunks,
      BigInteger commitCount,
      Consumer<BiConsumer<MachineId, ByteString>> commits) {
    LongStream.Builder hashes = LongStream.builder();
    KnownChanges known = new KnownChanges(hashes);
    ByteString header = chunks.get(0);
    ChunkLayout layout = ChunkLayout.parseOrEmpty(header);
    List<ByteString> tableIds = layout.listTableIds(store);
    ChunkSurvey survey = new ChunkSurvey(store, layout, tableIds, timestamp -> {});
    BitSet equalChunks = survey.findEqualChunks();
    try {
      InstallProgress.Builder progress = InstallProgress.newBuilder();
      SnapshotVerifier verifier = new SnapshotVerifier(store, header, commitCount, progress);
      verifier.getSchemaChanges().forEach(known::addSchemaChange);
      for (int index = 1; index < chunks.size(); index++) {
        if (equalChunks.get(index)) {
          progress.setChunkIndex(index);
        } else {
          known.addChunk(verifier, chunks.get(index));
        }
      }
    } catch (MalformedDataException | InvalidSqlException e) {
      return false;
    }
    commits.accept(known::addCommit);
    long[] sortedHashes = hashes.build().sorted().toArray();

    AtomicBoolean contained = new AtomicBoolean(true);
    KnownChanges stored =
        new KnownChanges(
            hash -> contained.compareAndSet(true, Arrays.binarySearch(sortedHashes, hash) >= 0));
    store.getCatalog().getChanges().forEach(stored::addSchemaChange);
    for (int index = 0; index < survey.getSequenceCount(); index++) {
      ByteString tableId = tableIds.get(ChunkLayout.toTableIndex(index));
      survey.scanRows(
          index,
          chunkIndex -> !equalChunks.get(chunkIndex),
          (rangeIndex, row, history) -> {
            RowState state = row.state();
            // The row under the key's hash accounts for that tombstone.
            boolean erased =
                state.base().equals(store.getRows(tableId).readErasedState(row.key()).base());
            stored.addRow(
                tableId, row.key(), erased ? new RowState(Base.NONE, state.cells()) : state);
          });
    }
    return contained.get();
  }

  private void addChunk(SnapshotVerifier verifier, ByteString chunk) {
    verifier.addChunk(
        verifier.decodeChunk(chunk),
        (tableId, segment) ->
            segment.rows().forEach(row -> addRow(tableId, row.key(), row.state())));
  }

  private void addCommit(MachineId author, ByteString bytes) {
    CommitPayload payload;
    try {
      payload = PayloadDecoder.decodePayload(bytes, author);
    } catch (MalformedDataException e) {
      // An invalid commit has changed nothing.
      return;
    }
    payload.schemaChanges().forEach(this::addSchemaChange);
    payload.rows().forEach(row -> addRow(row.tableId(), row.key(), row.change()));
  }

  private void addSchemaChange(SchemaChange change) {
    change.writeTo(buffer);
    addChange(ByteString.EMPTY, ByteString.EMPTY, change.version());
  }

  private void addRow(ByteString tableId, ByteString key, RowState state) {
    if (state.base().kind() != Base.Kind.NONE) {
      addChange(tableId, key, state.base().version());
    }
    state.cells().values().stream()
        .map(Cell::version)
        .distinct()
        .forEach(version -> addChange(tableId, key, version));
    Increments.writeEachTotal(state, buffer, anchor -> addChange(tableId, key, anchor));
  }

  private void addChange(ByteString tableId, ByteString key, Version version) {
    buffer.writeBytes(tableId);
    buffer.writeBytes(key);
    buffer.writeBytes(version.author().bytes());
    buffer.writeNumber(version.timestamp());
    buffer.writeNumber(version.overflow().longValue());
    buffer.writeNumber(version.salt());
    buffer.drainTo(sha256);
    sink.accept(ByteBuffer.wrap(sha256.digest()).getLong());
  }
}
