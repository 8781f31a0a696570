package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A host that was stopped, paused or erased catches up before it answers a device. */
class StaleHostTest {
  /** Two round trips of 40 ms, and a margin that is shorter than a third. */
  private static final long DIRECT_JOIN_MILLIS = 100;

  /** Devices reach the returning host long before the other hosts do. */
  private static final long HOST_DELAY_MILLIS = 400;

  enum Outage {
    RESTART,
    ERASED_DISK,
    PAUSE,
    PAUSE_WITH_SURVIVING_STREAMS
  }

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
  private final VirtualHost staleHost = fleet.listOwners(founder.groupId).get(0);
  private final List<VirtualHost> otherHosts = fleet.listOwners(founder.groupId).subList(1, 3);

  @ParameterizedTest
  @EnumSource
  void refusesTheWriteOfAMemberWhoseRemovalItMissed(Outage outage) {
    VirtualDevice member = addMemberOfStaleHost();
    beginOutage(outage);
    founder.removeDevice(member);
    founder.awaitReplicated();
    member.writeText("after the removal");

    endOutage(outage, member);
    fleet.scheduler.advanceTime(30_000);

    assertThat(founder.texts).containsExactly("first");
    assertThat(member.replica.getStatus().state()).isEqualTo(JoinState.REMOVED);
  }

  @ParameterizedTest
  @EnumSource
  void caughtUpDeviceHoldsEveryReplicatedWrite(Outage outage) {
    VirtualDevice member = addMemberOfStaleHost();
    member.stop();
    replicateDuringOutage(outage);
    member.start();

    endOutage(outage, member);
    fleet.waitUntil(() -> member.replica.getStatus().caughtUp());

    assertThat(member.texts).contains("replicated");
  }

  @ParameterizedTest
  @EnumSource
  void joinerHoldsEveryReplicatedWrite(Outage outage) {
    addMemberOfStaleHost().stop();
    replicateDuringOutage(outage);
    VirtualDevice joiner = founder.startJoiner();

    endOutage(outage, joiner);

    assertThat(joiner.awaitWritable().texts).contains("replicated");
  }

  @ParameterizedTest
  @EnumSource
  void servesMembersWhenNoOtherHostAnswers(Outage outage) {
    VirtualDevice member = addMemberOfStaleHost();
    beginOutage(outage);
    otherHosts.forEach(host -> host.setPaused(true));
    fleet.scheduler.advanceTime(10_000);
    member.writeText("second");

    endOutage(outage, member);

    assertThat(fleet.scheduler.runUntil(() -> founder.texts.contains("second"), 10_000)).isTrue();
  }

  @Test
  void runningHostAdmitsToAnIdleGroupWithoutAskingOtherHosts() {
    waitUntilIdle();

    assertDirectJoin();
  }

  @ParameterizedTest
  @EnumSource
  void settledHostAdmitsToAnIdleGroupAfterTheOthersHaveFailed(Outage outage) {
    waitUntilIdle();
    beginOutage(outage);
    endOutage(outage, founder);
    fleet.awaitSettled(List.of(founder));
    otherHosts.forEach(VirtualHost::kill);
    fleet.scheduler.advanceTime(10_000);

    assertDirectJoin();
  }

  @Test
  void hostAdmitsNobodyIfTheOthersFailBetweenADifferentSummaryAndTheRepair() {
    addMemberOfStaleHost().stop();
    replicateDuringOutage(Outage.RESTART);
    fleet.scheduler.advanceTime(30_000);
    // Two pending groups can be told from the 1 that stands for an unfinished comparison.
    fleet.foundOfflineGroups(1);
    fleet.scheduler.advanceTime(30_000);
    endOutage(Outage.RESTART, founder);
    fleet.waitUntil(() -> staleHost.service.getPendingRepairCount() == 2);
    otherHosts.forEach(VirtualHost::kill);
    fleet.scheduler.advanceTime(30_000);

    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(30_000);
    assertThat(joiner.replica.getStatus().state()).isNotEqualTo(JoinState.WRITABLE);

    otherHosts.get(0).start();
    assertThat(joiner.awaitWritable().texts).contains("replicated");
  }

  @Test
  void replacedHostHandsOverTheConcurrentCommitOfARemovedMember() {
    VirtualDevice member = addMemberOfStaleHost();
    fleet.network.cutLinks(member.transport, founder.transport);
    fleet.network.cutLinks(staleHost.transport, founder.transport);
    otherHosts.forEach(host -> fleet.network.cutLinks(staleHost.transport, host.transport));
    member.writeText("concurrent");
    fleet.scheduler.advanceTime(20_000);
    member.stop();
    staleHost.kill();
    founder.removeDevice(member);
    founder.awaitReplicated();
    founder.stop();
    VirtualHost successor = fleet.createHost(staleHost.entry.stableId());
    fleet.signHostList(List.of(successor, otherHosts.get(0), otherHosts.get(1)));
    successor.start();
    fleet.scheduler.advanceTime(20_000);

    staleHost.start();
    fleet.network.healAllLinks();
    fleet.scheduler.advanceTime(30_000);

    assertThat(staleHost.service.getPendingRepairCount()).isZero();
    assertThat(staleHost.readGauge("dundb.loaded.groups")).isZero();
    assertThat(staleHost.storage.getGroupCount()).isZero();
    founder.start();
    fleet.waitUntil(() -> founder.texts.contains("concurrent"));
  }

  private VirtualDevice addMemberOfStaleHost() {
    VirtualDevice member = founder.startJoiner().awaitWritable();
    fleet.scheduler.advanceTime(15_000);
    otherHosts.forEach(host -> fleet.network.cutLinks(member.transport, host.transport));
    return member;
  }

  private void replicateDuringOutage(Outage outage) {
    beginOutage(outage);
    founder.writeText("replicated");
    founder.awaitReplicated();
    founder.stop();
  }

  private void waitUntilIdle() {
    founder.awaitReplicated();
    founder.stop();
    fleet.hosts.forEach(VirtualHost::kill);
    fleet.hosts.forEach(VirtualHost::start);
    fleet.scheduler.advanceTime(30_000);
    assertThat(staleHost.readGauge("dundb.loaded.groups")).isZero();
  }

  private void assertDirectJoin() {
    long startMillis = fleet.scheduler.getMonotonicMillis();
    assertThat(founder.startJoiner().awaitWritable().texts).containsExactly("first");
    assertThat(fleet.scheduler.getMonotonicMillis() - startMillis).isLessThan(DIRECT_JOIN_MILLIS);
  }

  private void beginOutage(Outage outage) {
    switch (outage) {
      case RESTART, ERASED_DISK -> staleHost.kill();
      case PAUSE -> staleHost.setPaused(true);
      case PAUSE_WITH_SURVIVING_STREAMS -> staleHost.setWorkersPaused(true);
    }
    fleet.network.cutLinks(staleHost.transport, founder.transport);
    otherHosts.forEach(host -> fleet.network.cutLinks(staleHost.transport, host.transport));
    fleet.scheduler.advanceTime(5_000);
  }

  /** Afterward, {@code device} reaches only the stale host. */
  private void endOutage(Outage outage, VirtualDevice device) {
    if (outage == Outage.ERASED_DISK) {
      staleHost.storage = new MemoryHostStorage();
    }
    if (outage == Outage.RESTART || outage == Outage.ERASED_DISK) {
      staleHost.start();
    }
    fleet.network.healAllLinks();
    fleet.network.setDelayMillis(staleHost.transport, founder.transport, HOST_DELAY_MILLIS);
    for (VirtualHost host : otherHosts) {
      fleet.network.setDelayMillis(staleHost.transport, host.transport, HOST_DELAY_MILLIS);
      fleet.network.cutLinks(device.transport, host.transport);
    }
    staleHost.setPaused(false);
  }
}
