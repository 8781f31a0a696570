package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What deleted rows cost a later joiner. */
@Timeout(180)
class TombstoneSizeTest {
  private static final int ROW_COUNT = 50_000;
  private static final long MAX_BYTES_PER_TOMBSTONE = 55;

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  @ExpectedToFail("Its metadata and the stored snapshot take over 60 bytes per tombstone")
  void joinerStoresLittleMoreThanTheKeysOfDeletedRows() throws IOException {
    Group founder =
        devices
            .openDevice("founder", builder -> builder)
            .createGroup(
                "Home",
                List.of("CREATE TABLE events (id TEXT PRIMARY KEY DEFAULT (uuid()), number)"));
    founder.execute(
        "WITH RECURSIVE numbers(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers WHERE number < ?)"
            + " INSERT INTO events (number) SELECT number FROM numbers",
        ROW_COUNT);
    founder.execute("DELETE FROM events");

    Group joiner =
        devices
            .openDevice("joiner", builder -> builder)
            .joinGroup(founder.createInvitation().text());

    assertThat(joiner.awaitWritable(TIMEOUT).state()).isEqualTo(GroupState.WRITABLE);
    try (Stream<Path> files = Files.list(directory.resolve("joiner/groups"))) {
      assertThat(files.mapToLong(file -> file.toFile().length()).sum() / ROW_COUNT)
          .as("bytes per tombstone")
          .isLessThanOrEqualTo(MAX_BYTES_PER_TOMBSTONE);
    }
  }
}
