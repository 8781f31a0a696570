package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.objects.StoredObjects;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.proto.ObjectReference;
import app.dunhollow.db.replication.proto.ObjectReply;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.snapshot.Manifest;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Offers a host a new snapshot of all that a member holds, and serves its chunks. */
final class SnapshotUpload {
  final Runnable onEnd;

  private final Consumer<SyncMessage.Builder> sender;
  private final List<ByteString> chunks = new ArrayList<>();
  private final ObjectSetId setId;

  SnapshotUpload(LoadMember member, Consumer<SyncMessage.Builder> sender, Runnable onEnd) {
    this.sender = sender;
    this.onEnd = onEnd;
    LoadGroup group = member.group;
    Random random = member.device.context.random;
    // The header chunk.
    chunks.add(group.encrypt(LoadGroup.getRow(), random));
    group.listContentBlocks().forEach(block -> chunks.add(group.encrypt(block, random)));
    Manifest manifest = signManifest(member);
    member.log.recordSnapshot(manifest);
    setId = manifest.getSetId();
    sender.accept(
        SyncMessage.newBuilder()
            .setSnapshotOffer(
                SnapshotOffer.newBuilder().setManifest(manifest.toMessage()).setOptional(true)));
  }

  /** Returns whether the transfer has ended. */
  boolean serveRequest(ObjectRequest request) {
    if (!request.getSet().equals(setId)) {
      return false;
    }
    BitSet.valueOf(request.getAdded().asReadOnlyByteBuffer()).stream()
        .forEach(
            index ->
                sender.accept(
                    SyncMessage.newBuilder()
                        .setObjectReply(
                            ObjectReply.newBuilder()
                                .setSet(setId)
                                .setIndex(index)
                                .setContent(chunks.get(index)))));
    return request.getFinished();
  }

  private Manifest signManifest(LoadMember member) {
    Identity author = member.device.key;
    ManifestBody.Builder body =
        ManifestBody.newBuilder()
            .setAuthor(author.getId().bytes())
            .setKeyId(member.group.key.getId())
            .addAllFrontier(member.log.listTips());
    for (ByteString chunk : chunks) {
      ObjectReference object = StoredObjects.describeObject(chunk);
      body.addChunks(
          ManifestBody.Chunk.newBuilder()
              .setHash(object.getHash())
              .setByteCount(object.getByteCount()));
    }
    SignedManifest.Builder message =
        SignedManifest.newBuilder().setBody(body.build().toByteString());
    ByteString id = new Manifest(member.group.id, message.build()).getId();
    return new Manifest(member.group.id, message.setSignature(author.signHash(id)).build());
  }
}
