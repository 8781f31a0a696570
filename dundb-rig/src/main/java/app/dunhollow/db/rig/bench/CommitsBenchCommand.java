package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.report.Report;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb rig bench commits}: one-row commits between devices, over loopback. */
@Command(
    name = "commits",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times a writer with peers beside plain SQLite, and a reader's catch-up.")
final class CommitsBenchCommand implements Callable<Integer> {
  /** Commits per second. A catch-up includes the opening of its device. */
  record Round(double plainRate, double writeRate, double backlogRate) {}

  record CommitsReport(List<Round> rounds, List<String> failures) implements Report {
    @Override
    public List<String> formatLines() {
      return rounds.stream()
          .map(
              round ->
                  "SQLite %.0f/s, writer %.0f/s (%.2f), backlog %.0f/s"
                      .formatted(
                          round.plainRate(),
                          round.writeRate(),
                          round.writeRate() / round.plainRate(),
                          round.backlogRate()))
          .toList();
    }
  }

  @Option(names = "--hosts", description = "Host processes; with 0, the reader dials the writer.")
  int hostCount = 3;

  @Option(names = "--commits", description = "Commits per measurement.")
  int commitCount = 10_000;

  @Option(names = "--rounds", description = "Rounds after the first, which is a warm-up.")
  int roundCount = 3;

  @Option(
      names = "--app-jvm-option",
      paramLabel = "OPTION",
      description = "Option for the devices' JVM; repeatable.")
  List<String> appJvmOptions = new ArrayList<>();

  @Option(
      names = "--build",
      paramLabel = "DIR",
      description = "Another checkout, built by its bin/dundb, whose hosts and devices are run.")
  @Nullable Path buildDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireAtLeast("--hosts", hostCount, 0);
    requireAtLeast("--commits", commitCount, 1);
    requireAtLeast("--rounds", roundCount, 1);
    Build build =
        buildDirectory == null ? Build.getCurrent() : Build.findInCheckout(buildDirectory);
    try (LocalCluster cluster = LocalCluster.createTemporary(null)) {
      Path directory = cluster.getDirectory().resolve("app");
      List<String> command =
          new StartLauncher(build, directory, CommitsProbe.class)
              .getAppCommand(
                  appJvmOptions,
                  directory.toString(),
                  Integer.toString(roundCount + 1),
                  Integer.toString(commitCount));
      if (hostCount > 0) {
        command.add(startFleet(cluster, build));
      }
      Process app =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      List<Round> rounds =
          app.inputReader(UTF_8).lines().skip(1).map(CommitsBenchCommand::parseRound).toList();
      return new CommitsReport(
              rounds, app.waitFor() == 0 ? List.of() : List.of("The app has failed"))
          .publishTo(null);
    }
  }

  /** Returns the fleet's credential. */
  private String startFleet(LocalCluster cluster, Build build) {
    cluster.setBuild(LocalCluster.FLEET_INIT_NAME, build, List.of());
    for (int index = 0; index < hostCount; index++) {
      cluster.setBuild("host-" + index, build, List.of());
    }
    LocalCluster.Fleet fleet = cluster.initFleet(hostCount, List.of());
    cluster.startHosts(fleet, index -> List.of());
    return FleetFiles.readCredential(Path.of(fleet.getClientFile())).encode();
  }

  private static Round parseRound(String line) {
    double[] rates = Arrays.stream(line.split(" ", -1)).mapToDouble(Double::parseDouble).toArray();
    return new Round(rates[0], rates[1], rates[2]);
  }
}
