package app.dunhollow.db.replication.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.replication.TestDisk;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.TestMachine;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.store.RecordStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyCheckpointsTest {
  private static final int QUOTA_BYTES = 400_000;
  private static final int ROW_BYTES = 10_000;

  private TestGroup group;
  private TestMachine founder;
  private TestMachine member;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsAGroupWithFewRowsBelowItsQuota(int hostCount) {
    startGroup(hostCount);

    for (int index = 0; index < 5 * QUOTA_BYTES / ROW_BYTES; index++) {
      founder.writeRows("row" + index + ":", 1, ROW_BYTES);
      founder.writeRow(TestDisk.DELETE_PREFIX + "row" + index + ":");
      group.scheduler.advanceTime(2_000);
      assertThat(founder.replica.getStatus().replicated()).as("index=%d", index).isTrue();
    }

    assertThat(member.disk.getRows()).isEqualTo(founder.disk.getRows());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void deliversTheDeletionsOfAFullGroupAndThenAdmitsAJoiner(int hostCount) {
    startGroup(hostCount);
    founder.writeRows("row", 2 * QUOTA_BYTES / ROW_BYTES, ROW_BYTES);
    group.scheduler.advanceTime(120_000);
    assertThat(founder.replica.getStatus().replicated()).isFalse();

    founder.writeRow(TestDisk.DELETE_PREFIX + "row");
    founder.writeRow("later");

    group.assertWithin(
        120_000,
        () ->
            founder.replica.getStatus().replicated()
                && member.disk.getRows().equals(founder.disk.getRows()));
    founder.writeRows("next", QUOTA_BYTES / ROW_BYTES / 2, ROW_BYTES);
    group.assertWithin(120_000, () -> founder.replica.getStatus().replicated());
    assertThat(group.addMember().disk.getRows()).isEqualTo(founder.disk.getRows());
  }

  @Test
  void proposesNothingFurtherWhileTheRowsExceedTheQuota() {
    startGroup(3);
    founder.writeRows("row", 2 * QUOTA_BYTES / ROW_BYTES, ROW_BYTES);
    group.scheduler.advanceTime(600_000);
    long logEnd = new EntryLog(new RecordStore(founder.disk)).getEnd();

    group.scheduler.advanceTime(3_600_000);

    assertThat(new EntryLog(new RecordStore(founder.disk)).getEnd()).isEqualTo(logEnd);
  }

  private void startGroup(int hostCount) {
    group = new TestGroup(hostCount, 50);
    group.quotaBytes = QUOTA_BYTES;
    founder = group.founder;
    member = group.addMember();
    group.waitUntilQuiet();
    // Only the hosts connect the two, so that the quota decides what the member gets.
    group.partition(List.of(founder), List.of(member));
  }
}
