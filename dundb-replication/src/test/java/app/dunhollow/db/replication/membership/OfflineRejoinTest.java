package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device leaves offline, and then reaches only a member that lacks its admission. */
class OfflineRejoinTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;

  @Test
  void departedDeviceDeliversItsWrite() {
    assertWriteIsDelivered(false);
  }

  @Test
  @ExpectedToFail("The second join does not complete, and a joiner sends no entries")
  void departedDeviceDeliversItsWriteAfterRedeemingItsInvitationAgain() {
    assertWriteIsDelivered(true);
  }

  private void assertWriteIsDelivered(boolean redeemsAgain) {
    TestMachine donor = group.addMember();
    Invitation invitation = founder.createInvitation();
    group.waitUntilQuiet();
    founder.powerOff();
    TestMachine device = group.startJoin(invitation);
    group.assertWithin(30_000, device::isWritable);
    group.waitUntilQuiet();
    donor.powerOff();
    device.writeRow("row");
    device.applyEdit(MembershipEditor::createLeave);
    if (redeemsAgain) {
      device.replica.join(invitation);
    }

    founder.start();
    group.scheduler.advanceTime(600_000);

    assertThat(founder.disk.getRows())
        .as("rows of the founder; device status: %s", device.getStatus())
        .contains("row");
  }
}
