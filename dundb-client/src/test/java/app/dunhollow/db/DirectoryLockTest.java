package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.files.DataDirectory;
import app.dunhollow.db.error.InvalidRequestException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An app that reads its own lock file thereby releases its POSIX lock. */
@EnabledOnOs(OS.LINUX)
class DirectoryLockTest {
  @TempDir Path directory;

  /** Prints whether this process can open each of {@code paths}. */
  public static void main(String[] paths) {
    for (String path : paths) {
      try {
        DataDirectory.open(Path.of(path), "device", 1).close();
        System.out.println("opened");
      } catch (InvalidRequestException e) {
        System.out.println("refused");
      }
    }
  }

  @Test
  void copyByTheOwnerKeepsOtherProcessesOutOfTheOriginalOnly() throws Exception {
    Path original = directory.resolve("original");
    Path copy = Files.createDirectory(directory.resolve("copy"));
    try (DataDirectory owned = DataDirectory.open(original, "device", 1)) {
      Files.copy(owned.getPath().resolve("lock"), copy.resolve("lock"));

      assertThat(openInAnotherProcess(original, copy)).containsExactly("refused", "opened");
    }
    assertThat(openInAnotherProcess(original, copy)).containsExactly("opened", "opened");
  }

  private List<String> openInAnotherProcess(Path first, Path second) throws IOException {
    Process process =
        JavaProcesses.startProcess(
            directory, getClass().getName(), first.toString(), second.toString());
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      return output.lines().toList();
    }
  }
}
