package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.NotYetSyncedException;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.transport.virtual.VirtualLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JoinTest {
  /** The time that 500 KB take at the greatest initial rate over UDP, 25 Mbit/s. */
  private static final long PACING_MILLIS = 160;

  @ParameterizedTest
  @CsvSource({"0, 50", "0, 900", "3, 50", "3, 900"})
  void joinTakesTwoRoundTripsAndOneCopyOfTheData(int hostCount, long delayMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    group.network.blockDatagrams();
    Invitation invitation = loadGroup(group);
    long initialBytes = group.messageBytes;

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(4 * delayMillis + 10, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(joiner.disk.installedSnapshotCount).isOne();
    joiner.writeRow("first write");
    group.assertConvergence(2 * delayMillis + 10, List.of(group.founder, joiner));
    group.waitUntilQuiet();
    assertThat(joiner.getStatus().replicated()).isTrue();
    assertThat(joiner.getStatus().unreplicatedCommitCount()).isZero();
    assertThat(joiner.getStatus().connectedPeerCount()).isOne();
    assertThat(group.messageBytes - initialBytes).isBetween(400_000L, 480_000L);
    assertThat(countPacketBytes(group, joiner)).isBetween(400_000L, 480_000L);
  }

  @ParameterizedTest
  @CsvSource({"0, 50", "0, 900", "3, 50", "3, 900"})
  void joinOverUdpTakesTwoRoundTripsAndOneCopyOfTheData(int hostCount, long delayMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    Invitation invitation = loadGroup(group);
    long initialBytes = group.messageBytes;

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(4 * delayMillis + PACING_MILLIS, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    group.waitUntilQuiet();
    assertThat(group.messageBytes - initialBytes).isBetween(400_000L, 480_000L);
    assertThat(countPacketBytes(group, joiner)).isBetween(400_000L, 400_000L * 13 / 10 + 16_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 50", "0, 900", "3, 50", "3, 900"})
  void smallGroupJoinsOverUdpInOneRoundTrip(int hostCount, long delayMillis) {
    TestGroup group = new TestGroup(hostCount, delayMillis);
    group.founder.writeRows("row", 7, 5_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);

    group.assertWithin(2 * delayMillis + 10, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void transferStalledAtAnyOffsetKeepsTheGateClosedAcrossACrashAndResumes() {
    TestGroup group = new TestGroup(0, 50);
    Invitation invitation = loadGroup(group);
    group.founder.writeRows("tail", 4, 2_000);
    for (long offset = 0; offset < 408_000; offset += offset < 4_000 ? 331 : 19_997) {
      TestMachine joiner = group.startJoin(invitation);
      VirtualLink link = group.getLink(group.founder, joiner);
      link.stallAfterBytes(offset);
      group.scheduler.advanceTime(2_000);
      assertRefusesWrites(joiner);
      long storedBytes = joiner.getStatus().bytesReceived();
      assertThat(storedBytes).isGreaterThan(offset - 100_000);

      joiner.restartWith(joiner.disk.copy());
      group.scheduler.advanceTime(5_000);
      assertRefusesWrites(joiner);
      assertThat(joiner.getStatus().bytesReceived()).isEqualTo(storedBytes);

      link.heal();
      group.assertWithin(5_000, joiner::isWritable);
      assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
      joiner.powerOff();
    }
  }

  @Test
  void messageThatOutlastsTheStallTimeoutKeepsItsDonor() {
    TestGroup group = new TestGroup(3, 300);
    group.network.blockDatagrams();
    group.founder.writeRows("large", 1, 200_000);
    TestMachine joiner = group.startJoin(loadGroup(group));
    group.founder.powerOff();
    group.hosts.forEach(
        host -> group.getLink(host, joiner).getBottleneck().setBytesPerSecond(20_000));

    group.assertWithin(120_000, joiner::isWritable);

    assertThat(joiner.getReceivedBytes(group.hosts.get(0))).isGreaterThan(600_000);
  }

  @Test
  void transferResumesFromAnotherHost() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine joiner = group.startJoin(loadGroup(group));
    group.founder.powerOff();
    group.getLink(group.hosts.get(0), joiner).stallAfterBytes(330_000);

    group.assertWithin(5_000, joiner::isWritable);

    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
    assertThat(
            group.getLink(group.hosts.get(1), joiner).getByteCount()
                + group.getLink(group.hosts.get(2), joiner).getByteCount())
        .isLessThan(150_000);
  }

  @ParameterizedTest
  @CsvSource({"50, false", "900, false", "50, true", "900, true"})
  void silentFirstHostCostsOneRoundTripAndTheHedgeDelay(long delayMillis, boolean datagrams) {
    TestGroup group = new TestGroup(3, 1);
    if (!datagrams) {
      group.network.blockDatagrams();
    }
    Invitation invitation = loadGroup(group);
    group.founder.powerOff();
    group.hosts.get(0).powerOff();
    group.network.setDefaultDelayMillis(delayMillis);

    group.assertWithin(
        6 * delayMillis + 320 + (datagrams ? PACING_MILLIS : 0),
        group.startJoin(invitation)::isWritable);
  }

  @Test
  void emptyHostsAndOtherJoinersNeverOpenTheGate() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = loadGroup(group);
    group.founder.powerOff();
    group.hosts.forEach(host -> host.restartWith(new TestDisk()));
    List<TestMachine> joiners = List.of(group.startJoin(invitation), group.startJoin(invitation));

    group.waitUntilQuiet();
    joiners.forEach(JoinTest::assertRefusesWrites);
    assertThat(joiners.get(0).getStatus().state()).isEqualTo(JoinState.AWAITING_FOUNDING_RECORD);

    group.founder.start();
    group.assertWithin(5_000, () -> joiners.stream().allMatch(TestMachine::isWritable));
  }

  @Test
  void hostDefersAJoinUntilTheInvitationsRecordArrives() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine joiner = startJoinOfIsolatedInviter(group);

    group.network.healLinks(group.founder.transport, group.hosts.get(2).transport);

    // The founder's three hosts take turns, and its upstream gets a head start.
    long receivedBytes = group.hosts.get(2).getReceivedBytes(group.founder);
    group.assertWithin(
        5_000, () -> group.hosts.get(2).getReceivedBytes(group.founder) > receivedBytes);
    group.assertWithin(1_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("written before the invitation");
  }

  @Test
  @ExpectedToFail("After an outage, a device's hosts take turns in its retry budget")
  void deferredJoinEndsTwoSecondsAfterTheInviterCanReachItsLastHost() {
    TestGroup group = new TestGroup(3, 50);
    TestMachine joiner = startJoinOfIsolatedInviter(group);

    group.network.healLinks(group.founder.transport, group.hosts.get(2).transport);

    group.assertWithin(2_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("written before the invitation");
  }

  @Test
  void donorThatHoldsTheInvitationAheadOfItsCommitsDoesNotOpenTheGate() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine donor = group.addMember();
    donor.powerOff();
    group.founder.writeRow("written before the invitation");
    Invitation invitation = group.founder.createInvitation();
    group.founder.powerOff();
    // A reader that has rebuilt its log forwards control records ahead of commits in this way.
    EntryLog founderLog = new EntryLog(new RecordStore(group.founder.disk));
    EntryLog donorLog = new EntryLog(new RecordStore(donor.disk));
    donorLog.appendEntry(
        Entry.parse(group.groupId, founderLog.findIntactEntry(founderLog.getEnd()).getEntry()),
        false);
    donorLog.commit();
    donor.start();

    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(joiner.getStatus().memberId()).isNotNull();
    assertRefusesWrites(joiner);

    group.founder.start();
    group.assertWithin(2_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("written before the invitation");
  }

  @Test
  void hostWithAnOldDiskCatchesUpBeforeItAdmits() {
    TestGroup group = new TestGroup(3, 50);
    Invitation invitation = loadGroup(group);
    TestDisk backup = group.hosts.get(0).disk.copy();
    group.founder.writeRow("written after the backup");
    group.waitUntilQuiet();
    group.founder.powerOff();
    group.waitUntilQuiet();
    group.hosts.get(0).restartWith(backup);

    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), group.hosts.subList(1, 3));

    group.assertWithin(2_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("written after the backup");
  }

  @Test
  void redeemingAgainNeitherOpensNorClosesTheGate() {
    TestGroup group = new TestGroup(0, 900);
    group.network.blockDatagrams();
    Invitation invitation = loadGroup(group);
    TestMachine joiner = group.startJoin(invitation);
    group.scheduler.advanceTime(3_000);

    joiner.replica.join(invitation);
    assertRefusesWrites(joiner);
    group.assertWithin(610, joiner::isWritable);
    joiner.replica.join(invitation);

    joiner.writeRow("row");
    assertThat(joiner.disk.getRows()).contains("row");
  }

  @Test
  void invalidSnapshotIsDiscardedAndTheLogIsFetchedInstead() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.disk.buildsInvalidSnapshots = true;
    TestMachine joiner = group.startJoin(loadGroup(group));

    group.assertWithin(10_000, joiner::isWritable);

    assertThat(joiner.disk.installedSnapshotCount).isOne();
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void syncedMembersRelieveAFounderOnASlowUplink() {
    TestGroup group = new TestGroup(0, 50);
    Invitation invitation = loadGroup(group);
    // The founder alone would need 120 s for 30 joiners.
    group.founder.transport.getUplink().setBytesPerSecond(100_000);
    List<TestMachine> joiners = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      joiners.add(group.startJoin(invitation));
      group.scheduler.advanceTime(200);
    }

    group.assertWithin(30_000, () -> joiners.stream().allMatch(TestMachine::isWritable));

    group.waitUntilQuiet();
    LongSupplier founderBytes =
        () -> joiners.stream().mapToLong(joiner -> joiner.getReceivedBytes(group.founder)).sum();
    long initialBytes = founderBytes.getAsLong();
    joiners.add(group.founder);
    group.founder.writeRows("large", 1, 50_000);
    group.assertConvergence(20_000, joiners);
    assertThat((founderBytes.getAsLong() - initialBytes) / 50_000)
        .as("copies from the founder")
        .isLessThan(24);
    TestMachine writer = joiners.get(joiners.size() - 2);
    List<TestMachine> donors = joiners.subList(0, 3);
    donors.forEach(TestMachine::powerOff);
    donors.clear();
    writer.writeRow("written after the first donors stopped");
    group.assertConvergence(10_000, joiners);
  }

  @Test
  void burstOfJoinsIsBatchedAndALaterWriteIsNot() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    Invitation invitation = group.founder.createInvitation();
    int initialCommitCount = member.disk.commitCount;
    for (int index = 0; index < 60; index++) {
      group.startJoin(invitation);
      group.scheduler.advanceTime(100);
    }
    group.waitUntilQuiet();

    assertThat(member.replica.getMembership().getDevices()).hasSize(62);
    assertThat(member.disk.commitCount - initialCommitCount).isLessThan(40);
    for (String row : List.of("first", "second")) {
      group.founder.writeRow(row);
      group.assertConvergence(110, List.of(group.founder, member));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writeOfAnEarlierMemberIsNotBatchedInABurstOfJoins(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    List<TestMachine> members = group.addMembers(10).subList(0, 2);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();

    for (int index = 0; index < 24; index++) {
      group.startJoin(invitation);
      members.get(0).writeRow("row " + index);
      group.assertConvergence(110, members);
    }
  }

  /** Writes 400 KB, and waits for the snapshot and the invitation to spread. */
  private static Invitation loadGroup(TestGroup group) {
    group.founder.writeRows("row", 40, 10_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    group.waitUntilQuiet();
    return invitation;
  }

  private static void assertRefusesWrites(TestMachine joiner) {
    assertThatThrownBy(() -> joiner.writeRow("early"))
        .isInstanceOf(NotYetSyncedException.class)
        .hasMessageContaining("not yet synced");
  }

  /** Returns the size of all packets to and from {@code joiner}. */
  private static long countPacketBytes(TestGroup group, TestMachine joiner) {
    return Stream.concat(Stream.of(group.founder), group.hosts.stream())
        .mapToLong(
            peer ->
                group.getLink(peer, joiner).getByteCount()
                    + group.getLink(joiner, peer).getByteCount())
        .sum();
  }

  private static TestMachine startJoinOfIsolatedInviter(TestGroup group) {
    group.waitUntilQuiet();
    group.partition(List.of(group.founder), group.hosts);
    group.founder.writeRow("written before the invitation");
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.partition(List.of(group.founder), List.of(joiner));
    group.waitUntilQuiet();
    assertRefusesWrites(joiner);
    return joiner;
  }
}
