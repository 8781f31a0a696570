package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.log.Coverage;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.Frontiers;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a snapshot and the commits outside a coverage yield the tables. On a background
 * thread, it needs the group's executor only to read each chunk and each batch of commits.
 */
final class DerivationCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DerivationCheck.class);
  private static final int MAX_BATCH_ITEMS = 200;
  private static final int MAX_BATCH_BYTES = 1024 * 1024;

  private final ReplicaState state;
  private final SnapshotSource tables;
  private final List<ByteString> chunks;
  private final BigInteger commitCount;
  private final Coverage coverage;
  private final long logEnd;
  private long nextPosition;
  private BooleanSupplier isCurrent = () -> true;

  /** Null unless another thread runs the check. */
  private @Nullable Executor groupExecutor;

  private boolean derivable;
  private @Nullable CorruptRecordException failure;

  // Guarded by this.
  private boolean closed;
  private CompletableFuture<?> pendingRead = new CompletableFuture<>();

  /**
   * Takes ownership of {@code tables}, which hold the whole log. {@code coverage} includes all
   * items before {@code firstPosition}.
   */
  DerivationCheck(
      ReplicaState state,
      SnapshotSource tables,
      StoredSnapshot snapshot,
      List<ByteString> chunks,
      Coverage coverage,
      long firstPosition) {
    this.state = state;
    this.tables = tables;
    this.chunks = chunks;
    this.coverage = coverage;
    commitCount = Frontiers.countCommits(snapshot.getManifest().getFrontier());
    logEnd = state.getLog().getEnd();
    nextPosition = firstPosition;
  }

  /** Runs the check on this thread, which owns the group's executor. */
  void run() {
    try (SnapshotSource source = tables) {
      derivable = source.isDerivableFrom(new ChunkReader(), commitCount, this::visitCommits);
    } catch (CorruptRecordException e) {
      failure = e;
    }
  }

  /**
   * Runs {@code onEnd} on {@code executor} afterward, unless this is closed. The check ends early
   * once {@code isUnchanged} fails, because the snapshot or the log items may then be gone.
   */
  void runInBackground(Executor executor, BooleanSupplier isUnchanged, Runnable onEnd) {
    Scheduler scheduler = state.getMachine().environment().scheduler();
    groupExecutor = scheduler.hasBackgroundThreads() ? executor : null;
    isCurrent = isUnchanged;
    scheduler.executeInBackground(
        () -> {
          try {
            run();
          } catch (StorageException e) {
            LOG.warn("Cannot compare the tables with a snapshot: cause={}", e.getMessage());
          } catch (CancellationException e) {
            LOG.debug("The snapshot or the log has changed during a comparison with the tables");
          } finally {
            executor.execute(
                () -> {
                  if (!isClosed()) {
                    onEnd.run();
                  }
                });
          }
        });
  }

  /** Returns the result. Throws if a chunk or a commit was corrupt. */
  boolean isDerivable() {
    if (failure != null) {
      throw failure;
    }
    return derivable;
  }

  synchronized void close() {
    closed = true;
    pendingRead.cancel(false);
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private void visitCommits(BiConsumer<MachineId, ByteString> visitor) {
    while (nextPosition <= logEnd) {
      readStore(this::readCommits)
          .forEach(commit -> visitor.accept(commit.getKey(), commit.getValue()));
    }
  }

  private List<Map.Entry<MachineId, ByteString>> readCommits() {
    List<Map.Entry<MachineId, ByteString>> commits = new ArrayList<>();
    long end = Math.min(logEnd, nextPosition + MAX_BATCH_ITEMS - 1);
    for (long byteCount = 0; nextPosition <= end && byteCount < MAX_BATCH_BYTES; nextPosition++) {
      Entry entry =
          state.getLog().getItem(nextPosition) instanceof EntryItem item
                  && !coverage.containsItem(item)
              ? item.parseEntry(state.getGroupId())
              : null;
      if (entry != null && !entry.isControl()) {
        SymmetricKey key = state.getKeyRing().findKey(entry.getKeyId());
        ByteString payload = key == null ? null : state.getParts().decryptPayload(entry, key);
        commits.add(Map.entry(entry.getAuthor(), payload == null ? ByteString.EMPTY : payload));
        byteCount += payload == null ? 0 : payload.size();
      }
    }
    return commits;
  }

  /** Calls {@code reader} with ownership of the group's executor. */
  private <T> T readStore(Supplier<T> reader) {
    CompletableFuture<T> result = new CompletableFuture<>();
    synchronized (this) {
      if (closed) {
        throw new CancellationException();
      }
      pendingRead = result;
    }
    Runnable task =
        () -> {
          try {
            if (!isClosed() && isCurrent.getAsBoolean()) {
              result.complete(reader.get());
            }
          } catch (CorruptRecordException e) {
            result.completeExceptionally(e);
          } finally {
            result.cancel(false);
          }
        };
    if (groupExecutor == null) {
      task.run();
    } else {
      groupExecutor.execute(task);
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof CorruptRecordException cause ? cause : e;
    }
  }

  private final class ChunkReader extends AbstractList<ByteString> {
    @Override
    public ByteString get(int index) {
      return readStore(() -> chunks.get(index));
    }

    @Override
    public int size() {
      return chunks.size();
    }
  }
}
