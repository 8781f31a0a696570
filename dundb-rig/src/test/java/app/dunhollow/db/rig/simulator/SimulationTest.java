package app.dunhollow.db.rig.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import picocli.CommandLine;

class SimulationTest {
  private final StringWriter output = new StringWriter();

  @Test
  void quickSeedRangePassesAndReachesFaults() {
    assertCommandPasses("--seeds", "30", "--threads", "2", "--replay-every", "10");

    assertThat(output.toString())
        .contains("30 seeds, 0 failed")
        .containsPattern("CRASH_BEFORE_FSYNC +[1-9]")
        .containsPattern("AUTHOR_CHAIN_FORKED +[1-9]")
        .containsPattern("FULL_HEAL_WITH_BACKLOG +[1-9]");
  }

  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvFileSource(resources = "regression-seeds.csv")
  void seedThatOnceFailedPasses(String seed, String finding) {
    output.append("Finding: ").append(finding).append('\n');

    assertCommandPasses("--first-seed", seed, "--seeds", "1", "--threads", "1");
  }

  @Test
  void seedReplaysExactlyWithAndWithoutTrace(@TempDir Path directory) {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    SeedResult traced = Simulation.runSeed(21, directory, firstTrace::add);
    Simulation.runSeed(21, directory, secondTrace::add);

    assertThat(secondTrace).hasSizeGreaterThan(100).isEqualTo(firstTrace);
    assertThat(Simulation.runSeed(21, directory, null)).isEqualTo(traced);
  }

  private void assertCommandPasses(String... arguments) {
    int exitCode =
        new CommandLine(new SimulateCommand()).setOut(new PrintWriter(output)).execute(arguments);
    assertThat(exitCode).as(output::toString).isZero();
  }
}
