package app.dunhollow.db.replication.session;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.fetch.FetchScheduler;
import app.dunhollow.db.replication.fetch.OrderedMessages;
import app.dunhollow.db.replication.keys.KeyRing;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.progress.Durability;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.state.StagedControls;
import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the snapshots that one peer offers, and the control records that precede them. */
public final class SnapshotReceiver {
  /** Fewer missing bytes arrive sooner than a device can compare its rows with their chunks. */
  private static final long MIN_REPRODUCED_BYTES = 128 * 1024;

  private final ReplicaState state;
  private final SyncSessionTable sessions;
  private final Durability durability;
  private final FetchScheduler fetchScheduler;
  private final HostQuota quota;
  private final SnapshotDemand snapshotDemand;
  private final Channel channel;
  private final CommitFilter filter;
  private final LogSender sender;
  private final OrderedMessages messages;
  private @Nullable StagedControls stagedControls;
  private ObjectSetId optionalSetId = ObjectSetId.getDefaultInstance();
  private Runnable onPeerRemoval = () -> {};

  public SnapshotReceiver(
      ReplicaState state,
      SyncSessionTable sessions,
      Durability durability,
      FetchScheduler fetchScheduler,
      HostQuota quota,
      SnapshotDemand snapshotDemand,
      Channel channel,
      LogSender sender,
      CommitFilter filter,
      OrderedMessages messages) {
    this.state = state;
    this.sessions = sessions;
    this.durability = durability;
    this.fetchScheduler = fetchScheduler;
    this.quota = quota;
    this.snapshotDemand = snapshotDemand;
    this.channel = channel;
    this.filter = filter;
    this.sender = sender;
    this.messages = messages;
  }

  /** {@code listener} runs when the control records of an offer end the peer's membership. */
  void setPeerRemovalListener(Runnable listener) {
    onPeerRemoval = listener;
  }

  boolean hasStagedControls() {
    return stagedControls != null;
  }

  boolean hasOptionalDownload() {
    return fetchScheduler.isSource(channel, optionalSetId);
  }

  void stageControls(List<ByteString> serializedEntries) {
    getStagedControls().addEntries(serializedEntries);
  }

  void discardControls() {
    stagedControls = null;
  }

  void handleOffer(SnapshotOffer offer) {
    Manifest manifest = new Manifest(state.getGroupId(), offer.getManifest());
    if (offer.getOptional()) {
      handleOptionalOffer(manifest, offer.getPushedCount());
      fetchScheduler.expectObjects(channel, manifest.getSetId(), offer.getPushedObjects());
      return;
    }
    StagedControls controls = getStagedControls();
    stagedControls = null;
    checkInput(
        manifest.getFrontier().stream()
            .allMatch(tip -> !tip.chain().control() || controls.containsEntry(tip)),
        "Control records of the snapshot are missing");
    if (state.findUnknownCommits(manifest).isEmpty() || !acceptsLogItem(manifest, controls)) {
      detectPeerRemoval(() -> state.appendControls(controls));
      manifest.getFrontier().forEach(sender::markHeldByPeer);
      messages.declineOffer(manifest.getSetId());
      return;
    }
    StoredSnapshot snapshot = state.getSnapshots().openSnapshot(manifest, /* forLog= */ true);
    SymmetricKey key = state.isHost() ? null : deriveKey(offer, manifest, controls);
    StoredObjects objects = snapshot.getObjects();
    if (key != null
        && manifest.isReusable()
        && offer.getPushedCount() == 0
        && state.getGate().isSynced()
        && objects.countBytes(objects.listMissing()) > MIN_REPRODUCED_BYTES) {
      snapshot.requestReproduction(key);
    }
    messages.awaitObjects(
        objects,
        offer.getPushedCount(),
        key == null
            ? () -> {}
            : new EarlyInstallation(state, snapshot, key, channel::queueTask)::handleStoredChunks,
        () ->
            verifyInSlices(
                snapshot,
                key,
                () -> {
                  detectPeerRemoval(() -> appendSnapshot(snapshot, controls, key));
                  messages.resume();
                }));
    fetchScheduler.expectObjects(channel, manifest.getSetId(), offer.getPushedObjects());
  }

  /** A member's local writes must not wait for the verification of a whole snapshot. */
  private void verifyInSlices(
      StoredSnapshot snapshot, @Nullable SymmetricKey key, Runnable append) {
    if (key == null || !state.getGate().isSynced() || snapshot.getState().getComplete()) {
      append.run();
    } else {
      requireNonNull(state.getApplier())
          .prepareMerge(
              snapshot,
              key,
              state::getKeyRing,
              channel.getLoop(),
              () -> channel.runIfOpen(snapshot.getObjects().isDeleted() ? channel::close : append));
    }
  }

  /** An offer is not repeated, so a download on another session is no reason to decline it. */
  private void handleOptionalOffer(Manifest manifest, int pushedCount) {
    // A writer offers only on request, which an invalid snapshot of the same commits can cause.
    long minWeight =
        state.getSnapshots().getCurrentWeight()
            + (state.getMembership().isHost(channel.getPeer()) ? 1 : 0);
    boolean needed =
        (state.isHost()
                && (manifest.getWeight() >= minWeight
                    || snapshotDemand.servesOpenInvitation(manifest)))
            || snapshotDemand.answersReplayRequest(manifest);
    if (!needed
        || !state.getAncestry().containsAll(manifest.getFrontier())
        || !acceptsOptional(manifest)) {
      FetchScheduler.declineOffer(channel, manifest.getSetId(), ObjectPurpose.OPTIONAL_SNAPSHOT);
      return;
    }
    if (fetchScheduler.isSource(channel, manifest.getSetId())) {
      return;
    }
    fetchScheduler.cancelSource(channel, optionalSetId, ObjectPurpose.OPTIONAL_SNAPSHOT);
    optionalSetId = manifest.getSetId();
    StoredSnapshot snapshot = state.getSnapshots().openSnapshot(manifest, /* forLog= */ false);
    fetchScheduler.addSource(
        snapshot.getObjects(),
        channel,
        ObjectPurpose.OPTIONAL_SNAPSHOT,
        pushedCount,
        snapshotDemand.hasUnservedInvitation(),
        new FetchScheduler.Listener() {
          @Override
          public void onComplete() {
            state.getSnapshots().markComplete(snapshot, state.getLog());
          }
        });
    if (state.isHost() && manifest.isReusable() && !snapshot.getState().getComplete()) {
      state.getSnapshots().recordCoverage(snapshot, state.getLog());
      snapshotDemand.recordArrival(
          snapshot, () -> fetchScheduler.isDownloading(manifest.getSetId()));
    }
  }

  private @Nullable SymmetricKey deriveKey(
      SnapshotOffer offer, Manifest manifest, StagedControls controls) {
    KeyRing keyRing = state.createKeyRing(controls.getMembership());
    keyRing.addShares(channel.getPeer(), offer.getKeySharesList());
    if (state.getGate().findAccountInvitation() != null) {
      // The records with these shares follow the snapshot, and may arrive without the account key.
      state.getKeyRing().addShares(channel.getPeer(), offer.getKeySharesList());
    }
    return keyRing.findKey(manifest.getKeyId());
  }

  private boolean acceptsLogItem(Manifest manifest, StagedControls controls) {
    checkSignature(manifest);
    return filter.acceptsSnapshot(manifest, controls.getMembership());
  }

  private boolean acceptsOptional(Manifest manifest) {
    checkSignature(manifest);
    long addedBytes =
        manifest.getByteCount() - state.countLogBytes() + state.getLog().getControlBytes();
    return !state.getMembership().isDeleted()
        && state.getMembership().acceptsCommit(manifest.getAuthor(), false, channel.getForwarder())
        && quota.findExcess(channel.getPeer(), addedBytes) == null
        && (!state.isHost() || quota.hasDiskSpace(manifest.getByteCount()));
  }

  private void detectPeerRemoval(Runnable appendItems) {
    boolean wasMember = state.isTrusted(channel.getPeer());
    appendItems.run();
    if (wasMember && !state.isTrusted(channel.getPeer())) {
      onPeerRemoval.run();
    }
  }

  private StagedControls getStagedControls() {
    if (stagedControls == null) {
      stagedControls = new StagedControls(state, channel.getPeer(), state.getMembership().copy());
    }
    return stagedControls;
  }

  private static void checkSignature(Manifest manifest) {
    checkInput(manifest.hasValidSignature(), "Snapshot has an invalid signature");
  }

  private void appendSnapshot(
      StoredSnapshot snapshot, StagedControls controls, @Nullable SymmetricKey offeredKey) {
    // The key can have arrived on another session during the download.
    SymmetricKey key =
        offeredKey != null || state.isHost()
            ? offeredKey
            : state.getKeyRing().findKey(snapshot.getManifest().getKeyId());
    boolean isAppended =
        snapshot.getState().getComplete()
            && state.findUnknownCommits(snapshot.getManifest()).isEmpty();
    if (!isAppended && !state.appendSnapshot(snapshot, controls, key)) {
      if (!snapshot.getState().getInLog()) {
        // As a partial download, it would be preferred to a valid one.
        state.getSnapshots().deleteSnapshot(snapshot);
      }
      filter.refuseInvalidSnapshot(snapshot.getManifest());
    } else if (!isAppended) {
      sessions.recordEntries(channel.getPeer());
    }
    state.appendControls(controls);
    snapshot.getManifest().getFrontier().forEach(sender::markHeldByPeer);
    if (!state.isHost()) {
      durability.recordReceivedItem(channel.getPeer());
    }
  }
}
