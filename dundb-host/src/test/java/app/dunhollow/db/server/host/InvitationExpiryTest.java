package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock neither rejects a valid join nor admits a late one. */
class InvitationExpiryTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  private static final long EIGHT_DAYS_MILLIS = 8 * 24 * HOUR_MILLIS;
  private static final InvitationOptions FIFTEEN_MINUTES =
      new InvitationOptions(Role.WRITER, 15 * MINUTE_MILLIS, 0, false);

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
  private final List<VirtualHost> hosts = fleet.listOwners(founder.groupId);

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1"})
  void joinCompletesIfTheFirstHostIsEightDaysFast(boolean partitioned, int maxUses) {
    fleet.scheduler.advanceTime(5_000);
    founder.createInvitation(new InvitationOptions(Role.WRITER, HOUR_MILLIS, maxUses, false));
    stopFounder();
    if (partitioned) {
      hosts.forEach(host -> fleet.network.cutLinks(hosts.get(0).transport, host.transport));
    }
    setFirstHostOffset(EIGHT_DAYS_MILLIS);

    assertJoinCompletes();
  }

  @Test
  void slowHostAdmitsNobodyAfterTheExpiry() {
    founder.createInvitation(FIFTEEN_MINUTES);
    stopFounder();
    setFirstHostOffset(-HOUR_MILLIS);
    fleet.scheduler.advanceTime(15 * MINUTE_MILLIS);

    assertJoinExpires();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invitationOfASlowInviterLastsForItsLifetime(boolean connected) {
    if (connected) {
      founder.awaitReplicated();
    }
    founder.clock.offsetMillis = -HOUR_MILLIS;
    founder.createInvitation(FIFTEEN_MINUTES);
    stopFounder();
    hosts.get(0).kill();

    fleet.scheduler.advanceTime(14 * MINUTE_MILLIS);
    assertJoinCompletes();
    fleet.scheduler.advanceTime(MINUTE_MILLIS);
    assertJoinExpires();
  }

  @Test
  void limitedInvitationOfASlowInviterAdmitsAJoiner() {
    fleet.scheduler.advanceTime(MINUTE_MILLIS);
    founder.clock.offsetMillis = -HOUR_MILLIS;
    founder.createInvitation(new InvitationOptions(Role.WRITER, 15 * MINUTE_MILLIS, 1, false));
    stopFounder();

    assertJoinCompletes();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "-3600000, -3600000", "0, -3600000"})
  void lateDeliveryDoesNotReviveAnInvitation(long creationOffsetMillis, long deliveryOffsetMillis) {
    founder.clock.offsetMillis = creationOffsetMillis;
    founder.createInvitation(FIFTEEN_MINUTES);
    founder.stop();
    fleet.scheduler.advanceTime(16 * MINUTE_MILLIS);
    founder.clock.offsetMillis = deliveryOffsetMillis;
    founder.start();
    stopFounder();

    assertJoinExpires();
  }

  @Test
  void soleReachableHostWithAFastClockIsReportedWithItsOffset() {
    stopFounder();
    hosts.subList(1, 3).forEach(VirtualHost::kill);
    hosts.get(0).clock.offsetMillis = EIGHT_DAYS_MILLIS;
    founder.start();
    fleet.scheduler.advanceTime(15_000);

    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(30_000);
    assertThat(joiner.replica.getStatus().state()).isNotEqualTo(JoinState.REJECTED);
    assertThat(joiner.replica.getStatus().lastError().message()).contains("691200 s ahead of");

    hosts.get(1).start();
    assertThat(joiner.awaitWritable().texts).containsExactly("first");
  }

  @Test
  void slowHostAllowsForTheDelayOfTheOtherClocks() {
    founder.createInvitation(FIFTEEN_MINUTES);
    stopFounder();
    for (VirtualHost host : hosts.subList(1, 3)) {
      fleet.network.setDelayMillis(hosts.get(0).transport, host.transport, 400);
    }
    setFirstHostOffset(-HOUR_MILLIS);
    fleet.scheduler.advanceTime(15 * MINUTE_MILLIS - fleet.scheduler.getMonotonicMillis());

    assertJoinExpires();
  }

  @Test
  void expiryIsFinalIfTheInvitationNamesOnlyOnePresentHost() {
    HostList oldList = HostList.create(fleet.operator, 1, List.of(hosts.get(0).entry), List.of());
    fleet.signHostList(fleet.hosts);
    fleet.sendHostList(fleet.operator, fleet.hostList, hosts.get(0));
    VirtualDevice inviter =
        VirtualDevice.found(fleet, fleet.credential.withHostList(oldList), "first");
    inviter.createInvitation(FIFTEEN_MINUTES, List.of(Address.parse("offline-inviter:1")));
    inviter.awaitReplicated();
    inviter.stop();
    fleet.scheduler.advanceTime(16 * MINUTE_MILLIS);

    VirtualDevice joiner = inviter.startJoiner();

    fleet.waitUntil(() -> joiner.replica.getStatus().state() == JoinState.REJECTED);
  }

  @Test
  void slowInviterGetsTheTimeFromADrainedHost() {
    VirtualHost drained = fleet.createHost("drained");
    HostList oldList = HostList.create(fleet.operator, 1, List.of(drained.entry), List.of());
    fleet.signHostList(hosts);
    drained.start();
    fleet.sendHostList(fleet.operator, fleet.hostList, hosts.get(0));
    fleet.scheduler.advanceTime(15_000);
    VirtualDevice inviter =
        VirtualDevice.found(fleet, fleet.credential.withHostList(oldList), "first");
    inviter.clock.offsetMillis = -HOUR_MILLIS;
    inviter.createInvitation(FIFTEEN_MINUTES);
    hosts.forEach(host -> fleet.network.cutLinks(inviter.transport, host.transport));

    fleet.scheduler.advanceTime(1_000);

    assertThat(inviter.replica.getMembership().getInvitations())
        .hasSize(2)
        .allMatch(invitation -> invitation.expiresAtMillis() > fleet.scheduler.getWallMillis());
  }

  @Test
  void clocksOfReplacedHostsDoNotCount() {
    hosts.forEach(host -> host.clock.offsetMillis = -HOUR_MILLIS);
    founder.createInvitation(new InvitationOptions(Role.WRITER, MINUTE_MILLIS, 0, false));
    stopFounder();
    fleet.scheduler.advanceTime(15_000);
    List<VirtualHost> added = List.of(fleet.createHost("host-3"), fleet.createHost("host-4"));
    fleet.signHostList(List.of(hosts.get(0), added.get(0), added.get(1)));
    added.forEach(VirtualHost::start);
    fleet.sendHostList(fleet.operator, fleet.hostList, hosts.get(0));
    fleet.scheduler.advanceTime(MINUTE_MILLIS);

    assertJoinExpires();
  }

  private void stopFounder() {
    founder.awaitReplicated();
    fleet.scheduler.advanceTime(1_000);
    founder.stop();
  }

  private void setFirstHostOffset(long offsetMillis) {
    hosts.get(0).clock.offsetMillis = offsetMillis;
    fleet.scheduler.advanceTime(15_000);
  }

  private void assertJoinCompletes() {
    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(1_000);
    assertThat(joiner.replica.getStatus().state())
        .as("state with lastError=%s", joiner.replica.getStatus().lastError())
        .isEqualTo(JoinState.WRITABLE);
  }

  private void assertJoinExpires() {
    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(1_000);
    assertThat(joiner.replica.getStatus().state()).isEqualTo(JoinState.REJECTED);
    assertThat(joiner.replica.getStatus().lastError().code()).isEqualTo("INVITATION_EXPIRED");
  }
}
