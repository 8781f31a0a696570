package app.dunhollow.db.cli;

import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Creates the real processes of tests, with JVM options that favor a quick start. */
final class TestClusters {
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final List<String> JVM_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m");

  private TestClusters() {}

  static LocalCluster createCluster(Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.create(directory);
    cluster.addJvmOptions(JVM_OPTIONS);
    return cluster;
  }

  static Testbed createTestbed() throws IOException {
    return new Testbed(
        CommandLine.populateCommand(
            new TestbedOptions(), getTestbedArguments().toArray(String[]::new)));
  }

  static Stream<String> getTestbedArguments() {
    return JVM_OPTIONS.stream().map(option -> "--jvm-option=" + option);
  }
}
