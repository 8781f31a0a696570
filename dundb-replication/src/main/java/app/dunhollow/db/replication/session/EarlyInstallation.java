package app.dunhollow.db.replication.session;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.SnapshotApplier;
import java.util.concurrent.Executor;

/**
 * Merges a joiner's snapshot while it downloads. Storing a chunk is much cheaper than installing
 * it. So the installation queues behind the chunks that have arrived, and a device that is slower
 * than its link loses few in a crash.
 */
final class EarlyInstallation {
  /** Beyond this backlog, the installation slows the download through flow control. */
  private static final int MAX_UNINSTALLED_CHUNKS = 100;

  /** How long chunks are installed before those that arrived meanwhile are stored. */
  private static final long SLICE_MILLIS = 30;

  private final ReplicaState state;
  private final Clock clock;
  private final StoredSnapshot snapshot;
  private final SymmetricKey key;
  private final Executor executor;
  private boolean sliceQueued;

  EarlyInstallation(
      ReplicaState state, StoredSnapshot snapshot, SymmetricKey key, Executor executor) {
    this.state = state;
    this.snapshot = snapshot;
    this.key = key;
    this.executor = executor;
    clock = state.getMachine().environment().clock();
  }

  void handleStoredChunks() {
    if (state.getLog().getEnd() == 0 && snapshot.getStoredChunkCount() > 0) {
      getApplier().beginEarlyInstall(snapshot, key);
      installChunks(MAX_UNINSTALLED_CHUNKS, Long.MAX_VALUE);
      queueSlice();
    }
  }

  private void queueSlice() {
    if (!sliceQueued && snapshot.countUninstalledChunks() > 0) {
      sliceQueued = true;
      executor.execute(this::startSlice);
    }
  }

  private void startSlice() {
    if (snapshot.countUninstalledChunks() > 2 && state.getStore().hasChanges()) {
      // The commit of the stored chunks is already queued.
      executor.execute(this::runSlice);
    } else {
      runSlice();
    }
  }

  private void runSlice() {
    sliceQueued = false;
    installChunks(0, clock.getMonotonicMillis() + SLICE_MILLIS);
    queueSlice();
  }

  /** Installs chunks until {@code remainingCount} are left or {@code deadlineMillis} has passed. */
  private void installChunks(int remainingCount, long deadlineMillis) {
    while (snapshot.countUninstalledChunks() > remainingCount
        && clock.getMonotonicMillis() < deadlineMillis) {
      getApplier().installNextChunk(snapshot, key);
    }
  }

  private SnapshotApplier getApplier() {
    return requireNonNull(state.getApplier()).getSnapshotApplier();
  }
}
