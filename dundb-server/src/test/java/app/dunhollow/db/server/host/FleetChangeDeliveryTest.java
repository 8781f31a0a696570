package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Members converge although their control records name different fleets. */
class FleetChangeDeliveryTest {
  private static final long CONVERGENCE_MILLIS = 10_000;

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final List<VirtualFleet.VirtualHost> oldHosts = List.copyOf(fleet.hosts);
  private final FleetCredential newCredential = startSecondFleet();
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
  @ExpectedToFail("Only the author of a fleet change delivers it to the old hosts")
  void oldHostsLearnOfAChangeThatWasMadeDuringTheirOutage() {
    writer.stop();
    oldHosts.forEach(VirtualFleet.VirtualHost::kill);
    VirtualDevice joiner = moveGroupAndStopFounder();
    oldHosts.forEach(VirtualFleet.VirtualHost::start);
    writer.start();

    assertWritesConverge(writer, joiner);
  }

  @Test
  @ExpectedToFail("No machine delivers the removal to the hosts of the fleet change that it voids")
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

  private FleetCredential startSecondFleet() {
    Identity operator = Identity.generate(fleet.random);
    List<VirtualFleet.VirtualHost> hosts =
        IntStream.range(0, 3).mapToObj(index -> fleet.createHost("host-" + index)).toList();
    HostList list =
        HostList.create(operator, 1, hosts.stream().map(host -> host.entry).toList(), List.of());
    // A host starts with the present value of fleet.hostList.
    HostList firstList = fleet.hostList;
    fleet.hostList = list;
    hosts.forEach(VirtualFleet.VirtualHost::start);
    fleet.hostList = firstList;
    fleet.hosts.removeAll(hosts);
    return FleetCredential.create(
        operator, list, FleetCredential.DEFAULT_QUOTA_BYTES, fleet.random);
  }
}
