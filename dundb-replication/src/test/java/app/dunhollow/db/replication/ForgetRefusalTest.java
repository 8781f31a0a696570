package app.dunhollow.db.replication;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Without hosts, a device may forget a group exactly if the other members lose nothing. */
class ForgetRefusalTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;

  @Test
  void departureThatAListeningPeerStoredIsDelivered() {
    leaveAfterAddingAdmin(true);

    assertThat(founder.getStatus().delivered()).isTrue();
  }

  @Test
  @ExpectedToFail("A peer closes the channel before it confirms a departure, and never redials")
  void departureThatAPeerWithoutAnAddressStoredIsDelivered() {
    leaveAfterAddingAdmin(false);

    assertThat(founder.getStatus().delivered()).isTrue();
  }

  @Test
  void onlyMemberMayForgetADeletedGroup() {
    founder.writeRow("row");
    founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    assertThat(founder.replica.findForgetRefusal()).isNull();
  }

  @Test
  @ExpectedToFail("Commits whose only holder has left count as unreplicated after the deletion")
  void lastMemberMayForgetADeletedGroup() {
    founder.writeRow("row");
    group.addMember().applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    founder.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();

    assertThat(founder.replica.findForgetRefusal()).isNull();
  }

  @Test
  @ExpectedToFail("Two connected writers that forget concurrently count each other as holders")
  void writeSurvivesConcurrentForgetCallsOfItsOnlyHolders() {
    List<TestMachine> writers = group.addMembers(2);
    founder.powerOff();
    writers.get(0).writeRow("row");
    group.waitUntilQuiet();

    for (TestMachine writer : writers) {
      if (writer.replica.findForgetRefusal() == null) {
        writer.powerOff();
      }
    }
    founder.start();
    group.waitUntilQuiet();

    assertThat(founder.disk.getRows()).contains("row");
  }

  private void leaveAfterAddingAdmin(boolean adminHasAddress) {
    TestMachine admin =
        group.startJoin(
            founder.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 0, false)));
    if (!adminHasAddress) {
      admin.transport.setAddresses(List.of());
    }
    group.waitUntilQuiet();
    founder.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    assertThat(admin.replica.getMembership().getRole(founder.identity.getId())).isNull();
  }
}
