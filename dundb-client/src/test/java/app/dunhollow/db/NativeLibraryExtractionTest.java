package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start depends on no free space in {@code java.io.tmpdir}. */
class NativeLibraryExtractionTest {
  @TempDir Path directory;

  /** Opens a device, and ends like a killed process. */
  public static void main(String[] arguments) {
    try (Device device = Device.builder(Path.of("data")).open()) {
      Runtime.getRuntime().halt(device.getGroups().size());
    }
  }

  @Test
  void killedProcessesLeaveNoGrowingFiles() throws Exception {
    assertThat(runDevice(directory)).isZero();
    String[] names = directory.toFile().list();

    assertThat(runDevice(directory)).isZero();

    assertThat(directory.toFile().list()).hasSameSizeAs(names);
  }

  @Test
  void restartWritesNothingToTheTemporaryDirectory() throws Exception {
    assertThat(runDevice(directory)).isZero();

    assertThat(runDevice(Files.createFile(directory.resolve("unwritable"))))
        .as("exit code of the restart")
        .isZero();
  }

  private int runDevice(Path temporaryDirectory) throws Exception {
    return JavaProcesses.startProcess(
            directory, "-Djava.io.tmpdir=" + temporaryDirectory, getClass().getName())
        .waitFor();
  }
}
