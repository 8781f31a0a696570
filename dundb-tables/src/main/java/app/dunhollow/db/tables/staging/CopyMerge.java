package app.dunhollow.db.tables.staging;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.state.SnapshotInstaller;
import app.dunhollow.db.core.state.StagedMerge;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.merge.CopyUpdater;
import app.dunhollow.db.tables.snapshot.SnapshotComparison;
import app.dunhollow.db.tables.snapshot.SnapshotMerger;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.WriteTracker;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a snapshot into a copy of the group's file, in rounds. The first merges all differing
 * rows. Each later one repeats the file's writes since the previous one, and merges the snapshot's
 * state of the written rows again. So the result, with its conflicts, is that of a merge in one
 * transaction at the time of the last round, and only that round delays other writes.
 */
final class CopyMerge implements StagedMerge {
  private static final Logger LOG = LoggerFactory.getLogger(CopyMerge.class);

  /** Each can need the decoding of a chunk, about 2 ms. */
  private static final int MAX_LAST_ROUND_ROWS = 16;

  private static final int MAX_LAST_ROUND_RECORDS = 256;

  /** Ends the merge even if the writes outrun the rounds. */
  private static final int MAX_ROUND_COUNT = 10;

  private static final int ROWS_PER_STEP = 256;

  /** A record can have the size of a chunk. */
  private static final int RECORDS_PER_STEP = 32;

  private record Step(Runnable action, boolean isInBackground) {}

  private record Copy(TableFile file, CopyUpdater updater, SnapshotMerger snapshotMerger) {}

  private final MergeStaging staging;
  private final TableFile live;
  private final Scheduler scheduler;
  private final SnapshotComparison comparison;
  private final List<ByteString> chunks;
  private final Consumer<SnapshotInstaller> addConcurrentCommits;
  private final WriteTracker tracker;
  private final @Nullable Object schemaVersion;
  private final Deque<Step> steps = new ArrayDeque<>();

  /** Whether every write before the start of the tracking is committed, and so gets copied. */
  private boolean canCopy;

  private int roundCount;
  private Status status = Status.RUNNING;

  /** A background step holds this object's monitor. */
  private @Nullable SqlConnection copyConnection;

  private @Nullable Copy copy;
  private @Nullable Throwable backgroundFailure;

  CopyMerge(
      MergeStaging staging,
      TableFile live,
      Scheduler scheduler,
      SnapshotComparison comparison,
      List<ByteString> chunks,
      Consumer<SnapshotInstaller> addConcurrentCommits) {
    this.staging = staging;
    this.live = live;
    this.scheduler = scheduler;
    this.comparison = comparison;
    this.chunks = chunks;
    this.addConcurrentCommits = addConcurrentCommits;
    schemaVersion = readSchemaVersion();
    tracker = live.getConnection().getWriteTracker();
    tracker.start();
    // The header can rebuild a table.
    steps.add(new Step(this::createCopy, true));
  }

  /** Deletes the copy at once if it cannot follow that commit, which may have erased data. */
  void handleCommit() {
    canCopy = true;
    if (tracker.getWrites() == null) {
      discard();
    }
  }

  @Override
  public Status getStatus() {
    return status;
  }

  @Override
  public void runStep(Runnable onEnd) {
    Step step = status == Status.RUNNING && canCopy ? steps.peek() : null;
    if (step != null && step.isInBackground()) {
      steps.remove();
      scheduler.executeInBackground(
          () -> {
            runInBackground(step.action());
            onEnd.run();
          });
      return;
    }
    if (status == Status.RUNNING && canCopy) {
      runOrDiscard(step == null ? this::planRound : steps.remove().action());
    }
    onEnd.run();
  }

  @Override
  public boolean tryFinish() {
    if (status != Status.READY) {
      return false;
    }
    runOrDiscard(this::runLastRound);
    if (status == Status.DISCARDED) {
      return false;
    }
    status = Status.DISCARDED;
    tracker.stop();
    staging.switchWriter(getCopy().file());
    return true;
  }

  /** Waits for a running background step. */
  @Override
  public synchronized void discard() {
    if (status == Status.DISCARDED) {
      return;
    }
    status = Status.DISCARDED;
    tracker.stop();
    try {
      if (copyConnection != null) {
        copyConnection.close();
      }
      staging.deleteCopy();
    } catch (StorageException e) {
      LOG.warn("Cannot delete the copy of a staged merge; the next start does", e);
    }
  }

  private synchronized void runInBackground(Runnable action) {
    try {
      if (status == Status.RUNNING) {
        action.run();
      }
    } catch (RuntimeException | Error e) {
      backgroundFailure = e;
    }
  }

  private void runOrDiscard(Runnable action) {
    Throwable failure = backgroundFailure;
    try {
      if (failure == null && canFollowFile()) {
        action.run();
        return;
      }
    } catch (StorageException e) {
      failure = e;
    }
    LOG.info(
        "Discarding a staged merge: groupId={}, cause={}",
        live.store().getGroupId(),
        failure == null ? "the schema or too many rows have changed" : failure.toString());
    discard();
  }

  private boolean canFollowFile() {
    WriteTracker.Writes writes = tracker.getWrites();
    return writes != null
        && Objects.equals(readSchemaVersion(), schemaVersion)
        && getCopy().updater().canRepeat(writes);
  }

  private @Nullable Object readSchemaVersion() {
    return live.getConnection().queryValue("PRAGMA schema_version");
  }

  private void createCopy() {
    TableFile file = staging.createCopy();
    copyConnection = file.getConnection();
    CopyUpdater updater = new CopyUpdater(live.store(), file.store(), file.merger());
    file.merger().prepareForLargeMerge();
    copy = new Copy(file, updater, comparison.beginMerge(file.store(), file.merger()));
  }

  private void planRound() {
    WriteTracker.Writes writes = requireNonNull(tracker.getWrites());
    if (roundCount == MAX_ROUND_COUNT
        || (roundCount > 0
            && writes.rows().size() <= MAX_LAST_ROUND_ROWS
            && writes.recordKeys().size() + writes.properties().size() <= MAX_LAST_ROUND_RECORDS)) {
      status = Status.READY;
      return;
    }
    listRoundActions().forEach(action -> steps.add(new Step(action, false)));
    steps.add(new Step(this::flushCopy, true));
  }

  private List<Runnable> listRoundActions() {
    WriteTracker.Writes writes = requireNonNull(tracker.getWrites());
    tracker.start();
    CopyUpdater updater = getCopy().updater();
    SnapshotMerger snapshotMerger = getCopy().snapshotMerger();
    addConcurrentCommits.accept(snapshotMerger);
    List<Runnable> actions = new ArrayList<>();
    actions.add(() -> updater.copyConflicts(writes.dismissedConflictIds()));
    addBatches(
        actions,
        new ArrayList<>(writes.properties()),
        RECORDS_PER_STEP,
        ranges -> ranges.forEach(updater::copyProperties));
    addBatches(actions, new ArrayList<>(writes.recordKeys()), RECORDS_PER_STEP, this::copyRecords);
    Map<ByteString, List<ByteString>> keysByTable = new LinkedHashMap<>();
    for (WriteTracker.RowId row : writes.rows()) {
      keysByTable.computeIfAbsent(row.tableId(), unused -> new ArrayList<>()).add(row.key());
    }
    keysByTable.forEach(
        (tableId, keys) ->
            addBatches(actions, keys, ROWS_PER_STEP, batch -> updater.resetRows(tableId, batch)));
    actions.addAll(
        comparison.listChunkMerges(
            snapshotMerger, chunks, roundCount++ == 0 ? null : writes.rows()));
    return actions;
  }

  private static <T> void addBatches(
      List<Runnable> actions, List<T> elements, int batchSize, Consumer<List<T>> consumer) {
    for (int start = 0; start < elements.size(); start += batchSize) {
      List<T> batch = elements.subList(start, Math.min(elements.size(), start + batchSize));
      actions.add(() -> consumer.accept(batch));
    }
  }

  private void copyRecords(List<ByteString> keys) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    for (ByteString key : keys) {
      ByteString value = live.records().readValue(key);
      changes.put(key, value == null ? ByteString.EMPTY : value);
    }
    getCopy().file().records().writeChanges(changes);
  }

  /** Writes the round's pages to the disk, so that the last round has only its own to write. */
  private void flushCopy() {
    SqlConnection connection = getCopy().file().getConnection();
    connection.commit();
    connection.tryTruncateWal();
  }

  /** The replacement of the file syncs the copy once, so this round need not. */
  private void runLastRound() {
    getCopy().file().getConnection().disableSyncs();
    listRoundActions().forEach(Runnable::run);
    if (!getCopy().snapshotMerger().finish()) {
      throw StorageException.forFailure("The merge of a verified snapshot failed", null);
    }
    TableFile file = getCopy().file();
    file.records()
        .writeChanges(
            file.store()
                .getChecksums()
                .addRecord(new TreeMap<>(Bytes.ORDER), file.store().readGroupName()));
    file.records().eraseReplacedRecords();
    file.getConnection().commit();
    file.getConnection().close();
  }

  private Copy getCopy() {
    return requireNonNull(copy);
  }
}
