package app.dunhollow.db.core.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreDetectorTest {
  private static final long INITIAL_MILLIS = 1;

  /** Exceeds the kernel tick, which is the resolution of file times. */
  private static final long FILE_TIME_STEP_MILLIS = 50;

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
  void stopFlushesTheReplacedRecord() throws IOException {
    assumeTrue(original.getFileSystem().supportedFileAttributeViews().contains("posix"));
    Path recordingFile = original.resolveSibling("stop.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      RestoreDetector.recordStop(original);
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .contains(original.toString());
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
  void changeOfOwnerIsNoRestore() throws Exception {
    assumeBirthTimes();
    RestoreDetector.recordStop(original);

    changeOwner();

    assertThat(readLossMillis(original, 20)).isEqualTo(INITIAL_MILLIS);
  }

  @Test
  void changeOfOwnerAfterACrashCountsAsARestore() throws Exception {
    changeOwner();

    assertThat(readLossMillis(original, 20)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void restoreInPlaceIsDetected(boolean stopsBeforeBackup, boolean stopsBeforeRestore)
      throws Exception {
    if (stopsBeforeBackup) {
      RestoreDetector.recordStop(original);
      overwriteFiles(original, copy);
      assertThat(readLossMillis(original, 20)).isEqualTo(INITIAL_MILLIS);
    }
    if (stopsBeforeRestore) {
      RestoreDetector.recordStop(original);
    }

    overwriteFiles(copy, original);

    assertThat(readLossMillis(original, 30)).isEqualTo(30);
  }

  @Test
  void copyOfAStoppedDirectoryIsDetected() throws Exception {
    RestoreDetector.recordStop(original);
    overwriteFiles(original, copy);

    assertThat(readLossMillis(copy, 20)).isEqualTo(20);
  }

  @Test
  void stopKeepsARecordedLoss() throws IOException {
    RestoreDetector.recordLoss(original);
    RestoreDetector.recordStop(original);

    assertThat(readLossMillis(original, 20)).isEqualTo(20);
  }

  private void assumeBirthTimes() throws IOException {
    Path file = Files.createFile(original.resolveSibling("birth-time-probe"));
    Object creationTime = Files.getAttribute(file, "creationTime");
    Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis() + 60_000));
    assumeTrue(creationTime.equals(Files.getAttribute(file, "creationTime")), "no birth times");
  }

  private void changeOwner() throws Exception {
    Thread.sleep(FILE_TIME_STEP_MILLIS);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(original)) {
      for (Path file : files) {
        Object changeTime = Files.getAttribute(file, "unix:ctime");
        Files.setOwner(file, Files.getOwner(file));
        assertThat(Files.getAttribute(file, "unix:ctime")).isNotEqualTo(changeTime);
      }
    }
  }

  /** Acts like {@code cp -a}, which keeps existing inodes and preserves modification times. */
  private static void overwriteFiles(Path source, Path target) throws Exception {
    Thread.sleep(FILE_TIME_STEP_MILLIS);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(source)) {
      for (Path file : files) {
        Path written = Files.write(target.resolve(file.getFileName()), Files.readAllBytes(file));
        Files.setLastModifiedTime(written, Files.getLastModifiedTime(file));
      }
    }
  }

  private static long readLossMillis(Path directory, long wallMillis) {
    return RestoreDetector.readLossMillis(directory, wallMillis, wallMillis);
  }
}
