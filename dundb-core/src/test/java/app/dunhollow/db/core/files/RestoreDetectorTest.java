package app.dunhollow.db.core.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestoreDetectorTest {
  private static final long INITIAL_MILLIS = 1;

  private Path original;
  private Path copy;

  @BeforeEach
  void createDirectoryAndCopy(@TempDir Path root) {
    original = root.resolve("original");
    copy = root.resolve("copy");
    assertThat(RestoreDetector.readLossMillis(original, INITIAL_MILLIS, 10))
        .isEqualTo(INITIAL_MILLIS);
    Directories.copyTree(original, copy);
  }

  @Test
  void restartsAndARenameAreNoRestore() throws IOException {
    assertThat(readLossMillis(original, 20)).isEqualTo(INITIAL_MILLIS);
    Path renamed = Files.move(original, original.resolveSibling("renamed"));

    assertThat(readLossMillis(renamed, 30)).isEqualTo(INITIAL_MILLIS);
  }

  @Test
  void copyIsDetectedOnceAndRemembered() {
    assertThat(readLossMillis(copy, 20)).isEqualTo(20);
    assertThat(readLossMillis(copy, 30)).isEqualTo(20);
  }

  @Test
  void corruptRecordCountsAsARestore() throws IOException {
    Files.write(original.resolve("restore-record"), new byte[0]);

    assertThat(readLossMillis(original, 20)).isEqualTo(20);
  }

  @Test
  void restoreOfOnlyTheChangedFilesIsDetected() throws IOException {
    readLossMillis(original, 20);
    Files.write(
        original.resolve("restore-record"), Files.readAllBytes(copy.resolve("restore-record")));

    assertThat(readLossMillis(original, 30)).isEqualTo(30);
  }

  @Test
  void unwritableRecordDoesNotPreventAStart() throws IOException {
    Files.createDirectories(original.resolve("restore-record.tmp/child"));

    assertThat(readLossMillis(original, 20)).isEqualTo(INITIAL_MILLIS);
    assertThat(readLossMillis(original, 30)).isEqualTo(INITIAL_MILLIS);
  }

  @Test
  @ExpectedToFail(
      "A change of the owner alters the marker's change time, as a restore in place does")
  void changeOfOwnerIsNoRestore() throws Exception {
    Path marker = original.resolve("restore-marker-1");
    Object changeTime = Files.getAttribute(marker, "unix:ctime");
    for (int attempt = 0;
        attempt < 500 && changeTime.equals(Files.getAttribute(marker, "unix:ctime"));
        attempt++) {
      Thread.sleep(10);
      Files.setOwner(marker, Files.getOwner(marker));
    }

    assertThat(readLossMillis(original, 20)).isEqualTo(INITIAL_MILLIS);
  }

  private static long readLossMillis(Path directory, long wallMillis) {
    return RestoreDetector.readLossMillis(directory, wallMillis, wallMillis);
  }
}
