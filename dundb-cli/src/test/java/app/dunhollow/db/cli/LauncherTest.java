package app.dunhollow.db.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.rig.cluster.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs bin/dundb with a script in place of the JVM. */
class LauncherTest {
  @TempDir Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void distributionUsesItsClassArchiveUntilTheJarChanges() throws Exception {
    installDistribution(
        "case $1 in -XX:ArchiveClassesAtExit=*) echo classes >\"${1#*=}\" ;; *) echo \"$@\" ;; esac");
    String cache = "DUNDB_CACHE_DIR=" + directory.resolve("cache");

    assertThat(runLauncher("DUNDB_CACHE_DIR=/dev/null", "status")).doesNotContain("SharedArchive");
    assertThat(runLauncher(cache, "--build-class-archive")).isEmpty();
    assertThat(runLauncher(cache, "status")).contains("-XX:SharedArchiveFile=" + directory);

    try (Stream<Path> archives = Files.list(directory.resolve("cache"))) {
      Files.setLastModifiedTime(archives.findAny().orElseThrow(), FileTime.fromMillis(0));
    }
    assertThat(runLauncher(cache, "status")).doesNotContain("SharedArchive");
    assertThat(
            Tasks.waitUntil(
                Duration.ofSeconds(30),
                () -> runLauncher(cache, "status").contains("SharedArchive")))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LC_TIME=xx_XX"})
  @EnabledOnOs(OS.LINUX)
  void unusableLocaleIsReplacedByUtf8(String variable) throws Exception {
    installDistribution("locale charmap 2>&1");

    assertThat(runLauncher(variable, "status")).isEqualTo("UTF-8");
  }

  private void installDistribution(String javaScript) throws IOException {
    Path binDirectory = Files.createDirectory(directory.resolve("bin"));
    Files.copy(Path.of("../bin/dundb"), binDirectory.resolve("dundb"));
    Files.createFile(Files.createDirectory(directory.resolve("lib")).resolve("dundb-cli.jar"));
    Path java = Files.writeString(binDirectory.resolve("java"), "#!/bin/sh\n" + javaScript + "\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();
  }

  private String runLauncher(String variable, String argument) {
    try {
      Process process =
          new ProcessBuilder(
                  "env",
                  "-i",
                  "PATH=" + System.getenv("PATH"),
                  "JAVA_HOME=" + directory,
                  "LANG=C.UTF-8",
                  variable,
                  "bash",
                  directory.resolve("bin/dundb").toString(),
                  argument)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      assertThat(process.onExit().join().exitValue()).isZero();
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
