package app.dunhollow.db.tables.snapshot;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.merge.Merger;
import app.dunhollow.db.tables.merge.SnapshotCausality;
import app.dunhollow.db.tables.row.MalformedDataException;
import app.dunhollow.db.tables.schema.CatalogTable;
import app.dunhollow.db.tables.snapshot.ChunkDecoder.DecodedSegment;
import app.dunhollow.db.tables.snapshot.SnapshotComparison.ComparedChunk;
import app.dunhollow.db.tables.snapshot.format.HeaderBody;
import app.dunhollow.db.tables.snapshot.format.InstallProgress;
import app.dunhollow.db.tables.snapshot.format.TableManifest;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Merges a snapshot into the tables one chunk at a time, and checks the rows against the digests of
 * its header.
 *
 * <p>The progress is stored in the same transaction as the rows. So also after a restart, {@link
 * #finish} succeeds only if every row of every table was merged. An invalid chunk is reported, and
 * the chunks after it are ignored.
 */
public final class SnapshotMerger implements SnapshotInstaller {
  private static final String SELECT_ANY_STATE =
      "SELECT 1 FROM _dundb_visible UNION ALL SELECT 1 FROM _dundb_hidden";

  private final TableStore store;
  private final Merger merger;
  private final Runnable markUncommitted;
  private final String progressProperty;
  private final SnapshotCausality causality;

  private final InstallProgress.Builder progress = InstallProgress.newBuilder();

  /** Null if the header is invalid. */
  private @Nullable SnapshotVerifier verifier;

  private @Nullable SnapshotComparison comparison;

  /** Null unless this installer has written every stored row. */
  private @Nullable InstalledKeys installedKeys;

  /** The store's count of row writes after this installer's latest. */
  private long rowWriteCount;

  private Runnable recordMarkedConflicts = () -> {};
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
    causality = merger.createSnapshotCausality();
    progressProperty =
        "snapshot:" + Bytes.encodeText(Hashes.computeHash("dundb/snapshot-header/1", headerChunk));
    try {
      if (store.readProperty(progressProperty) instanceof ByteString storedProgress) {
        progress.mergeFrom(storedProgress);
      }
      verifier = new SnapshotVerifier(store, headerChunk, commitCount, progress);
      mergeHeader(verifier);
    } catch (MalformedDataException | InvalidSqlException | InvalidProtocolBufferException e) {
      reportInvalid(0, e);
    }
  }

  @Override
  public void addConcurrentCommit(MachineId author, ByteString payload) {
    causality.addConcurrentCommit(author, payload);
  }

  @Override
  public void setOwnCommits(Iterator<Map.Entry<MachineId, ByteString>> commits) {
    causality.setOwnCommits(commits);
  }

  @Override
  public void useComparison(SnapshotCheck check) {
    comparison = check instanceof SnapshotComparison own && own.isUsable() ? own : null;
  }

  @Override
  public @Nullable Runnable findComparedChunk(int chunkIndex) {
    ComparedChunk chunk = comparison == null ? null : comparison.findChunk(chunkIndex);
    return chunk == null ? null : () -> mergeComparedChunk(chunkIndex, chunk);
  }

  @Override
  public void installChunk(int chunkIndex, ByteString chunk) {
    decodeChunk(chunkIndex, chunk).run();
  }

  @Override
  public Runnable decodeChunk(int chunkIndex, ByteString chunk) {
    try {
      List<DecodedSegment> segments = verifier == null ? List.of() : verifier.decodeChunk(chunk);
      return () -> mergeChunk(chunkIndex, segments);
    } catch (MalformedDataException e) {
      return () -> reportInvalid(chunkIndex, e);
    }
  }

  private void mergeChunk(int chunkIndex, List<DecodedSegment> segments) {
    if (invalid || chunkIndex <= progress.getChunkIndex()) {
      return;
    }
    markUncommitted.run();
    try {
      checkData(chunkIndex == progress.getChunkIndex() + 1, "The previous chunk is missing");
      if (chunkIndex > 1) {
        // A single chunk can have too few rows to show that the merge is large.
        merger.prepareForLargeMerge();
      }
      requireNonNull(verifier).addChunk(segments, this::mergeSegment);
      store.writeProperty(progressProperty, progress.build().toByteString());
    } catch (MalformedDataException e) {
      reportInvalid(chunkIndex, e);
    }
    store.updateDroppedTables();
  }

  /** Stores no progress, because such a merge ends in the transaction in which it began. */
  private void mergeComparedChunk(int chunkIndex, ComparedChunk chunk) {
    if (invalid || chunkIndex != progress.getChunkIndex() + 1) {
      return;
    }
    mergeVerifiedRows(chunkIndex, chunk.differences());
    setProgress(chunk.progress());
  }

  /** Merges rows of the chunk at {@code chunkIndex}, in any order and any number of times. */
  void mergeVerifiedRows(int chunkIndex, List<DecodedSegment> segments) {
    markUncommitted.run();
    try {
      segments.forEach(segment -> mergeSegment(segment.tableId(), segment));
    } catch (MalformedDataException e) {
      reportInvalid(chunkIndex, e);
    }
    store.updateDroppedTables();
  }

  /** Takes the progress of a comparison, which has verified the chunks up to there. */
  void setProgress(InstallProgress verified) {
    boolean initial = progress.getInitial();
    progress.clear().mergeFrom(verified).setInitial(initial);
  }

  @Override
  public boolean finish() {
    markUncommitted.run();
    store.deleteProperty(progressProperty);
    if (invalid || !hasEnded()) {
      return false;
    }
    merger.finishSnapshotRows(causality, progress.getInitial());
    recordMarkedConflicts.run();
    return true;
  }

  /** Returns whether no further chunk can change a table. */
  public boolean hasEnded() {
    return invalid || requireNonNull(verifier).isComplete();
  }

  /** Returns the names of the visible tables whose rows have all been merged. */
  public Set<String> listCompleteTableNames() {
    if (verifier == null) {
      return Set.of();
    }
    Set<String> names = new HashSet<>();
    for (TableManifest manifest : verifier.listCompleteTables()) {
      CatalogTable table = store.getCatalog().findTableById(manifest.getGenesis());
      if (table != null && !table.isHidden()) {
        names.add(table.getName());
      }
    }
    return names;
  }

  private void mergeHeader(SnapshotVerifier verified) {
    HeaderBody header = verified.getHeader();
    causality.addLosses(header.getLossIdsList(), header.getLossTimestampsList());
    boolean wasEmpty = store.getCatalog().getChanges().isEmpty();
    if (wasEmpty || progress.getInitial()) {
      progress.setInitial(true);
      causality.markInitial();
    }
    recordMarkedConflicts = merger.mergeSchema(verified.getSchemaChanges());
    if (wasEmpty) {
      // Otherwise each dropped table would appear with its rows, and be hidden again at the commit.
      merger.applyDrops();
    }
    if (header.hasGroupName()) {
      merger.mergeGroupName(header.getGroupName());
    }
    if (store.getConnection().queryValue(SELECT_ANY_STATE) == null) {
      installedKeys = new InstalledKeys(header.getChunkDigestsCount());
      rowWriteCount = store.getChecksums().getRowWriteCount();
    }
  }

  private void mergeSegment(ByteString tableId, DecodedSegment segment) {
    causality.setHistories(segment.histories());
    if (rowWriteCount != store.getChecksums().getRowWriteCount() || segment.checksums().isEmpty()) {
      installedKeys = null;
    }
    if (requireNonNull(verifier).hasKeyOrder()) {
      merger.mergeSortedRows(tableId, segment.rows(), causality);
    } else if (installedKeys != null && installedKeys.addKeys(tableId, segment.rows())) {
      merger.insertRows(tableId, segment.rows(), segment.checksums()::get, causality);
    } else {
      merger.mergeSnapshotRows(tableId, segment.rows(), causality);
    }
    rowWriteCount = store.getChecksums().getRowWriteCount();
  }

  private void reportInvalid(int chunkIndex, Exception cause) {
    if (invalid) {
      return;
    }
    invalid = true;
    merger.reportInvalidSnapshot(
        "Snapshot chunk " + chunkIndex + " is invalid: " + cause.getMessage());
  }
}
