package app.dunhollow.db.server.host;

import static app.dunhollow.db.server.proto.GroupAccess.GROUP_ACCESS_ALLOWED;
import static app.dunhollow.db.server.proto.GroupAccess.GROUP_ACCESS_BLOCKED;
import static app.dunhollow.db.server.proto.GroupAccess.GROUP_ACCESS_DELETED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.NotFoundException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.server.fleet.GroupAdministration;
import app.dunhollow.db.server.fleet.GroupOrder;
import app.dunhollow.db.server.fleet.GroupSettings;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupRequest;
import app.dunhollow.db.server.proto.OrderContent;
import app.dunhollow.db.server.proto.OrderPull;
import app.dunhollow.db.server.proto.SignedOrder;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's orders, for a group with two connected devices. */
class OrderExchangeTest {
  /** After this time without a membership change, the head record serves the group. */
  private static final int ENGINE_UNLOAD_MILLIS = 10_000;

  private static final int MAX_EFFECT_MILLIS = 5_000;

  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualOperator operator = new VirtualOperator(fleet);
  private final VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
  private final VirtualDevice member = founder.startJoiner().awaitWritable();
  private final GroupId groupId = founder.groupId;

  @ParameterizedTest
  @ValueSource(ints = {0, ENGINE_UNLOAD_MILLIS})
  void blockEndsSyncAndJoinsUntilTheUnblock(int idleMillis) {
    VirtualDevice otherGroup = VirtualDevice.found(fleet, fleet.credential, "other");
    fleet.scheduler.advanceTime(idleMillis);

    assertThat(operator.setAccess(groupId, GROUP_ACCESS_BLOCKED).complete()).isTrue();
    founder.writeText("while blocked");
    otherGroup.writeText("unaffected");
    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(List.of(founder, member, joiner))
        .extracting(OrderExchangeTest::findErrorCode)
        .containsOnly("BLOCKED_BY_OPERATOR");
    fleet.scheduler.advanceTime(60_000);
    assertThat(founder.replica.getStatus().replicated()).isFalse();
    assertThat(member.texts).containsExactly("first");
    assertThat(joiner.replica.getStatus().state()).isNotEqualTo(JoinState.WRITABLE);
    assertThat(otherGroup.replica.getStatus().replicated()).isTrue();

    operator.setAccess(groupId, GROUP_ACCESS_ALLOWED);
    fleet.scheduler.advanceTime(OrderTable.BLOCKED_RETRY_MILLIS + MAX_EFFECT_MILLIS);

    assertThat(List.of(founder, member, joiner))
        .allSatisfy(device -> assertThat(device.texts).containsOnly("first", "while blocked"))
        .extracting(OrderExchangeTest::findErrorCode)
        .containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lowerQuotaAppliesToTheHeadRecord(boolean connected) {
    fleet.scheduler.advanceTime(ENGINE_UNLOAD_MILLIS);
    if (!connected) {
      founder.stop();
      member.stop();
      fleet.scheduler.advanceTime(60_000);
    }
    operator.setQuota(groupId, 10_000);
    if (!connected) {
      founder.start();
      member.start();
    }

    founder.writeText("x".repeat(20_000));
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(findErrorCode(founder)).isEqualTo("QUOTA_EXCEEDED");
    assertThat(member.texts).containsExactly("first");
    assertThat(fleet.hosts)
        .anyMatch(
            host ->
                host.meters
                        .get("dundb.quota.refusals")
                        .tag("reason", "group_quota")
                        .functionCounter()
                        .count()
                    > 0);

    operator.setQuota(groupId, 0);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(member.texts).hasSize(2);
    assertThat(findErrorCode(founder)).isNull();
  }

  @Test
  void deletionErasesAllCopiesAndNoDeviceUploadsThemAgain() {
    operator.setAccess(groupId, GROUP_ACCESS_DELETED);
    founder.writeText("after the deletion");
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);
    assertErased();
    assertThat(findErrorCode(member)).isEqualTo("DELETED_BY_OPERATOR");
    assertThat(member.replica.getStatus().replicated()).isFalse();

    fleet.hosts.get(0).restartEmpty();
    founder.stop();
    founder.start();
    fleet.scheduler.advanceTime(600_000);

    assertErased();
    assertThat(founder.texts).containsOnly("first", "after the deletion");
    assertThat(founder.replica.getStatus().state()).isEqualTo(JoinState.WRITABLE);
    assertThat(findErrorCode(founder)).isEqualTo("DELETED_BY_OPERATOR");
    assertThatThrownBy(() -> operator.setAccess(groupId, GROUP_ACCESS_ALLOWED))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("final");
  }

  @Test
  void deviceThatRestartsOfflineAfterADeletionIsNotReplicated() {
    fleet.scheduler.advanceTime(ENGINE_UNLOAD_MILLIS);
    assertThat(founder.replica.getStatus().replicated()).isTrue();
    operator.setAccess(groupId, GROUP_ACCESS_DELETED);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);
    fleet.hosts.forEach(VirtualHost::kill);

    founder.stop();
    founder.start();
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(founder.replica.getStatus().replicated()).isFalse();
    assertThat(founder.replica.findForgetRefusal()).contains("hosts lack");
  }

  @Test
  void formerMemberDoesNotForgetTheOnlyCopyAfterADeletion() {
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);
    founder.stop();
    member.writeText("only on the hosts and the member");
    member.awaitReplicated();
    member.removeDevice(member);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);
    assertThat(member.replica.findForgetRefusal()).isNull();

    operator.setAccess(groupId, GROUP_ACCESS_DELETED);
    member.stop();
    member.start();
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(findErrorCode(member)).isEqualTo("DELETED_BY_OPERATOR");
    assertThat(member.replica.findForgetRefusal()).contains("last copy");
  }

  @Test
  void deletedGroupCanMoveToAnotherFleet() {
    operator.setAccess(groupId, GROUP_ACCESS_DELETED);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    founder.changeFleet(fleet.startOtherFleet());
    founder.writeText("moved");

    founder.awaitReplicated();
    assertThat(fleet.otherHosts).anyMatch(host -> host.storage.findDigest(groupId) != null);
    assertErased();
  }

  @Test
  void hostThatWasDownErasesItsCopyWhenItReturns() {
    VirtualHost absent = fleet.hosts.get(0);
    absent.kill();

    GroupAdministration.Result result = operator.setAccess(groupId, GROUP_ACCESS_DELETED);
    absent.start();
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(result.complete()).isTrue();
    assertThat(result.problems()).singleElement().asString().contains("host-0 is unreachable");
    assertErased();
    assertThat(fleet.pollStatus()).isTrue();
  }

  @Test
  void orderSurvivesTheReplacementOfEveryDiskAndHost() {
    founder.awaitReplicated();
    operator.setAccess(groupId, GROUP_ACCESS_BLOCKED);
    operator.setQuota(groupId, 123_456);

    for (VirtualHost host : List.copyOf(fleet.hosts)) {
      host.restartEmpty();
      assertThat(fleet.pollStatus()).isTrue();
      fleet.replaceHost(host).start();
      assertThat(fleet.pollStatus()).isTrue();
    }
    fleet.awaitSettled(List.of(founder));

    assertThat(fleet.listOwners(groupId))
        .extracting(this::readSettings)
        .containsOnly(new GroupSettings(GROUP_ACCESS_BLOCKED, 123_456));
    assertThat(findErrorCode(founder)).isEqualTo("BLOCKED_BY_OPERATOR");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedHostThatMissedTheOrderStillEmpties(boolean deleted) {
    founder.awaitReplicated();
    VirtualHost drained = fleet.hosts.get(0);
    var lastListed = fleet.hostList;
    drained.kill();
    VirtualHost successor = fleet.replaceHost(drained);
    successor.start();
    assertThat(fleet.pollStatus()).isTrue();
    operator.setAccess(groupId, deleted ? GROUP_ACCESS_DELETED : GROUP_ACCESS_BLOCKED);
    for (VirtualHost owner : fleet.listOwners(groupId)) {
      owner.kill();
      owner.start();
    }

    drained.start();
    drained.service.setLastListed(lastListed);

    assertThat(fleet.pollStatus()).isTrue();
    assertThat(drained.storage.findDigest(groupId)).isNull();
  }

  @Test
  void olderOrderUndoesNothing() {
    SignedOrder block =
        operator.setAccess(groupId, GROUP_ACCESS_BLOCKED).report().orders().get(0).signed();
    operator.setAccess(groupId, GROUP_ACCESS_ALLOWED);
    VirtualHost restored = fleet.hosts.get(0);
    restored.restartEmpty();

    fleet.hosts.forEach(
        host -> operator.sendRequest(host, GroupRequest.newBuilder().addOrders(block)));
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(fleet.hosts).extracting(this::readSettings).containsOnly(GroupSettings.DEFAULT);
  }

  @Test
  void laterOrderSupersedesOneFromAFastClock() {
    sendOrder(fleet.operator, GROUP_ACCESS_BLOCKED, Long.MAX_VALUE / 2);

    operator.setAccess(groupId, GROUP_ACCESS_ALLOWED);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(fleet.hosts).extracting(this::readSettings).containsOnly(GroupSettings.DEFAULT);
  }

  @Test
  void concurrentUnblockDoesNotUndoADeletion() {
    operator.setAccess(groupId, GROUP_ACCESS_DELETED);

    sendOrder(fleet.operator, GROUP_ACCESS_ALLOWED, Long.MAX_VALUE / 2);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(fleet.hosts).extracting(this::readSettings).allMatch(GroupSettings::isDeleted);
  }

  @Test
  void onlyTheOperatorGivesOrdersAndSeesGroups() {
    operator.setQuota(groupId, 123_456);
    VirtualHost host = fleet.hosts.get(0);
    Identity stranger = Identity.generate(fleet.random);

    sendOrder(host.key, GROUP_ACCESS_DELETED, 1);

    assertThat(readSettings(host).access()).isEqualTo(GROUP_ACCESS_ALLOWED);
    GroupRequest.Builder show = GroupRequest.newBuilder().addGroupIds(groupId.bytes());
    assertThat(
            operator
                .sendRequest(stranger, host, FleetRequest.newBuilder().setGroups(show))
                .hasGroups())
        .isFalse();
    OrderPull.Builder pull =
        OrderPull.newBuilder()
            .addAllBucketDigests(Collections.nCopies(OrderStore.BUCKET_COUNT, 0L))
            .setFormerHostList(fleet.hostList.toByteString());
    assertThat(
            operator
                .sendRequest(stranger, host, FleetRequest.newBuilder().setOrderPull(pull))
                .hasOrderPage())
        .isFalse();
  }

  @Test
  void newDiskFetchesManyPagesOfOrders() {
    int orderCount = 1_500;
    GroupRequest.Builder request = GroupRequest.newBuilder();
    for (int index = 0; index < orderCount; index++) {
      OrderContent content =
          OrderContent.newBuilder()
              .setGroupId(Bytes.generateRandom(fleet.random, GroupId.LENGTH))
              .setAccess(GROUP_ACCESS_BLOCKED)
              .build();
      request.addOrders(GroupOrder.sign(fleet.operator, content).signed());
    }

    operator.sendRequest(fleet.hosts.get(0), request);
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);

    assertThat(fleet.hosts).allMatch(host -> host.readGauge("dundb.groups.blocked") == orderCount);
  }

  @Test
  void olderReleaseIsNamedAndObeysAfterItsUpgrade() {
    VirtualHost older = fleet.hosts.get(1);
    older.kill();
    older.features = FeatureSet.ALL.without(Feature.GROUP_ORDERS);
    older.start();

    GroupAdministration.Result result = operator.setAccess(groupId, GROUP_ACCESS_DELETED);
    fleet.scheduler.advanceTime(60_000);

    assertThat(result.complete()).isFalse();
    assertThat(result.problems())
        .singleElement()
        .asString()
        .contains("host-1 runs an older release");
    assertThat(fleet.hosts)
        .filteredOn(host -> host.storage.findDigest(groupId) != null)
        .containsOnly(older);

    older.kill();
    older.features = FeatureSet.ALL;
    older.start();
    fleet.scheduler.advanceTime(MAX_EFFECT_MILLIS);
    assertErased();
  }

  @Test
  void orderOnASingleHostIsIncomplete() {
    fleet.hosts.get(0).kill();
    fleet.hosts.get(1).kill();
    assertThat(operator.setAccess(groupId, GROUP_ACCESS_BLOCKED).complete()).isFalse();

    fleet.hosts.get(2).kill();
    assertThatThrownBy(() -> operator.showGroup(groupId)).isInstanceOf(BusyException.class);
  }

  @Test
  void unknownGroupGetsNoOrder() {
    GroupId unknown = new GroupId(Bytes.generateRandom(fleet.random, GroupId.LENGTH));

    assertThatThrownBy(() -> operator.setAccess(unknown, GROUP_ACCESS_BLOCKED))
        .isInstanceOf(NotFoundException.class);
    assertThat(fleet.hosts).allMatch(host -> host.readGauge("dundb.groups.blocked") == 0);
  }

  private void sendOrder(Identity signer, GroupAccess access, long version) {
    OrderContent content =
        OrderContent.newBuilder()
            .setGroupId(groupId.bytes())
            .setVersion(version)
            .setAccess(access)
            .build();
    operator.sendRequest(
        fleet.hosts.get(0),
        GroupRequest.newBuilder().addOrders(GroupOrder.sign(signer, content).signed()));
  }

  /** Reads the disk, as a restart does. */
  private GroupSettings readSettings(VirtualHost host) {
    OrderTable table = new OrderTable();
    var unused = new OrderStore(host.storage.getHostStore(), table);
    return table.getSettings(groupId);
  }

  private void assertErased() {
    assertThat(fleet.hosts).allMatch(host -> host.storage.findDigest(groupId) == null);
  }

  private static String findErrorCode(VirtualDevice device) {
    ReplicaError error = device.replica.getStatus().lastError();
    return error == null ? null : error.code();
  }
}
