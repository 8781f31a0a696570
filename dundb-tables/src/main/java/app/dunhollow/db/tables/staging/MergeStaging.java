package app.dunhollow.db.tables.staging;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.StagedMerge;
import app.dunhollow.db.tables.capture.ChangeRecorder;
import app.dunhollow.db.tables.query.ReaderPool;
import app.dunhollow.db.tables.snapshot.SnapshotComparison;
import app.dunhollow.db.tables.storage.Checkpointer;
import app.dunhollow.db.tables.storage.FileReplacement;
import app.dunhollow.db.tables.storage.KeyValueTable;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.io.File;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the copy of a group's file into which a large snapshot is merged. At the end of the merge
 * the group's writer continues on the copy, and its next commit makes that the group's file. Until
 * then, readers, a rollback and a restart see the former one. See journal/snapshot-atomicity.md.
 */
public final class MergeStaging implements SnapshotComparison.Staging {
  /** About 4,000 adjacent or 250 scattered rows, whose direct merge takes about 100 ms. */
  private static final long DEFAULT_MIN_STAGED_BYTES = 2 * 1024 * 1024;

  private final Path file;
  private final Environment environment;
  private final TableFile live;
  private final ReaderPool readers;
  private final Checkpointer checkpointer;
  private final Runnable markUncommitted;
  private long minStagedBytes = DEFAULT_MIN_STAGED_BYTES;
  private @Nullable CopyMerge merge;

  /**
   * Not null while the writer is on the copy. It keeps the close of the former writer from running
   * a checkpoint, and the replacement from freeing the former file on the group's executor.
   */
  private @Nullable SqlConnection formerFileReader;

  public MergeStaging(
      Path file,
      Environment environment,
      TableFile live,
      ReaderPool readers,
      Checkpointer checkpointer,
      Runnable markUncommitted) {
    this.file = file;
    this.environment = environment;
    this.live = live;
    this.readers = readers;
    this.checkpointer = checkpointer;
    this.markUncommitted = markUncommitted;
  }

  /** Lets a test or a simulation stage the merges of small snapshots. */
  public void setMinStagedBytes(long byteCount) {
    minStagedBytes = byteCount;
  }

  public boolean isMerging() {
    return merge != null;
  }

  /** Discards an earlier merge. */
  @Override
  public @Nullable StagedMerge startMerge(
      SnapshotComparison comparison,
      List<ByteString> chunks,
      Consumer<SnapshotInstaller> addConcurrentCommits) {
    long differingBytes = comparison.estimateDifferingBytes();
    if (differingBytes < minStagedBytes
        || !FileReplacement.isSupported(file)
        || !hasDiskSpace(differingBytes)) {
      return null;
    }
    discardMerge();
    merge =
        new CopyMerge(
            this, live, environment.scheduler(), comparison, chunks, addConcurrentCommits);
    // The copy starts after the next commit, so that it holds every write that is not tracked.
    markUncommitted.run();
    return merge;
  }

  /** Call directly after the writer has committed the records of {@code changedKeys}. */
  public void handleCommit(Collection<ByteString> changedKeys) {
    if (formerFileReader != null) {
      SqlConnection reader = reopenFile(() -> FileReplacement.replaceByCopy(file));
      environment.scheduler().executeInBackground(reader::close);
      live.store().reload();
    } else if (merge != null) {
      live.getConnection().getWriteTracker().addRecords(changedKeys);
      merge.handleCommit();
    }
  }

  /** Call before the writer's rollback. */
  public void handleRollback() {
    discardMerge();
    if (formerFileReader != null) {
      reopenFile(() -> FileReplacement.recoverFile(file)).close();
    }
  }

  /** Call after the writer is closed. */
  public void close() {
    discardMerge();
    if (formerFileReader != null) {
      formerFileReader.close();
      formerFileReader = null;
      FileReplacement.recoverFile(file);
    }
  }

  /** Copies the committed state. Runs on a background thread. */
  TableFile createCopy() {
    FileReplacement.createCopy(file);
    // Without the pin, each commit would restart the copy.
    try (SqlConnection reader = new SqlConnection(file, true, environment);
        RowCursor unusedPin = reader.pinReadTransaction()) {
      reader.saveCopy(FileReplacement.getCopy(file));
    }
    SqlConnection connection = new SqlConnection(FileReplacement.getCopy(file), false, environment);
    try {
      // The definitions of the tables call these functions.
      ChangeRecorder unused = new ChangeRecorder(connection);
      readers.addFunctions(connection);
      TableStore store = new TableStore(live.store().getGroupId(), connection);
      KeyValueTable records = new KeyValueTable(connection);
      store.getChecksums().loadAndVerify(records, store);
      return new TableFile(store, records, live.merger().createForCopy(store));
    } catch (RuntimeException | Error e) {
      connection.close();
      throw e;
    }
  }

  void deleteCopy() {
    merge = null;
    FileReplacement.deleteCopy(file);
  }

  /**
   * Moves the writer to the closed {@code copy}, which holds all of its committed and uncommitted
   * changes. After an exception, only a rollback may follow.
   */
  void switchWriter(TableFile copy) {
    merge = null;
    markUncommitted.run();
    try {
      checkpointer.cancelCheckpoint();
      formerFileReader = new SqlConnection(file, true, environment);
      live.getConnection().reopen(FileReplacement.getCopy(file), () -> {});
      live.getConnection().disableSyncs();
      live.store().continueOnCopy(copy.store());
      live.records().reloadRecords();
      live.store().getChecksums().loadAndVerify(live.records(), live.store());
      live.merger().addChanges(copy.merger());
    } catch (RuntimeException | Error e) {
      live.getConnection().markAborted();
      throw e;
    }
  }

  /** Returns {@link #formerFileReader}, which the caller must close. */
  private SqlConnection reopenFile(Runnable changeFiles) {
    try {
      live.getConnection().reopen(file, changeFiles);
    } finally {
      readers.retireConnections();
    }
    SqlConnection reader = requireNonNull(formerFileReader);
    formerFileReader = null;
    return reader;
  }

  private void discardMerge() {
    if (merge != null) {
      merge.discard();
    }
  }

  /** The copy's WAL can hold every page once more. */
  private boolean hasDiskSpace(long differingBytes) {
    File database = file.toFile();
    return database.getUsableSpace() > 2 * (database.length() + differingBytes);
  }
}
