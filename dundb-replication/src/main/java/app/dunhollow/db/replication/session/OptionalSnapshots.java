package app.dunhollow.db.replication.session;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.fetch.ObjectServer;
import app.dunhollow.db.replication.fetch.OfferSender;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.SnapshotBuildRequest;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The snapshots that one session offers or requests for later joins, outside the log. */
public final class OptionalSnapshots {
  private final Channel channel;
  private final LogSender sender;
  private final SendPolicy sendPolicy;
  private final OfferSender offers;
  private final ObjectServer server;
  private final Confirmations confirmations;
  private final Set<ByteString> offeredRequiredIds = new HashSet<>(0);
  private long peerSnapshotWeight;
  private @Nullable SnapshotBuildRequest buildRequest;
  private boolean awaitingBuild;
  private ByteString pushedId = ByteString.EMPTY;

  OptionalSnapshots(Channel channel, SyncSession.Sending sending) {
    this.channel = channel;
    sender = sending.log();
    sendPolicy = sending.policy();
    offers = sending.offers();
    server = sending.server();
    confirmations = sending.confirmations();
  }

  public boolean isOfferingSnapshot() {
    return server.hasTransfer(ObjectPurpose.OPTIONAL_SNAPSHOT);
  }

  /** Returns the unanswered request of the peer, a host. */
  public @Nullable SnapshotBuildRequest getBuildRequest() {
    return buildRequest;
  }

  /** Asks the peer, a writer, for a snapshot that replaces one of {@code weight}. */
  public void requestBuild(SnapshotBuildRequest request) {
    awaitingBuild = true;
    channel.sendMessage(SyncMessage.newBuilder().setBuildRequest(request));
  }

  /** Returns whether the peer has offered no snapshot since {@link #requestBuild}. */
  public boolean isAwaitingBuild() {
    return awaitingBuild;
  }

  void recordPeerSnapshot(long weight) {
    peerSnapshotWeight = Math.max(peerSnapshotWeight, weight);
  }

  /**
   * Offers {@code snapshot} to a host that lacks or has requested it, once that holds its entries.
   */
  public void offerSnapshot(@Nullable StoredSnapshot snapshot) {
    if (!canOfferSnapshot()) {
      return;
    }
    if (snapshot != null
        && (buildRequest != null || snapshot.getManifest().getWeight() > peerSnapshotWeight)) {
      peerSnapshotWeight = snapshot.getManifest().getWeight();
      boolean pushes =
          buildRequest != null
              && buildRequest.getUrgent()
              && !pushedId.equals(snapshot.getManifest().getId());
      offers.offerOptionalSnapshot(
          snapshot, pushes ? requireNonNull(buildRequest).getBaseId() : ByteString.EMPTY);
    }
    buildRequest = null;
  }

  /** Returns whether the peer's snapshot, as far as this session knows, is {@code snapshot}. */
  public boolean hasPeerSnapshot(StoredSnapshot snapshot) {
    return peerSnapshotWeight == snapshot.getManifest().getWeight();
  }

  /**
   * Offers {@code snapshot} without a request, and sends the objects that the snapshot {@code
   * baseId} lacks. Returns false if the offer must wait.
   */
  public boolean tryPushSnapshot(StoredSnapshot snapshot, ByteString baseId) {
    if (!canOfferSnapshot()) {
      return false;
    }
    pushedId = snapshot.getManifest().getId();
    peerSnapshotWeight = snapshot.getManifest().getWeight();
    offers.offerOptionalSnapshot(snapshot, baseId);
    return true;
  }

  /** Offers {@code snapshot} whatever its weight. Returns false if entries must precede it. */
  public boolean tryOfferSnapshot(StoredSnapshot snapshot) {
    boolean offered = canOfferSnapshot();
    if (offered) {
      offers.offerOptionalSnapshot(snapshot);
    }
    return offered;
  }

  /** Offers {@code snapshot} once to a host that lacks one for an invitation. */
  public void offerRequiredSnapshot(StoredSnapshot snapshot) {
    if (confirmations.isPeerAwaitingSnapshot()
        && canOfferSnapshot()
        && !isOfferingSnapshot()
        && offeredRequiredIds.add(snapshot.getManifest().getId())) {
      offers.offerOptionalSnapshot(snapshot);
    }
  }

  void setBuildRequest(@Nullable SnapshotBuildRequest request) {
    buildRequest = request;
  }

  void recordOffer(SnapshotOffer offer) {
    awaitingBuild &= !offer.getOptional();
  }

  private boolean canOfferSnapshot() {
    return sendPolicy.isSending() && sender.hasSentAll();
  }
}
