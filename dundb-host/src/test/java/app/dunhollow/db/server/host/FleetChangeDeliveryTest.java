package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members converge although their control records name different fleets. */
class FleetChangeDeliveryTest {
  private static final long CONVERGENCE_MILLIS = 10_000;

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final List<VirtualFleet.VirtualHost> oldHosts = List.copyOf(fleet.hosts);
  private final FleetCredential newCredential = fleet.startOtherFleet();
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
  private final VirtualDevice writer = founder.startJoiner().awaitWritable();

  @Test
  void oldHostsRedirectAMemberWhileTheAuthorOfTheChangeIsOffline() {
    writer.stop();
    VirtualDevice joiner = moveGroupAndStopFounder();
    writer.start();

    assertWritesConverge(writer, joiner);
  }

  @Test
  void oldHostsLearnOfAChangeThatWasMadeDuringTheirOutage() {
    writer.stop();
    oldHosts.forEach(VirtualFleet.VirtualHost::kill);
    VirtualDevice joiner = moveGroupAndStopFounder();
    oldHosts.forEach(VirtualFleet.VirtualHost::start);
    writer.start();

    assertWritesConverge(writer, joiner);
  }

  @Test
  void newHostsLearnThatAConcurrentRemovalHasVoidedTheChange() {
    founder.createInvitation(
        new InvitationOptions(Role.ADMIN, InvitationOptions.DEFAULT.lifetimeMillis(), 0, false));
    VirtualDevice admin = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(CONVERGENCE_MILLIS);
    founder.stop();
    // No virtual time passes in this run of the founder, so it sends nothing.
    founder.start();
    founder.removeDevice(admin);
    founder.stop();
    admin.changeFleet(newCredential);
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);
    founder.start();

    assertWritesConverge(founder, writer);
  }

  @Test
  void memberOfTheNewFleetLearnsOfARemovalThatTheOldHostsStoredFirst() {
    founder.createInvitation(
        new InvitationOptions(Role.ADMIN, InvitationOptions.DEFAULT.lifetimeMillis(), 0, false));
    VirtualDevice admin = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(CONVERGENCE_MILLIS);
    fleet.network.isolateMachine(admin.transport);
    fleet.network.isolateMachine(writer.transport);
    founder.removeDevice(admin);
    founder.awaitReplicated();
    oldHosts.forEach(VirtualFleet.VirtualHost::kill);
    fleet.network.healAllLinks();
    admin.changeFleet(newCredential);
    admin.createInvitation(InvitationOptions.DEFAULT);
    admin.awaitReplicated();
    VirtualDevice joiner = admin.startJoiner().awaitWritable();
    admin.stop();

    oldHosts.forEach(VirtualFleet.VirtualHost::start);

    fleet.waitUntil(() -> joiner.replica.getStatus().state() == JoinState.REMOVED);
  }

  @Test
  void oldHostsRefuseAMemberThatWasRemovedAfterTheMove() {
    VirtualDevice earlierMember = founder.startJoiner().awaitWritable();
    earlierMember.stop();
    writer.stop();
    founder.writeText("second");
    moveGroupAndStopFounder().stop();
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);
    // Its return makes the old hosts catch up once, before the removal.
    earlierMember.start();
    fleet.scheduler.advanceTime(CONVERGENCE_MILLIS);
    earlierMember.stop();
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);
    founder.start();
    founder.removeDevice(writer);
    founder.awaitReplicated();
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);

    for (VirtualFleet.VirtualHost host : oldHosts) {
      fleet.otherHosts.forEach(
          other -> fleet.network.setDelayMillis(host.transport, other.transport, 400));
    }
    writer.start();
    writer.writeText("after the removal");
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);

    assertThat(founder.texts).doesNotContain("after the removal");
    assertThat(writer.texts).doesNotContain("second");
    assertThat(writer.replica.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }

  @Test
  void refilledOldHostsRedirectAMember() {
    writer.stop();
    VirtualDevice joiner = moveGroupAndStopFounder();
    for (VirtualFleet.VirtualHost host : oldHosts) {
      host.restartEmpty();
      assertThat(fleet.pollStatus()).isTrue();
    }
    writer.start();
    assertWritesConverge(writer, joiner);
  }

  @Test
  void replacedOldHostsHandOverTheMovedGroup() {
    writer.stop();
    VirtualDevice joiner = moveGroupAndStopFounder();
    for (VirtualFleet.VirtualHost host : oldHosts) {
      fleet.replaceHost(host).start();
      assertThat(fleet.pollStatus()).isTrue();
      assertThat(host.storage.getGroupCount()).isZero();
    }
    writer.start();
    assertWritesConverge(writer, joiner);
  }

  /** Returns a member that has joined through the new fleet. */
  private VirtualDevice moveGroupAndStopFounder() {
    founder.changeFleet(newCredential);
    founder.createInvitation(InvitationOptions.DEFAULT);
    founder.awaitReplicated();
    VirtualDevice joiner = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(CONVERGENCE_MILLIS);
    founder.stop();
    return joiner;
  }

  private void assertWritesConverge(VirtualDevice first, VirtualDevice second) {
    first.writeText("left");
    second.writeText("right");
    fleet.scheduler.advanceTime(CONVERGENCE_MILLIS);

    assertThat(first.texts).contains("right");
    assertThat(second.texts).contains("left");
  }
}
