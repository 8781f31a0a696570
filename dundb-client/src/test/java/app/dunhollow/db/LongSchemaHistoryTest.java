package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot's header holds every schema change, also past the 8 MiB of its body. */
class LongSchemaHistoryTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void joinSucceedsAfterManySchemaChanges() {
    Group founder = foundGroupWithLongHistory();

    Group joiner = devices.openDevice("joiner").joinGroup(founder.createInvitation().text());

    assertThat(joiner.awaitWritable(Duration.ofSeconds(60)).state()).isEqualTo(GroupState.WRITABLE);
    assertThat(joiner.query("SELECT * FROM report").rows()).hasSize(1);
  }

  private Group foundGroupWithLongHistory() {
    Group founder = devices.foundGroup();
    founder.execute(TestDevices.INSERT_CHORE, "Cook");
    founder.execute("UPDATE chores SET title = 'Sweep'");
    for (int index = 0; index < 110; index++) {
      founder.execute("CREATE VIEW report AS SELECT '" + index + "x".repeat(40_000) + "' AS text");
      founder.execute("DROP VIEW report");
    }
    founder.execute("CREATE VIEW report AS SELECT title FROM chores WHERE title = 'Sweep'");
    return founder;
  }
}
