package app.dunhollow.db.replication.sync;

import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.proto.ChunkRequest;
import app.dunhollow.db.replication.proto.SnapshotChunk;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Offers snapshots on one channel, and sends the chunks that the peer requests. */
final class SnapshotSender {
  /**
   * A snapshot up to this size is cheaper to send unasked than to wait a round trip for a request.
   */
  private static final long MAX_PUSHED_BYTES = 1024 * 1024;

  /** The chunks from {@code nextIndex} to {@code endIndex} are still to be sent. */
  private static final class Offer {
    final StoredSnapshot snapshot;
    boolean answered;
    int nextIndex;
    int endIndex;

    Offer(StoredSnapshot snapshot) {
      this.snapshot = snapshot;
    }
  }

  private final Channel channel;

  /** The offer that is part of the log, so that later entries wait for it. */
  private @Nullable Offer orderedOffer;

  private @Nullable Offer optionalOffer;

  SnapshotSender(Channel channel) {
    this.channel = channel;
  }

  boolean isBlockingLog() {
    return orderedOffer != null;
  }

  boolean hasOptionalOffer() {
    return optionalOffer != null;
  }

  void offerRequired(StoredSnapshot snapshot) {
    if (snapshot.getManifest().countBytes(snapshot.getStoredChunkCount()) <= MAX_PUSHED_BYTES) {
      pushSnapshot(snapshot, 0, List.of());
    } else {
      orderedOffer = sendOffer(snapshot, SnapshotOffer.Mode.REQUIRED, List.of());
    }
  }

  /** Sends {@code snapshot} from {@code startIndex} on without waiting for a request. */
  void pushSnapshot(StoredSnapshot snapshot, int startIndex, List<KeyShares> keyShares) {
    orderedOffer = sendOffer(snapshot, SnapshotOffer.Mode.PUSHED, keyShares);
    setRange(orderedOffer, startIndex, snapshot.getStoredChunkCount());
  }

  void offerOptional(StoredSnapshot snapshot) {
    if (optionalOffer == null || optionalOffer.snapshot != snapshot) {
      endOffer(optionalOffer);
      optionalOffer = sendOffer(snapshot, SnapshotOffer.Mode.OPTIONAL, List.of());
    }
  }

  void handleRequest(ChunkRequest request) {
    Offer offer = matchesRequest(orderedOffer, request) ? orderedOffer : optionalOffer;
    if (offer != null && matchesRequest(offer, request)) {
      setRange(offer, request.getStartIndex(), request.getEndIndex());
    }
  }

  /** Sends the chunks that precede the rest of the log, while the channel is writable. */
  void sendOrderedChunks() {
    if (orderedOffer != null && sendChunks(orderedOffer)) {
      cancelOrderedOffer();
    }
  }

  void sendOptionalChunks() {
    if (optionalOffer != null && sendChunks(optionalOffer)) {
      endOffer(optionalOffer);
      optionalOffer = null;
    }
  }

  void cancelOrderedOffer() {
    endOffer(orderedOffer);
    orderedOffer = null;
  }

  void close() {
    cancelOrderedOffer();
    endOffer(optionalOffer);
    optionalOffer = null;
  }

  /** Returns whether the peer needs no more chunks of {@code offer}. */
  private boolean sendChunks(Offer offer) {
    for (;
        offer.nextIndex < offer.endIndex && channel.getStream().isWritable();
        offer.nextIndex++) {
      channel.sendMessage(
          SyncMessage.newBuilder()
              .setChunk(
                  SnapshotChunk.newBuilder()
                      .setSnapshotId(offer.snapshot.getManifest().getId())
                      .setIndex(offer.nextIndex)
                      .setCiphertext(offer.snapshot.readChunk(offer.nextIndex))));
    }
    return offer.answered && offer.nextIndex == offer.snapshot.getStoredChunkCount();
  }

  private Offer sendOffer(
      StoredSnapshot snapshot, SnapshotOffer.Mode mode, List<KeyShares> keyShares) {
    snapshot.beginTransfer();
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setSnapshotOffer(
                SnapshotOffer.newBuilder()
                    .setManifest(snapshot.getManifest().toMessage())
                    .setMode(mode)
                    .addAllKeyShares(keyShares)));
    return new Offer(snapshot);
  }

  private static boolean matchesRequest(@Nullable Offer offer, ChunkRequest request) {
    return offer != null && offer.snapshot.getManifest().getId().equals(request.getSnapshotId());
  }

  private static void setRange(Offer offer, int startIndex, int endIndex) {
    RefusedInputException.checkInput(
        startIndex >= 0
            && startIndex <= endIndex
            && endIndex <= offer.snapshot.getStoredChunkCount(),
        "Requested chunks are outside the snapshot");
    offer.answered = true;
    offer.nextIndex = startIndex;
    offer.endIndex = endIndex;
  }

  private static void endOffer(@Nullable Offer offer) {
    if (offer != null) {
      offer.snapshot.endTransfer();
    }
  }
}
