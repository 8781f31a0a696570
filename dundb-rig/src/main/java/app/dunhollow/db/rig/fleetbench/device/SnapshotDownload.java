package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.proto.ObjectPurpose;
import app.dunhollow.db.replication.proto.ObjectReply;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import java.util.BitSet;
import java.util.function.Consumer;

/** Receives the snapshot that a host has offered, and checks that each object decrypts. */
final class SnapshotDownload {
  private final LoadMember member;
  private final Consumer<SyncMessage.Builder> sender;
  private final ObjectRequest.Builder request;
  private final BitSet missingIndexes = new BitSet();

  SnapshotDownload(LoadMember member, SnapshotOffer offer, Consumer<SyncMessage.Builder> sender) {
    this.member = member;
    this.sender = sender;
    Manifest manifest = new Manifest(member.group.id, offer.getManifest());
    manifest.getFrontier().forEach(tip -> member.log.addTip(member.group.recordEntry(tip), tip));
    member.log.recordSnapshot(manifest);
    if (manifest.getByteCount() < member.group.contentBytes) {
      member.device.context.reportFailure("A host offered a snapshot without the group's rows");
    }
    request =
        ObjectRequest.newBuilder().setSet(manifest.getSetId()).setPurpose(ObjectPurpose.LOG_ITEM);
    // Each chunk of a load device is one object.
    missingIndexes.set(0, manifest.getChunkCount());
    BitSet unpushedIndexes =
        missingIndexes.get(0, manifest.getChunkCount() - offer.getPushedCount());
    if (!unpushedIndexes.isEmpty()) {
      sendRequest(request.clone().setAdded(Bytes.wrap(unpushedIndexes.toByteArray())));
    }
  }

  /** Returns whether the snapshot is now complete. */
  boolean receiveObject(ObjectReply reply) {
    if (!reply.getSet().equals(request.getSet()) || reply.getContent().isEmpty()) {
      return false;
    }
    if (!member.group.isAuthentic(reply.getContent())) {
      member.device.context.reportFailure("A host sent a chunk that does not decrypt");
    }
    missingIndexes.clear(reply.getIndex());
    if (missingIndexes.isEmpty()) {
      sendRequest(request.setFinished(true));
    }
    return missingIndexes.isEmpty();
  }

  private void sendRequest(ObjectRequest.Builder message) {
    sender.accept(SyncMessage.newBuilder().setObjectRequest(message));
  }
}
