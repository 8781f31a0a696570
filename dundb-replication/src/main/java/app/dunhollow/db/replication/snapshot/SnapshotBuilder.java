package app.dunhollow.db.replication.snapshot;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.ManifestBody;
import com.google.protobuf.ByteString;
import java.util.concurrent.Executor;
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
  private boolean building;
  private volatile boolean closed;

  public SnapshotBuilder(
      Machine machine,
      GroupId groupId,
      EntryLog log,
      SnapshotStore snapshots,
      Executor groupExecutor) {
    this.machine = machine;
    this.groupId = groupId;
    this.log = log;
    this.snapshots = snapshots;
    this.groupExecutor = groupExecutor;
  }

  public boolean isBuilding() {
    return building;
  }

  /** Starts to build from {@code source}, which must hold exactly the commits of the log. */
  public void startBuild(SnapshotSource source, ByteString keyId, SymmetricKey key) {
    building = true;
    long slot = snapshots.createDraft();
    ManifestBody.Builder body =
        ManifestBody.newBuilder()
            .setKeyId(keyId)
            .addAllFrontier(EntryId.toMessages(log.getAncestry().getTipsAfter(0)));
    machine
        .environment()
        .scheduler()
        .executeInBackground(
            () -> {
              try (source) {
                body.addChunks(ManifestBody.Chunk.getDefaultInstance());
                ByteString header =
                    source.writeChunks(
                        chunk ->
                            body.addChunks(
                                storeChunk(
                                    slot,
                                    body.getChunksCount(),
                                    body.getChunksCount() + 1,
                                    key,
                                    chunk)));
                body.setChunks(0, storeChunk(slot, 0, body.getChunksCount(), key, header));
                Manifest manifest = Manifest.sign(groupId, machine.identity(), body);
                groupExecutor.execute(
                    () -> snapshots.markComplete(snapshots.saveManifest(slot, manifest), log));
              } catch (RuntimeException e) {
                if (!closed) {
                  LOG.warn("Snapshot build failed: groupId={}", groupId, e);
                }
                groupExecutor.execute(() -> snapshots.deleteSlot(slot));
              } finally {
                groupExecutor.execute(() -> building = false);
              }
            });
  }

  /** Ends a running build at its next chunk. */
  public void close() {
    closed = true;
  }

  private ManifestBody.Chunk storeChunk(
      long slot, int index, int chunkCount, SymmetricKey key, ByteString chunk) {
    if (closed) {
      throw new IllegalStateException("The group was closed");
    }
    ByteString ciphertext = key.encrypt(chunk, groupId.bytes(), machine.environment().random());
    groupExecutor.execute(() -> snapshots.storeDraftChunk(slot, index, chunkCount, ciphertext));
    return Manifest.describeChunk(ciphertext);
  }
}
