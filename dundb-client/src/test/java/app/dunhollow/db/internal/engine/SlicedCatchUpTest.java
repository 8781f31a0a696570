package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.merge.TableConflict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A writer merges a snapshot of large rows, and each chunk takes a slice. */
class SlicedCatchUpTest extends VirtualGroupFixture {
  private static final int FILE_COUNT = 80;

  private TestDevice holder;

  @BeforeEach
  void mergeTheFirstChunks() {
    founder.execute("INSERT INTO files VALUES ('shared', randomblob(45000))");
    scheduler.advanceTime(10_000);
    writer.stop();
    for (int index = 0; index < FILE_COUNT; index++) {
      founder.execute("INSERT INTO files VALUES ('" + index + "', randomblob(45000))");
      scheduler.advanceTime(10);
    }
    founder.execute("DELETE FROM files WHERE id = 'shared'");
    holder = joinGroup();
    founder.stop();
    holder.execute("UPDATE files SET content = 'after the snapshot' WHERE id = '79'");
    writer.start();
    writer.afterSnapshotStart = () -> clockStepMillis = 101;
    assertThat(scheduler.runUntil(() -> countMergedFiles() >= 2, 60_000)).isTrue();
    assertThat(countMergedFiles()).isLessThan(FILE_COUNT);
    clockStepMillis = 0;
  }

  @Test
  void deviceIsCaughtUpOnlyWithTheSnapshotAndTheCommitsThatWaitedForIt() {
    assertThat(scheduler.runUntil(() -> writer.engine.getStatus().caughtUp(), 60_000)).isTrue();

    assertEqualFiles();
    assertThat(writer.database.listConflicts()).isEmpty();
    assertThat(holder.database.listConflicts()).isEmpty();
  }

  @Test
  void writeBetweenTwoSlicesIsConcurrentWithTheRestOfTheSnapshot() {
    assertThat(writer.queryColumn("SELECT id FROM files")).contains("shared");

    var unused =
        writer.engine.runBatch(
            null,
            List.of(),
            transaction ->
                transaction.execute("UPDATE files SET content = 'lost' WHERE id = 'shared'"));
    scheduler.advanceTime(120_000);

    assertEqualFiles();
    assertThat(writer.database.listConflicts())
        .extracting(TableConflict::lostValues)
        .containsExactly(Map.of("content", "lost"));
  }

  @Test
  void mergeResumesAfterARestartWithoutAPeer() {
    holder.stop();
    writer.stop();

    writer.start();
    scheduler.advanceTime(10_000);

    assertThat(countMergedFiles()).isEqualTo(FILE_COUNT);
    assertThat(writer.queryColumn("SELECT id FROM files")).doesNotContain("shared");
    holder.start();
    scheduler.advanceTime(120_000);
    assertEqualFiles();
  }

  private int countMergedFiles() {
    return writer.queryColumn("SELECT id FROM files WHERE id != 'shared'").size();
  }

  private void assertEqualFiles() {
    String sql = "SELECT id || ':' || hex(substr(content, 1, 20)) FROM files ORDER BY id";
    assertThat(writer.queryColumn(sql))
        .hasSizeGreaterThanOrEqualTo(FILE_COUNT)
        .isEqualTo(holder.queryColumn(sql));
  }
}
