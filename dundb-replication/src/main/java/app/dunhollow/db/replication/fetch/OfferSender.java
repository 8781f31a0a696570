package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.replication.channel.Channel;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.LogItem;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.CommitOffer;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.PartialDownload;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import app.dunhollow.db.replication.snapshot.StoredSnapshot;
import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Offers snapshots and split commits to one peer, and decides which objects follow unasked. */
public final class OfferSender {
  /** The peer keeps in memory what follows an offer, until it has stored that offer's objects. */
  static final long MAX_WAITING_BYTES = 4 * 1024 * 1024;

  /** A larger item waits for a request, because the peer may have other sources or not need it. */
  private static final long MAX_PUSHED_BYTES = 1024 * 1024;

  /** A member may hold or reproduce most chunks of a reusable snapshot. */
  private static final long MAX_PUSHED_REUSABLE_BYTES = 256 * 1024;

  private final Channel channel;
  private final ObjectServer server;
  private List<PartialDownload> peerDownloads = List.of();
  private long waitingBytes;

  public OfferSender(Channel channel, ObjectServer server) {
    this.channel = channel;
    this.server = server;
  }

  public void setPeerDownloads(List<PartialDownload> downloads) {
    peerDownloads = downloads;
  }

  /** Returns whether {@code item} may be sent now, and counts its size. */
  public boolean tryReserve(LogItem item) {
    if (!server.hasTransfer(ObjectPurpose.LOG_ITEM)) {
      waitingBytes = 0;
      return true;
    }
    long byteCount = MAX_PUSHED_BYTES;
    if (item instanceof EntryItem entry) {
      // An offer that pushes nothing counts as one object, which bounds the open transfers.
      long partBytes =
          entry.getPartBytes() <= MAX_PUSHED_BYTES
              ? entry.getPartBytes()
              : StoredObjects.MAX_OBJECT_BYTES;
      byteCount = entry.getEntry().size() + partBytes;
    }
    boolean fits = waitingBytes + byteCount <= MAX_WAITING_BYTES;
    waitingBytes += fits ? byteCount : 0;
    return fits;
  }

  public void offerCommit(Entry commit, StoredObjects parts) {
    int pushedCount = commit.getPartBytes() <= MAX_PUSHED_BYTES ? countLackedObjects(parts) : 0;
    channel.sendMessage(
        SyncMessage.newBuilder()
            .setCommitOffer(
                CommitOffer.newBuilder()
                    .setEntry(commit.toByteString())
                    .setPushedCount(pushedCount)));
    server.offerObjects(parts, ObjectPurpose.LOG_ITEM, pushedCount);
  }

  public void offerLogSnapshot(StoredSnapshot snapshot) {
    Manifest manifest = snapshot.getManifest();
    if (manifest.getByteCount()
        <= (manifest.isReusable() ? MAX_PUSHED_REUSABLE_BYTES : MAX_PUSHED_BYTES)) {
      offerJoinSnapshot(snapshot, null, List.of());
    } else {
      // From the header, the peer learns which chunks its rows yield.
      offerSnapshot(
          snapshot,
          SnapshotOffer.newBuilder(),
          manifest.isReusable() ? limitPush(snapshot, manifest.listHeaderObjects()) : new BitSet());
    }
  }

  /**
   * Sends the objects in the bitmap {@code pushedObjects}, or if it is null all that the peer
   * lacks.
   */
  public void offerJoinSnapshot(
      StoredSnapshot snapshot, @Nullable ByteString pushedObjects, List<KeyShares> keyShares) {
    StoredObjects objects = snapshot.getObjects();
    SnapshotOffer.Builder offer = SnapshotOffer.newBuilder().addAllKeyShares(keyShares);
    if (pushedObjects == null) {
      offerSnapshot(snapshot, offer.setPushedCount(countLackedObjects(objects)), new BitSet());
    } else {
      offerSnapshot(snapshot, offer, Bitmaps.decode(pushedObjects, objects.getObjectCount()));
    }
  }

  public void offerOptionalSnapshot(StoredSnapshot snapshot) {
    offerOptionalSnapshot(snapshot, ByteString.EMPTY);
  }

  /** Sends unasked what a peer lacks that has the snapshot {@code baseId}, if that is known. */
  public void offerOptionalSnapshot(StoredSnapshot snapshot, ByteString baseId) {
    offerSnapshot(
        snapshot,
        SnapshotOffer.newBuilder().setOptional(true),
        limitPush(snapshot, snapshot.listObjectsOutside(baseId)));
  }

  /** Sends the objects that take priority over the rest of the log. */
  public void sendLogObjects() {
    server.sendObjects(ObjectPurpose.LOG_ITEM);
  }

  public void cancelLogOffers() {
    server.cancelTransfers(ObjectPurpose.LOG_ITEM);
  }

  private static BitSet limitPush(StoredSnapshot snapshot, BitSet indexes) {
    return snapshot.getObjects().countBytes(indexes) <= MAX_PUSHED_BYTES ? indexes : new BitSet();
  }

  private void offerSnapshot(StoredSnapshot snapshot, SnapshotOffer.Builder offer, BitSet pushed) {
    StoredObjects objects = snapshot.getObjects();
    offer.setManifest(snapshot.getManifest().toMessage()).setPushedObjects(Bitmaps.encode(pushed));
    channel.sendMessage(SyncMessage.newBuilder().setSnapshotOffer(offer));
    pushed.set(objects.getObjectCount() - offer.getPushedCount(), objects.getObjectCount());
    server.offerObjects(
        objects,
        offer.getOptional() ? ObjectPurpose.OPTIONAL_SNAPSHOT : ObjectPurpose.LOG_ITEM,
        pushed);
  }

  private int countLackedObjects(StoredObjects objects) {
    int storedCount =
        peerDownloads.stream()
            .filter(download -> download.getSet().equals(objects.getId()))
            .mapToInt(PartialDownload::getStoredCount)
            .reduce(0, Math::max);
    return Math.max(0, objects.getObjectCount() - storedCount);
  }
}
