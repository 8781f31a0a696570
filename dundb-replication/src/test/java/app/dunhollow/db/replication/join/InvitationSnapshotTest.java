package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.membership.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hosts get the snapshot that an invitation requires, although their first source fails. */
class InvitationSnapshotTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 1_500, 2_000})
  void inviterChangesItsUpstreamDuringTheUpload(int healDelayMillis) {
    TestGroup group = new TestGroup(2, 900);
    TestMachine founder = group.founder;
    group.partition(List.of(founder), group.hosts.subList(0, 1));
    founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    group.assertWithin(30_000, () -> founder.getStatus().replicated());
    group.getLink(founder, group.hosts.get(0)).setDelayMillis(50);
    group.getLink(group.hosts.get(0), founder).setDelayMillis(50);
    founder.createInvitation();
    group.scheduler.advanceTime(healDelayMillis);

    group.network.healAllLinks();

    group.waitUntilQuiet();
    assertThat(founder.getStatus().replicated()).isTrue();
    assertThat(founder.disk.builtSnapshotCount).isOne();
  }

  @Test
  void hostDoesNotAskAWriterWhoseTablesLackACommit() {
    TestGroup group = new TestGroup(1, 50);
    TestMachine writer = group.addMember();
    writer.disk.upgraded = true;
    writer.writeRow(TestDisk.LATER_FORMAT_PREFIX + "row");
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    group.waitUntilQuiet();

    group.founder.createInvitation();

    group.assertWithin(1_000, () -> group.founder.getStatus().replicated());
    assertThat(writer.disk.builtSnapshotCount).isOne();
  }

  @Test
  void hostAsksEachWriterInTurnWhileTheirBuildsFail() {
    TestGroup group = new TestGroup(1, 50);
    List<TestMachine> writers = group.addMembers(3);
    group.founder.disk.buildsNoSnapshots = true;
    writers.forEach(writer -> writer.disk.buildsNoSnapshots = true);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "secret");
    TestMachine joiner = group.startJoin(group.founder.createInvitation());
    group.scheduler.advanceTime(95_000);
    assertThat(joiner.isWritable()).isFalse();

    writers.get(0).disk.buildsNoSnapshots = false;

    group.assertWithin(40_000, joiner::isWritable);
  }

  @Test
  void hostAsksAgainSoonAfterAWriterAnswersWithItsOldSnapshot() {
    TestGroup group = new TestGroup(1, 50);
    group.founder.writeRow(TestDisk.DELETE_PREFIX + "first secret");
    TestMachine admin = group.addMember(group.founder, Role.ADMIN);
    group.founder.powerOff();
    group.waitUntilQuiet();
    // A device that joined with a snapshot verifies its own build, and discards an invalid one.
    admin.disk.buildsInvalidSnapshots = true;
    admin.writeRow(TestDisk.DELETE_PREFIX + "second secret");
    admin.createInvitation();
    group.scheduler.advanceTime(500);
    assertThat(admin.disk.builtSnapshotCount).isPositive();
    assertThat(admin.getStatus().replicated()).isFalse();

    admin.disk.buildsInvalidSnapshots = false;

    group.assertWithin(2_000, () -> admin.getStatus().replicated());
  }
}
