package app.dunhollow.db.rig.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that runs a {@link Testbed}. */
public final class TestbedOptions {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Parent of the run's data directory, which is deleted afterward. Default: the temporary directory.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--output-dir",
      paramLabel = "DIR",
      description = "Directory for the results and the process logs.")
  @Nullable Path outputDirectory;

  @Option(names = "--seed", description = "Seed of all random choices. Default: a new one.")
  long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Option for every child JVM; repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Mixin BuildOptions builds = new BuildOptions();

  public BuildOptions getBuilds() {
    return builds;
  }

  public long getSeed() {
    return seed;
  }

  public @Nullable Path getOutputDirectory() {
    return outputDirectory;
  }
}
