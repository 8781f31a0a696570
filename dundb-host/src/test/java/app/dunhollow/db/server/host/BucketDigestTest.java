package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.server.host.VirtualFleet.VirtualHost;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts find their differences without listing the groups on which they agree. */
class BucketDigestTest {
  private static final int FILLER_GROUP_COUNT = 6_000;

  private final VirtualFleet fleet = new VirtualFleet(5);
  private List<VirtualDevice> founders;

  /** No host loads a filler group, so its digest alone will do. */
  @BeforeEach
  void storeGroups() {
    founders = fleet.foundOfflineGroups(6);
    for (int count = 0; count < FILLER_GROUP_COUNT; count++) {
      GroupId groupId = new GroupId(Bytes.generateRandom(fleet.random, GroupId.LENGTH));
      SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
      records.put(HostStorage.DIGEST_KEY, Bytes.generateRandom(fleet.random, 16));
      fleet.listOwners(groupId).forEach(host -> host.storage.getStore(groupId).commit(records));
    }
  }

  @Test
  void periodicComparisonOfEqualHostsListsNoGroup() {
    fleet.hosts.forEach(host -> host.storage.listedCount = 0);

    fleet.scheduler.advanceTime(SummaryPublisher.SCAN_INTERVAL_MILLIS + 10_000);

    assertThat(fleet.hosts).allMatch(host -> host.storage.listedCount == 0);
  }

  @Test
  void indexThatIsLoadedInSeveralRangesEqualsThoseOfTheOtherHosts() {
    fleet.hosts.get(0).kill();
    fleet.hosts.forEach(host -> host.storage.listedCount = 0);

    fleet.hosts.get(0).start();
    fleet.awaitSettled(founders);
    fleet.scheduler.advanceTime(10_000);

    assertThat(fleet.hosts.subList(1, 5)).allMatch(host -> host.storage.listedCount == 0);
  }

  @Test
  void pageThatWasReadBeforeAChangeDoesNotUndoIt() {
    VirtualHost host = fleet.hosts.get(0);
    FleetPolicy policy = new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL);
    SerialExecutor executor = new SerialExecutor(fleet.scheduler);
    GroupCommitter committer =
        new GroupCommitter(host.storage, fleet.scheduler, fleet.scheduler, () -> 1);
    DigestIndex index =
        new DigestIndex(
            new MaintenanceContext(
                host.key.getId(),
                fleet.scheduler,
                policy,
                host.storage,
                new HostedGroups(
                    host.machine,
                    policy,
                    host.storage::getStore,
                    committer,
                    new UsageIndex(host.machine, policy, host.storage)),
                new FleetPeers(host.machine, policy, executor, list -> {}),
                executor,
                () -> false));
    GroupSummary first = host.storage.listSummaries(ByteString.EMPTY, 1).get(0);
    GroupId groupId = new GroupId(first.getGroupId());
    executor.acquire();
    index.startLoad();
    fleet.scheduler.advanceTime(1);

    host.storage.eraseGroup(groupId);
    index.markChanged(groupId);
    index.getCurrentGroups();
    executor.release();
    fleet.waitUntil(index::isComplete);

    assertThat(index.getCurrentGroups().containsSummary(first)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returningHostFetchesWhatItHasMissed(boolean hasBucketDigests) {
    VirtualHost absent = fleet.listOwners(founders.get(0).groupId).get(2);
    absent.kill();
    for (VirtualDevice founder : founders) {
      founder.start();
      founder.writeText("missed");
      founder.awaitReplicated();
      founder.stop();
    }
    fleet.scheduler.advanceTime(30_000);
    fleet.hosts.forEach(host -> host.storage.listedCount = 0);

    absent.features = hasBucketDigests ? FeatureSet.ALL : FeatureSet.NONE;
    absent.start();
    fleet.awaitSettled(founders);

    for (VirtualHost host : fleet.hosts) {
      if (host != absent) {
        assertThat(host.storage.listedCount < host.storage.getGroupCount() / 4)
            .isEqualTo(hasBucketDigests);
      }
    }
  }

  @Test
  void hostThatCannotListItsGroupsStillFetchesOneThatItLacks() {
    GroupId groupId = founders.get(0).groupId;
    VirtualHost host = fleet.listOwners(groupId).get(1);
    host.kill();
    host.storage.eraseGroup(groupId);
    host.storage.allListingsFailing = true;

    host.start();

    fleet.waitUntil(() -> host.storage.findDigest(groupId) != null);
    assertThat(host.service.getPendingRepairCount()).isPositive();
    host.storage.allListingsFailing = false;
    fleet.awaitSettled(founders);
  }

  @Test
  void periodicComparisonFindsAGroupThatOneHostHasLost() {
    GroupId groupId = founders.get(0).groupId;
    fleet.scheduler.advanceTime(30_000);
    MemoryHostStorage storage = fleet.listOwners(groupId).get(1).storage;
    storage.eraseGroup(groupId);

    fleet.scheduler.advanceTime(SummaryPublisher.SCAN_INTERVAL_MILLIS);

    assertThat(storage.findDigest(groupId)).isNotNull();
  }
}
