package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.state.DeletionProgress;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private final VirtualFleet fleet = new VirtualFleet(3);
  private final VirtualFleet.VirtualHost host = fleet.hosts.get(0);

  @Test
  void erasedHostRefillsWithNoDeviceOnline() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(80);
    // A host that has yet to notice that a device is gone pushes its group unasked.
    fleet.waitUntil(
        () -> fleet.hosts.stream().allMatch(each -> each.readGauge("dundb.loaded.groups") == 0));

    host.kill();
    host.storage = new MemoryHostStorage();
    host.start();
    assertThat(host.readGauge("dundb.groups.pending.repair")).isPositive();
    fleet.waitUntil(() -> host.readGauge("dundb.groups.pending.repair") == 80);
    fleet.waitUntil(() -> host.readGauge("dundb.groups.pending.repair") == 0);

    assertThat(host.readGauge("dundb.stored.groups")).isEqualTo(80);
    fleet.awaitSettled(founders);
    fleet.waitUntil(() -> host.readGauge("dundb.loaded.groups") == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void refillEndsAfterAFailedRead(int readNumber) {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(2);
    fleet.waitUntil(
        () -> fleet.hosts.stream().allMatch(each -> each.readGauge("dundb.loaded.groups") == 0));
    host.kill();
    host.storage = new MemoryHostStorage();
    host.storage.digestReadsUntilFailure = readNumber;
    host.start();

    assertThat(fleet.pollStatus()).isTrue();
    assertThat(host.storage.digestReadsUntilFailure).isNotPositive();
    fleet.awaitSettled(founders);
  }

  @Test
  void hostFetchesWhatItMissedWhileItsDiskWasFull() {
    VirtualDevice founder = fleet.foundOfflineGroups(1).get(0);
    VirtualFleet.VirtualHost fullHost = fleet.listOwners(founder.groupId).get(2);
    fullHost.storage.full = true;
    founder.start();
    founder.writeText("second");
    founder.awaitReplicated();
    founder.stop();
    fleet.scheduler.advanceTime(120_000);

    fullHost.storage.full = false;
    fleet.scheduler.advanceTime(10_000);

    assertThat(fleet.hosts)
        .extracting(each -> each.storage.findDigest(founder.groupId))
        .containsOnly(fullHost.storage.findDigest(founder.groupId));
  }

  @Test
  void batchesShareFlushesAndAGroupAdmitsNobodyBeforeItsFlush() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(4 * BatchWindow.MIN_BATCH_SIZE);
    fleet.waitUntil(() -> fleet.hosts.get(1).readGauge("dundb.loaded.groups") == 0);
    host.kill();
    host.storage = new MemoryHostStorage();
    host.start();
    fleet.waitUntil(() -> !host.storage.unflushedGroupIds.isEmpty());
    VirtualDevice founder =
        founders.stream()
            .filter(each -> host.storage.unflushedGroupIds.contains(each.groupId))
            .filter(
                each -> fleet.hostList.selectHostIds(each.groupId).get(0).equals(host.key.getId()))
            .findFirst()
            .orElseThrow();

    VirtualDevice joiner = founder.startJoiner();
    fleet.scheduler.advanceTime(ImportFlusher.FLUSH_DELAY_MILLIS - 1);

    assertThat(host.storage.unflushedGroupIds).contains(founder.groupId);
    assertThat(host.readGauge("dundb.pending.requests")).isOne();
    assertThat(host.service.getPendingRepairCount()).isEqualTo(founders.size());
    assertThat(joiner.awaitWritable().texts).containsExactly("first");
    assertThat(host.meters.get("dundb.join.latency").timer().count()).isOne();
    fleet.awaitSettled(founders);
    assertThat(host.storage.unflushedGroupIds).isEmpty();
    assertThat(host.storage.flushCount).isOne();
  }

  @Test
  void refillYieldsWhileItsSourcesAnswerDevicesSlowly() {
    List<VirtualDevice> devices =
        fleet.foundOfflineGroups(500).stream()
            .filter(
                founder ->
                    !fleet.hostList.selectHostIds(founder.groupId).get(0).equals(host.key.getId()))
            .limit(10)
            .toList();
    fleet.scheduler.advanceTime(30_000);
    fleet.hosts.subList(1, 3).forEach(source -> source.setTaskDelayMillis(30));

    int idleStepCount = countRefillSteps(step -> {});
    int loadedStepCount =
        countRefillSteps(
            step -> {
              devices.get(step % devices.size()).stop();
              devices.get(step % devices.size()).start();
            });

    assertThat(loadedStepCount).isGreaterThan(idleStepCount * 3 / 2);
  }

  @Test
  void hostCatchesUpOnWritesAndDeletionsAfterAPartition() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(2);
    fleet.network.isolateMachine(host.transport);
    founders.forEach(VirtualDevice::start);
    fleet.network.isolateMachine(host.transport);
    founders.get(0).writeText("second");
    founders.get(1).deleteGroup();
    fleet.scheduler.advanceTime(30_000);
    founders.forEach(VirtualDevice::stop);
    fleet.scheduler.advanceTime(30_000);
    assertThat(fleet.hosts.get(1).readGauge("dundb.groups.under.replicated")).isEqualTo(2);
    assertThat(countCommitBytes(host, founders.get(1))).isPositive();

    fleet.network.healAllLinks();

    fleet.awaitSettled(founders);
    assertThat(fleet.hosts.get(1).readGauge("dundb.groups.under.replicated")).isZero();
    fleet.hosts.forEach(each -> assertThat(countCommitBytes(each, founders.get(1))).isZero());
  }

  @Test
  void idleHostsEraseADeletedGroupAfterItsRetentionPeriod() {
    VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
    founder.startJoiner().awaitWritable().stop();
    founder.deleteGroup();
    founder.awaitReplicated();
    founder.stop();
    fleet.awaitSettled(List.of(founder));
    assertThat(countCommitBytes(host, founder)).isPositive();

    fleet.hosts.forEach(each -> each.kill());
    fleet.scheduler.advanceTime(DeletionProgress.RETENTION_MILLIS);
    fleet.hosts.forEach(each -> each.start());
    fleet.scheduler.advanceTime(Scrubber.FIRST_PASS_DELAY_MILLIS + 10_000);

    fleet.hosts.forEach(each -> assertThat(countCommitBytes(each, founder)).isZero());
  }

  @Test
  void equalGroupsAreComparedAndScrubbedWithoutLoading() {
    fleet.awaitSettled(fleet.foundOfflineGroups(3));
    fleet.waitUntil(() -> host.readGauge("dundb.loaded.groups") == 0);

    boolean loaded =
        fleet.scheduler.runUntil(
            () -> host.readGauge("dundb.loaded.groups") > 0,
            Scrubber.FIRST_PASS_DELAY_MILLIS + 10_000);

    assertThat(loaded).isFalse();
  }

  @Test
  void scrubberContinuesAfterAFailedRead() {
    VirtualDevice founder = fleet.foundOfflineGroups(1).get(0);
    fleet.scheduler.advanceTime(30_000);
    ByteString entryKey = RecordType.LOG.createKey(1);
    ByteString entry = corruptRecord(founder, entryKey);
    host.storage.listingFailing = true;

    fleet.scheduler.advanceTime(2 * Scrubber.FIRST_PASS_DELAY_MILLIS + 10_000);

    assertThat(host.storage.listingFailing).isFalse();
    assertThat(host.storage.getStore(founder.groupId).get(entryKey)).isEqualTo(entry);
  }

  @Test
  void scrubberFetchesACorruptEntryAndRebuildsAnUnrepairableGroup() {
    List<VirtualDevice> founders = fleet.foundOfflineGroups(2);
    fleet.scheduler.advanceTime(30_000);
    ByteString entryKey = RecordType.LOG.createKey(1);
    ByteString gateKey = RecordType.GATE.createKey();
    ByteString entry = corruptRecord(founders.get(0), entryKey);
    ByteString gate = corruptRecord(founders.get(1), gateKey);

    fleet.scheduler.advanceTime(Scrubber.FIRST_PASS_DELAY_MILLIS);

    assertThat(host.storage.getStore(founders.get(0).groupId).get(entryKey)).isEqualTo(entry);
    assertThat(host.storage.getStore(founders.get(1).groupId).get(gateKey)).isEqualTo(gate);
    fleet.awaitSettled(founders);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOG", "BRANCH", "GATE", "CHUNK", "MANIFEST"})
  void scrubberRepairsAMissingRecord(RecordType type) {
    VirtualDevice founder = foundGroupWithSnapshot();
    GroupStore store = host.storage.getStore(founder.groupId);
    long keyCount = listKeys(store, type).size();
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    // The first record of that type only reserves the slot of the shared objects.
    changes.put(listKeys(store, type).get(type == RecordType.MANIFEST ? 1 : 0), ByteString.EMPTY);
    store.commit(changes);

    fleet.scheduler.advanceTime(Scrubber.FIRST_PASS_DELAY_MILLIS + 10_000);

    assertThat(fleet.pollStatus()).isTrue();
    assertThat(listKeys(host.storage.getStore(founder.groupId), type).size()).isEqualTo(keyCount);
  }

  @Test
  void repairFetchesASnapshotThatIsTheOnlyDifference() {
    VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
    VirtualFleet.VirtualHost lastHost = fleet.listOwners(founder.groupId).get(2);
    founder.writeText("x".repeat(30_000));
    founder.awaitReplicated();
    fleet.awaitSettled(List.of(founder));
    assertThat(listKeys(lastHost.storage.getStore(founder.groupId), RecordType.CHUNK)).isEmpty();
    lastHost.kill();
    awaitSnapshot(fleet.listOwners(founder.groupId).get(1), founder);

    lastHost.start();

    assertThat(fleet.pollStatus()).isTrue();
    assertThat(listKeys(lastHost.storage.getStore(founder.groupId), RecordType.CHUNK)).isNotEmpty();
  }

  @Test
  void scrubberAddsTheSnapshotToTheDigestOfAnEarlierRelease() {
    GroupStore store = host.storage.getStore(foundGroupWithSnapshot().groupId);
    ByteString digest = store.get(HostStorage.DIGEST_KEY);
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(HostStorage.DIGEST_KEY, digest.substring(0, digest.size() - Long.BYTES));
    store.commit(changes);
    fleet.hosts.forEach(VirtualFleet.VirtualHost::kill);
    host.start();

    fleet.scheduler.advanceTime(Scrubber.FIRST_PASS_DELAY_MILLIS + 10_000);

    assertThat(store.get(HostStorage.DIGEST_KEY)).isEqualTo(digest);
  }

  @Test
  void onlyCopyOfACorruptGroupIsKeptUntilAnotherHostReturns() {
    VirtualDevice founder = fleet.foundOfflineGroups(1).get(0);
    fleet.scheduler.advanceTime(30_000);
    corruptRecord(founder, RecordType.GATE.createKey());
    fleet.hosts.get(1).kill();
    fleet.hosts.get(2).kill();

    fleet.scheduler.advanceTime(Scrubber.FIRST_PASS_DELAY_MILLIS);
    assertThat(host.readGauge("dundb.groups.corrupt")).isOne();
    assertThat(countCommitBytes(host, founder)).isPositive();

    fleet.hosts.get(1).start();
    fleet.hosts.get(2).start();
    fleet.waitUntil(() -> host.readGauge("dundb.groups.corrupt") == 0);
    fleet.awaitSettled(List.of(founder));
  }

  @Test
  void corruptGroupIsKeptIfItGainsAnEntryAfterTheDigestsWereCompared() {
    VirtualDevice founder = fleet.foundOfflineGroups(1).get(0);
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(RecordType.QUOTA.createKey(1), ByteString.copyFromUtf8("invalid checksum"));
    host.storage.getStore(founder.groupId).commit(changes);
    // The request for this host's digest stays open until its timeout.
    fleet.hosts.get(2).setPaused(true);
    fleet.scheduler.advanceTime(Scrubber.FIRST_PASS_DELAY_MILLIS - 10_000);
    fleet.waitUntil(() -> host.readGauge("dundb.groups.corrupt") == 1);
    fleet.scheduler.advanceTime(1_000);

    fleet.hosts.get(1).kill();
    founder.start();
    founder.writeText("second");
    fleet.waitUntil(() -> founder.replica.getStatus().unreplicatedCommitCount() == 0);
    founder.stop();
    ByteString expectedDigest = host.storage.findDigest(founder.groupId);
    fleet.scheduler.advanceTime(60_000);

    assertThat(host.storage.findDigest(founder.groupId)).isNotNull().isEqualTo(expectedDigest);
  }

  /** Erases the host, and runs {@code action} every 25 ms until it has refilled. */
  private int countRefillSteps(IntConsumer action) {
    host.kill();
    host.storage = new MemoryHostStorage();
    host.start();
    int stepCount = 0;
    while (host.service.getPendingRepairCount() > 0) {
      assertThat(stepCount).isLessThan(1_000);
      action.accept(stepCount++);
      fleet.scheduler.advanceTime(25);
    }
    return stepCount;
  }

  private VirtualDevice foundGroupWithSnapshot() {
    VirtualDevice founder = VirtualDevice.found(fleet, fleet.credential, "first");
    founder.writeText("x".repeat(30_000));
    awaitSnapshot(host, founder);
    return founder;
  }

  /** Returns when {@code founder} has stopped, and {@code owner} has unloaded the group. */
  private void awaitSnapshot(VirtualFleet.VirtualHost owner, VirtualDevice founder) {
    fleet.waitUntil(
        () -> !listKeys(owner.storage.getStore(founder.groupId), RecordType.CHUNK).isEmpty());
    fleet.scheduler.advanceTime(1_000);
    founder.stop();
    fleet.scheduler.advanceTime(VirtualFleet.TIMEOUT_MILLIS);
  }

  private static List<ByteString> listKeys(GroupStore store, RecordType type) {
    List<ByteString> keys = new ArrayList<>();
    store.scan(
        type.createKey(),
        GroupStore.END_KEY,
        (key, value) -> type.matchesKey(key) && keys.add(key));
    return keys;
  }

  /** Returns the intact value. */
  private ByteString corruptRecord(VirtualDevice member, ByteString key) {
    GroupStore store = host.storage.getStore(member.groupId);
    ByteString value = store.get(key);
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    changes.put(key, value.substring(1));
    store.commit(changes);
    return value;
  }

  private static long countCommitBytes(VirtualFleet.VirtualHost owner, VirtualDevice member) {
    return new EntryLog(new RecordStore(owner.storage.getStore(member.groupId))).getCommitBytes();
  }
}
