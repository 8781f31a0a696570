package app.dunhollow.db.replication.fuzz;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.ModifiedPeer;
import app.dunhollow.db.replication.proto.ChunkRequest;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.ManifestBody;
import app.dunhollow.db.replication.proto.MembershipProof;
import app.dunhollow.db.replication.proto.RepairRequest;
import app.dunhollow.db.replication.proto.SignedManifest;
import app.dunhollow.db.replication.proto.SnapshotOffer;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The messages of one stream to a complete replica, which must keep serving. The length of the
 * first element selects the receiver (device or host) and the sender (member or stranger).
 */
final class SyncMessageTarget implements FuzzTarget {
  @Override
  public List<List<ByteString>> createSeedInputs() {
    TestGroup group = new TestGroup(1, 1);
    Invitation invitation = group.founder.createInvitation();
    Identity member = addStoppedMember(group, invitation);
    Identity stranger = Identity.generate(new Random(2));
    group.founder.writeRow("row");
    SyncMessage opening = ModifiedPeer.createSessionOpening();
    List<SyncMessage> session =
        new ArrayList<>(new ModifiedPeer(group, member, group.founder, opening).receivedMessages);
    MembershipProof.Builder proof =
        MembershipProof.newBuilder()
            .setFounding(group.founder.replica.getMembership().getFounding().toByteString());
    session.forEach(message -> proof.addAllEntries(message.getBatch().getEntriesList()));
    RepairRequest.Builder repair =
        RepairRequest.newBuilder()
            .setEntry(Entry.parse(group.groupId, proof.getEntries(0)).getId().toMessage());
    ManifestBody manifest =
        ManifestBody.newBuilder()
            .setAuthor(member.getId().bytes())
            .addFrontier(repair.getEntry())
            .addChunks(
                ManifestBody.Chunk.newBuilder().setHash(group.groupId.bytes()).setByteCount(1))
            .build();
    session.add(SyncMessage.newBuilder().setRepairRequest(repair).build());
    session.add(
        SyncMessage.newBuilder().setChunkRequest(ChunkRequest.newBuilder().setEndIndex(1)).build());
    session.add(
        SyncMessage.newBuilder()
            .setSnapshotOffer(
                SnapshotOffer.newBuilder()
                    .setManifest(SignedManifest.newBuilder().setBody(manifest.toByteString())))
            .build());
    JoinRequest.Builder join =
        JoinRequest.newBuilder()
            .setProof(invitation.createJoinProof(stranger.getId()))
            .addAddresses("tcp://joiner:1")
            .setHoldings(session.get(0).getState().getHoldings());
    return List.of(
        encodeInput(0, session),
        encodeInput(1, session),
        encodeInput(2, List.of(opening, SyncMessage.newBuilder().setProof(proof).build())),
        encodeInput(3, List.of(SyncMessage.newBuilder().setJoinRequest(join).build(), opening)));
  }

  @Override
  public void processMessages(List<ByteString> messages) {
    TestGroup group = new TestGroup(1, 1);
    Identity member = addStoppedMember(group, group.founder.createInvitation());
    int selector = messages.get(0).size();
    ModifiedPeer peer =
        new ModifiedPeer(
            group,
            selector % 4 < 2 ? member : Identity.generate(new Random(2)),
            selector % 2 == 0 ? group.founder : group.hosts.get(0),
            SyncMessage.getDefaultInstance());
    messages.subList(1, messages.size()).forEach(peer::sendMessage);
    group.founder.writeRow("later");
    group.assertWithin(30_000, () -> group.founder.getStatus().replicated());
  }

  private static Identity addStoppedMember(TestGroup group, Invitation invitation) {
    TestMachine member = group.startJoin(invitation);
    group.assertWithin(10_000, member::isWritable);
    member.powerOff();
    return member.identity;
  }

  private static List<ByteString> encodeInput(int selector, List<SyncMessage> messages) {
    List<ByteString> input = new ArrayList<>();
    input.add(Bytes.wrap(new byte[selector]));
    messages.forEach(message -> input.add(message.toByteString()));
    return input;
  }
}
