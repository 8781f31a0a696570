package app.dunhollow.db.replication.sync;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.proto.ChunkRequest;
import app.dunhollow.db.replication.proto.SnapshotChunk;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.StagedControls;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Receives the snapshots of one session, and the control records that precede them. */
final class SnapshotReceiver {
  /** Small requests keep an optional transfer from delaying live entries on the same stream. */
  private static final int OPTIONAL_CHUNKS_PER_REQUEST = 8;

  /** Beyond this backlog, the installation slows the download through flow control. */
  private static final int MAX_UNINSTALLED_CHUNKS = 100;

  /** How long chunks are installed before those that arrived meanwhile are stored. */
  private static final long INSTALL_SLICE_MILLIS = 30;

  private record OrderedDownload(
      StoredSnapshot snapshot, StagedControls controls, @Nullable SymmetricKey key) {}

  private final SyncContext context;
  private final ReplicaState state;
  private final Channel channel;
  private final CommitFilter filter;
  private final LogSender sender;
  private @Nullable StagedControls stagedControls;
  private @Nullable OrderedDownload orderedDownload;
  private @Nullable StoredSnapshot optionalDownload;
  private int optionalEndIndex;
  private boolean installQueued;

  SnapshotReceiver(SyncContext context, Channel channel, LogSender sender, CommitFilter filter) {
    this.context = context;
    this.state = context.state;
    this.channel = channel;
    this.filter = filter;
    this.sender = sender;
  }

  /** Returns whether a snapshot that later entries depend on has begun and not ended. */
  boolean isReceivingLogItem() {
    return stagedControls != null || orderedDownload != null;
  }

  boolean hasOptionalDownload() {
    return optionalDownload != null;
  }

  void stageControls(List<ByteString> serializedEntries) {
    getStagedControls().addEntries(serializedEntries);
  }

  void handleOffer(SnapshotOffer offer) {
    Manifest manifest = new Manifest(state.getGroupId(), offer.getManifest());
    if (offer.getMode() == SnapshotOffer.Mode.OPTIONAL) {
      handleOptionalOffer(manifest);
      return;
    }
    checkInput(orderedDownload == null, "Snapshot was offered inside another snapshot");
    StagedControls controls = getStagedControls();
    stagedControls = null;
    checkInput(
        manifest.getFrontier().stream()
            .allMatch(tip -> !tip.chain().control() || controls.containsEntry(tip)),
        "Control records of the snapshot are missing");
    int startIndex = manifest.getChunkCount();
    if (state.findUnknownCommits(manifest).isEmpty() || !acceptsLogItem(manifest, controls)) {
      state.appendControls(controls);
      manifest.getFrontier().forEach(sender::markHeldByPeer);
    } else {
      SymmetricKey key = context.isHost() ? null : deriveKey(offer, manifest, controls);
      orderedDownload = new OrderedDownload(beginDownload(manifest), controls, key);
      startIndex = orderedDownload.snapshot().getStoredChunkCount();
    }
    if (offer.getMode() == SnapshotOffer.Mode.REQUIRED) {
      requestChunks(manifest, startIndex, manifest.getChunkCount());
    }
    finishOrderedDownload();
  }

  void handleChunk(SnapshotChunk chunk) {
    if (orderedDownload != null && belongsToSnapshot(chunk, orderedDownload.snapshot())) {
      if (storeChunk(orderedDownload.snapshot(), chunk)
          && orderedDownload.key() != null
          && state.getLog().getEnd() == 0) {
        requireNonNull(state.getApplier())
            .getSnapshotApplier()
            .beginEarlyInstall(orderedDownload.snapshot(), orderedDownload.key());
        installChunks(orderedDownload, MAX_UNINSTALLED_CHUNKS, Long.MAX_VALUE);
        queueInstallation();
      }
      finishOrderedDownload();
    } else if (optionalDownload != null && belongsToSnapshot(chunk, optionalDownload)) {
      storeChunk(optionalDownload, chunk);
      if (chunk.getIndex() + 1 == optionalEndIndex) {
        continueOptionalDownload(optionalDownload);
      }
    }
  }

  /** Ends both downloads. Their chunks stay on disk for a later session. */
  void cancelDownloads() {
    stagedControls = null;
    endOrderedDownload();
    endOptionalDownload();
  }

  /** An offer is not repeated, so a download on another session is no reason to decline it. */
  private void handleOptionalOffer(Manifest manifest) {
    endOptionalDownload();
    // A writer offers only on request, which an invalid snapshot of the same commits can cause.
    long minWeight =
        state.getSnapshots().getCurrentWeight()
            + (state.getMembership().isHost(channel.getPeer()) ? 1 : 0);
    if (!context.isHost()
        || manifest.getWeight() < minWeight
        || !state.getAncestry().containsAll(manifest.getFrontier())
        || !acceptsOptional(manifest)) {
      requestChunks(manifest, manifest.getChunkCount(), manifest.getChunkCount());
      return;
    }

    optionalDownload = beginDownload(manifest);
    continueOptionalDownload(optionalDownload);
  }

  private @Nullable SymmetricKey deriveKey(
      SnapshotOffer offer, Manifest manifest, StagedControls controls) {
    KeyRing keyRing = state.createKeyRing(controls.getMembership());
    keyRing.addShares(channel.getPeer(), offer.getKeySharesList());
    return keyRing.findKey(manifest.getKeyId());
  }

  private boolean acceptsLogItem(Manifest manifest, StagedControls controls) {
    checkSignature(manifest);
    return filter.acceptsData(
        manifest.getAuthor(),
        manifest.getId(),
        false,
        manifest.getByteCount(),
        controls.getMembership());
  }

  private boolean acceptsOptional(Manifest manifest) {
    checkSignature(manifest);
    long addedBytes = manifest.getByteCount() - state.getLog().getLastItem().getTotalCommitBytes();
    return !state.getMembership().isDeleted()
        && state.getMembership().acceptsCommit(manifest.getAuthor(), false, channel.getPeer())
        && context.quota.findExcess(channel.getPeer(), addedBytes) == null;
  }

  private static void checkSignature(Manifest manifest) {
    checkInput(manifest.hasValidSignature(), "Snapshot has an invalid signature");
  }

  private void continueOptionalDownload(StoredSnapshot snapshot) {
    if (snapshot.hasAllChunks()) {
      state.getSnapshots().markComplete(snapshot, state.getLog());
      endOptionalDownload();
      // Ends the offer, if another session has delivered the last chunks.
      requestChunks(
          snapshot.getManifest(), snapshot.getStoredChunkCount(), snapshot.getStoredChunkCount());
      return;
    }
    int startIndex = snapshot.getStoredChunkCount();
    optionalEndIndex =
        context.snapshotDemand.hasUnservedInvitation()
            ? snapshot.getManifest().getChunkCount()
            : Math.min(
                startIndex + OPTIONAL_CHUNKS_PER_REQUEST, snapshot.getManifest().getChunkCount());
    requestChunks(snapshot.getManifest(), startIndex, optionalEndIndex);
  }

  /**
   * Storing a chunk is much cheaper than installing it. So the installation queues behind the
   * chunks that have arrived, and a device that is slower than its link loses few in a crash.
   */
  private void queueInstallation() {
    if (!installQueued) {
      installQueued = true;
      context.executor.execute(this::startInstallSlice);
    }
  }

  private void startInstallSlice() {
    if (countUninstalledChunks() > 2 && state.getStore().hasChanges()) {
      // The commit of the stored chunks is already queued.
      context.executor.execute(this::runInstallSlice);
    } else {
      runInstallSlice();
    }
  }

  private void runInstallSlice() {
    installQueued = false;
    OrderedDownload download = orderedDownload;
    if (download != null && !channel.isClosed()) {
      channel.runGuarded(
          () -> installChunks(download, 0, context.getNowMillis() + INSTALL_SLICE_MILLIS));
    }
    if (countUninstalledChunks() > 0) {
      queueInstallation();
    }
  }

  private int countUninstalledChunks() {
    return orderedDownload == null || channel.isClosed()
        ? 0
        : orderedDownload.snapshot().countUninstalledChunks();
  }

  /** Installs chunks until {@code remainingCount} are left or {@code deadlineMillis} has passed. */
  private void installChunks(OrderedDownload download, int remainingCount, long deadlineMillis) {
    SymmetricKey key = download.key();
    while (key != null
        && download.snapshot().countUninstalledChunks() > remainingCount
        && context.getNowMillis() < deadlineMillis) {
      requireNonNull(state.getApplier())
          .getSnapshotApplier()
          .installNextChunk(download.snapshot(), key);
    }
  }

  private void finishOrderedDownload() {
    OrderedDownload download = orderedDownload;
    if (download == null || !download.snapshot().hasAllChunks()) {
      return;
    }
    endOrderedDownload();
    // The key can have arrived on another session during the download.
    SymmetricKey key =
        download.key() != null || context.isHost()
            ? download.key()
            : state.getKeyRing().findKey(download.snapshot().getManifest().getKeyId());
    if (!state.appendSnapshot(download.snapshot(), download.controls(), key)) {
      filter.refuseInvalidSnapshot(download.snapshot().getManifest());
      state.appendControls(download.controls());
    }
    download.snapshot().getManifest().getFrontier().forEach(sender::markHeldByPeer);
    if (!context.isHost()) {
      context.progress.recordReceivedItem(channel.getPeer());
    }
  }

  private StoredSnapshot beginDownload(Manifest manifest) {
    StoredSnapshot snapshot = state.getSnapshots().openSnapshot(manifest);
    snapshot.beginTransfer();
    return snapshot;
  }

  private void endOrderedDownload() {
    if (orderedDownload != null) {
      orderedDownload.snapshot().endTransfer();
      orderedDownload = null;
    }
  }

  private void endOptionalDownload() {
    if (optionalDownload != null) {
      optionalDownload.endTransfer();
      optionalDownload = null;
    }
  }

  private void requestChunks(Manifest manifest, int startIndex, int endIndex) {
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setChunkRequest(
                ChunkRequest.newBuilder()
                    .setSnapshotId(manifest.getId())
                    .setStartIndex(startIndex)
                    .setEndIndex(endIndex)));
  }

  private StagedControls getStagedControls() {
    if (stagedControls == null) {
      stagedControls = new StagedControls(state, channel.getPeer(), state.getMembership().copy());
    }
    return stagedControls;
  }

  private static boolean belongsToSnapshot(SnapshotChunk chunk, StoredSnapshot snapshot) {
    return chunk.getSnapshotId().equals(snapshot.getManifest().getId());
  }

  /** Returns false if another session has already stored {@code chunk}. */
  private static boolean storeChunk(StoredSnapshot snapshot, SnapshotChunk chunk) {
    if (chunk.getIndex() < snapshot.getStoredChunkCount()) {
      return false;
    }
    snapshot.storeChunk(chunk.getIndex(), chunk.getCiphertext());
    return true;
  }
}
