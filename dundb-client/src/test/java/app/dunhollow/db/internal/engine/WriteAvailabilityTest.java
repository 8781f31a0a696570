package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.BusyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A synced device accepts a write without waiting for maintenance of unrelated tables. */
class WriteAvailabilityTest extends VirtualGroupFixture {
  @Test
  @ExpectedToFail("One executor task builds the whole search index")
  void writeDoesNotWaitForAWholeSearchIndex() {
    founder.execute(
        "WITH numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 5000) INSERT INTO items (id, note) SELECT n, 'word' || n FROM numbers");
    founder.execute("CREATE VIRTUAL TABLE search USING fts5(note, content='items')");
    List<Object> indexCounts = new ArrayList<>();

    Consumer<EngineTransaction> write =
        transaction -> {
          clockStepMillis = 0;
          indexCounts.add(
              transaction
                  .execute("SELECT name FROM sqlite_schema WHERE name = 'search'")
                  .rows()
                  .size());
          transaction.execute("INSERT INTO files (id) VALUES ('local')");
        };

    writer.engine.getLock().acquire();
    try {
      // The search queues the build, which the write then follows.
      assertThatThrownBy(() -> writer.queryColumn("SELECT note FROM search('word1')"))
          .isInstanceOf(BusyException.class);
      CompletableFuture.runAsync(
              () -> {
                var unused = writer.engine.runBatch(null, List.of(), write);
              })
          .join();
      clockStepMillis = 300;
    } finally {
      writer.engine.getLock().release();
    }
    scheduler.advanceTime(30_000);

    assertThat(writer.queryColumn("SELECT id FROM files")).containsExactly("local");
    assertThat(indexCounts).as("indexes that were complete before the write").containsExactly(0);
  }

  @Test
  @ExpectedToFail("Every call waits for the rebuild of the whole file")
  void intactTableIsWritableAfterARestartBeforeTheRebuild() throws Exception {
    founder.stop();
    writer.stop();
    zeroPage(writer.file, writer.findRootPage("items"));
    Files.createDirectories(Path.of(writer.file + "-rebuild", "obstacle"));

    writer.start();
    writer.execute("INSERT INTO files (id) VALUES ('local')");

    assertThat(writer.queryColumn("SELECT id FROM files")).containsExactly("local");
  }
}
