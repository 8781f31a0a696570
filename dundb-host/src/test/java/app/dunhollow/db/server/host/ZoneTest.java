package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ZoneTest {
  private static final int ZONE_COUNT = 3;

  private final VirtualFleet fleet = new VirtualFleet(9);

  @Test
  void fleetGainsZonesUnderWritesAndLosesNothing() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(30);
    List<VirtualDevice> writers = founders.subList(0, 10);
    writers.forEach(VirtualDevice::start);

    publishZones();
    long misplacedCount = 0;
    for (int index = 0; index < 20; index++) {
      String text = "write" + index;
      writers.forEach(writer -> writer.writeText(text));
      misplacedCount = Math.max(misplacedCount, fleet.queryStatus().countMisplacedCopies());
      fleet.scheduler.advanceTime(200);
    }
    fleet.awaitSettled(founders);

    assertThat(misplacedCount).isPositive();
    assertThat(fleet.queryStatus().countMisplacedCopies()).isZero();
    writers.forEach(VirtualDevice::awaitReplicated);
    writers.forEach(VirtualDevice::stop);
    for (VirtualDevice founder : founders) {
      assertThat(founder.startJoiner().awaitWritable().texts)
          .containsExactlyInAnyOrderElementsOf(founder.texts);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void everyGroupReplicatesAndAdmitsWithoutOneZone(int lostZone) {
    publishZones();
    List<VirtualDevice> founders = foundGroups(fleet.credential.withHostList(fleet.hostList));

    IntStream.range(0, fleet.hosts.size())
        .filter(index -> index % ZONE_COUNT == lostZone)
        .forEach(index -> fleet.hosts.get(index).kill());

    founders.forEach(founder -> founder.writeText("later"));
    founders.forEach(VirtualDevice::awaitReplicated);
    founders.forEach(VirtualDevice::stop);
    for (VirtualDevice founder : founders) {
      assertThat(founder.startJoiner().awaitWritable().texts)
          .containsExactlyInAnyOrder("first", "later");
    }
  }

  @Test
  void groupsOfAFounderThatKnowsNoZonesMoveToTheirOwners() {
    publishZones();
    HostList fallback = HostList.fromTrustedDocument(fleet.hostList.toDocument());

    for (VirtualDevice founder : foundGroups(fleet.credential.withHostList(fallback))) {
      assertThat(founder.replica.getMembership().getHosts())
          .isEqualTo(fleet.hostList.selectHosts(founder.groupId));
    }
  }

  @Test
  void deviceFindsItsGroupAfterAllThreeOwnersWereDrainedAndStopped() {
    publishZones();
    VirtualDevice founder =
        VirtualDevice.found(fleet, fleet.credential.withHostList(fleet.hostList), "first");
    founder.awaitReplicated();
    fleet.awaitSettled(List.of(founder));
    founder.stop();
    List<VirtualFleet.VirtualHost> owners = fleet.listOwners(founder.groupId);
    List<FleetHost> remaining = new ArrayList<>(fleet.hostList.getHosts());
    remaining.removeIf(
        host -> fleet.hostList.selectHosts(founder.groupId).contains(host.endpoint()));
    publishList(remaining);
    fleet.awaitSettled(List.of(founder));
    owners.forEach(VirtualFleet.VirtualHost::kill);

    founder.start();
    founder.writeText("later");

    founder.awaitReplicated();
    assertThat(founder.replica.getMembership().getHosts())
        .isEqualTo(fleet.hostList.selectHosts(founder.groupId));
  }

  @Test
  @ExpectedToFail("Restarted admitters need the host that has given up the group")
  void limitedInvitationsSurviveARollingRestartAndNewZones() {
    List<VirtualDevice> founders = foundGroups(fleet.credential);
    InvitationOptions singleUse =
        new InvitationOptions(Role.WRITER, InvitationOptions.DEFAULT.lifetimeMillis(), 1, false);
    founders.forEach(founder -> founder.createInvitation(singleUse));
    fleet.scheduler.advanceTime(5_000);
    for (VirtualFleet.VirtualHost host : fleet.hosts) {
      host.kill();
      host.start();
      fleet.awaitSettled(founders);
    }
    publishZones();
    fleet.awaitSettled(founders);

    List<VirtualDevice> joiners = founders.stream().map(VirtualDevice::startJoiner).toList();
    fleet.scheduler.advanceTime(20_000);

    assertThat(joiners)
        .extracting(joiner -> joiner.replica.getStatus().state())
        .containsOnly(JoinState.WRITABLE);
  }

  private List<VirtualDevice> foundGroups(FleetCredential credential) {
    List<VirtualDevice> founders =
        IntStream.range(0, 20)
            .mapToObj(index -> VirtualDevice.found(fleet, credential, "first"))
            .toList();
    founders.forEach(VirtualDevice::awaitReplicated);
    fleet.awaitSettled(founders);
    return founders;
  }

  private void publishZones() {
    List<FleetHost> hosts = new ArrayList<>();
    for (FleetHost host : fleet.hostList.getHosts()) {
      hosts.add(
          new FleetHost(host.stableId(), host.endpoint(), "zone-" + hosts.size() % ZONE_COUNT));
    }
    publishList(hosts);
  }

  private void publishList(List<FleetHost> hosts) {
    fleet.hostList =
        HostList.create(fleet.operator, fleet.hostList.getVersion() + 1, hosts, List.of());
    assertThat(fleet.queryStatus().entries())
        .allMatch(entry -> entry.response().getListVersion() == fleet.hostList.getVersion());
  }
}
