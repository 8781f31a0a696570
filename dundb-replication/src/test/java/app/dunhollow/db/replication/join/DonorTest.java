package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.ModifiedPeer;
import app.dunhollow.db.replication.proto.JoinRequest;
import app.dunhollow.db.replication.proto.ObjectRequest;
import app.dunhollow.db.replication.proto.ObjectSetId;
import app.dunhollow.db.replication.proto.SyncMessage;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DonorTest {
  private final TestGroup group = new TestGroup(1, 50);
  private Invitation invitation;

  @BeforeEach
  void createGroup() {
    group.founder.writeRows("row", 60, 10_000);
    invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
  }

  @Test
  void joinerWithPartOfTheSnapshotGetsOnlyTheObjectsThatItNames() {
    ByteString snapshotId =
        requestJoin(JoinRequest.newBuilder()).stream()
            .filter(SyncMessage::hasJoinAccepted)
            .findFirst()
            .orElseThrow()
            .getJoinAccepted()
            .getSnapshotId();

    assertThat(listPushedObjects(snapshotId, (byte) 0b10100)).containsExactly(2, 4);
    assertThat(listPushedObjects(ByteString.copyFromUtf8("another snapshot"), (byte) 0b10100))
        .isEmpty();
  }

  /** The store lists at most 16 pending joiners. A donor used to rotate them without end. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manySlowJoinsDoNotKeepTheDonorCommitting() {
    group.founder.powerOff();
    List<TestMachine> joiners = new ArrayList<>();
    for (int index = 0; index < 18; index++) {
      TestMachine joiner = group.startJoin(invitation);
      group.getLink(group.hosts.get(0), joiner).getBottleneck().setBytesPerSecond(150_000);
      joiners.add(joiner);
    }

    group.assertWithin(15_000, () -> joiners.stream().allMatch(TestMachine::isWritable));
  }

  private List<Integer> listPushedObjects(ByteString snapshotId, byte bitmap) {
    ObjectRequest.Builder objects =
        ObjectRequest.newBuilder()
            .setSet(ObjectSetId.newBuilder().setSnapshotId(snapshotId))
            .setAdded(ByteString.copyFrom(new byte[] {bitmap}));
    List<SyncMessage> messages =
        requestJoin(JoinRequest.newBuilder().setRequestsObjects(true).setObjects(objects));
    assertThat(messages).anyMatch(SyncMessage::hasSnapshotOffer);
    return messages.stream()
        .filter(SyncMessage::hasObjectReply)
        .map(message -> message.getObjectReply().getIndex())
        .toList();
  }

  private List<SyncMessage> requestJoin(JoinRequest.Builder request) {
    Identity identity = Identity.generate(group.random);
    request.setProof(invitation.createJoinProof(identity.getId()));
    SyncMessage opening =
        SyncMessage.newBuilder().setJoinRequest(request).setFeatures(FeatureSet.ALL.bits()).build();
    ModifiedPeer peer = new ModifiedPeer(group, identity, group.hosts.get(0), opening);
    group.scheduler.advanceTime(2_000);
    return peer.receivedMessages;
  }
}
