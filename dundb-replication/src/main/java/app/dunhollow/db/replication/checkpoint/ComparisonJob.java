package app.dunhollow.db.replication.checkpoint;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.fetch.RecordRepair;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.snapshot.SnapshotStore;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.Frontiers;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link TableComparison}. The group's executor reads and decrypts a batch of its inputs, and a
 * background thread processes that batch, so local writes continue meanwhile.
 */
final class ComparisonJob {
  private static final Logger LOG = LoggerFactory.getLogger(ComparisonJob.class);
  private static final int BATCH_BYTES = 256 * 1024;

  /** Adds further steps to {@link #batch}, and returns whether it has more. */
  private interface Input {
    boolean readNext();
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final RecordRepair repair;
  private final SnapshotSource source;
  private final Consumer<TableComparison.@Nullable Result> listener;
  private final Deque<Input> inputs = new ArrayDeque<>();
  private final List<Cancellable> retentions = new ArrayList<>();
  private final List<Consumer<TableComparison>> batch = new ArrayList<>();
  private final long logEnd;
  private final int comparisonEpoch;
  private long batchBytes;
  private @Nullable TableComparison comparison;

  /** Whether the tables can hold changes that no input names. */
  private boolean hasUnnamedChanges;

  // Guarded by this.
  private boolean inBackground;
  private boolean closed;

  /**
   * @param source the tables, which hold exactly the present log
   * @param listener gets the result on the group's executor, or null after a failure
   */
  ComparisonJob(
      ReplicaState state,
      EventLoop loop,
      RecordRepair repair,
      SnapshotSource source,
      Consumer<TableComparison.@Nullable Result> listener) {
    this.state = state;
    this.loop = loop;
    this.repair = repair;
    this.source = source;
    this.listener = listener;
    logEnd = state.getLog().getEnd();
    comparisonEpoch = state.getCheckpoints().getComparisonEpoch();
  }

  /** Also checks that the tables contain {@code previous}, and the items that it does not cover. */
  void addEarlierItems(@Nullable StoredSnapshot previous, Coverage previousCoverage) {
    for (StoredSnapshot snapshot : state.getSnapshots().getAll()) {
      if (snapshot == previous || (snapshot.getState().getInLog() && !snapshot.isCheckpoint())) {
        addSnapshot(snapshot, /* earlier= */ true);
      }
    }
    addCommits(previousCoverage, /* earlier= */ true);
  }

  /** Starts the comparison with {@code checkpoint}, whose key this device has. */
  void start(StoredSnapshot checkpoint) {
    addCommits(SnapshotStore.computeCoverage(checkpoint, state.getLog()), /* earlier= */ false);
    addSnapshot(checkpoint, /* earlier= */ false);
    loop.execute(this::readBatch);
  }

  /** After a result: see {@link TableComparison#listAttachments}. */
  Set<Long> listAttachments() {
    return comparison == null ? Set.of() : comparison.listAttachments();
  }

  /** Ends the job without a result. */
  synchronized void close() {
    if (!closed && !inBackground) {
      source.close();
    }
    closed = true;
  }

  private void addCommits(Coverage excluded, boolean earlier) {
    EntryLog log = state.getLog();
    AtomicLong position = new AtomicLong(excluded.extendPrefix(0, logEnd));
    inputs.add(
        () -> {
          for (LogItem item :
              position.get() < logEnd
                  ? log.readItems(position.get() + 1, BATCH_BYTES)
                  : List.<LogItem>of()) {
            if (item.getPosition() > logEnd || batchBytes > BATCH_BYTES) {
              break;
            }
            position.set(item.getEndPosition());
            batchBytes += item.getRecordBytes();
            if (!excluded.containsItem(item)) {
              addItem(item, earlier);
            }
          }
          return position.get() < logEnd;
        });
  }

  private void addItem(LogItem item, boolean earlier) {
    if (!(item instanceof EntryItem entryItem)) {
      hasUnnamedChanges |= !earlier;
      return;
    }
    Entry entry = entryItem.parseEntry(state.getGroupId());
    SymmetricKey key =
        entry.isControl()
                || requireNonNull(state.getApplier())
                    .getLaterFormats()
                    .isSkipped(item.getPosition())
            ? null
            : state.getKeyRing().findKey(entry.getKeyId());
    ByteString payload = key == null ? null : state.getParts().decryptPayload(entry, key);
    if (payload != null) {
      batchBytes += entryItem.getPartBytes();
      batch.add(
          earlier
              ? tables -> tables.addEarlierCommit(entry.getAuthor(), payload)
              : tables -> tables.addLaterCommit(entry.getAuthor(), payload));
    }
  }

  private void addSnapshot(StoredSnapshot snapshot, boolean earlier) {
    retentions.add(snapshot.getObjects().retain());
    SymmetricKey key =
        requireNonNull(state.getKeyRing().findKey(snapshot.getManifest().getKeyId()));
    BigInteger commitCount = Frontiers.countCommits(snapshot.getManifest().getFrontier());
    AtomicReference<Iterator<ByteString>> chunks = new AtomicReference<>();
    AtomicReference<Consumer<ByteString>> receiver = new AtomicReference<>();
    inputs.add(
        () -> {
          boolean header = chunks.get() == null;
          Iterator<ByteString> iterator =
              header ? snapshot.readPlaintext(key) : requireNonNull(chunks.get());
          chunks.set(iterator);
          ByteString chunk = iterator.next();
          batchBytes += chunk.size() + 1;
          batch.add(
              header
                  ? tables ->
                      receiver.set(
                          earlier
                              ? tables.addEarlierSnapshot(chunk, commitCount)
                              : tables.addCheckpoint(chunk, commitCount))
                  : tables -> requireNonNull(receiver.get()).accept(chunk));
          return iterator.hasNext();
        });
  }

  private void readBatch() {
    if (isClosed()) {
      return;
    }
    // A scan of the log sees only committed records, which all items up to logEnd are.
    try {
      for (batchBytes = 0; batchBytes <= BATCH_BYTES && !inputs.isEmpty(); ) {
        if (!inputs.element().readNext()) {
          inputs.remove();
        }
      }
    } catch (CorruptRecordException e) {
      finish(null);
      repair.scheduleRepair(e);
      return;
    }
    synchronized (this) {
      inBackground = true;
    }
    state.getMachine().environment().scheduler().executeInBackground(this::processBatch);
  }

  private void processBatch() {
    Runnable nextStep = () -> finish(null);
    try {
      TableComparison tables = comparison == null ? source.beginComparison() : comparison;
      comparison = tables;
      if (tables == null) {
        nextStep = () -> finish(TableComparison.Result.UNDECIDED);
        return;
      }
      batch.forEach(step -> step.accept(tables));
      batch.clear();
      TableComparison.Result result = inputs.isEmpty() ? tables.finish() : null;
      nextStep = result == null ? this::readBatch : () -> finish(result);
    } catch (StorageException e) {
      LOG.warn(
          "Cannot compare a checkpoint: groupId={}, cause={}", state.getGroupId(), e.getMessage());
    } finally {
      synchronized (this) {
        inBackground = false;
        if (closed) {
          source.close();
        }
      }
      loop.execute(nextStep);
    }
  }

  private void finish(TableComparison.@Nullable Result result) {
    if (isClosed()) {
      return;
    }
    close();
    retentions.forEach(Cancellable::cancel);
    // Other devices can have applied the commits that this one skips.
    boolean skipsCommits =
        requireNonNull(state.getApplier()).getLaterFormats().countSkippedCommits() > 0;
    if (result == null || comparisonEpoch != state.getCheckpoints().getComparisonEpoch()) {
      listener.accept(null);
    } else if (hasUnnamedChanges || (skipsCommits && result == TableComparison.Result.DIFFERENT)) {
      listener.accept(TableComparison.Result.UNDECIDED);
    } else {
      listener.accept(result);
    }
  }

  private synchronized boolean isClosed() {
    return closed;
  }
}
