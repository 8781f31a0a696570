package app.dunhollow.db.replication.join;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.membership.Role;
import org.junit.jupiter.api.Test;

/** The inviter returns to a backup from before a join, and the joiner's snapshot is corrupt. */
class RestoredInviterTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final TestMachine founder = group.founder;

  @Test
  void writesCrossAfterAKeyRotation() {
    TestMachine member = joinAndRestoreFounder(Role.WRITER, 1);
    founder.replica.rotateKey();
    founder.writeRows("founder", 8, 10);
    member.start();
    member.writeRow("member");
    group.scheduler.advanceTime(60_000);

    assertThat(founder.disk.getRows()).contains("member").isEqualTo(member.disk.getRows());
  }

  @Test
  void readerReceivesANewWrite() {
    TestMachine reader = joinAndRestoreFounder(Role.READER, 50);
    reader.start();
    founder.writeRow("after the restore");
    group.scheduler.advanceTime(70_000);

    assertThat(reader.disk.getRows()).contains("after the restore");
  }

  private TestMachine joinAndRestoreFounder(Role role, int lostRowCount) {
    TestDisk backup = founder.disk.copy();
    founder.writeRows("lost", lostRowCount, 5_000);
    founder.writeRow("deleted");
    founder.writeRow(TestDisk.DELETE_PREFIX + "deleted");
    TestMachine member = group.addMember(founder, role);
    member.powerOff();
    member.disk.corruptRecord(member.disk.findChunkKey(1, 1));
    founder.restartWith(backup);
    return member;
  }
}
