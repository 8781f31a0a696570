package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.wire.KeyShares;
import app.dunhollow.db.replication.membership.wire.SealedKey;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Rotations, grants and key requests between complete replicas, in virtual time. */
class KeyDistributionTest {
  private final TestGroup group = new TestGroup(3, 50);
  private final List<TestMachine> members = group.addMembers(4);
  private final TestMachine writer = members.get(0);

  @Test
  void removalCausesOneRotationHoweverManyMembersWriteAtOnce() {
    group.founder.removeDevice(writer);
    group.waitUntilQuiet();

    members.subList(1, 4).forEach(member -> member.writeRow(member.getStatus().memberId()));

    group.assertConvergence(1_000, members.subList(1, 4));
    assertThat(members.get(1).replica.getKeyRing().getHeadKeys()).hasSize(1);
  }

  @Test
  void memberWithAnInvalidShareRequestsTheKeyAndIsNotCaughtUpUntilThen() {
    TestMachine member = members.get(1);
    List<TestMachine> holders = List.of(group.founder, members.get(2), members.get(3));
    holders.forEach(TestMachine::powerOff);
    writeUnderKeyWithInvalidShares(Set.of(writer.identity.getId(), group.founder.identity.getId()));
    assertThat(member.getStatus().caughtUp()).isFalse();
    assertThat(member.getStatus().lastError()).isEqualTo(ReplicaError.AWAITING_KEY);

    group.founder.start();

    group.assertWithin(10_000, () -> member.disk.getRows().contains("under the new key"));
    assertThat(member.getStatus().caughtUp()).isTrue();
    assertThat(member.getStatus().lastError()).isNull();
  }

  @Test
  void joinerWhoseInvitationHasAnInvalidShareRequestsTheKey() {
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    writeUnderKeyWithInvalidShares(Set.of(writer.identity.getId(), group.founder.identity.getId()));

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(10_000, () -> joiner.disk.getRows().contains("under the new key"));
  }

  @Test
  void keyThatOnlyARemovedWriterHoldsBlocksNoJoin() {
    writeUnderKeyWithInvalidShares(Set.of(writer.identity.getId()));
    group.founder.removeDevice(writer);

    TestMachine joiner = group.addMember();

    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(List.of(joiner, group.founder)).allMatch(device -> device.getStatus().caughtUp());
  }

  @Test
  void keyThatOnlyARemovedWriterHoldsBlocksNoJoinThatNeedsASnapshot() {
    writeUnderKeyWithInvalidShares(Set.of(writer.identity.getId()));
    group.founder.removeDevice(writer);
    group.founder.writeRow("secret");
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");

    TestMachine joiner = group.addMember();

    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(joiner.disk.receivedRows).doesNotContain("secret");
  }

  /** Makes {@link #writer} act as a modified client, and then stops it. */
  private void writeUnderKeyWithInvalidShares(Set<MachineId> validRecipients) {
    KeyShares.Builder shares =
        ContentKey.generate(group.random)
            .createShares(
                new KeyAccess(writer.replica.getMembership()).getRecipients(),
                writer.replica.getKeyRing().getHeadKeys(),
                group.random)
            .toBuilder();
    for (int index = 0; index < shares.getSharesCount(); index++) {
      SealedKey share = shares.getShares(index);
      if (!validRecipients.contains(new MachineId(share.getRecipient()))) {
        shares.setShares(index, share.toBuilder().clearCiphertext());
      }
    }
    writer.applyEdit(editor -> editor.createKeyRecord(List.of(shares.build())));
    writer.writeRow("under the new key");
    group.assertWithin(10_000, () -> writer.getStatus().unreplicatedCommitCount() == 0);
    writer.powerOff();
    group.waitUntilQuiet();
  }
}
