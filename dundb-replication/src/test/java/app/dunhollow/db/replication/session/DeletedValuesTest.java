package app.dunhollow.db.replication.session;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.state.TableReplayer;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that is invited after a value was deleted does not receive that value. */
class DeletedValuesTest {
  @ParameterizedTest
  @CsvSource({"0, 10", "0, 10000", "3, 10", "3, 10000"})
  void joinDirectlyAfterTheInvitationGetsANewSnapshot(int hostCount, int valueBytes) {
    TestGroup group = new TestGroup(hostCount, 50);
    writeAndDeleteSecrets(group, valueBytes);

    assertJoinWithoutSecrets(group, group.startJoin(group.founder.createInvitation()), 400);
  }

  @Test
  void replicatedInvitationNeedsNeitherTheInviterNorTheFirstHost() {
    TestGroup group = new TestGroup(3, 50);
    writeAndDeleteSecrets(group, 10_000);
    Invitation invitation = group.founder.createInvitation();
    group.assertWithin(1_000, () -> group.founder.getStatus().replicated());
    group.founder.powerOff();
    group.hosts.get(0).powerOff();

    assertJoinWithoutSecrets(group, group.startJoin(invitation), 10_000);
  }

  @Test
  void hostsKeepTheSnapshotOfAnInvitationBesideAHeavierOne() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine writer = group.addMember();
    group.partition(
        List.of(writer, group.hosts.get(2)),
        List.of(group.founder, group.hosts.get(0), group.hosts.get(1)));
    writer.writeRows("row", 60, 1_000);
    group.waitUntilQuiet();
    writer.powerOff();
    writeAndDeleteSecrets(group, 10);
    Invitation invitation = group.founder.createInvitation();
    group.assertWithin(10_000, () -> group.founder.getStatus().replicated());
    group.founder.powerOff();
    group.network.healAllLinks();
    var unused = group.hosts.get(2).replica.syncWithHosts(host -> true, List.of());
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(30_000, joiner::isWritable);
  }

  @Test
  void inviterReportsASnapshotThatExceedsALimit() {
    TestGroup group = new TestGroup(1, 50);
    writeAndDeleteSecrets(group, 10);
    group.founder.disk.exceedsSnapshotLimit = true;

    group.founder.createInvitation();
    group.waitUntilQuiet();

    assertThat(group.founder.getStatus().lastError().code()).isEqualTo("LIMIT_EXCEEDED");
  }

  @Test
  void snapshotOnOneOfThreeHostsIsNotReplicated() {
    TestGroup group = new TestGroup(3, 50);
    group.founder.writeRows("row", 30, 100_000);
    writeAndDeleteSecrets(group, 10);
    group.founder.transport.getUplink().setBytesPerSecond(500_000);
    group.founder.createInvitation();
    group.scheduler.advanceTime(1_500);
    group.hosts.subList(1, 3).forEach(TestMachine::powerOff);
    group.waitUntilQuiet();

    assertThat(group.founder.getStatus().replicated()).isFalse();
    TestMachine host = group.hosts.get(0);
    host.restartWith(host.disk.copy());
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().replicated()).isFalse();

    group.hosts.get(1).start();
    group.assertWithin(30_000, () -> group.founder.getStatus().replicated());

    group.waitUntilQuiet();
    group.hosts.get(1).powerOff();
    host.restartWith(host.disk.copy());
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().replicated()).isTrue();
  }

  @Test
  void replicatedDeviceLinkHasItsSnapshotOnHostsThatWereAddedLater() {
    TestGroup group = new TestGroup(0, 50);
    writeAndDeleteSecrets(group, 10);
    TestMachine member =
        group.startJoin(
            group.founder.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, false)));
    group.waitUntilQuiet();
    FleetCredential fleet = group.startSecondFleet();
    group.founder.applyEdit(editor -> editor.createFleetChange(fleet));
    group.waitUntilQuiet();
    group.founder.powerOff();
    Invitation link = member.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 0, true));
    group.assertWithin(30_000, () -> member.getStatus().replicated());
    member.powerOff();

    TestMachine joiner = group.startJoin(link);

    group.assertWithin(30_000, joiner::isWritable);
  }

  @Test
  void hostThatStopsBeingASourceDoesNotWithholdReplicated() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine distantHost = group.hosts.get(2);
    group.getLink(group.founder, distantHost).setDelayMillis(900);
    group.getLink(distantHost, group.founder).setDelayMillis(900);
    writeAndDeleteSecrets(group, 10);
    group.partition(List.of(distantHost), group.hosts.subList(0, 2));
    group.waitUntilQuiet();
    group.founder.createInvitation();
    group.scheduler.advanceTime(2_000);
    assertThat(group.founder.getStatus().replicated()).isFalse();

    group.partition(List.of(distantHost), List.of(group.founder));
    group.waitUntilQuiet();

    assertThat(group.founder.getStatus().replicated()).isTrue();
  }

  @Test
  void hostWithAnOlderSnapshotDefersTheJoinUntilAnyWriterIsOnline() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine writer = group.addMember();
    writer.powerOff();
    writeAndDeleteSecrets(group, 10_000);
    group.founder.disk.buildsNoSnapshots = true;
    Invitation invitation = group.founder.createInvitation();
    group.scheduler.advanceTime(60);
    group.founder.powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.scheduler.advanceTime(10_000);

    assertThat(joiner.disk.receivedRows).isEmpty();
    assertThat(joiner.getStatus().lastError().message()).contains("needs a snapshot");
    writer.start();
    assertJoinWithoutSecrets(group, joiner, 2_000);
  }

  @Test
  void memberThatIsInvitedAgainMissesWhatWasDeletedMeanwhile() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    group.founder.removeDevice(member);
    group.waitUntilQuiet();
    writeAndDeleteSecrets(group, 10);

    member.replica.join(group.founder.createInvitation());

    assertJoinWithoutSecrets(group, member, 2_000);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "3, true", "3, false"})
  void peerThatMissedTheDeletionDoesNotSendTheValues(int hostCount, boolean inviterOnline) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine stale = group.addMember();
    group.founder.writeRows("secret", 10, 10);
    group.waitUntilQuiet();
    stale.powerOff();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine joiner = group.addMember();
    if (!inviterOnline) {
      group.founder.powerOff();
    }

    stale.start();
    stale.writeRow("row of the stale peer");
    group.assertWithin(10_000, () -> joiner.disk.getRows().equals(stale.disk.getRows()));
    group.waitUntilQuiet();

    assertThat(joiner.disk.receivedRows).noneMatch(row -> row.startsWith("secret"));
  }

  @Test
  void peerThatMissedTheDeletionDoesNotSendTheSnapshotOfItsJoin() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.writeRows("secret", 10, 10_000);
    group.waitUntilQuiet();
    TestMachine stale = group.addMember();
    stale.powerOff();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine joiner = group.addMember();
    group.founder.powerOff();

    stale.start();

    assertJoinWithoutSecrets(group, joiner, 0);
    assertThat(stale.disk.getRows()).isEqualTo(joiner.disk.getRows());
    assertThat(joiner.getStatus().caughtUp()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "10000, true"})
  void readerThatMissedTheDeletionDoesNotSendTheValues(int valueBytes, boolean holdsLaterRow) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine writer = group.addMember();
    group.founder.writeRows("secret", 10, valueBytes);
    group.waitUntilQuiet();
    TestMachine reader = group.addMember(group.founder, Role.READER);
    group.partition(List.of(group.founder), List.of(reader, writer));
    writer.writeRows("concurrent row", holdsLaterRow ? 1 : 0, 10);
    group.waitUntilQuiet();
    List.of(reader, writer).forEach(TestMachine::powerOff);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine joiner = group.addMember();
    group.founder.writeRow("row after the snapshot");
    group.waitUntilQuiet();
    group.founder.powerOff();

    reader.start();

    group.assertWithin(10_000, () -> joiner.disk.getRows().equals(reader.disk.getRows()));
    group.waitUntilQuiet();
    assertThat(joiner.getStatus().caughtUp()).isTrue();
    assertThat(joiner.disk.receivedRows).noneMatch(row -> row.startsWith("secret"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"row of the clone", "secret of the clone"})
  void readerForwardsTheBranchOfAClone(String firstRow) {
    TestGroup group = new TestGroup(0, 50);
    TestMachine founder = group.founder;
    TestMachine reader = group.addMember(founder, Role.READER);
    TestMachine clone = group.startClone(founder);
    group.partition(List.of(founder), List.of(reader, clone));
    clone.writeRow(firstRow);
    group.waitUntilQuiet();
    List.of(reader, clone).forEach(TestMachine::powerOff);
    writeAndDeleteSecrets(group, 10);
    TestMachine joiner = group.addMember();
    group.partition(List.of(joiner), List.of(founder, clone));
    reader.start();
    group.waitUntilQuiet();
    assertThat(joiner.disk.getRows()).isEqualTo(reader.disk.getRows());
    clone.start();
    clone.writeRow("second row of the clone");
    group.waitUntilQuiet();
    List.of(reader, clone).forEach(TestMachine::powerOff);

    group.healAfterQuietPeriod();

    assertThat(founder.disk.getRows())
        .contains("second row of the clone")
        .containsAll(reader.disk.getRows());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void joinerGetsAnotherSnapshotAfterAnInvalidOne(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    writeAndDeleteSecrets(group, 10);
    group.founder.disk.buildsInvalidSnapshots = true;
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.waitUntilQuiet();

    group.founder.disk.buildsInvalidSnapshots = false;
    group.partition(List.of(joiner), hostCount == 0 ? List.of() : List.of(group.founder));

    assertJoinWithoutSecrets(group, joiner, 15_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void readerThatHasLostItsSnapshotGetsAnother(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    writeAndDeleteSecrets(group, 10);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    reader.powerOff();
    RecordStore store = new RecordStore(reader.disk);
    store.deleteRecords(RecordType.CHUNK);
    reader.disk.clear();
    store.commit();
    new TableReplayer(reader.replica.getMachine(), group.groupId, reader.disk, reader.disk)
        .rebuildTables(/* logIntact= */ false);

    reader.start();

    assertSyncWithoutSecrets(group, reader);
  }

  @Test
  void readerWithoutASnapshotContinuesOnceTheMemberHasOneFromElsewhere() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    TestMachine member = group.addMember();
    TestDisk backup = backUpAndInviteAgain(group, member);
    group.partition(List.of(group.founder), List.of(member, reader));
    member.restartWith(backup);
    group.waitUntilQuiet();

    group.network.healLinks(group.founder.transport, member.transport);

    assertSyncWithoutSecrets(group, member);
    assertThat(member.getStatus().caughtUp()).isTrue();
  }

  @Test
  void memberGetsAnotherSubstituteAfterAnInvalidOne() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    TestDisk backup = backUpAndInviteAgain(group, member);
    member.powerOff();
    group.founder.disk.buildsInvalidSnapshots = true;
    group.founder.writeRows("row", 3, 10_000);
    group.waitUntilQuiet();
    group.founder.disk.buildsInvalidSnapshots = false;
    group.partition(List.of(group.founder), List.of(member));

    member.disk = backup;
    member.start();

    assertSyncWithoutSecrets(group, member);
  }

  @Test
  void invitationWorksAfterAStolenDeviceHasWrittenUnderAKeyOfItsOwn() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine phone = group.founder;
    TestMachine tablet =
        group.startJoin(
            phone.createInvitation(new InvitationOptions(Role.ADMIN, 600_000, 1, true)));
    writeAndDeleteSecrets(group, 10);
    group.waitUntilQuiet();
    group.partition(List.of(phone), List.of(tablet));
    group.hosts.forEach(host -> group.getLink(host, phone).cut());
    tablet.removeDevice(phone);
    group.scheduler.advanceTime(10);
    phone.removeDevice(tablet);
    phone.writeRow("row of the thief");
    group.healAfterQuietPeriod();
    assertThat(tablet.isWritable()).isTrue();

    TestMachine joiner = group.addMember(tablet, Role.WRITER);

    assertThat(joiner.disk.getRows()).isEqualTo(tablet.disk.getRows());
    assertThat(joiner.disk.receivedRows).noneMatch(row -> row.startsWith("secret"));
  }

  @Test
  void linkedDeviceHasTheRequirementOfItsMember() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine stale = addMemberThatMissesDeletion(group);
    TestMachine member = group.addMember();
    TestMachine linked =
        group.startJoin(
            member.createInvitation(new InvitationOptions(Role.WRITER, 600_000, 1, true)));
    group.waitUntilQuiet();
    List.of(group.founder, member).forEach(TestMachine::powerOff);

    stale.start();

    assertJoinWithoutSecrets(group, linked, 0);
    assertThat(stale.disk.getRows()).isEqualTo(linked.disk.getRows());
  }

  @Test
  void hostThatGotTheDeletionInsideASnapshotOmitsItsOlderCommits() {
    TestGroup group = new TestGroup(1, 50);
    group.founder.writeRows("secret", 10, 10);
    group.waitUntilQuiet();
    group.partition(List.of(group.founder), group.hosts);
    group.founder.writeRow("row");
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    Invitation invitation = group.founder.createInvitation();
    TestMachine forwarder = group.startJoin(invitation);
    group.healAfterQuietPeriod();
    List.of(group.founder, forwarder).forEach(TestMachine::powerOff);

    assertJoinWithoutSecrets(group, group.startJoin(invitation), 2_000);
  }

  @Test
  void invalidSubstituteSnapshotIsRebuiltPromptly() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine stale = addMemberThatMissesDeletion(group);
    TestMachine joiner = group.addMember();
    group.founder.powerOff();
    stale.disk.buildsInvalidSnapshots = true;
    stale.start();
    stale.writeRow("row of the stale peer");
    group.assertWithin(10_000, () -> stale.disk.builtSnapshotCount > 0);
    group.scheduler.advanceTime(10);

    stale.disk.buildsInvalidSnapshots = false;

    group.assertWithin(1_000, () -> joiner.disk.getRows().equals(stale.disk.getRows()));
  }

  @Test
  void deletionIsRememberedAcrossACrash() {
    TestGroup group = new TestGroup(1, 50);
    writeAndDeleteSecrets(group, 10_000);
    group.founder.restartWith(group.founder.disk.copy());

    assertJoinWithoutSecrets(group, group.startJoin(group.founder.createInvitation()), 2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void invitationAfterInsertsAndARestartReusesTheSnapshot(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    writeAndDeleteSecrets(group, 10);
    group.founder.createInvitation();
    group.waitUntilQuiet();
    assertThat(group.founder.disk.builtSnapshotCount).isOne();
    group.founder.writeRows("row", 5, 10);
    group.founder.replica.close();
    group.founder.restartWith(group.founder.disk.copy());

    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    assertJoinWithoutSecrets(group, group.startJoin(invitation), 210);
    assertThat(group.founder.disk.builtSnapshotCount).isZero();
  }

  /** With large values, the latest snapshot contains them. */
  @Test
  void substituteSnapshotArrivesAfterAFalseAssumption() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine stale = group.addMember();
    writeAndDeleteSecrets(group, 100);
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.getLink(group.founder, joiner).cut();
    group.partition(List.of(joiner), List.of(stale));
    group.waitUntilQuiet();
    // The stale member knows the admission, and its tips will lie inside the joiner's snapshot.
    group.partition(List.of(group.founder), List.of(stale));
    stale.writeRow("offline");
    group.founder.writeRows("row", 10, 10_000);
    group.waitUntilQuiet();
    group.getLink(group.founder, joiner).heal();
    group.assertWithin(30_000, joiner::isWritable);
    group.founder.powerOff();
    // Only the acceptor of a stream sends before its peer has seen its tips.
    joiner.transport.setDirectlyReachable(false);
    group.waitUntilQuiet();

    group.network.healAllLinks();

    group.assertConvergence(10_000, List.of(stale, joiner));
  }

  @Test
  void peerThatMissedOnlyTheAdmissionDoesNotWaitForTheLogOfTheCaller() {
    TestGroup group = new TestGroup(0, 900);
    TestMachine stale = group.addMember();
    writeAndDeleteSecrets(group, 100);
    group.waitUntilQuiet();
    group.partition(List.of(group.founder), List.of(stale));
    stale.writeRow("offline");
    group.founder.writeRows("row", 10, 100);
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.partition(List.of(joiner), List.of(stale));
    group.assertWithin(30_000, joiner::isWritable);
    group.founder.powerOff();
    int staleRowCount = stale.disk.getRows().size();

    group.network.healAllLinks();

    // The caller's rows arrive one delay after the first answer, which must carry the snapshot.
    group.assertWithin(30_000, () -> stale.disk.getRows().size() > staleRowCount);
    assertThat(joiner.disk.getRows()).contains("offline");
    assertThat(joiner.disk.receivedRows).noneMatch(row -> row.startsWith("secret"));
  }

  @Test
  void replayWithoutTheSnapshotShowsNoCommitThatAStaleHostHasSent() {
    TestGroup group = new TestGroup(1, 50);
    group.founder.writeRow("secret");
    group.waitUntilQuiet();
    group.hosts.get(0).powerOff();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.assertWithin(30_000, joiner::isWritable);
    group.founder.powerOff();
    group.hosts.get(0).start();
    group.assertWithin(30_000, () -> joiner.disk.receivedRows.contains("secret"));
    Machine machine = joiner.replica.getMachine();
    joiner.replica.flush();
    joiner.powerOff();

    joiner.disk.corruptRecord(joiner.disk.findChunkKey(1, 1));
    joiner.disk.clear();
    new TableReplayer(machine, group.groupId, joiner.disk, joiner.disk).rebuildTables(true);

    assertThat(joiner.disk.getRows()).doesNotContain("secret");
  }

  @Test
  void deletionFirstAppliedByATableRebuildRequiresASnapshot() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine founder = group.founder;
    TestMachine writer = group.addMember();
    writer.disk.upgraded = true;
    writer.writeRows("secret", 10, 10);
    writer.writeRow(TestDisk.LATER_FORMAT_PREFIX + "row");
    writer.writeRow(TestDisk.DELETE_PREFIX + "secret");
    group.waitUntilQuiet();
    writer.powerOff();
    assertThat(founder.disk.getRows()).anyMatch(row -> row.startsWith("secret"));
    TestDisk disk = founder.disk.copy();
    disk.upgraded = true;
    disk.clear();
    Machine machine =
        new Machine(
            founder.identity,
            group.environment,
            founder.transport.startProcess(founder.identity, group.environment));

    assertThat(new TableReplayer(machine, group.groupId, disk, disk).rebuildTables(true)).isTrue();
    founder.restartWith(disk);
    TestMachine joiner = group.startJoin(founder.createInvitation());
    joiner.disk.upgraded = true;

    assertJoinWithoutSecrets(group, joiner, 2_000);
  }

  /** Returns a disk of {@code member} from before its removal and a deletion. */
  static TestDisk backUpAndInviteAgain(TestGroup group, TestMachine member) {
    TestDisk backup = member.disk.copy();
    group.founder.removeDevice(member);
    group.waitUntilQuiet();
    writeAndDeleteSecrets(group, 10);
    member.replica.join(group.founder.createInvitation());
    group.waitUntilQuiet();
    return backup;
  }

  private static void writeAndDeleteSecrets(TestGroup group, int valueBytes) {
    group.founder.writeRows("secret", 10, valueBytes);
    group.waitUntilQuiet();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
  }

  private static void assertJoinWithoutSecrets(
      TestGroup group, TestMachine joiner, long timeoutMillis) {
    group.assertWithin(timeoutMillis, joiner::isWritable);
    assertSyncWithoutSecrets(group, joiner);
  }

  static void assertSyncWithoutSecrets(TestGroup group, TestMachine joiner) {
    group.waitUntilQuiet();
    assertThat(joiner.disk.receivedRows.stream().filter(row -> row.startsWith("secret")).count())
        .isZero();
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  private static TestMachine addMemberThatMissesDeletion(TestGroup group) {
    TestMachine stale = group.addMember();
    group.founder.writeRows("secret", 10, 10);
    group.waitUntilQuiet();
    stale.powerOff();
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    return stale;
  }
}
