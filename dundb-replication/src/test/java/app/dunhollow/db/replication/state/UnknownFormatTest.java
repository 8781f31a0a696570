package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.CorruptRecords;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries and snapshots that a later release wrote. */
class UnknownFormatTest {
  private static final String LATER_ROW = TestDisk.LATER_FORMAT_PREFIX + "row";

  /** A ControlRecord with sequence 9 and an empty action in field 1000. */
  private static final ByteString LATER_CONTROL_RECORD = ByteString.fromHex("0809c23e00");

  @Test
  void commitIsForwardedReportedAndAppliedAfterAnUpgrade() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(2);
    members.forEach(UnknownFormatTest::upgradeDevice);
    group.partition(members.subList(0, 1), members.subList(1, 2));

    members.get(0).writeRow(LATER_ROW);
    members.get(0).writeRows("row", 40, 1_000);
    group.assertConvergence(10_000, members);
    group.founder.restartWith(group.founder.disk.copy());
    group.waitUntilQuiet();

    assertUpgradeRequired(group.founder);
    assertThat(group.founder.disk.getRows()).containsOnly("catalog");
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.waitUntilQuiet();
    assertUpgradeRequired(joiner);
    assertThat(joiner.isWritable()).isFalse();
    assertThat(joiner.disk.installedSnapshotCount).isZero();

    for (TestMachine device : List.of(group.founder, joiner)) {
      upgradeDevice(device);
      group.waitUntilQuiet();
      assertThat(device.isWritable()).isTrue();
      assertThat(device.getStatus().lastError()).isNull();
      assertThat(device.disk.getRows()).isEqualTo(members.get(0).disk.getRows());
    }
  }

  @Test
  void laterCommitsWaitForTheUpgradeWhileOwnWritesStillReplicate() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine outdated = group.addMember();
    upgradeDevice(group.founder);
    group.founder.writeRow(LATER_ROW);
    group.founder.writeRow("successor");
    group.waitUntilQuiet();
    outdated.writeRow("own");
    outdated.restartWith(outdated.disk.copy());
    group.founder.writeRow("successor after the restart");
    group.waitUntilQuiet();

    assertThat(outdated.disk.getRows()).containsOnly("catalog", "own");
    assertThat(group.founder.disk.getRows()).contains("own");

    upgradeDevice(outdated);

    assertThat(outdated.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void snapshotKeepsTheGateClosedUntilAnUpgrade() {
    TestGroup group = new TestGroup(1, 50);
    upgradeDevice(group.founder);
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("row", 40, 1_000);
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertUpgradeRequired(joiner);
    assertThat(joiner.isWritable()).isFalse();
    assertThat(joiner.disk.getRows()).isEmpty();
    upgradeDevice(joiner);
    group.assertWithin(2_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void joinerKeepsLaterCommitsDetachedIfItsSnapshotProvesInvalid() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    upgradeDevice(group.founder);
    group.founder.disk.buildsInvalidSnapshots = true;
    group.founder.writeRows("row", 40, 1_000);
    group.waitUntilQuiet();
    member.writeRow("successor");
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.waitUntilQuiet();
    assertUpgradeRequired(joiner);

    upgradeDevice(joiner);

    assertThat(joiner.disk.getRows()).isEmpty();
    group.assertWithin(30_000, joiner::isWritable);
    assertThat(joiner.disk.receivedRows).startsWith("catalog").endsWith("successor");
  }

  @Test
  void laterCommitsStillWaitForOneThatBecameCorruptBeforeTheUpgrade() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine outdated = group.addMember();
    group.founder.writeRow(LATER_ROW);
    group.waitUntilQuiet();
    ByteString key = CorruptRecords.findLastItemKey(outdated);
    group.founder.writeRow("successor");
    group.waitUntilQuiet();
    outdated.disk.corruptRecord(key);

    upgradeDevice(outdated);

    assertThat(outdated.disk.getRows()).containsOnly("catalog");
    group.assertConvergence(30_000, List.of(group.founder, outdated));
  }

  @Test
  void joinerReplacesAChunkThatBecameCorruptBeforeItsUpgrade() {
    TestGroup group = new TestGroup(0, 50);
    upgradeDevice(group.founder);
    Invitation invitation = group.founder.createInvitation();
    group.founder.writeRows("row", 40, 10_000);
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.getLink(group.founder, joiner).stallAfterBytes(200_000);
    group.scheduler.advanceTime(2_000);

    CorruptRecords.restartWithCorruptRecord(joiner, joiner.disk.findChunkKey(1, 0));
    upgradeDevice(joiner);
    group.network.healAllLinks();

    group.assertWithin(10_000, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void donorStaysCaughtUpWhileItsJoinerWaitsForAnUpgrade() {
    TestGroup group = new TestGroup(0, 50);
    Invitation invitation = group.founder.createInvitation();
    group.addMember();
    upgradeDevice(group.founder);
    group.founder.writeRow(LATER_ROW);
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    joiner.restartWith(joiner.disk.copy());
    group.waitUntilQuiet();

    assertUpgradeRequired(joiner);
    assertThat(group.founder.getStatus().caughtUp()).isTrue();
  }

  @Test
  void entryKindIsForwardedAndReported() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    TestMachine founder = group.founder;
    founder.powerOff();
    EntryLog log = new EntryLog(new RecordStore(founder.disk));
    log.appendEntry(
        Entry.sign(
            group.groupId,
            founder.identity,
            200,
            log.getAncestry().getTips(new ChainId(founder.identity.getId(), false)),
            ByteString.EMPTY,
            ByteString.copyFromUtf8("payload")),
        false);
    log.commit();
    founder.start();

    founder.writeRow("child of the unknown entry");

    group.waitUntilQuiet();

    assertThat(founder.getStatus().replicated()).isTrue();
    assertThat(member.disk.getRows()).containsOnly("catalog");
    assertUpgradeRequired(member);
  }

  @Test
  void controlRecordIsForwardedAndStopsAdmissionsAndSnapshots() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine member = group.addMember();
    Invitation invitation = group.founder.createInvitation();

    group.founder.replica.appendControl(LATER_CONTROL_RECORD);
    group.founder.writeRows("row", 40, 1_000);
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    for (TestMachine machine : List.of(group.founder, group.hosts.get(0), member)) {
      assertUpgradeRequired(machine);
      assertThat(machine.replica.getMembership().getRole(joiner.identity.getId())).isNull();
      assertThat(machine.disk.get(RecordType.MANIFEST.createKey(1))).isNull();
    }
    assertThat(member.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void removalOfTheAuthorResumesMergesAndJoinsAndLosesNoCommit(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine author = group.addMember();
    TestMachine member = group.addMember();
    author.writeRow(LATER_ROW);
    author.writeRow("successor");
    group.waitUntilQuiet();
    author.powerOff();
    member.writeRows("row", 40, 1_000);
    member.writeRow(TestDisk.DELETE_PREFIX + "row0");
    group.waitUntilQuiet();
    assertThat(group.founder.getStatus().lastError().message())
        .contains(author.identity.getId().toString());

    group.founder.removeDevice(author);
    group.founder.restartWith(group.founder.disk.copy());
    TestMachine joiner = group.addMember();

    assertThat(joiner.disk.installedSnapshotCount).isOne();
    List<TestMachine> devices = List.of(group.founder, member, joiner);
    devices.forEach(device -> device.disk.builtSnapshotCount = 0);
    group.scheduler.advanceTime(130_000);
    for (TestMachine device : devices) {
      assertThat(device.disk.getRows()).hasSize(41).isEqualTo(member.disk.getRows());
      assertThat(device.getStatus().lastError()).isNull();
      assertThat(device.getStatus().caughtUp()).isTrue();
      assertThat(device.disk.builtSnapshotCount).isZero();
    }
    upgradeDevice(joiner);
    assertThat(joiner.disk.getRows()).contains(LATER_ROW, "successor");
  }

  @Test
  void commitOfARemovedAuthorStillBlocksWhatAnUpgradedMemberBasedOnIt() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine author = group.addMember();
    TestMachine outdated = group.addMember();
    upgradeDevice(group.founder);
    author.writeRow(LATER_ROW);
    group.waitUntilQuiet();
    group.founder.removeDevice(author);

    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.waitUntilQuiet();
    assertUpgradeRequired(joiner);
    assertThat(joiner.isWritable()).isFalse();

    group.founder.writeRow(TestDisk.TABLE_PREFIX + LATER_ROW);
    group.waitUntilQuiet();
    assertUpgradeRequired(outdated);
    assertThat(outdated.disk.getRows()).containsOnly("catalog");
  }

  @Test
  void removalOfTheAuthorOfAControlRecordResumesAdmissions() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine writer = group.addMember(group.founder, Role.WRITER);
    writer.replica.appendControl(LATER_CONTROL_RECORD);
    writer.replica.flush();
    group.waitUntilQuiet();
    assertUpgradeRequired(group.founder);

    group.founder.removeDevice(writer);

    assertThat(group.addMember().getStatus().lastError()).isNull();
    assertThat(group.founder.getStatus().lastError()).isNull();
  }

  @Test
  void joinerReplacesTheSnapshotOfARemovedAuthorByItsCommits() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine author = group.addMember();
    upgradeDevice(author);
    group.founder.powerOff();
    group.waitUntilQuiet();
    author.writeRows("row", 40, 1_000);
    group.waitUntilQuiet();
    group.founder.start();
    group.waitUntilQuiet();

    group.founder.removeDevice(author);

    assertThat(group.addMember().disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void readersUnknownRecordStopsNoJoin() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine reader = group.addMember(group.founder, Role.READER);
    Invitation invitation = group.founder.createInvitation();
    reader.replica.appendControl(LATER_CONTROL_RECORD);
    reader.replica.flush();
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();

    assertThat(joiner.isWritable()).isTrue();
  }

  private static void upgradeDevice(TestMachine device) {
    device.powerOff();
    device.disk.upgraded = true;
    device.start();
  }

  private static void assertUpgradeRequired(TestMachine machine) {
    assertThat(machine.getStatus().lastError())
        .extracting(ReplicaError::code)
        .isEqualTo("UPGRADE_REQUIRED");
    assertThat(machine.getStatus().caughtUp()).isFalse();
  }
}
