package app.dunhollow.db.replication.membership;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The hosts' clocks are right, and the inviter's is fast. */
class FastInviterTest {
  private final TestGroup group = new TestGroup(3, 50);

  @Test
  @ExpectedToFail("Only a slow inviter corrects its invitations")
  void invitationExpiresByTheHostsClocks() {
    group.founder.clockErrorMillis = 86_400_000;
    group.waitUntilQuiet();
    Invitation invitation = createInvitation(new InvitationOptions(Role.WRITER, 5_000, 0, false));
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.REJECTED);
  }

  @Test
  @ExpectedToFail("Votes before the invitation's creation time need every host")
  void limitedInvitationAdmitsWithOneHostDown() {
    group.founder.clockErrorMillis = 300_000;
    group.waitUntilQuiet();
    Invitation invitation = createInvitation(OwnDeviceRemovalTest.LINK);
    group.waitUntilQuiet();
    group.hosts.get(2).powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.getStatus().state()).isEqualTo(JoinState.WRITABLE);
  }

  private Invitation createInvitation(InvitationOptions options) {
    Replica replica = group.founder.replica;
    IssuedInvitation issued =
        IssuedInvitation.create(
            replica.getMembership(),
            replica.getId(),
            group.founder.transport.getLocalAddresses(),
            replica.getKeyRing().getHeadKeys(),
            options,
            replica.getMachine().environment());
    group.founder.applyEdit(editor -> issued.controlRecord());
    return issued.invitation();
  }
}
