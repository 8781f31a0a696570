package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.merge.TableChanges;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClearedTablesEventTest extends TwoDeviceFixture {
  @Test
  void replayReportsThatAnyRowOfEachTableMayHaveChanged(@TempDir Path otherDirectory) {
    first.execute(
        "CREATE TABLE chores (id INTEGER PRIMARY KEY)",
        "CREATE TABLE notes (id INTEGER PRIMARY KEY)",
        "INSERT INTO chores VALUES (1)");
    first.execute("INSERT INTO chores VALUES (2)", "INSERT INTO notes VALUES (2)");
    List<TableChanges> events = new ArrayList<>();
    try (GroupDatabase reader =
        new GroupDatabase(
            otherDirectory.resolve("reader.db"),
            first.database.getTableStore().getGroupId(),
            second.id,
            new Environment(clock, new Random(1), new VirtualScheduler()),
            events::add)) {
      first.commits.forEach(commit -> reader.applyCommit(first.id, commit.payload(), true));
      reader.commit(new TreeMap<>());
      events.clear();

      reader.clearForReplay();
      reader.applyCommit(first.id, first.commits.get(0).payload(), true);
      reader.commit(new TreeMap<>());
    }

    assertThat(events).hasSize(1);
    assertThat(events.get(0).tableNames()).containsExactly("chores", "notes");
    assertThat(events.get(0).keys()).isEmpty();
  }
}
