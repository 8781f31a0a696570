package app.dunhollow.db.rig.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class StorageBenchmarkCommandTest {
  @ParameterizedTest
  @EnumSource
  void engineReturnsWhatTheWorkloadWrote(
      StorageBenchmarkCommand.Engine engine, @TempDir Path directory) {
    StringWriter output = new StringWriter();

    int exitCode =
        new CommandLine(new StorageBenchmarkCommand())
            .setOut(new PrintWriter(output))
            .execute(
                "--engine=" + engine,
                "--data-dir=" + directory.resolve("data"),
                "--groups=20",
                "--operations=90",
                "--threads=4",
                "--shards=2");

    assertThat(exitCode).isZero();
    assertThat(output.toString()).contains("reopen: 20 groups", "mixed: ");
  }
}
