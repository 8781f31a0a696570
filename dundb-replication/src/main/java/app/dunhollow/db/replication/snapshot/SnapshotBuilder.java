package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ManifestBody;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes, encrypts and signs a snapshot of this device's tables on a background thread. */
public final class SnapshotBuilder {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotBuilder.class);

  private final Machine machine;
  private final GroupId groupId;
  private final EntryLog log;
  private final SnapshotStore snapshots;
  private final Executor groupExecutor;
  private final ChunkQueue chunkQueue;
  private final BiConsumer<List<EntryId>, Map<String, Long>> digestListener;
  private final Predicate<StoredSnapshot> verifySnapshot;
  private boolean building;
  private volatile boolean closed;

  /** {@code digestListener} receives the frontier and the table digests of each new snapshot. */
  private @Nullable String limitMessage;

  public SnapshotBuilder(
      Machine machine,
      GroupId groupId,
      EntryLog log,
      SnapshotStore snapshots,
      Executor groupExecutor,
      Predicate<StoredSnapshot> verifySnapshot,
      BiConsumer<List<EntryId>, Map<String, Long>> digestListener) {
    this.digestListener = digestListener;
    this.verifySnapshot = verifySnapshot;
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

  /**
   * Starts to build from {@code source}, which must hold exactly the commits up to {@code
   * frontier}. For {@code replayedTips}, see {@link Manifest#hasReplayed}.
   */
  public void startBuild(
      SnapshotSource source,
      List<EntryId> frontier,
      List<EntryId> replayedTips,
      ByteString keyId,
      SymmetricKey key) {
    building = true;
    long slot = snapshots.createDraft();
    ManifestBody.Builder body =
        ManifestBody.newBuilder()
            .setKeyId(keyId)
            .addAllFrontier(EntryId.toMessages(frontier))
            .addAllReplayedTips(EntryId.toMessages(replayedTips));
    Set<Long> coveredSlots = snapshots.listLogItemSlots();
    Runnable build =
        () -> {
          try (source) {
            Manifest manifest = writeChunks(source, slot, key, body);
            Map<String, Long> digests = source.computeTableDigests();
            groupExecutor.execute(
                () -> {
                  limitMessage = null;
                  finishBuild(slot, manifest, coveredSlots, digests);
                });
          } catch (RuntimeException e) {
            if (!closed) {
              LOG.warn("Snapshot build failed: groupId={}", groupId, e);
            }
            groupExecutor.execute(
                () -> {
                  snapshots.deleteDraft(slot);
                  limitMessage = e instanceof LimitExceededException ? e.getMessage() : null;
                });
          } finally {
            groupExecutor.execute(() -> building = false);
          }
        };
    machine.environment().scheduler().executeInBackground(build);
  }

  /** Ends a running build at its next chunk. */
  public void close() {
    closed = true;
    chunkQueue.close();
  }

  private Manifest writeChunks(
      SnapshotSource source, long slot, SymmetricKey key, ManifestBody.Builder body) {
    body.addChunks(ManifestBody.Chunk.getDefaultInstance());
    ByteString header =
        source.writeChunks(
            chunk -> body.addChunks(storeChunk(slot, body.getChunksCount(), key, chunk)));
    body.setChunks(0, storeChunk(slot, 0, key, header));
    return Manifest.sign(groupId, machine.identity(), body);
  }

  private void finishBuild(
      long slot, Manifest manifest, Set<Long> coveredSlots, Map<String, Long> digests) {
    StoredSnapshot snapshot = snapshots.finishDraft(slot, manifest);
    // The snapshots that it replaces may be the last copies of their commits.
    if (!coveredSlots.isEmpty() && !verifySnapshot.test(snapshot)) {
      return;
    }
    snapshots.markComplete(snapshot, log);
    snapshots.replaceLogItems(coveredSlots, snapshot);
    digestListener.accept(manifest.getFrontier(), digests);
  }

  private ManifestBody.Chunk storeChunk(long slot, int index, SymmetricKey key, ByteString chunk) {
    if (closed) {
      throw new IllegalStateException("The group was closed");
    }
    ByteString ciphertext = key.encrypt(chunk, groupId.bytes(), machine.environment().random());
    List<ByteString> pieces = StoredObjects.splitContent(ciphertext);
    chunkQueue.submitChunk(ciphertext.size(), () -> snapshots.storeDraftChunk(slot, index, pieces));
    return Manifest.describeChunk(pieces);
  }
}
