package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import app.dunhollow.db.tables.merge.TableConflict;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A writer catches up from a snapshot of large rows, of which one transaction has inserted 80. */
class AtomicCatchUpTest extends VirtualGroupFixture {
  private static final int FILE_COUNT = 80;
  private static final long SLOW_STEP_MILLIS = 101;

  private TestDevice holder;

  @BeforeEach
  void leaveTheCommitsOnlyInASnapshot() {
    founder.execute(
        "INSERT INTO files VALUES ('shared', randomblob(45000)), ('deleted', randomblob(45000))");
    writer.stop();
    founder.execute(
        "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 79) INSERT INTO files SELECT '' || i, randomblob(45000) FROM n");
    founder.execute("DELETE FROM files WHERE id = 'deleted'");
    holder = joinGroup();
    founder.stop();
    holder.execute("UPDATE files SET content = 'after the snapshot' WHERE id = '79'");
    writer.start();
  }

  @Test
  void queryShowsNoPartOfASlowMerge() {
    writer.database.getStaging().setMinStagedBytes(Long.MAX_VALUE);
    writer.afterSnapshotStart = () -> clockStepMillis = SLOW_STEP_MILLIS;

    assertThat(scheduler.runUntil(() -> countMergedFiles() > 0, 60_000)).isTrue();
    clockStepMillis = 0;

    assertThat(countMergedFiles()).isEqualTo(FILE_COUNT);
    assertThat(writer.queryColumn("SELECT id FROM files")).doesNotContain("deleted");
  }

  @Test
  void deviceIsCaughtUpOnlyWithTheSnapshotAndTheCommitsThatWaitedForIt() {
    runFirstSlices();

    assertThat(scheduler.runUntil(() -> writer.engine.getStatus().caughtUp(), 60_000)).isTrue();

    assertEqualFiles();
    assertThat(writer.database.listConflicts()).isEmpty();
    assertThat(holder.database.listConflicts()).isEmpty();
  }

  @Test
  void writeBetweenTwoSlicesSeesNoneOfTheSnapshotAndIsConcurrentWithIt() {
    runFirstSlices();

    CompletableFuture<CommitReceipt> receipt =
        writer.engine.runTransaction(
            null,
            transaction -> {
              transaction.execute("UPDATE items SET amount = (SELECT count(*) FROM files)");
              transaction.execute("UPDATE files SET content = 'edited'");
            });
    assertThat(receipt).isCompleted();
    scheduler.advanceTime(120_000);

    assertEqualFiles();
    assertThat(holder.queryColumn(SELECT_ITEMS)).containsExactly("rent=2");
    assertThat(holder.queryColumn("SELECT id FROM files WHERE content = 'edited'"))
        .containsExactly("shared");
    assertThat(writer.database.listConflicts())
        .extracting(TableConflict::lostValues)
        .containsExactly(Map.of("content", "edited"));
  }

  @Test
  void restartBetweenTwoSlicesShowsNoneOfTheSnapshot() {
    runFirstSlices();
    holder.stop();
    writer.stop();

    writer.start();
    scheduler.advanceTime(10_000);

    assertThat(writer.queryColumn("SELECT id FROM files ORDER BY id"))
        .containsExactly("deleted", "shared");
    holder.start();
    scheduler.advanceTime(120_000);
    assertEqualFiles();
  }

  @Test
  void localWritesRunBetweenTheChunksOfALargeMergeAndSeeNoneOfIt() {
    runUntilStaging();
    int writeCount = 0;
    for (; countMergedFiles() == 0; writeCount++) {
      executeAtOnce("UPDATE items SET amount = (SELECT count(*) FROM files)");
      executeAtOnce("UPDATE files SET content = 'edit " + writeCount + "' WHERE id = 'deleted'");
      runTasks(3);
    }

    assertThat(writeCount).isGreaterThan(FILE_COUNT / 2);
    assertThat(countMergedFiles()).isEqualTo(FILE_COUNT);
    scheduler.advanceTime(120_000);
    assertEqualFiles();
    assertThat(holder.queryColumn(SELECT_ITEMS)).containsExactly("rent=2");
    assertThat(writer.database.listConflicts())
        .extracting(TableConflict::lostValues)
        .containsExactly(Map.of("content", "edit " + (writeCount - 1)));
  }

  @Test
  void largeMergeStartsOverAfterALocalSchemaChange() {
    runUntilStaging();

    executeAtOnce("CREATE LOCAL TABLE drafts (body TEXT)");
    executeAtOnce("INSERT INTO drafts VALUES ('kept')");
    scheduler.advanceTime(120_000);

    assertEqualFiles();
    assertThat(writer.queryColumn("SELECT body FROM drafts")).containsExactly("kept");
  }

  @Test
  @ExpectedToFail("After three discarded copies, one task merges all rows that differ")
  void largeMergeStaysInStepsAfterManyLocalSchemaChanges() {
    for (int index = 0; index < 3; index++) {
      assertThat(scheduler.runUntil(writer.database.getStaging()::isMerging, 60_000)).isTrue();
      executeAtOnce("CREATE LOCAL TABLE drafts" + index + " (body TEXT)");
      runTasks(3);
    }
    AtomicInteger directMergeCount = new AtomicInteger();
    writer.afterSnapshotStart = directMergeCount::incrementAndGet;

    scheduler.advanceTime(120_000);

    assertThat(directMergeCount).hasValue(0);
  }

  @Test
  void restartDuringALargeMergeKeepsTheWritesAndShowsNoneOfTheSnapshot() {
    runUntilStaging();
    executeAtOnce("UPDATE items SET amount = 'acknowledged'");

    holder.stop();
    writer.stop();
    writer.start();

    assertThat(countMergedFiles()).isZero();
    assertThat(directory).isDirectoryNotContaining("glob:**-merge*");
    holder.start();
    scheduler.advanceTime(120_000);
    assertEqualFiles();
    assertThat(holder.queryColumn(SELECT_ITEMS)).containsExactly("rent=acknowledged");
  }

  @Test
  void reloadDuringALargeMergeLeavesOneMerge() {
    runUntilStaging();
    AtomicInteger checkCount = new AtomicInteger();
    writer.afterSnapshotCheckStart = checkCount::incrementAndGet;

    writer.engine.getReplica().reload();
    scheduler.advanceTime(120_000);

    assertEqualFiles();
    assertThat(checkCount).hasValue(1);
  }

  /** Returns once the copy has some chunks. From then on, a merge in one task fails the test. */
  private void runUntilStaging() {
    writer.afterSnapshotStart = () -> fail("The snapshot is merged in one task");
    assertThat(scheduler.runUntil(writer.database.getStaging()::isMerging, 60_000)).isTrue();
    runTasks(20);
  }

  private void runTasks(int taskCount) {
    AtomicInteger remainingCount = new AtomicInteger(taskCount);
    assertThat(scheduler.runUntil(() -> remainingCount.getAndDecrement() == 0, 60_000)).isTrue();
  }

  private void executeAtOnce(String sql) {
    assertThat(writer.engine.runTransaction(null, transaction -> transaction.execute(sql)))
        .isCompleted();
  }

  /** Returns after the comparison of the first chunks, which hold the rows that the writer has. */
  private void runFirstSlices() {
    AtomicInteger remainingTaskCount = new AtomicInteger(Integer.MAX_VALUE);
    writer.afterSnapshotCheckStart = () -> remainingTaskCount.set(20);
    assertThat(scheduler.runUntil(() -> remainingTaskCount.decrementAndGet() <= 0, 60_000))
        .isTrue();
    assertThat(countMergedFiles()).isZero();
  }

  private int countMergedFiles() {
    return writer.queryColumn("SELECT id FROM files WHERE id NOT IN ('shared', 'deleted')").size();
  }

  private void assertEqualFiles() {
    String sql = "SELECT id || ':' || hex(substr(content, 1, 20)) FROM files ORDER BY id";
    assertThat(writer.queryColumn(sql)).hasSize(FILE_COUNT + 1).isEqualTo(holder.queryColumn(sql));
  }
}
