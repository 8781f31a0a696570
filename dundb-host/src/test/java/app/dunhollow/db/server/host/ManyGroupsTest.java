package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The events that affect all groups of a host, and must load none of their engines. */
class ManyGroupsTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final List<VirtualDevice> founders;
  private final List<VirtualDevice> connected;

  ManyGroupsTest() {
    fleet.scheduler.advanceTime(5_000);
    founders = fleet.foundOfflineGroups(HostStorage.MANY_GROUP_COUNT + 20);
    connected = founders.subList(0, 20);
    fleet.scheduler.advanceTime(20_000);
    connected.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(20_000);
  }

  @Test
  void reconnectsAfterARestartOfAllHosts() {
    fleet.hosts.forEach(VirtualHost::kill);
    fleet.scheduler.advanceTime(3_000);

    fleet.hosts.forEach(VirtualHost::start);
    founders.subList(20, 40).forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(10_000);
    writeAndReplicate(founders.subList(0, 40));

    assertThat(countEngineLoads(fleet.hosts)).isZero();
  }

  @Test
  void reconnectsAfterARestartWhileAnOwnerStaysDown() {
    fleet.hosts.forEach(VirtualHost::kill);
    List<VirtualHost> restarted = fleet.hosts.subList(0, 2);

    restarted.forEach(VirtualHost::start);
    fleet.scheduler.advanceTime(20_000);
    writeAndReplicate(connected);

    assertThat(countEngineLoads(restarted)).isZero();
  }

  @Test
  void hostThatRestartsAloneServesDevicesAfterTheTimeout() {
    fleet.hosts.forEach(VirtualHost::kill);
    connected.forEach(VirtualDevice::stop);
    fleet.hosts.get(0).start();
    VirtualDevice device = connected.get(0);

    device.start();
    fleet.scheduler.advanceTime(CatchUpGate.UNREACHABLE_TIMEOUT_MILLIS + 5_000);

    assertThat(device.replica.getStatus().connectedPeerCount()).isEqualTo(1);
  }

  @Test
  void pausedHostWaitsOneConnectTimeoutForAnOwnerThatItCannotReach() {
    connected.forEach(VirtualDevice::stop);
    VirtualHost paused = fleet.hosts.get(0);
    VirtualDevice device = connected.get(0);
    fleet.network.cutLinks(paused.transport, fleet.hosts.get(1).transport);
    fleet.scheduler.advanceTime(40_000);
    paused.setPaused(true);
    fleet.scheduler.advanceTime(10_000);

    paused.setPaused(false);
    device.start();
    fleet
        .hosts
        .subList(1, 3)
        .forEach(host -> fleet.network.cutLinks(device.transport, host.transport));
    fleet.scheduler.advanceTime(
        FleetCall.CONNECT_TIMEOUT_MILLIS + 2 * FleetPeers.POLL_INTERVAL_MILLIS);

    assertThat(device.replica.getStatus().caughtUp()).isTrue();
  }

  @Test
  void heldReconnectGetsTheCommitThatItsHostHasMissed() {
    VirtualDevice founder = connected.get(0);
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(5_000);
    member.stop();
    VirtualHost upstream = fleet.listOwners(founder.groupId).get(0);
    upstream.kill();
    fleet.scheduler.advanceTime(10_000);
    writeAndReplicate(List.of(founder));
    founder.stop();

    upstream.start();
    member.start();
    fleet.hosts.stream()
        .filter(host -> host != upstream)
        .forEach(host -> fleet.network.cutLinks(member.transport, host.transport));
    long exchangeNumber = member.replica.requestExchange(/* needsMajority= */ true);
    fleet.waitUntil(() -> member.replica.getStatus().isCaughtUpSince(exchangeNumber));

    assertThat(member.texts).isEqualTo(founder.texts);
  }

  @Test
  @ExpectedToFail("An owner does not pass appends on to an owner that their sender cannot reach")
  void writeCrossesTheThirdOwnerWhileTwoAreCutOffFromEachOther() {
    VirtualDevice founder = connected.get(0);
    VirtualDevice member = founder.startJoiner().awaitWritable();
    List<VirtualHost> owners = fleet.listOwners(founder.groupId);
    fleet.network.cutLinks(founder.transport, member.transport);
    fleet.network.cutLinks(owners.get(0).transport, owners.get(2).transport);
    owners.subList(1, 3).forEach(host -> fleet.network.cutLinks(founder.transport, host.transport));
    owners.subList(0, 2).forEach(host -> fleet.network.cutLinks(member.transport, host.transport));
    fleet.scheduler.advanceTime(30_000);

    writeAndReplicate(List.of(founder));
    fleet.scheduler.advanceTime(10_000);

    assertThat(member.texts).isEqualTo(founder.texts);
  }

  @Test
  void reconnectAfterARestartDoesNotWaitForTheOtherGroups() {
    VirtualDevice founder = connected.get(0);
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(5_000);
    member.stop();
    VirtualHost upstream = fleet.listOwners(founder.groupId).get(0);
    upstream.kill();
    fleet.scheduler.advanceTime(10_000);
    writeAndReplicate(List.of(founder));
    connected.forEach(VirtualDevice::stop);
    fleet.scheduler.advanceTime(5_000);
    fleet.hosts.forEach(VirtualHost::kill);
    // So no host can build its index of digests.
    fleet.hosts.forEach(host -> host.storage.allListingsFailing = true);
    fleet.hosts.forEach(VirtualHost::start);

    member.start();
    fleet.hosts.stream()
        .filter(host -> host != upstream)
        .forEach(host -> fleet.network.cutLinks(member.transport, host.transport));
    fleet.scheduler.advanceTime(1_000);

    assertThat(member.replica.getStatus().caughtUp()).isTrue();
    assertThat(member.texts).isEqualTo(founder.texts);
    assertThat(countEngineLoads(fleet.hosts)).isZero();
  }

  @Test
  void reconnectsBetweenTheSummariesAndTheFirstPollsOfARestartedHost() {
    connected.forEach(VirtualDevice::stop);
    fleet.scheduler.advanceTime(5_000);
    fleet.hosts.forEach(VirtualHost::kill);
    for (int index = 0; index < founders.size(); index++) {
      if (index % 30 == 0 && index / 30 < fleet.hosts.size()) {
        fleet.hosts.get(index / 30).start();
      }
      founders.get(index).start();
      fleet.scheduler.advanceTime(45);
    }
    fleet.scheduler.advanceTime(10_000);

    assertThat(founders).allMatch(founder -> founder.replica.getStatus().caughtUp());
    assertThat(countEngineLoads(fleet.hosts)).isZero();
  }

  @Test
  void ownerThatIsCutOffAndReturnsUnderTraffic() {
    double loadCount = countEngineLoads(fleet.hosts);
    VirtualHost isolated = fleet.hosts.get(0);
    fleet
        .hosts
        .subList(1, 3)
        .forEach(host -> fleet.network.cutLinks(isolated.transport, host.transport));
    fleet.scheduler.advanceTime(10_000);
    fleet.network.isolateMachine(isolated.transport);
    fleet.scheduler.advanceTime(10_000);
    List<VirtualDevice> others = founders.subList(20, founders.size());
    others.forEach(VirtualDevice::start);
    others.forEach(device -> fleet.network.cutLinks(device.transport, isolated.transport));
    fleet.scheduler.advanceTime(5_000);
    writeAndReplicate(founders);
    others.forEach(VirtualDevice::stop);

    fleet.network.healAllLinks();
    others.forEach(VirtualDevice::start);
    for (int step = 0; step < 30; step++) {
      founders.forEach(device -> device.writeText("write " + device.texts.size()));
      fleet.scheduler.advanceTime(100);
    }
    founders.forEach(VirtualDevice::awaitReplicated);
    fleet.awaitSettled(founders);

    assertThat(countEngineLoads(fleet.hosts)).isEqualTo(loadCount);
  }

  @Test
  void overloadedOwnerThatMissesOnePollStaysReachable() {
    VirtualHost observer = fleet.hosts.get(0);
    VirtualHost overloaded = fleet.hosts.get(1);
    BooleanSupplier isUnreachable = () -> observer.readGauge("dundb.groups.under.replicated") > 0;
    overloaded.queueDelayMillis = 1_000;
    founders.subList(20, 40).forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(3_000);

    fleet.network.cutLinks(observer.transport, overloaded.transport);
    assertThat(fleet.scheduler.runUntil(isUnreachable, 6_000)).isFalse();
    assertThat(fleet.scheduler.runUntil(isUnreachable, 10_000)).isTrue();
  }

  @Test
  void fleetStatusSettlesWhileDevicesWrite() {
    fleet.hosts.get(0).kill();
    fleet.scheduler.advanceTime(5_000);
    fleet.hosts.get(0).start();
    int settledCount = 0;

    for (int step = 0; step < 40; step++) {
      for (VirtualDevice device : connected) {
        device.writeText("write " + device.texts.size());
        fleet.scheduler.advanceTime(7);
      }
      settledCount = fleet.queryStatus().isSettled() ? settledCount + 1 : 0;
    }

    assertThat(settledCount).isGreaterThanOrEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsThatNoOwnerAnswersAreRepeatedOnTheStream(boolean thirdOwnerIsLost) {
    VirtualHost upstream = fleet.hosts.get(0);
    List<VirtualDevice> writers =
        connected.stream()
            .filter(device -> fleet.listOwners(device.groupId).get(0).equals(upstream))
            .toList();
    List<VirtualHost> slowHosts = fleet.hosts.subList(1, thirdOwnerIsLost ? 2 : 3);
    if (thirdOwnerIsLost) {
      fleet.hosts.get(2).kill();
      fleet.scheduler.advanceTime(20_000);
    }
    double loadCount = countEngineLoads(List.of(upstream));
    for (VirtualHost host : slowHosts) {
      host.setWriterPaused(true);
      // Otherwise the devices would fail over.
      writers.forEach(device -> fleet.network.cutLinks(device.transport, host.transport));
    }

    for (int index = 0; index < 2; index++) {
      for (VirtualDevice writer : writers) {
        writer.writeText("commit " + index);
      }
      fleet.scheduler.advanceTime(ReplicationSender.LARGE_HOST_REPORT_TIMEOUT_MILLIS + 2_000);
    }
    assertThat(writers).isNotEmpty().noneMatch(device -> device.replica.getStatus().replicated());
    slowHosts.forEach(host -> host.setWriterPaused(false));
    fleet.scheduler.advanceTime(1_000);

    assertThat(writers).allMatch(device -> device.replica.getStatus().replicated());
    assertThat(countEngineLoads(List.of(upstream))).isEqualTo(loadCount);
  }

  @Test
  void returnOfAnOwner() {
    VirtualHost returning = fleet.hosts.get(0);
    List<VirtualHost> others = fleet.hosts.subList(1, 3);
    double loadCount = countEngineLoads(others);
    returning.kill();
    fleet.scheduler.advanceTime(20_000);

    returning.start();
    fleet.scheduler.advanceTime(20_000);
    writeAndReplicate(connected);

    assertThat(countEngineLoads(others)).isEqualTo(loadCount);
    assertThat(countEngineLoads(List.of(returning))).isZero();
  }

  @Test
  void hostListThatKeepsTheOwners() {
    double loadCount = countEngineLoads(fleet.hosts);

    fleet.signHostList(fleet.hosts);
    fleet.sendHostList(fleet.operator, fleet.hostList, fleet.hosts.get(0));
    founders.subList(20, 40).forEach(VirtualDevice::start);
    writeAndReplicate(connected);
    fleet.scheduler.advanceTime(20_000);
    writeAndReplicate(founders.subList(0, 40));

    assertThat(countEngineLoads(fleet.hosts)).isEqualTo(loadCount);
  }

  @Test
  void commitsAndJoinsAfterARefill() {
    connected.forEach(VirtualDevice::stop);
    fleet.scheduler.advanceTime(5_000);
    VirtualHost refilled = fleet.hosts.get(0);
    refilled.restartEmpty();
    fleet.awaitSettled(founders);

    connected.forEach(VirtualDevice::start);
    fleet.scheduler.advanceTime(5_000);
    writeAndReplicate(connected);
    connected.forEach(founder -> founder.startJoiner().awaitWritable());

    assertThat(countEngineLoads(List.of(refilled))).isZero();
  }

  @Test
  void refillUnderTraffic() {
    VirtualHost refilled = fleet.hosts.get(0);
    double loadCount = countEngineLoads(fleet.hosts.subList(1, 3));
    refilled.kill();
    fleet.scheduler.advanceTime(10_000);

    refilled.restartEmpty();
    for (int step = 0; step < 60; step++) {
      connected.forEach(device -> device.writeText("write " + device.texts.size()));
      fleet.scheduler.advanceTime(50);
    }
    fleet.awaitSettled(founders);

    assertThat(countEngineLoads(fleet.hosts)).isEqualTo(loadCount);
  }

  private static void writeAndReplicate(List<VirtualDevice> devices) {
    devices.forEach(device -> device.writeText("write " + device.texts.size()));
    devices.forEach(VirtualDevice::awaitReplicated);
  }

  private static double countEngineLoads(List<VirtualHost> hosts) {
    return hosts.stream()
        .mapToDouble(host -> host.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }
}
