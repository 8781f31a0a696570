package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A limited invitation stays valid while two of its three hosts store the group. */
class RestartedAdmitterTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");

  @BeforeEach
  void createSingleUseInvitation() {
    founder.createInvitation(
        new InvitationOptions(Role.WRITER, InvitationOptions.DEFAULT.lifetimeMillis(), 1, false));
    founder.awaitReplicated();
  }

  @Test
  void invitationSurvivesTheReplacementOfOneHost() {
    assertJoinAfterReplacement();
  }

  @Test
  @ExpectedToFail("A restarted admitter needs the replaced one, so the invitation expires")
  void invitationSurvivesARestartAndTheReplacementOfAnotherHost() {
    fleet.hosts.get(1).kill();
    fleet.hosts.get(1).start();
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);

    assertJoinAfterReplacement();
  }

  private void assertJoinAfterReplacement() {
    VirtualFleet.VirtualHost successor = fleet.createHost("host-0");
    fleet.signHostList(fleet.hosts.subList(1, 4));
    successor.start();
    fleet.awaitSettled(List.of(founder));

    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);

    assertThat(joiner.replica.getStatus().state())
        .as("lastError=%s", joiner.replica.getStatus().lastError())
        .isEqualTo(JoinState.WRITABLE);
  }
}
