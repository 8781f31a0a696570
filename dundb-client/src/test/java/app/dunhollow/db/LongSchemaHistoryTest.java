package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A snapshot's header holds every schema change, and has a limit of 8 MiB. */
class LongSchemaHistoryTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void inviterReportsASnapshotThatExceedsTheLimit() throws Exception {
    Group founder = foundGroupWithLongHistory();

    founder.createInvitation();

    TestDevices.waitUntil(founder, () -> founder.getStatus().lastError() != null);
    assertThat(founder.getStatus().lastError().code()).isEqualTo("LIMIT_EXCEEDED");
  }

  @Test
  @ExpectedToFail("The schema history exceeds the limit of a snapshot's header")
  void joinSucceedsAfterManySchemaChanges() {
    Group founder = foundGroupWithLongHistory();

    Group joiner = devices.openDevice("joiner").joinGroup(founder.createInvitation().text());

    assertThat(joiner.awaitWritable(Duration.ofSeconds(5)).state()).isEqualTo(GroupState.WRITABLE);
  }

  private Group foundGroupWithLongHistory() {
    Group founder = devices.foundGroup();
    founder.execute(TestDevices.INSERT_CHORE, "Cook");
    founder.execute("UPDATE chores SET title = 'Sweep'");
    for (int index = 0; index < 110; index++) {
      founder.execute("CREATE VIEW report AS SELECT '" + index + "x".repeat(40_000) + "' AS text");
      founder.execute("DROP VIEW report");
    }
    return founder;
  }
}
