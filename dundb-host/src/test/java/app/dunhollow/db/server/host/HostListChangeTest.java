package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.FleetResponse;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class HostListChangeTest {
  private final VirtualFleet fleet = new VirtualFleet(3);

  @Test
  void addingAndDrainingAHostUnderWritesLosesNothing() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(24);
    List<VirtualDevice> writers = founders.subList(0, 6);
    writers.forEach(VirtualDevice::start);

    VirtualFleet.VirtualHost added = fleet.createHost("host-3");
    fleet.signHostList(fleet.hosts);
    // Only the new host has the list.
    added.start();
    writeForTenSeconds(writers, "add");
    fleet.awaitSettled(founders);
    assertThat(added.storage.getGroupCount()).isBetween(12L, 23L);

    fleet.signHostList(fleet.hosts.subList(1, 4));
    fleet.sendHostList(fleet.operator, fleet.hostList, added);
    writeForTenSeconds(writers, "drain");
    fleet.awaitSettled(founders);

    assertThat(fleet.hosts.get(0).storage.getGroupCount()).isZero();
    assertThat(fleet.hosts.get(0).service.isReady()).isFalse();
    writers.forEach(VirtualDevice::awaitReplicated);
    writers.forEach(VirtualDevice::stop);
    fleet.hosts.get(0).kill();
    for (VirtualDevice founder : founders) {
      assertThat(founder.startJoiner().awaitWritable().texts)
          .containsExactlyInAnyOrderElementsOf(founder.texts);
    }
  }

  @Test
  void groupsWithConnectedDevicesFollowANewListGradually() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(6 * PolicyRefresher.GROUPS_PER_STEP);
    founders.forEach(VirtualDevice::start);
    fleet.hosts.get(0).kill();
    fleet.scheduler.advanceTime(5_000);
    VirtualFleet.VirtualHost successor = fleet.createHost("host-0");
    fleet.signHostList(fleet.hosts.subList(1, 4));
    Predicate<VirtualDevice> hasMoved =
        founder -> founder.replica.getMembership().isHost(successor.key.getId());

    successor.start();

    fleet.waitUntil(() -> founders.stream().anyMatch(hasMoved));
    fleet.scheduler.advanceTime(PolicyRefresher.STEP_INTERVAL_MILLIS);
    assertThat(founders)
        .filteredOn(hasMoved)
        .hasSizeLessThanOrEqualTo(4 * PolicyRefresher.GROUPS_PER_STEP);
    fleet.waitUntil(() -> founders.stream().allMatch(hasMoved));
  }

  @Test
  void replacedHostKeepsItsGroupsUntilItsSuccessorHasThem() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(5);
    VirtualFleet.VirtualHost successor = fleet.createHost("host-0");
    fleet.signHostList(fleet.hosts.subList(1, 4));
    fleet.sendHostList(fleet.operator, fleet.hostList, fleet.hosts.get(1));

    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);
    assertThat(fleet.hosts.get(0).storage.getGroupCount()).isEqualTo(5);
    assertThat(fleet.hosts.get(0).service.getPendingRepairCount()).isEqualTo(5);

    successor.start();
    fleet.awaitSettled(founders);
  }

  @Test
  void oldInvitationsDevicesAndCredentialsWorkAfterEveryHostWasReplaced() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(2);
    List<VirtualFleet.VirtualHost> successors =
        List.of(fleet.createHost("host-0"), fleet.createHost("host-1"), fleet.createHost("host-2"));
    fleet.signHostList(successors);
    successors.forEach(VirtualFleet.VirtualHost::start);
    fleet.hosts.forEach(host -> fleet.sendHostList(fleet.operator, fleet.hostList, host));
    fleet.awaitSettled(founders);

    VirtualDevice joiner = founders.get(0).startJoiner().awaitWritable();
    founders.get(0).start();
    founders.get(0).writeText("offline");
    VirtualDevice lateFounder = VirtualDevice.found(fleet, fleet.credential, "late");

    fleet.waitUntil(() -> joiner.texts.equals(Set.of("first", "offline")));
    lateFounder.awaitReplicated();
    fleet.awaitSettled(List.of(joiner, lateFounder));
    lateFounder.stop();
    assertThat(lateFounder.startJoiner().awaitWritable().texts).containsExactly("late");
  }

  @Test
  void olderOrForeignListIsIgnoredAndAStrangerGetsNoStatus() {
    VirtualFleet.VirtualHost host = fleet.hosts.get(0);
    HostList firstList = fleet.hostList;
    fleet.signHostList(fleet.hosts);
    Identity stranger = Identity.generate(fleet.random);
    HostList foreignList = HostList.create(stranger, 9, firstList.getHosts(), List.of());

    assertThat(fleet.sendHostList(fleet.operator, fleet.hostList, host).hasStatus()).isTrue();
    assertThat(fleet.sendHostList(fleet.operator, firstList, host).getListVersion()).isEqualTo(2);
    FleetResponse response = fleet.sendHostList(stranger, foreignList, host);

    assertThat(response.getListVersion()).isEqualTo(2);
    assertThat(response.hasStatus()).isFalse();
  }

  private void writeForTenSeconds(List<VirtualDevice> writers, String prefix) {
    for (int index = 0; index < 20; index++) {
      String text = prefix + index;
      writers.forEach(writer -> writer.writeText(text));
      fleet.scheduler.advanceTime(500);
    }
  }
}
