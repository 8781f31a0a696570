package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former member is admitted again, but is rejected before its join completes. */
class InterruptedRejoinTest {
  private final TestGroup group = new TestGroup(3, 50);
  private final TestMachine founder = group.founder;
  private final TestMachine host = group.hosts.get(0);
  private final TestMachine device = group.addMember();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmationResumesTheJoin(boolean hasLeft) {
    endMembership(hasLeft);
    founder.writeRow("row");
    interruptJoin(createConcurrentlyRevokedInvitation(founder), host);
    group.healAfterQuietPeriod();
    restartUntilRejected();

    confirmDevice();

    assertJoinCompletes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmedDeviceWaitsForRowsThatTheHostRefused(boolean hasLeft) {
    TestMachine admin = group.addMember(founder, Role.ADMIN);
    endMembership(hasLeft);
    long quotaBytes = group.quotaBytes;
    group.quotaBytes = 1;
    admin.writeRow("row");
    interruptJoin(createConcurrentlyRevokedInvitation(admin), admin);
    group.healAfterQuietPeriod();
    restartUntilRejected();
    device.powerOff();
    confirmDevice();
    group.scheduler.advanceTime(5_000);
    group.network.isolateMachine(founder.transport);
    group.network.isolateMachine(admin.transport);

    device.start();
    group.scheduler.advanceTime(30_000);

    assertThat(device.disk.getRows()).doesNotContain("row");
    assertThatThrownBy(() -> device.writeRow("own")).hasMessageContaining("not yet synced");
    group.quotaBytes = quotaBytes;
    group.healAfterQuietPeriod();
    assertJoinCompletes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admissionOutlastsARejectionForExpiry(boolean hasLeft) {
    endMembership(hasLeft);
    founder.writeRow("row");
    Invitation invitation =
        founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, false));
    group.waitUntilQuiet();
    group.network.isolateMachine(founder.transport);
    group.hosts.subList(1, 3).forEach(other -> group.network.isolateMachine(other.transport));
    interruptJoin(invitation, host);
    host.powerOff();
    group.scheduler.advanceTime(700_000);
    group.healAfterQuietPeriod();
    restartUntilRejected();

    host.start();

    assertJoinCompletes();
  }

  @Test
  void unsentRevocationOfTheInvitationIsDeliveredBeforeTheJoinResumes() {
    founder.changeRole(device, Role.ADMIN);
    Invitation invitation = founder.createInvitation();
    group.waitUntilQuiet();
    group.network.isolateMachine(device.transport);
    device.applyEdit(
        editor -> editor.createInvitationRevocation(Bytes.encodeText(invitation.getId())));
    device.applyEdit(MembershipEditor::createLeave);
    founder.writeRow("row");
    device.replica.join(invitation);
    group.healAfterQuietPeriod();
    group.waitUntilQuiet();
    assertThat(device.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(host.replica.getMembership().isInvitationRevoked(invitation.getId())).isTrue();

    confirmDevice();

    assertJoinCompletes();
  }

  @Test
  void rejectedCopyOfAReadmittedDeviceSyncsBeforeItsGateOpens() {
    endMembership(false);
    TestDisk backup = device.disk.copy();
    device.replica.join(
        founder.createInvitation(new InvitationOptions(Role.READER, 600_000, 0, false)));
    group.assertWithin(10_000, () -> device.getStatus().state() == JoinState.READ_ONLY);
    founder.writeRow("row");
    Invitation invitation = founder.createInvitation();
    group.waitUntilQuiet();

    device.restartWith(backup);
    device.replica.join(invitation);

    group.assertWithin(
        310_000, () -> device.isWritable() || device.getStatus().state() == JoinState.READ_ONLY);
    assertThat(device.disk.getRows()).contains("row");
    assertThat(device.getStatus().state()).isEqualTo(JoinState.READ_ONLY);
  }

  private void endMembership(boolean hasLeft) {
    if (hasLeft) {
      device.applyEdit(MembershipEditor::createLeave);
    } else {
      founder.removeDevice(device);
    }
    group.waitUntilQuiet();
    assertThat(device.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }

  /** Leaves the founder isolated, with its revocation unsent. */
  private Invitation createConcurrentlyRevokedInvitation(TestMachine inviter) {
    Invitation invitation = inviter.createInvitation();
    group.waitUntilQuiet();
    group.network.isolateMachine(founder.transport);
    founder.applyEdit(
        editor -> editor.createInvitationRevocation(Bytes.encodeText(invitation.getId())));
    return invitation;
  }

  private void interruptJoin(Invitation invitation, TestMachine donor) {
    device.replica.join(invitation);
    group.assertWithin(
        10_000, () -> donor.replica.getMembership().getRole(device.identity.getId()) != null);
    device.powerOff();
  }

  private void restartUntilRejected() {
    device.start();
    group.assertWithin(30_000, () -> device.getStatus().state() == JoinState.REJECTED);
  }

  private void confirmDevice() {
    founder.applyEdit(editor -> editor.createConfirmation(device.identity.getId()));
  }

  private void assertJoinCompletes() {
    group.assertWithin(310_000, device::isWritable);
    assertThat(device.disk.getRows()).contains("row");
    device.writeRow("own");
    group.assertConvergence(10_000, List.of(founder, device));
    assertThat(founder.disk.getRows()).contains("own");
  }
}
