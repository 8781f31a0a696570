package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs bin/dundb with a script in place of the JVM, which prints the locale's character set. */
class LauncherTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LC_TIME=xx_XX"})
  @EnabledOnOs(OS.LINUX)
  void unusableLocaleIsReplacedByUtf8(String variable) throws Exception {
    Path binDirectory = Files.createDirectory(directory.resolve("bin"));
    Path launcher = Files.copy(Path.of("../bin/dundb"), binDirectory.resolve("dundb"));
    Files.createFile(Files.createDirectory(directory.resolve("lib")).resolve("dundb-cli.jar"));
    Path java = Files.writeString(binDirectory.resolve("java"), "#!/bin/sh\nlocale charmap 2>&1\n");
    assertThat(java.toFile().setExecutable(true)).isTrue();

    Process process =
        new ProcessBuilder(
                "env",
                "-i",
                "PATH=" + System.getenv("PATH"),
                "JAVA_HOME=" + directory,
                "LANG=C.UTF-8",
                variable,
                "bash",
                launcher.toString())
            .start();

    assertThat(process.getInputStream()).hasContent("UTF-8");
    assertThat(process.waitFor()).isZero();
  }
}
