package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.AttachmentValues;
import app.dunhollow.db.tables.merge.CommitPayload;
import app.dunhollow.db.tables.merge.PayloadDecoder;
import app.dunhollow.db.tables.merge.RowUpdate;
import app.dunhollow.db.tables.row.KeyedRow;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.row.RowState;
import app.dunhollow.db.tables.schema.NamedMigrations;
import app.dunhollow.db.tables.schema.SchemaChange;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.storage.TableStore;
import app.dunhollow.db.tables.storage.VerifiedScan;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares tables with a checkpoint by their decoded values. The rows that no later commit names
 * must have equal sums of hashes. Of any other row, the tables must contain the checkpoint's state,
 * and hold no change but those of the checkpoint and the commits. Only such rows take memory.
 */
final class CheckpointComparison implements TableComparison {
  private final TableStore store;
  private final ChangeHasher hasher = new ChangeHasher();
  private final Set<ByteString> tableIds;
  private final Set<SchemaChange> storedSchema;
  private final Set<SchemaChange> knownSchema = new HashSet<>();
  private final LongStream.Builder changedRows = LongStream.builder();
  private final LongStream.Builder knownChanges = LongStream.builder();
  private final Set<Long> attachments = new TreeSet<>();
  private long[] sortedChangedRows = new long[0];
  private @Nullable SnapshotVerifier checkpoint;

  /** The sum over the unchanged rows of the checkpoint, less that over those of the tables. */
  private long difference;

  private boolean invalid;
  private boolean differs;
  private boolean hasLaterCommit;
  private boolean hasLaterSchemaChange;
  private boolean hasLaterGroupName;
  private boolean lacksEarlierChange;

  CheckpointComparison(TableStore store) {
    this.store = store;
    tableIds = VerifiedScan.listTableIds(store);
    storedSchema = new HashSet<>(store.getCatalog().getChanges());
  }

  @Override
  public void addEarlierCommit(MachineId author, ByteString payload) {
    visitCommit(
        author,
        payload,
        commit -> {
          lacksEarlierChange |= !storedSchema.containsAll(commit.schemaChanges());
          commit
              .rows()
              .forEach(
                  row ->
                      lacksEarlierChange |= !containsState(row.tableId(), row.key(), row.change()));
        });
  }

  @Override
  public Consumer<ByteString> addEarlierSnapshot(ByteString headerChunk, BigInteger commitCount) {
    SnapshotVerifier verifier = openSnapshot(headerChunk, commitCount);
    lacksEarlierChange |=
        verifier == null || !storedSchema.containsAll(verifier.getSchemaChanges());
    return chunk -> {
      boolean valid =
          visitRows(
              verifier,
              chunk,
              (tableId, row) ->
                  lacksEarlierChange |= !containsState(tableId, row.key(), row.state()));
      lacksEarlierChange |= !valid;
    };
  }

  @Override
  public void addLaterCommit(MachineId author, ByteString payload) {
    visitCommit(
        author,
        payload,
        commit -> {
          hasLaterCommit = true;
          hasLaterGroupName |= commit.groupName() != null;
          hasLaterSchemaChange |= !commit.schemaChanges().isEmpty();
          knownSchema.addAll(commit.schemaChanges());
          knownSchema.addAll(commit.dependencies());
          for (RowUpdate row : commit.rows()) {
            long rowHash = hasher.hashRow(row.tableId(), row.key());
            changedRows.add(rowHash);
            hasher.visitChanges(rowHash, row.change(), knownChanges);
          }
        });
  }

  @Override
  public Consumer<ByteString> addCheckpoint(ByteString headerChunk, BigInteger commitCount) {
    sortedChangedRows = changedRows.build().sorted().toArray();
    checkpoint = openSnapshot(headerChunk, commitCount);
    return chunk -> invalid |= !visitRows(checkpoint, chunk, this::addCheckpointRow);
  }

  @Override
  public Result finish() {
    if (invalid || checkpoint == null || !checkpoint.isComplete()) {
      return Result.DIFFERENT;
    }
    HeaderBody header = checkpoint.getHeader();
    knownSchema.addAll(checkpoint.getSchemaChanges());
    differs |=
        !storedSchema.containsAll(checkpoint.getSchemaChanges())
            || !knownSchema.containsAll(storedSchema)
            || (!hasLaterGroupName
                && !Objects.equals(
                    store.readGroupName(), header.hasGroupName() ? header.getGroupName() : null));
    compareStoredRows();
    // A named migration derives rows, and reverts deletes, whenever a source row arrives.
    NamedMigrations migrations = store.getCatalog().getReplicated().getMigrations();
    boolean derivesRows = migrations.hasRules() || migrations.hasDeletes();
    if (lacksEarlierChange && !derivesRows) {
      return Result.INCOMPLETE_TABLES;
    }
    if (!differs && difference == 0) {
      return Result.EQUAL;
    }
    return hasLaterSchemaChange || (hasLaterCommit && derivesRows)
        ? Result.UNDECIDED
        : Result.DIFFERENT;
  }

  @Override
  public Set<Long> listAttachments() {
    return attachments;
  }

  private void addCheckpointRow(ByteString tableId, KeyedRow row) {
    AttachmentValues.visitReferences(
        store.getGroupId(), row, id -> attachments.add(id.getFingerprint()));
    long rowHash = hasher.hashRow(tableId, row.key());
    if (isChanged(rowHash)) {
      hasher.visitChanges(rowHash, row.state(), knownChanges);
      differs |= !containsState(tableId, row.key(), row.state());
    } else {
      difference += hasher.sumChanges(rowHash, row.state());
    }
  }

  private void compareStoredRows() {
    long[] sortedChanges = knownChanges.build().sorted().toArray();
    VerifiedScan scan = new VerifiedScan(store);
    for (ByteString tableId : tableIds) {
      scan.scanTable(
          tableId,
          row -> {
            long rowHash = hasher.hashRow(tableId, row.key());
            if (isChanged(rowHash)) {
              // The row under the key's hash accounts for that tombstone.
              Set<Long> erased = new HashSet<>();
              hasher.visitChanges(
                  rowHash, store.getRows(tableId).readErasedState(row.key()), erased::add);
              hasher.visitChanges(
                  rowHash,
                  row.state(),
                  change ->
                      differs |=
                          Arrays.binarySearch(sortedChanges, change) < 0
                              && !erased.contains(change));
            } else {
              difference -= hasher.sumChanges(rowHash, row.state());
            }
          });
    }
    scan.finish();
  }

  private boolean isChanged(long rowHash) {
    return Arrays.binarySearch(sortedChangedRows, rowHash) >= 0;
  }

  /** Returns whether a merge of {@code state} would leave the stored row as it is. */
  private boolean containsState(ByteString tableId, ByteString key, RowState state) {
    RowState stored =
        tableIds.contains(tableId) ? store.getRows(tableId).readState(key) : RowState.EMPTY;
    return hasher.sumChanges(0, stored.merge(state)) == hasher.sumChanges(0, stored);
  }

  private @Nullable SnapshotVerifier openSnapshot(ByteString headerChunk, BigInteger commitCount) {
    try {
      return new SnapshotVerifier(store, headerChunk, commitCount, InstallProgress.newBuilder());
    } catch (MalformedDataException | InvalidSqlException e) {
      return null;
    }
  }

  /** Returns false if the snapshot is invalid. */
  private static boolean visitRows(
      @Nullable SnapshotVerifier verifier,
      ByteString chunk,
      BiConsumer<ByteString, KeyedRow> visitor) {
    if (verifier == null) {
      return false;
    }
    try {
      verifier.addChunk(
          verifier.decodeChunk(chunk),
          (tableId, segment) -> segment.rows().forEach(row -> visitor.accept(tableId, row)));
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private static void visitCommit(
      MachineId author, ByteString payload, Consumer<CommitPayload> visitor) {
    try {
      visitor.accept(PayloadDecoder.decodePayload(payload, author));
    } catch (MalformedDataException e) {
      // An invalid commit has changed nothing.
    }
  }
}
