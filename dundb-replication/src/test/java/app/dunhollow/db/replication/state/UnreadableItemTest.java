package app.dunhollow.db.replication.state;

import static app.dunhollow.db.replication.CorruptRecords.findItemKey;
import static app.dunhollow.db.replication.CorruptRecords.findLastItem;
import static app.dunhollow.db.replication.CorruptRecords.findLastItemKey;
import static app.dunhollow.db.replication.CorruptRecords.restartWithCorruptRecord;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.membership.MembershipEditor;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.replication.proto.LogRecord;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Corrupt records that a device meets when it applies or sends its log, and that a peer holds. */
class UnreadableItemTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  @Test
  void gateWaitsForACommitThatIsCorruptWhenItsKeyArrives() {
    TestGroup group = new TestGroup(1, 50);
    Invitation invitation = group.founder.createInvitation();
    TestMachine departing = group.startJoin(invitation);
    group.waitUntilQuiet();
    departing.applyEdit(MembershipEditor::createLeave);
    group.waitUntilQuiet();
    group.founder.writeRow("under a key that the invitation lacks");
    LogRecord commit = findLastItem(group.founder);
    group.waitUntilQuiet();
    group.founder.powerOff();
    TestMachine joiner = group.startJoin(invitation);
    group.waitUntilQuiet();
    assertThat(joiner.isWritable()).isFalse();

    restartWithCorruptRecord(joiner, findItemKey(joiner, commit));
    group.founder.start();

    group.assertWithin(TIMEOUT_MILLIS, joiner::isWritable);
    assertThat(joiner.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  @Test
  void replayAfterAVoidDeletionFetchesACorruptCommit() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.writeRow("corrupt");

    TestMachine member = replayLogWithCorruptItem(group, findLastItem(group.founder));

    group.assertConvergence(TIMEOUT_MILLIS, List.of(group.founder, member));
  }

  @Test
  void deviceBuildsSnapshotsAfterAReplayWithACorruptControlRecord() {
    TestGroup group = new TestGroup(0, 50);
    group.founder.createInvitation();
    TestMachine member = replayLogWithCorruptItem(group, findLastItem(group.founder));

    // Only a snapshot can deliver a write whose single copy is corrupt.
    group.network.isolateMachine(member.transport);
    member.writeRow("unsent");
    restartWithCorruptRecord(member, findLastItemKey(member));
    group.network.healAllLinks();

    group.assertConvergence(TIMEOUT_MILLIS, List.of(group.founder, member));
  }

  @Test
  void adjacentCorruptCommitsAreFetchedAgain() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine host = group.hosts.get(0);
    List<ByteString> keys = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      group.founder.writeRow("row" + index);
      group.waitUntilQuiet();
      keys.add(findLastItemKey(host));
    }
    keys.forEach(host.disk::corruptRecord);
    host.restartWith(host.disk.copy());
    Invitation invitation = group.founder.createInvitation();
    TestMachine first = group.startJoin(invitation);
    group.partition(List.of(first), List.of(group.founder));
    group.assertWithin(TIMEOUT_MILLIS, first::isWritable);
    List.of(first, group.founder).forEach(TestMachine::powerOff);

    TestMachine second = group.startJoin(invitation);

    group.assertWithin(TIMEOUT_MILLIS, second::isWritable);
    assertThat(second.disk.getRows()).isEqualTo(group.founder.disk.getRows());
  }

  /**
   * Returns a member that has rebuilt its rows after a void deletion, with {@code item} corrupt.
   */
  private static TestMachine replayLogWithCorruptItem(TestGroup group, LogRecord item) {
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    TestMachine member = group.addMember();
    group.network.isolateMachine(group.founder.transport);
    group.founder.removeDevice(admin);
    admin.applyEdit(MembershipEditor::createDeletion);
    group.waitUntilQuiet();
    assertThat(member.disk.getRows()).isEmpty();
    admin.powerOff();
    restartWithCorruptRecord(member, findItemKey(member, item));
    group.healAfterQuietPeriod();
    return member;
  }
}
