package app.dunhollow.db.replication.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.CorruptRecords;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import app.dunhollow.db.transport.virtual.VirtualLink;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large commits and snapshots over failing links, disks and peers. */
class ObjectTransferTest {
  private static final int ROW_BYTES = 4_000_000;
  private static final int BYTES_PER_MEGABIT = 125_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeCommitResumesAfterEachCrash(boolean senderCrashes) {
    TestGroup group = new TestGroup(0, 50);
    group.founder.disk.buildsNoSnapshots = true;
    TestMachine writer = group.addMember();
    VirtualLink link = limitRate(group, writer, group.founder, 2);
    TestMachine crashing = senderCrashes ? writer : group.founder;

    writer.writeRows("large", 1, ROW_BYTES);
    writer.writeRow("later");
    for (int round = 0; round < 6 && !group.founder.disk.getRows().contains("later"); round++) {
      group.scheduler.runUntil(() -> group.founder.disk.getRows().contains("later"), 5_000);
      crashing.restartWith(crashing.disk.copy());
    }

    assertThat(group.founder.disk.getRows().equals(writer.disk.getRows())).isTrue();
    assertThat(group.founder.getReceivedBytes(writer)).isLessThan(ROW_BYTES * 102L / 100);
    assertThat(link.getByteCount()).isLessThan(ROW_BYTES * 120L / 100);
  }

  @Test
  void slowJoinWithOneLargeRowUsesOneDonor() {
    TestGroup group = new TestGroup(3, 50);
    group.founder.writeRows("large", 1, ROW_BYTES);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);
    List<VirtualLink> links =
        group.hosts.stream().map(host -> limitRate(group, host, joiner, 1)).toList();

    group.assertWithin(38_000, joiner::isWritable);
    assertThat(joiner.disk.getRows().equals(group.founder.disk.getRows())).isTrue();
    assertThat(links.stream().mapToLong(VirtualLink::getByteCount).sum())
        .isLessThan(ROW_BYTES * 120L / 100);
  }

  @ParameterizedTest
  @CsvSource({"50, 150", "50, 400", "900, 1000", "900, 3000"})
  void donorThatFailsDuringJoinCostsTwoRoundTrips(int delayMillis, int failureMillis) {
    long addedMillis =
        timeJoin(delayMillis, failureMillis) - timeJoin(delayMillis, Integer.MAX_VALUE);

    assertThat(addedMillis).isBetween(1L, 4L * delayMillis + 500);
  }

  @Test
  void deviceWithFullDiskStopsDownloading() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.disk.buildsNoSnapshots = true;
    TestMachine member = group.addMember();
    VirtualLink link = limitRate(group, group.founder, member, 20);
    member.disk.full = true;

    group.founder.writeRows("large", 1, ROW_BYTES);
    group.scheduler.advanceTime(90_000);

    assertThat(link.getByteCount()).isLessThan(ROW_BYTES / 5);
    assertThat(member.getStatus().lastError().code()).isEqualTo("STORAGE_FULL");
    member.disk.full = false;
    group.assertConvergence(5_000, List.of(member, group.founder));
  }

  @Test
  void seriesOfSplitCommitsTakesNoRoundTripEach() {
    TestGroup group = new TestGroup(0, 900);
    TestMachine writer = group.addMember();

    writer.writeRows("large", 20, 100_000);

    group.assertConvergence(3 * 1_800, List.of(writer, group.founder));
  }

  @Test
  void seriesOfCommitsAboveThePushLimitTakesNoRoundTripEach() {
    TestGroup group = new TestGroup(0, 500);
    TestMachine writer = group.addMember();
    group.founder.disk.buildsNoSnapshots = true;
    writer.disk.buildsNoSnapshots = true;

    writer.writeRows("large", 4, 1_050_000);
    writer.writeRow("later");

    group.assertWithin(5_500, () -> group.founder.disk.getRows().contains("later"));
    assertThat(group.founder.getReceivedBytes(writer)).isLessThan(4 * 1_050_000 * 102L / 100);
  }

  @Test
  void backlogOfSplitCommitsSharesStoreCommits() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.disk.buildsNoSnapshots = true;
    TestMachine writer = group.addMember();
    group.founder.replica.getExecutor().acquire();
    writer.writeRows("large", 20, 100_000);
    group.scheduler.advanceTime(2_000);
    long initialCommitCount = group.founder.disk.commitCount;

    group.founder.replica.getExecutor().release();

    group.assertConvergence(100, List.of(writer, group.founder));
    assertThat(group.founder.disk.commitCount - initialCommitCount).isLessThan(5);
  }

  @Test
  void partsThatArriveBeforeTheirOfferTakesEffectAreStored() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    group.founder.replica.getExecutor().acquire();

    writer.writeRows("large", 2, 100_000);
    group.scheduler.advanceTime(1_000);
    group.founder.replica.getExecutor().release();

    group.assertConvergence(100, List.of(writer, group.founder));
  }

  @Test
  void commitThatTwoPeersOfferArrivesAboutOnce() {
    TestGroup group = new TestGroup(3, 50);
    group.founder.disk.buildsNoSnapshots = true;
    group.waitUntilQuiet();
    TestMachine returning = group.hosts.get(2);
    List<TestMachine> holders = group.hosts.subList(0, 2);
    returning.powerOff();
    group.founder.writeRows("large", 1, ROW_BYTES);
    group.waitUntilQuiet();
    group.founder.powerOff();
    holders.forEach(holder -> limitRate(group, holder, returning, 2));

    returning.start();
    returning.replica.open();

    // One link alone needs 16 s.
    group.assertWithin(
        13_000,
        () ->
            returning
                .replica
                .computeFrontierDigest()
                .equals(holders.get(0).replica.computeFrontierDigest()));
    assertThat(holders.stream().mapToLong(returning::getReceivedBytes).sum())
        .isLessThan(ROW_BYTES * 120L / 100);
  }

  @Test
  void laterCommitWaitsForPartThatWasDamagedDuringItsDownload() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    limitRate(group, writer, group.founder, 2);
    writer.writeRows("large", 1, 500_000);
    ByteString key = createLastPartKey(writer);
    writer.writeRow("later");
    group.assertWithin(2_000, () -> group.founder.disk.get(key) != null);

    group.founder.disk.corruptRecord(key);

    group.assertWithin(10_000, () -> group.founder.disk.getRows().contains("later"));
    assertThat(group.founder.disk.getRows().equals(writer.disk.getRows())).isTrue();
  }

  @Test
  void corruptPartIsFetchedFromPeer() {
    TestGroup group = new TestGroup(3, 50);
    group.waitUntilQuiet();
    group.founder.disk.buildsNoSnapshots = true;
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("large", 1, 300_000);
    group.waitUntilQuiet();
    group.founder.powerOff();
    TestMachine host = group.hosts.get(0);
    ByteString key = createLastPartKey(host);
    host.disk.corruptRecord(key);

    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), group.hosts.subList(1, 3));

    group.assertWithin(3_000, joiner::isWritable);
    assertThat(joiner.disk.getRows().equals(group.founder.disk.getRows())).isTrue();
    assertThat(new RecordStore(host.disk).isReadable(key)).isTrue();
  }

  @Test
  void snapshotReplacesCommitWhoseOnlyCopyHasCorruptPart() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    group.partition(List.of(writer), List.of(group.founder));
    writer.writeRows("large", 1, 3_000_000);
    CorruptRecords.restartWithCorruptRecord(writer, createLastPartKey(writer));
    writer.writeRow("later");

    group.network.healAllLinks();

    group.assertConvergence(20_000, List.of(writer, group.founder));
    group.assertWithin(5_000, () -> writer.getStatus().replicated());
  }

  @Test
  void snapshotDeletesThePartsOfInterruptedDownloadThatItCovers() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    limitRate(group, writer, group.founder, 20);
    writer.writeRows("large", 1, 3_000_000);
    ByteString key = createLastPartKey(writer);
    ByteString unsentKey =
        RecordType.COMMIT_PART.createKey(CorruptRecords.findLastItem(writer).getHash(), 40);
    group.assertWithin(2_000, () -> group.founder.disk.get(key) != null);

    CorruptRecords.restartWithCorruptRecord(writer, unsentKey);

    group.assertConvergence(30_000, List.of(writer, group.founder));
    group.waitUntilQuiet();
    assertThat(group.founder.disk.get(key) == null).as("part is deleted").isTrue();
  }

  private static long timeJoin(int delayMillis, int failureMillis) {
    TestGroup group = new TestGroup(3, delayMillis);
    group.founder.writeRows("row", 28, 50_000);
    Invitation invitation = group.founder.createInvitation();
    group.scheduler.advanceTime(60_000);
    long startMillis = group.scheduler.getMonotonicMillis();
    TestMachine joiner = group.startJoin(invitation);
    group.hosts.forEach(host -> limitRate(group, host, joiner, 20));
    group.scheduler.schedule(failureMillis, group.hosts.get(0)::powerOff);
    group.assertWithin(30_000, joiner::isWritable);
    assertThat(joiner.disk.getRows().equals(group.founder.disk.getRows())).isTrue();
    return group.scheduler.getMonotonicMillis() - startMillis;
  }

  private static ByteString createLastPartKey(TestMachine machine) {
    return RecordType.COMMIT_PART.createKey(CorruptRecords.findLastItem(machine).getHash(), 2);
  }

  private static VirtualLink limitRate(
      TestGroup group, TestMachine sender, TestMachine receiver, int megabits) {
    VirtualLink link = group.getLink(sender, receiver);
    link.getBottleneck().setBytesPerSecond((long) megabits * BYTES_PER_MEGABIT);
    return link;
  }
}
