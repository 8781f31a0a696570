package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static app.dunhollow.db.rig.cluster.OptionChecks.requireInRange;

import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench start}: the options of {@link StartBenchmark}. */
@Command(
    name = "start",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times joins from the start of a new process to its first acknowledged write.")
final class StartBenchCommand implements Callable<Integer> {
  @Mixin DatasetOptions datasetOptions = new DatasetOptions();
  @Mixin LinkOptions linkOptions = new LinkOptions(50, 50);

  @Option(
      names = "--launchers",
      split = ",",
      description = "How the process starts: ${COMPLETION-CANDIDATES}.")
  List<StartLauncher.Kind> launchers = List.of(StartLauncher.Kind.APP, StartLauncher.Kind.CLI);

  @Option(names = "--cores", split = ",", description = "Numbers of cores for the process.")
  List<Integer> coreCounts = List.of(1, 4);

  @Option(names = "--runs", description = "Timed joins per launcher and number of cores.")
  int runCount = 5;

  @Option(
      names = "--pause-ms",
      description = "Time between the app's open and its join, from which it is then timed.")
  int pauseMillis;

  @Option(
      names = "--updates-before-invitation",
      description = "Updates before each join's new invitation.")
  int updateCount = 10;

  @Option(
      names = "--app-jvm-option",
      paramLabel = "OPTION",
      description = "Option for the app's JVM; repeatable.")
  List<String> appJvmOptions = new ArrayList<>();

  @Mixin TestbedOptions testbedOptions = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    linkOptions.requirePacketLevel("This benchmark");
    requireAtLeast("--runs", runCount, 1);
    requireAtLeast("--pause-ms", pauseMillis, 0);
    requireAtLeast("--updates-before-invitation", updateCount, 0);
    for (int coreCount : coreCounts) {
      requireInRange("--cores", coreCount, 1, Runtime.getRuntime().availableProcessors());
    }
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException, InterruptedException {
    try (Testbed testbed =
        new Testbed(testbedOptions, linkOptions.createNetwork(testbedOptions.getSeed()))) {
      return new StartBenchmark(this, testbed)
          .measureStarts()
          .publishTo(testbedOptions.getOutputDirectory());
    }
  }
}
