package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.objects.StoredObjects;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes, encrypts and signs a snapshot of this device's tables on a background thread. It also
 * reproduces the chunks of an offered snapshot that these tables yield.
 */
public final class SnapshotBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBuilder.class);

  /** Up to this size, reading a whole snapshot or all rows once more costs little. */
  private static final long SMALL_SNAPSHOT_BYTES = 256 * 1024;

  /** Up to this size, a build first checks the stored objects that it may reuse. */
  private static final long MAX_CHECKED_BASE_BYTES = 8 * 1024 * 1024;

  /** Checks a snapshot that this device has built, and deletes an invalid one. */
  public interface Verifier {
    /** Passes whether {@code snapshot} is valid to {@code listener}, possibly in a later task. */
    void verifySnapshot(StoredSnapshot snapshot, SymmetricKey key, Consumer<Boolean> listener);
  }

  private final Machine machine;
  private final GroupId groupId;
  private final EntryLog log;
  private final SnapshotStore snapshots;
  private final Executor groupExecutor;
  private final ChunkQueue chunkQueue;
  private final BiConsumer<List<EntryId>, Map<String, Long>> digestListener;
  private final Verifier verifier;
  private boolean building;
  private volatile boolean closed;
  private @Nullable String limitMessage;

  /**
   * {@code digestListener} receives the frontier and the table digests of each new snapshot that is
   * small or reuses no chunk.
   */
  public SnapshotBuilder(
      Machine machine,
      GroupId groupId,
      EntryLog log,
      SnapshotStore snapshots,
      Executor groupExecutor,
      Verifier verifier,
      BiConsumer<List<EntryId>, Map<String, Long>> digestListener) {
    this.digestListener = digestListener;
    this.verifier = verifier;
    this.machine = machine;
    this.groupId = groupId;
    this.log = log;
    this.snapshots = snapshots;
    this.groupExecutor = groupExecutor;
    chunkQueue =
        new ChunkQueue(groupExecutor, machine.environment().scheduler().hasBackgroundThreads());
  }

  /** Returns the limit that the latest build exceeded, or null. */
  public @Nullable String getLimitMessage() {
    return limitMessage;
  }

  public boolean isBuilding() {
    return building;
  }

  /** Starts to build from {@code source}, and closes it afterward. */
  public void startBuild(SnapshotSource source, BuildOrder order) {
    building = true;
    BaseSnapshot base = order.base() == null ? null : openBase(order.base());
    long slot = snapshots.createDraft(base == null ? null : base.getManifest());
    ManifestDraft draft =
        new ManifestDraft(
            machine,
            groupId,
            order,
            base,
            (index, pieces) ->
                submitChunk(
                    pieces,
                    () -> {
                      if (order.reusable()) {
                        snapshots.storeSharedChunk(pieces);
                      } else {
                        snapshots.storeDraftChunk(slot, index, pieces);
                      }
                    }));
    Set<Long> coveredSlots = snapshots.listLogItemSlots();
    StoredSnapshot checkpoint = CheckpointSlot.findSnapshot(snapshots);
    if (checkpoint != null) {
      // It is what a replay starts from if these tables prove wrong.
      checkpoint.listLogItemSlots().forEach(coveredSlots::remove);
    }
    runInBackground(
        source,
        () -> {
          Manifest manifest;
          try {
            manifest = draft.writeSnapshot(source);
          } catch (RuntimeException | Error e) {
            groupExecutor.execute(() -> abortBuild(slot, e));
            throw e;
          }
          groupExecutor.execute(() -> finishBuild(slot, manifest, order, coveredSlots));
          if (!draft.hasReusedChunk() || manifest.getByteCount() <= SMALL_SNAPSHOT_BYTES) {
            Map<String, Long> digests = source.computeTableDigests();
            groupExecutor.execute(
                () -> {
                  if (snapshots.findBySlot(slot) != null) {
                    digestListener.accept(manifest.getFrontier(), digests);
                  }
                });
          }
        });
  }

  /**
   * Stores the missing chunks of {@code snapshot} that {@code source} yields, closes that, and then
   * lets the download of the others begin. The snapshot's header must be stored.
   */
  public void startReproduction(
      SnapshotSource source, StoredSnapshot snapshot, SnapshotCipher cipher) {
    StoredObjects objects = snapshot.getObjects();
    Manifest manifest = snapshot.getManifest();
    BitSet stored = objects.listMissing();
    stored.flip(0, objects.getObjectCount());
    BaseSnapshot base =
        new BaseSnapshot(
            manifest,
            cipher,
            stored,
            (chunkIndex, pieces) ->
                submitChunk(
                    pieces,
                    () -> {
                      for (int index = 0; index < pieces.size() && !objects.isDeleted(); index++) {
                        objects.storeObject(
                            manifest.getFirstObjectIndex(chunkIndex) + index, pieces.get(index));
                      }
                    }));
    runInBackground(
        source,
        () -> {
          try {
            source.reproduceChunks(base);
          } finally {
            groupExecutor.execute(snapshot::endReproduction);
          }
        });
  }

  /** Ends a running build at its next chunk. */
  public void close() {
    closed = true;
    chunkQueue.close();
  }

  private void runInBackground(SnapshotSource source, Runnable task) {
    machine
        .environment()
        .scheduler()
        .executeInBackground(
            () -> {
              try (source) {
                task.run();
              } catch (RuntimeException e) {
                if (!closed) {
                  LOG.warn("Snapshot build failed: groupId={}", groupId, e);
                }
              }
            });
  }

  private BaseSnapshot openBase(BuildOrder.Base base) {
    Manifest manifest = base.manifest();
    return new BaseSnapshot(
        manifest,
        new SnapshotCipher(manifest, base.key(), base.header()),
        snapshots.findReusableObjects(manifest, manifest.getByteCount() <= MAX_CHECKED_BASE_BYTES),
        (index, pieces) -> submitChunk(pieces, () -> snapshots.storeSharedChunk(pieces)));
  }

  private void submitChunk(List<ByteString> pieces, Runnable storeChunk) {
    if (closed) {
      throw new IllegalStateException("The group was closed");
    }
    chunkQueue.submitChunk(pieces.stream().mapToInt(ByteString::size).sum(), storeChunk);
  }

  private void abortBuild(long slot, Throwable failure) {
    building = false;
    snapshots.abortDraft(slot);
    limitMessage = failure instanceof LimitExceededException ? failure.getMessage() : null;
  }

  private void finishBuild(long slot, Manifest manifest, BuildOrder order, Set<Long> coveredSlots) {
    limitMessage = null;
    StoredSnapshot snapshot = snapshots.finishDraft(slot, manifest);
    BuildOrder.Base base = order.base();
    if (base != null) {
      snapshot.recordBase(base.manifest());
    }
    if (coveredSlots.isEmpty() || !freesEnoughSpace(manifest)) {
      building = false;
      snapshots.markComplete(snapshot, log);
      return;
    }
    // The snapshots that it replaces may be the last copies of their commits.
    verifier.verifySnapshot(
        snapshot,
        order.key(),
        valid -> {
          building = false;
          if (valid) {
            snapshots.markComplete(snapshot, log);
            snapshots.replaceLogItems(coveredSlots, snapshot);
          } else if (base != null) {
            // The fault can be in a reused chunk.
            snapshots.markSuspected(List.of(base.manifest().getId()));
          }
        });
  }

  /** Returns whether deleting the log's snapshots repays the verification of {@code manifest}. */
  private boolean freesEnoughSpace(Manifest manifest) {
    return manifest.getByteCount() <= SMALL_SNAPSHOT_BYTES
        || 2 * snapshots.countLogItemBytesOutside(manifest) >= snapshots.countLogItemBytes();
  }
}
