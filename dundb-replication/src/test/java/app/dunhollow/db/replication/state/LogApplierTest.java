package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What replication tells the tables beyond the payloads. */
class LogApplierTest {
  private final TestGroup group = new TestGroup(3, 50);

  @Test
  void commitAheadOfItsHistoryWaitsForEnoughCommits() {
    TestMachine member = group.addMember();
    String earlyRow = TestDisk.COUNT_PREFIX + 4;
    group.founder.writeRow(earlyRow);
    group.founder.writeRow(TestDisk.COUNT_PREFIX + 3);
    group.waitUntilQuiet();
    member.restartWith(member.disk);
    assertThat(member.disk.getRows()).containsOnly("catalog", TestDisk.COUNT_PREFIX + 3);

    member.writeRow("fourth commit");

    assertThat(member.disk.getRows()).contains(earlyRow);
  }

  @Test
  void removalEndsTheBlockingOfJoinsByACommitAheadOfItsHistory() {
    TestMachine author = group.addMember();
    group.founder.writeRow("secret");
    author.writeRow(TestDisk.COUNT_PREFIX + Long.MAX_VALUE);
    group.waitUntilQuiet();
    author.powerOff();
    group.founder.removeDevice(author);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    group.waitUntilQuiet();

    TestMachine joiner = group.startJoin(group.founder.createInvitation());

    group.assertWithin(120_000, joiner::isWritable);
    group.assertConvergence(30_000, List.of(group.founder, joiner));
  }

  @Test
  void removedAuthorsCommitAheadOfItsHistoryIsAppliedOnceEnoughCommitsExist() {
    TestMachine author = group.addMember();
    String earlyRow = TestDisk.COUNT_PREFIX + 10;
    group.founder.writeRow("secret");
    author.writeRow(earlyRow);
    group.waitUntilQuiet();
    group.founder.removeDevice(author);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine joiner = group.addMember();
    assertThat(joiner.disk.getRows()).doesNotContain(earlyRow);

    group.founder.writeRows("later", 10, 0);

    group.assertConvergence(30_000, List.of(group.founder, joiner));
    assertThat(joiner.disk.getRows()).contains(earlyRow);
  }

  @Test
  void everyDeferredCommitSurvivesARestart() {
    List<TestMachine> members = group.addMembers(2);
    group.founder.writeRow(TestDisk.COUNT_PREFIX + 4);
    group.founder.writeRow(TestDisk.COUNT_PREFIX + 5);
    group.waitUntilQuiet();
    members.get(0).restartWith(members.get(0).disk.copy());
    group.waitUntilQuiet();

    group.founder.writeRows("later", 2, 0);

    group.assertConvergence(30_000, List.of(group.founder, members.get(0), members.get(1)));
  }

  @Test
  void snapshotMergeGetsExactlyTheCommitsOutsideItsFrontier() {
    TestMachine member = group.addMember();
    member.writeRow("covered");
    mergeSnapshotAfterConcurrentWrite(member);

    assertThat(member.disk.concurrentRows).containsExactly("concurrent");
  }

  /**
   * The author of the snapshot may have presumed that the longer branch includes the shorter one.
   */
  @Test
  void snapshotMergeGetsTheOwnCommitsThatALongerCloneBranchLacks() {
    TestMachine member = group.addMember();
    member.writeRow("before the fork");
    member.powerOff();
    TestMachine clone = group.startClone(member);
    group.network.isolateMachine(clone.transport);
    clone.writeRows("clone", 3, 0);
    member.start();
    member.writeRow("shorter branch");
    group.waitUntilQuiet();
    group.network.healAllLinks();
    group.assertConvergence(30_000, List.of(member, clone));
    clone.powerOff();

    mergeSnapshotAfterConcurrentWrite(member);

    assertThat(member.disk.concurrentRows).containsExactly("shorter branch", "concurrent");
  }

  @Test
  void snapshotMergeGetsTheShorterBranchOfARestoredDevicesFormerKey() {
    TestMachine member = group.addMember();
    member.writeRow("before the backup");
    TestDisk backup = member.disk.copy();
    member.writeRows("after the backup", 3, 0);
    group.waitUntilQuiet();
    member.powerOff();
    TestMachine restored = group.startRestored(member, backup);
    restored.writeRow("shorter branch");
    group.assertConvergence(30_000, List.of(group.founder, restored));
    mergeSnapshotAfterConcurrentWrite(restored);
    assertThat(restored.disk.concurrentRows)
        .contains("shorter branch")
        .doesNotContain("before the backup");
  }

  @Test
  void commitThatArrivesAfterASnapshotOfItsSuccessorIsCovered() {
    TestGroup peers = new TestGroup(0, 50);
    TestMachine stale = peers.addMember();
    peers.founder.writeRow("covered");
    peers.waitUntilQuiet();
    stale.powerOff();
    peers.founder.writeRows("later", 30, 1_000);
    Invitation invitation = peers.founder.createInvitation();
    peers.waitUntilQuiet();
    TestMachine joiner = peers.startJoin(invitation);
    peers.assertWithin(5_000, joiner::isWritable);
    peers.waitUntilQuiet();
    peers.founder.powerOff();
    stale.start();
    stale.writeRow("new");
    peers.assertConvergence(60_000, List.of(joiner, stale));
    assertThat(joiner.disk.coveredRows).contains("covered").doesNotContain("new");
  }

  private void mergeSnapshotAfterConcurrentWrite(TestMachine member) {
    group.waitUntilQuiet();
    TestMachine firstHost = group.hosts.get(0);
    List<TestMachine> others =
        new ArrayList<>(List.of(member, group.hosts.get(1), group.hosts.get(2)));
    if (member.restoredKey != null) {
      others.add(member.restoredKey);
    }
    group.partition(List.of(group.founder, firstHost), others);
    member.writeRow("concurrent");
    group.founder.writeRows("last write", 30, 1_000);
    Invitation invitation = group.founder.createInvitation();
    group.waitUntilQuiet();
    TestMachine joiner = group.startJoin(invitation);
    group.partition(List.of(joiner), others);
    group.assertWithin(1_000, joiner::isWritable);
    group.founder.powerOff();
    firstHost.restartWith(new TestDisk());

    group.network.healAllLinks();

    group.assertConvergence(30_000, List.of(joiner, member));
  }
}
