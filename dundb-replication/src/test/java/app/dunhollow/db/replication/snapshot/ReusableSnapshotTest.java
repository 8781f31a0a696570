package app.dunhollow.db.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.SnapshotRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots at feature level 2, on tables whose every row is a chunk that can be reused. */
class ReusableSnapshotTest {
  private static final int ROW_BYTES = 10_000;
  private static final int ROW_COUNT = 200;

  private TestGroup group;

  @Test
  void invitationAfterADeletionUploadsOnlyWhatHasChanged() {
    createGroup(3);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    long initialBytes = countUploadedBytes(group.founder);

    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.assertWithin(2_000, joiner::isWritable);
    group.waitUntilQuiet();

    assertThat(countUploadedBytes(group.founder) - initialBytes).isLessThan(3 * ROW_BYTES);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(group.founder.disk.builtSnapshotCount).isEqualTo(2);
    assertThat(joiner.disk.receivedRows).noneMatch(row -> row.startsWith("row7."));
    for (TestMachine machine : listFounderAndHosts()) {
      assertThat(countObjects(machine)).isEqualTo(group.founder.disk.getRows().size() + 1);
    }
  }

  @Test
  void hostHasTheSnapshotOfAnInvitationAfterOneWayAndGetsEachObjectOnce() {
    createGroup(1);
    TestMachine host = group.hosts.get(0);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    group.founder.writeRows("new", 1, ROW_BYTES);
    group.waitUntilQuiet();
    List<ByteString> initialKeys = listObjectKeys(host);
    long initialBytes = countUploadedBytes(group.founder);

    group.founder.createInvitation();

    // The one-way delay is 50 ms, so an answer to the host's request would arrive after 150.
    group.assertWithin(
        140,
        () -> listObjectKeys(host).stream().filter(key -> !initialKeys.contains(key)).count() == 3);
    group.waitUntilQuiet();
    assertThat(group.founder.disk.builtSnapshotCount).isEqualTo(2);
    assertThat(group.founder.getStatus().replicated()).isTrue();
    assertThat(countUploadedBytes(group.founder) - initialBytes).isLessThan(4 * ROW_BYTES);
  }

  @Test
  void writerWithoutTheHostsSnapshotReproducesItsChunksInsteadOfUploadingThem() {
    group = new TestGroup(1, 50);
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    admin.disk.buildsNoSnapshots = true;
    writeInitialRows();
    group.founder.powerOff();
    admin.disk.buildsNoSnapshots = false;
    admin.disk.reusesChunks = true;
    admin.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    long initialBytes = countUploadedBytes(admin) + admin.getReceivedBytes(group.hosts.get(0));

    TestMachine joiner = group.startJoin(admin.createInvitation());
    group.assertWithin(2_000, joiner::isWritable);

    assertThat(
            countUploadedBytes(admin) + admin.getReceivedBytes(group.hosts.get(0)) - initialBytes)
        .isLessThan(6 * ROW_BYTES);
    assertThat(joiner.disk.getRows()).isEqualTo(admin.disk.getRows());
  }

  @Test
  void keyRotationReplacesOnlyTheHeader() {
    createGroup(1);
    group.founder.removeDevice(group.addMember());
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    long initialBytes = countUploadedBytes(group.founder);

    TestMachine joiner = group.addMember();

    assertThat(countUploadedBytes(group.founder) - initialBytes).isLessThan(3 * ROW_BYTES);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void joinerStartsOnTheStoredChunksWhileTheInviterUploadsTheRest() {
    TestMachine joiner = startJoinDuringASlowUpload(List.of(createGroup(1).founder));
    group.assertWithin(4_000, () -> joiner.disk.receivedRows.size() >= ROW_COUNT - 1);
    assertThat(joiner.isWritable()).isFalse();
    assertThat(group.founder.getStatus().replicated()).isFalse();

    group.assertWithin(30_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void joinContinuesFromAnotherWritersSnapshotIfTheInviterStopsDuringItsUpload() {
    TestMachine writer = createGroup(1).addMember();
    writer.disk.reusesChunks = true;
    TestMachine joiner = startJoinDuringASlowUpload(List.of(group.founder, writer));
    group.assertWithin(4_000, () -> joiner.disk.receivedRows.size() >= ROW_COUNT - 1);

    group.founder.powerOff();
    group.assertWithin(30_000, joiner::isWritable);

    assertThat(joiner.disk.getRows()).isEqualTo(writer.disk.getRows());
    assertThat(joiner.getReceivedBytes(group.hosts.get(0)))
        .isLessThan(3 * ROW_COUNT * ROW_BYTES / 2);
  }

  @Test
  void memberThatLacksOneCommitDownloadsOnlyTheChunksThatDiffer() {
    group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.disk.reusesChunks = true;
    writeInitialRows();
    member.powerOff();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    TestMachine holder = group.addMember();
    group.founder.powerOff();

    member.start();
    group.assertWithin(10_000, () -> member.disk.getRows().equals(holder.disk.getRows()));

    assertThat(member.getReceivedBytes(holder)).isLessThan(6 * ROW_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberSendsNoDeletedValueWhileItMergesASnapshot(boolean pullsBacklog) {
    group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.disk.reusesChunks = true;
    writeInitialRows();
    member.powerOff();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    TestMachine holder = group.addMember();
    group.founder.powerOff();
    if (!pullsBacklog) {
      member.features = member.features.without(Feature.PULLS_BACKLOG);
    }
    member.disk.onInstall =
        () -> {
          member.cpuMillis += 101;
          // A write makes the member send its log.
          group.scheduler.execute(() -> member.writeRow("written at " + member.cpuMillis));
        };

    member.start();
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).isEqualTo(holder.disk.getRows());
    assertThat(holder.disk.receivedRows).noneMatch(row -> row.startsWith("row7."));
    assertThat(holder.getReceivedBytes(member)).isLessThan(10 * ROW_BYTES);
  }

  @Test
  void returningMemberGetsTheSnapshotIfItIsSmallerThanTheCommitsThatItLacks() {
    TestMachine member = createGroup(3).addMember();
    member.powerOff();
    for (int index = 0; index < 5; index++) {
      group.founder.writeRows("draft", ROW_COUNT, ROW_BYTES);
      group.founder.writeRow(TestDisk.DELETE_PREFIX + "draft");
    }
    group.founder.writeRows("final", 10, ROW_BYTES);
    group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.writeRow("after the snapshot");
    long initialBytes = countDownloadedBytes(member);

    member.start();
    member.writeRow("written while behind");
    group.assertConvergence(5_000, List.of(group.founder, member));
    group.waitUntilQuiet();

    assertThat(countDownloadedBytes(member) - initialBytes).isLessThan(20 * ROW_BYTES);
    assertThat(member.getStatus().caughtUp()).isTrue();
  }

  @Test
  void returningMemberOfALargeGroupGetsLittleMoreThanItsRows() {
    TestMachine member = createGroup(3).addMember();
    member.powerOff();
    group.founder.writeRows("draft", 2 * ROW_COUNT, ROW_BYTES);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "draft");
    group.founder.writeRows("final", ROW_COUNT, ROW_BYTES);
    group.founder.createInvitation();
    group.waitUntilQuiet();
    long initialBytes = countDownloadedBytes(member);

    member.start();
    group.waitUntilQuiet();

    assertThat(member.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(countDownloadedBytes(member) - initialBytes)
        .isLessThan(3L * ROW_COUNT * ROW_BYTES / 2);
  }

  @Test
  void snapshotAfterAnInvalidOneReusesNoChunk() {
    createGroup(1);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    group.founder.disk.buildsInvalidSnapshots = true;
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.founder.disk.buildsInvalidSnapshots = false;

    TestMachine joiner = group.startJoin(invitation);
    group.assertWithin(30_000, joiner::isWritable);

    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void corruptChunkOfTheBaseIsRestoredFromTheRows() {
    createGroup(0);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    group.founder.disk.corruptRecord(listObjectKeys(group.founder).get(0));

    TestMachine joiner = group.startJoin(group.founder.createInvitation());

    group.assertWithin(2_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void loadDeletesTheObjectsOfAnUnfinishedBuild() {
    createGroup(0);
    int objectCount = countObjects(group.founder);
    RecordStore store = new RecordStore(group.founder.disk);
    SnapshotStore snapshots = new SnapshotStore(group.groupId, store);
    snapshots.createDraft(snapshots.getCurrent().getManifest());
    snapshots.storeSharedChunk(List.of(ByteString.copyFromUtf8("orphan")));
    store.commit();
    assertThat(countObjects(group.founder)).isEqualTo(objectCount + 1);

    assertThat(new SnapshotStore(group.groupId, store).getCurrent().isIntact()).isTrue();
    store.commit();

    assertThat(countObjects(group.founder)).isEqualTo(objectCount);
  }

  @Test
  void hostKeepsASnapshotOfItsLogInTheRecordsThatThePreviousReleaseReads() {
    TestMachine member = createGroup(1).addMember();
    member.disk.reusesChunks = true;
    group.founder.powerOff();
    TestMachine host = group.hosts.get(0);
    host.restartWith(new TestDisk());
    group.waitUntilQuiet();

    SnapshotRecord record =
        new RecordStore(host.disk)
            .getMessage(RecordType.MANIFEST.createKey(1), SnapshotRecord.parser());
    assertThat(record.hasManifest()).isTrue();
    assertThat(host.disk.get(RecordType.CHUNK.createKey(1, ROW_COUNT))).isNotNull();

    long initialBytes = countUploadedBytes(member);
    member.writeRows("later", 20, ROW_BYTES);
    group.waitUntilQuiet();
    assertThat(countUploadedBytes(member) - initialBytes)
        .isBetween(40L * ROW_BYTES, 45L * ROW_BYTES);
  }

  @Test
  void groupAtLevel1BuildsSnapshotsUnderTheContentKey() {
    group = new TestGroup(1, 50, FeatureSet.ALL.withMaxLevel(1));
    writeInitialRows();

    for (TestMachine machine : listFounderAndHosts()) {
      StoredSnapshot snapshot =
          new SnapshotStore(group.groupId, new RecordStore(machine.disk)).getCurrent();
      assertThat(snapshot.getManifest().isReusable()).isFalse();
      assertThat(listObjectKeys(machine)).isEmpty();
    }
  }

  /** The joiner reaches only the host, and none of {@code writers}. */
  private TestMachine startJoinDuringASlowUpload(List<TestMachine> writers) {
    // The host asks no writer before the invitation, because the commits leave no pause.
    group.founder.writeRows("new", 30, ROW_BYTES);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "row7.");
    group.scheduler.advanceTime(800);
    group.getLink(group.founder, group.hosts.get(0)).getBottleneck().setBytesPerSecond(30_000);
    TestMachine joiner =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, false)));
    group.partition(List.of(joiner), writers);
    return joiner;
  }

  private TestGroup createGroup(int hostCount) {
    group = new TestGroup(hostCount, 50);
    writeInitialRows();
    return group;
  }

  private void writeInitialRows() {
    group.founder.disk.reusesChunks = true;
    group.waitUntilQuiet();
    if (group.features.equals(FeatureSet.ALL)) {
      group.founder.replica.ensureFeatureLevel(2, "A reusable snapshot");
    }
    group.founder.writeRows("row", ROW_COUNT, ROW_BYTES);
    group.scheduler.advanceTime(120_000);
  }

  private List<TestMachine> listFounderAndHosts() {
    return Stream.concat(Stream.of(group.founder), group.hosts.stream()).toList();
  }

  private long countUploadedBytes(TestMachine device) {
    return group.hosts.stream().mapToLong(host -> host.getReceivedBytes(device)).sum();
  }

  private long countDownloadedBytes(TestMachine device) {
    return listFounderAndHosts().stream().mapToLong(device::getReceivedBytes).sum();
  }

  private static int countObjects(TestMachine machine) {
    return listObjectKeys(machine).size();
  }

  private static List<ByteString> listObjectKeys(TestMachine machine) {
    List<ByteString> keys = new ArrayList<>();
    machine.disk.scan(
        RecordType.CHUNK.createKey(0),
        RecordType.CHUNK.createKey(1),
        (key, value) -> keys.add(key));
    return keys;
  }
}
