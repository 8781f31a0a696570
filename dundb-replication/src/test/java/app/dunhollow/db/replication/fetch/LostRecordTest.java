package app.dunhollow.db.replication.fetch;

import static app.dunhollow.db.replication.CorruptRecords.findItemKey;
import static app.dunhollow.db.replication.CorruptRecords.findLastItem;
import static app.dunhollow.db.replication.CorruptRecords.findLastItemKey;
import static app.dunhollow.db.replication.CorruptRecords.restartWithCorruptRecord;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrupt records of which no connected peer has a copy. */
class LostRecordTest {
  private static final long RECOVERY_TIMEOUT_MILLIS = 20_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void unsentWriteReplicatesFromTheRowsOfItsAuthor(int hostCount) {
    TestGroup group = new TestGroup(hostCount, 50);
    TestMachine member = group.addMember();
    group.partition(List.of(member), hostCount == 0 ? List.of(group.founder) : group.hosts);
    member.writeRow("corrupt");
    ByteString key = findLastItemKey(member);
    member.writeRow("later");

    restartWithCorruptRecord(member, key);
    group.network.healAllLinks();

    group.assertConvergence(RECOVERY_TIMEOUT_MILLIS, List.of(group.founder, member));
    assertThat(group.addMember().disk.getRows()).contains("corrupt", "later");
  }

  @Test
  void writeReplicatesIfItsUnsignedRecordIsCorrupt() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    group.partition(List.of(member), List.of(group.founder));
    var unused = member.replica.stageCommit(ByteString.copyFromUtf8("corrupt"));
    member.disk.applyCommit(member.identity.getId(), ByteString.copyFromUtf8("corrupt"), false);
    member.replica.flush();

    restartWithCorruptRecord(member, RecordType.UNSIGNED.createKey(0));
    member.writeRow("later");
    group.network.healAllLinks();

    group.assertWithin(
        RECOVERY_TIMEOUT_MILLIS, () -> group.founder.disk.getRows().contains("later"));
    assertThat(group.founder.disk.getRows()).contains("corrupt");
  }

  @Test
  void joinEndsIfTheDonorReplacesAnItemAfterALaterWrite() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.writeRow("corrupt");
    restartWithCorruptRecord(group.founder, findLastItemKey(group.founder));
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.scheduler.advanceTime(1_000);
    group.founder.writeRow("after the target");

    group.assertWithin(RECOVERY_TIMEOUT_MILLIS, joiner::isWritable);
    assertThat(joiner.disk.getRows()).contains("corrupt", "after the target");
  }

  @Test
  void writerRebuildsASnapshotThatIsTheLastCopyOfItsCommits() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine offline = group.addMember();
    offline.powerOff();
    group.founder.writeRows("row", 20, 2_000);
    group.waitUntilQuiet();
    TestMachine holder = group.addMember();
    assertThat(holder.disk.installedSnapshotCount).isOne();
    group.founder.powerOff();

    restartWithCorruptRecord(holder, holder.disk.findChunkKey(1, 3));
    offline.start();

    group.assertConvergence(RECOVERY_TIMEOUT_MILLIS, List.of(holder, offline));
    assertThat(offline.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void hostSendsItsSnapshotInPlaceOfACorruptEntry() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    TestMachine offline = group.addMember();
    offline.powerOff();
    group.founder.writeRows("row", 20, 2_000);
    group.waitUntilQuiet();
    group.founder.powerOff();

    restartWithCorruptRecord(host, RecordType.LOG.createKey(10));
    offline.start();

    group.assertWithin(
        RECOVERY_TIMEOUT_MILLIS, () -> offline.disk.getRows().equals(group.founder.disk.getRows()));
  }

  @Test
  void hostForwardsNewWritesAndKeepsDependentOnesUntilTheLostEntryReturns() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    List<TestMachine> members = group.addMembers(3);
    TestMachine author = members.get(0);
    TestMachine dependent = members.get(1);
    TestMachine receiver = members.get(2);
    group.waitUntilQuiet();
    group.founder.powerOff();
    receiver.powerOff();
    author.writeRow("corrupt");
    group.waitUntilQuiet();
    author.powerOff();
    ByteString key = findLastItemKey(host);
    dependent.writeRow("dependent");
    group.waitUntilQuiet();
    dependent.powerOff();

    restartWithCorruptRecord(host, key);
    group.partition(List.of(receiver), List.of(group.founder, author));
    group.founder.start();
    receiver.start();
    group.founder.writeRow("independent");

    group.assertWithin(
        RECOVERY_TIMEOUT_MILLIS, () -> receiver.disk.getRows().contains("independent"));
    group.waitUntilQuiet();
    assertThat(receiver.disk.getRows()).doesNotContain("corrupt", "dependent");

    host.restartWith(host.disk.copy());
    author.start();
    group.assertWithin(10_000, () -> receiver.disk.getRows().contains("dependent"));
    assertThat(receiver.disk.getRows()).contains("corrupt");
  }

  @Test
  void readerDeliversItsCorruptWriteWhenItIsAWriterAgain() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    group.partition(List.of(member), List.of(group.founder));
    member.writeRow("corrupt");
    ByteString key = findLastItemKey(member);
    member.writeRow("later");
    restartWithCorruptRecord(member, key);
    changeRole(group.founder, member, Role.READER);
    group.network.healAllLinks();
    group.assertWithin(
        RECOVERY_TIMEOUT_MILLIS, () -> member.disk.get(RecordType.DETACHED.createKey(1)) != null);
    assertThat(group.scheduler.runUntil(() -> member.getStatus().replicated(), 30_000)).isFalse();
    assertThat(member.getStatus().replicatedPosition()).isLessThan(RecordType.readNumber(key));
    assertThat(member.getStatus().unreplicatedCommitCount()).isEqualTo(2);

    changeRole(group.founder, member, Role.WRITER);

    group.assertWithin(
        RECOVERY_TIMEOUT_MILLIS,
        () -> member.getStatus().replicatedPosition() >= RecordType.readNumber(key));
    assertThat(group.founder.disk.getRows()).contains("corrupt");

    group.assertWithin(
        RECOVERY_TIMEOUT_MILLIS, () -> group.founder.disk.getRows().contains("later"));
    assertThat(group.founder.disk.getRows()).contains("corrupt");
  }

  @Test
  void readerWhoseRowsAreTheLastCopyOfACommitReportsNoDivergence() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine reader = group.addMember();
    group.founder.changeRole(reader, Role.READER);
    group.waitUntilQuiet();
    TestDisk backup = group.founder.disk.copy();
    group.founder.writeRow("corrupt");
    group.waitUntilQuiet();
    ByteString key = findLastItemKey(reader);
    group.founder.createInvitation();
    group.waitUntilQuiet();
    restartWithCorruptRecord(reader, key);
    group.founder.restartWith(backup);
    group.waitUntilQuiet();

    group.founder.writeRows("large", 1, 400_000);

    assertThat(
            group.scheduler.runUntil(
                () ->
                    String.valueOf(reader.getStatus().lastError())
                        .contains(ReplicaError.TABLES_DIVERGED),
                40_000))
        .isFalse();
    assertThat(reader.disk.getRows()).contains("corrupt").containsAll(group.founder.disk.getRows());
  }

  @Test
  void substitutedSnapshotIsReplacedIfItBecomesCorruptToo() {
    TestGroup group = new TestGroup(0, 50);
    List<TestMachine> members = group.addMembers(3);
    members.forEach(TestMachine::powerOff);
    group.founder.writeRow("corrupt");
    ByteString key = findLastItemKey(group.founder);
    group.founder.restartWith(group.founder.disk.copy());
    group.founder.writeRow("later");
    restartWithCorruptRecord(group.founder, key);
    members.get(0).start();
    group.assertConvergence(RECOVERY_TIMEOUT_MILLIS, List.of(group.founder, members.get(0)));
    members.get(0).powerOff();

    group.founder.disk.corruptRecord(group.founder.disk.findChunkKey(1, 1));
    members.get(1).start();

    group.assertConvergence(RECOVERY_TIMEOUT_MILLIS, List.of(group.founder, members.get(1)));
    group.waitUntilQuiet();
    members.get(1).powerOff();
    group.founder.restartWith(group.founder.disk.copy());
    members.get(2).start();
    group.assertConvergence(RECOVERY_TIMEOUT_MILLIS, List.of(group.founder, members.get(2)));
  }

  @Test
  void snapshotOfAnotherBranchDoesNotReleaseTheSuccessorOfALostCommit() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    TestMachine author = group.addMember();
    TestDisk backup = author.disk.copy();
    group.founder.powerOff();
    author.writeRow("lost");
    LogRecord lost = findLastItem(author);
    author.writeRow("dependent");
    group.waitUntilQuiet();
    group.network.isolateMachine(author.transport);
    restartWithCorruptRecord(host, findItemKey(host, lost));
    group.founder.start();
    // A second corrupt record makes the restored author send its branch as a snapshot.
    author.restartWith(backup);
    author.writeRow("branch");
    ByteString key = findLastItemKey(author);
    author.writeRow("branch tip");
    restartWithCorruptRecord(author, key);

    group.healAfterQuietPeriod();
    group.partition(List.of(author), List.of(group.founder));
    author.writeRow("later");
    group.waitUntilQuiet();

    assertThat(group.founder.disk.getRows())
        .containsExactly("branch", "branch tip", "catalog", "later");
  }

  @Test
  void lostCommitArrivesAfterAnotherBranchHasReleasedItsDependent() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    TestMachine author = group.addMember();
    TestMachine holder = group.addMember();
    TestDisk backup = author.disk.copy();
    group.founder.powerOff();
    author.writeRow("lost");
    LogRecord lost = findLastItem(author);
    group.waitUntilQuiet();
    holder.writeRow("dependent");
    group.waitUntilQuiet();
    holder.powerOff();
    group.network.isolateMachine(author.transport);
    restartWithCorruptRecord(host, findItemKey(host, lost));
    group.founder.start();
    author.restartWith(backup);
    author.writeRow("branch");
    ByteString key = findLastItemKey(author);
    author.writeRow("branch tip");
    restartWithCorruptRecord(author, key);
    group.healAfterQuietPeriod();
    group.waitUntilQuiet();
    assertThat(group.founder.disk.getRows()).contains("dependent").doesNotContain("lost");

    holder.start();

    group.assertConvergence(RECOVERY_TIMEOUT_MILLIS, List.of(group.founder, author, holder));
    assertThat(group.founder.disk.getRows()).contains("lost");
  }

  @Test
  void chunkThatIsDamagedDuringItsSnapshotsDownloadLeavesNoRowMissing() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine receiver = group.addMember();
    receiver.powerOff();
    group.founder.writeRows("row", 50, 20_000);
    group.waitUntilQuiet();
    TestMachine holder = group.addMember();
    group.founder.powerOff();
    group.getLink(holder, receiver).getBottleneck().setBytesPerSecond(100_000);
    receiver.start();
    ByteString key = holder.disk.findChunkKey(1, 3);
    group.assertWithin(RECOVERY_TIMEOUT_MILLIS, () -> receiver.disk.get(key) != null);

    receiver.disk.corruptRecord(key);

    group.assertConvergence(3 * RECOVERY_TIMEOUT_MILLIS, List.of(holder, receiver));
  }

  @Test
  void corruptIndexRecordIsRebuiltFromTheLog() {
    TestGroup group = new TestGroup(0, 50);
    TestMachine member = group.addMember();
    member.writeRow("sent");
    group.waitUntilQuiet();
    LogRecord sent = findLastItem(member);
    group.founder.powerOff();
    member.writeRows("unsent", 3, 0);
    ByteString key = RecordType.INDEX.createKey(sent.getBranch(), sent.getSequence() + 1);

    restartWithCorruptRecord(member, key);
    group.founder.start();

    group.assertConvergence(3_000, List.of(group.founder, member));
    assertThat(new RecordStore(member.disk).isReadable(key)).isTrue();
  }

  private static void changeRole(TestMachine admin, TestMachine member, Role role) {
    admin.replica.appendControl(
        new MembershipEditor(admin.replica.getMembership(), admin.identity.getId())
            .createRoleChange(member.getStatus().memberId(), role));
    admin.replica.flush();
  }
}
