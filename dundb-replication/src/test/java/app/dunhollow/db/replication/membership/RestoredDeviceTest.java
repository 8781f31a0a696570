package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.keys.KeyRing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup of a lost phone is restored on a new one, and the lost phone is removed. */
class RestoredDeviceTest {
  private TestGroup group;
  private TestMachine lost;
  private TestDisk backup;

  @ParameterizedTest
  @CsvSource({
    "3, WRITER, true",
    "0, WRITER, true",
    "3, WRITER, false",
    "3, ADMIN, false",
    "0, ADMIN, false"
  })
  void removalOfTheOldKeySparesTheRestoredDevice(int hostCount, Role role, boolean byFounder) {
    createGroup(hostCount, role);
    String memberId = lost.getStatus().memberId();
    TestMachine restored = group.startRestored(lost, backup);
    group.waitUntilQuiet();

    (byFounder ? group.founder : restored).replica.removeDevice(lost.identity.getId());
    group.waitUntilQuiet();

    assertThat(restored.getStatus().memberId()).isEqualTo(memberId);
    assertOnlyRestoredDeviceRemains(restored);
  }

  @Test
  void deviceWritesUnderItsOldKeyUntilAPeerHasTheLink() {
    createGroup(3, Role.WRITER);
    group.hosts.forEach(TestMachine::powerOff);
    group.founder.powerOff();
    TestMachine restored = group.startRestored(lost, backup);
    restored.writeRow("offline");
    group.waitUntilQuiet();
    restored.restartWith(restored.disk.copy());
    assertThat(restored.replica.getId()).isEqualTo(lost.identity.getId());

    group.hosts.forEach(TestMachine::start);
    group.founder.start();
    group.waitUntilQuiet();

    assertThat(restored.replica.getId()).isEqualTo(restored.restoredKey.identity.getId());
    assertThat(restored.getStatus().replicated()).isTrue();
    assertThat(group.founder.disk.getRows()).contains("offline");
  }

  @Test
  void deviceRemovesItsOldKeyBeforeAnyPeerHasTheLink() {
    createGroup(3, Role.ADMIN);
    TestMachine restored = group.startRestored(lost, backup);
    restored.writeRow("unsent");

    restored.replica.removeDevice(lost.identity.getId());

    assertThat(restored.getStatus().unreplicatedCommitCount()).isOne();
    group.waitUntilQuiet();
    assertOnlyRestoredDeviceRemains(restored);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void linkAfterTheRemovalGrantsNothingUntilAnAdminConfirmsIt(int hostCount) {
    createGroup(hostCount, Role.WRITER);
    group.founder.removeDevice(lost);
    group.founder.writeRow("secret");
    group.waitUntilQuiet();
    TestMachine restored = group.startRestored(lost, backup);
    restored.writeRow("unsent");
    group.waitUntilQuiet();

    assertThat(restored.getStatus().state()).isEqualTo(JoinState.REMOVED);
    assertThat(restored.getStatus().lastError()).isEqualTo(ReplicaError.AWAITING_LINK_CONFIRMATION);
    assertThat(restored.disk.getRows()).doesNotContain("secret");
    assertThat(group.founder.disk.getRows()).doesNotContain("unsent");
    assertThat(group.founder.replica.getMembership().getMembers())
        .contains(
            new MemberView(
                lost.getStatus().memberId(),
                Role.WRITER,
                List.of(),
                List.of(restored.replica.getId())));

    group.founder.applyEdit(editor -> editor.createConfirmation(restored.replica.getId()));
    group.assertWithin(120_000, restored::isWritable);
    group.waitUntilQuiet();

    assertOnlyRestoredDeviceRemains(restored);
  }

  @Test
  void hostForwardsAnUnconfirmedLinkThatOnlyItHasReceived() {
    createGroup(3, Role.WRITER);
    group.founder.removeDevice(lost);
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.waitUntilQuiet();

    TestMachine restored = group.startRestored(lost, backup);
    group.partition(List.of(restored, restored.restoredKey), group.hosts.subList(0, 2));
    group.waitUntilQuiet();

    assertThat(group.hosts)
        .allMatch(
            host ->
                new KeyLinks(host.replica.getMembership()).isUnconfirmed(restored.replica.getId()));
  }

  @Test
  void adminDismissesAnUnconfirmedLinkThatAJuniorCannotConfirm() {
    createGroup(3, Role.ADMIN);
    TestMachine junior = group.addMember(group.founder, Role.ADMIN);
    group.founder.removeDevice(lost);
    group.waitUntilQuiet();
    TestMachine restored = group.startRestored(lost, backup);
    group.waitUntilQuiet();
    MachineId newId = restored.restoredKey.identity.getId();

    assertThatThrownBy(() -> junior.applyEdit(editor -> editor.createConfirmation(newId)))
        .hasMessageContaining("would outrank");
    group.founder.replica.removeDevice(newId);

    assertThat(group.founder.replica.getMembership().getMembers()).hasSize(2);
  }

  @Test
  void restoredFounderKeepsARemovalThatItsBackupLacks() {
    group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(2);
    backup = group.founder.disk.copy();
    members.get(1).powerOff();
    group.founder.removeDevice(members.get(1));
    group.waitUntilQuiet();
    group.founder.powerOff();

    TestMachine restored = group.startRestored(group.founder, backup);
    restored.replica.removeDevice(group.founder.identity.getId());
    group.waitUntilQuiet();

    Membership membership = members.get(0).replica.getMembership();
    assertThat(membership.isRemoved(group.founder.identity.getId())).isTrue();
    assertThat(membership.getRole(members.get(1).identity.getId())).isNull();
  }

  @Test
  void newInvitationAdmitsOnlyTheNewKey() {
    createGroup(3, Role.WRITER);
    lost.start();
    group.founder.removeDevice(lost);
    group.waitUntilQuiet();
    lost.powerOff();
    TestMachine restored = group.startRestored(lost, lost.disk);

    restored.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();

    assertOnlyRestoredDeviceRemains(restored);
  }

  @Test
  void deviceThatReachesItsOwnOldKeyDoesNotCountAsAPeer() {
    group = new TestGroup(0, 50);
    group.useRelay();
    lost = group.addMember();
    lost.powerOff();
    TestMachine restored = group.startRestored(lost, lost.disk);
    group.waitUntilQuiet();
    group.founder.powerOff();

    restored.writeRow("alone");
    group.waitUntilQuiet();

    assertThat(restored.replica.getId()).isNotEqualTo(lost.identity.getId());
    assertThat(restored.getStatus().replicated()).isFalse();
    assertThat(restored.getStatus().connectedPeerCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, WRITABLE", "1, REJECTED"})
  void openAdminInvitationDoesNotKeepTheOldKey(int maxUses, JoinState expectedJoinerState) {
    group = new TestGroup(0, 50);
    group.useRelay();
    lost = group.addMember(group.founder, Role.ADMIN);
    Invitation invitation =
        lost.createInvitation(new InvitationOptions(Role.ADMIN, 86_400_000, maxUses, false));
    group.waitUntilQuiet();
    lost.powerOff();

    TestMachine restored = group.startRestored(lost, lost.disk);
    group.waitUntilQuiet();

    assertThat(restored.replica.getId()).isEqualTo(restored.restoredKey.identity.getId());
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(joiner.getStatus().state()).isEqualTo(expectedJoinerState);
  }

  private void createGroup(int hostCount, Role role) {
    group = new TestGroup(hostCount, 50);
    lost = group.addMember(group.founder, role);
    backup = lost.disk.copy();
    lost.writeRow("after the backup");
    group.waitUntilQuiet();
    lost.powerOff();
  }

  private void assertOnlyRestoredDeviceRemains(TestMachine restored) {
    restored.restartWith(restored.disk.copy());
    lost.start();
    restored.writeRow("later");
    group.assertConvergence(10_000, List.of(restored, group.founder));
    group.assertWithin(30_000, () -> lost.getStatus().state() == JoinState.REMOVED);
    KeyRing lostKeys = new KeyRing(restored.replica.getMembership(), lost.identity, List.of());
    assertThat(lostKeys.findKey(restored.replica.getKeyRing().getEncryptionKeyId())).isNull();
  }
}
