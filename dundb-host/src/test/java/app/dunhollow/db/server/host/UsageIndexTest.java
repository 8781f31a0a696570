package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.server.fleet.GroupListing;
import app.dunhollow.db.server.fleet.GroupReport;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import app.dunhollow.db.server.proto.GroupAccess;
import app.dunhollow.db.server.proto.GroupSort;
import app.dunhollow.db.server.proto.GroupUsage;
import app.dunhollow.db.server.proto.ListPosition;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups on five hosts. Each is larger, and was written later, than the one before. */
class UsageIndexTest {
  private static final int GROUP_COUNT = 12;
  private static final int STEP_BYTES = 2_000;

  private final VirtualFleet fleet = new VirtualFleet(5);
  private final VirtualOperator operator = new VirtualOperator(fleet);
  private final List<VirtualDevice> founders = new ArrayList<>();

  UsageIndexTest() {
    fleet.hosts.forEach(host -> host.service.startUsageScans());
    for (int index = 0; index < GROUP_COUNT; index++) {
      founders.add(
          VirtualDevice.found(fleet, fleet.credential, "x".repeat(index * STEP_BYTES + 1)));
      fleet.scheduler.advanceTime(5_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, GROUP_COUNT, 100})
  void pagesListEachGroupOnceInOrder(int pageSize) {
    assertThat(listAll(GroupSort.GROUP_SORT_IDLEST, pageSize)).isEqualTo(getGroupIds());
    Collections.reverse(founders);
    assertThat(listAll(GroupSort.GROUP_SORT_LARGEST, pageSize)).isEqualTo(getGroupIds());
  }

  @Test
  void fullestGroupIsFirstAndCountsAsNearItsQuota() {
    GroupId small = founders.get(1).groupId;
    operator.setQuota(small, operator.showGroup(small).getUsage().getStoredBytes() + 1);
    fleet.scheduler.advanceTime(15_000);

    assertThat(listAll(GroupSort.GROUP_SORT_FULLEST, 5)).hasSize(GROUP_COUNT).startsWith(small);
    assertThat(sumGauge("dundb.groups.near.quota")).isEqualTo(3);
    assertThat(sumGauge("dundb.stored.bytes"))
        .isEqualTo(
            3.0
                * getGroupIds().stream()
                    .mapToLong(id -> operator.showGroup(id).getUsage().getStoredBytes())
                    .sum());
  }

  @Test
  void commitOnTheHeadRecordCountsAsTheEngineWouldCountIt() {
    VirtualDevice founder = founders.get(0);
    long previousBytes = operator.showGroup(founder.groupId).getUsage().getStoredBytes();
    double engineLoadCount = countEngineLoads();

    founder.writeText("y".repeat(30_000));
    fleet.scheduler.advanceTime(500);

    assertThat(countEngineLoads()).isEqualTo(engineLoadCount);
    assertThat(listAll(GroupSort.GROUP_SORT_LARGEST, 100)).startsWith(founder.groupId);
    assertThat(listAll(GroupSort.GROUP_SORT_IDLEST, 100)).endsWith(founder.groupId);
    long storedBytes = operator.showGroup(founder.groupId).getUsage().getStoredBytes();
    assertThat(storedBytes - previousBytes).isBetween(30_000L, 30_500L);
    fleet.listOwners(founder.groupId).get(0).restartEmpty();
    fleet.awaitSettled(founders);
    assertThat(operator.showGroup(founder.groupId).copies().values())
        .extracting(GroupUsage::getStoredBytes)
        .containsExactly(storedBytes, storedBytes, storedBytes);
  }

  @Test
  void crashBeforeTheFlushIsCorrected() {
    fleet.scheduler.advanceTime(60_000);
    VirtualDevice founder = founders.get(0);
    founder.writeText("y".repeat(30_000));
    fleet.scheduler.advanceTime(500);
    founder.stop();

    for (VirtualHost host : fleet.hosts) {
      host.kill();
      host.start();
      host.service.startUsageScans();
    }
    fleet.scheduler.advanceTime(2_000);

    assertThat(listAll(GroupSort.GROUP_SORT_LARGEST, 1)).startsWith(founder.groupId);
  }

  @Test
  void refillsRestartsAndReconnectsAreNoActivity() {
    List<GroupUsage> expected = listUsages();

    fleet.hosts.get(0).restartEmpty();
    fleet.awaitSettled(founders);
    for (VirtualDevice founder : founders) {
      founder.stop();
      founder.start();
    }
    fleet.scheduler.advanceTime(60_000);

    assertThat(listUsages()).isEqualTo(expected);
    assertThat(listAll(GroupSort.GROUP_SORT_IDLEST, 2)).isEqualTo(getGroupIds());
  }

  @Test
  void staleCopyDoesNotMakeAGroupSeemIdle() {
    VirtualDevice founder = founders.get(0);
    VirtualHost stale = fleet.listOwners(founder.groupId).get(0);
    fleet.hosts.forEach(host -> fleet.network.cutLinks(stale.transport, host.transport));
    fleet.network.cutLinks(founder.transport, stale.transport);

    founder.writeText("later");
    founder.awaitReplicated();

    assertThat(operator.showGroup(founder.groupId).copies().values())
        .extracting(GroupUsage::getDigestHash)
        .hasSize(3)
        .matches(hashes -> hashes.stream().distinct().count() == 2);
    assertThat(listAll(GroupSort.GROUP_SORT_IDLEST, 2))
        .hasSize(GROUP_COUNT)
        .endsWith(founder.groupId);
  }

  @Test
  void deletedGroupLeavesTheListAndAHostThatIsDownHidesNoOther() {
    operator.setAccess(founders.remove(3).groupId, GroupAccess.GROUP_ACCESS_DELETED);
    fleet.scheduler.advanceTime(1_000);
    fleet.hosts.get(0).kill();

    assertThat(listAll(GroupSort.GROUP_SORT_IDLEST, 100)).isEqualTo(getGroupIds());
  }

  @Test
  void largestPageFitsTheMessageLimits() {
    // Valid records without the groups' data, which a list does not read.
    ByteString digest = Bytes.generateRandom(fleet.random, 16);
    SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
    records.put(HostStorage.DIGEST_KEY, digest);
    VirtualHost host = fleet.hosts.get(0);
    fleet.hosts.forEach(VirtualHost::kill);
    UsageIndex index =
        new UsageIndex(
            host.machine,
            new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL),
            host.storage);
    for (int count = 0; count < GroupListing.MAX_QUERY_LIMIT; count++) {
      GroupId groupId;
      do {
        groupId = new GroupId(Bytes.generateRandom(fleet.random, GroupId.LENGTH));
      } while (!fleet.listOwners(groupId).contains(host));
      host.storage.getStore(groupId).commit(records);
      index.recordCommit(groupId, digest, new QuotaUsage(count, count), /* appended= */ true);
    }
    index.flushChanges();
    host.start();

    GroupListing.Page page =
        operator.callFleet(
            administration ->
                administration.listGroups(
                    GroupSort.GROUP_SORT_LARGEST, GroupListing.MAX_PAGE_SIZE, null));

    assertThat(page.groups()).hasSize(GroupListing.MAX_PAGE_SIZE);
  }

  private List<GroupId> listAll(GroupSort sort, int pageSize) {
    return operator.callFleet(
        administration -> {
          List<GroupId> groupIds = new ArrayList<>();
          ListPosition after = null;
          do {
            GroupListing.Page page = administration.listGroups(sort, pageSize, after);
            after = page.next();
            assertThat(page.groups().size()).isBetween(after == null ? 1 : pageSize, pageSize);
            page.groups().stream().map(GroupReport::groupId).forEach(groupIds::add);
          } while (after != null);
          return groupIds;
        });
  }

  private List<GroupUsage> listUsages() {
    return getGroupIds().stream().map(id -> operator.showGroup(id).getUsage()).toList();
  }

  private List<GroupId> getGroupIds() {
    return founders.stream().map(founder -> founder.groupId).toList();
  }

  private double sumGauge(String name) {
    return fleet.hosts.stream().mapToDouble(host -> host.readGauge(name)).sum();
  }

  private double countEngineLoads() {
    return fleet.hosts.stream()
        .mapToDouble(host -> host.meters.get("dundb.engine.loads").functionCounter().count())
        .sum();
  }
}
