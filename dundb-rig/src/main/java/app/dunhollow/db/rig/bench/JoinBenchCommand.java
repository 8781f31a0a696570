package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.network.DelayRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench join}: the options of {@link JoinBenchmark}. */
@Command(
    name = "join",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times joins, from redeeming the invitation to the first acknowledged write.")
final class JoinBenchCommand implements Callable<Integer> {
  /** Who serves the joiners. */
  enum Donor {
    HOSTS,
    RELAYED_MEMBER,
    DIRECT_MEMBER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Mixin DatasetOptions datasetOptions = new DatasetOptions();

  @Option(
      names = "--load-batch",
      description = "Commits of the dataset that are loaded as one transaction.")
  int loadBatchSize = 1;

  @Option(
      names = "--delay-ms",
      paramLabel = "N|MIN-MAX",
      converter = DelayRange.Converter.class,
      description = "One-way delay between a joiner and the donor, drawn per joiner.")
  DelayRange delayRange = new DelayRange(50, 50);

  @Option(names = "--bandwidth-mbit", description = "Bandwidth of each joiner, each way.")
  double bandwidthMegabits = 20;

  @Option(names = "--donor", description = "One of: ${COMPLETION-CANDIDATES}.")
  Donor donor = Donor.HOSTS;

  @Option(names = "--donor-uplink-mbit", description = "Uplink of each donor; 0 is unlimited.")
  double donorUplinkMegabits;

  @Option(names = "--joiners", description = "Timed joins, each on a new device.")
  int joinerCount = 10;

  @Option(
      names = "--arrival-window-s",
      description = "Joiners arrive at random within this time; with 0, one after another.")
  int arrivalWindowSeconds;

  @Option(names = "--cold-jvm", description = "Runs each timed join as the first one of a new JVM.")
  boolean coldJvm;

  @Option(
      names = "--warmup-joins",
      description = "Untimed joins of another group, per joiner process.")
  int warmupJoinCount = 20;

  @Option(
      names = "--donor-warmup-joins",
      description = "Untimed joins of small groups that the donors serve first.")
  int donorWarmupJoinCount;

  @Option(
      names = "--rounds",
      description =
          "Runs of the scenario in the same JVMs, each with a new group. The last one is the result.")
  int roundCount = 1;

  @Option(
      names = "--joiner-jvm-option",
      paramLabel = "OPTION",
      description = "Option for the joiners' JVMs, such as a heap limit; repeatable.")
  List<String> joinerJvmOptions = new ArrayList<>();

  @Option(names = "--devices-per-process", description = "Timed joiners that share a warm JVM.")
  int devicesPerProcess = 150;

  @Option(
      names = "--settle-s",
      description = "Idle time before the first timed join, in which donors build a snapshot.")
  int settleSeconds = 8;

  @Option(
      names = "--timeout-s",
      description = "A longer join is unfinished and counts as infinite.")
  int timeoutSeconds = 180;

  @Option(
      names = "--kill-host",
      description = "Kills the serving host halfway through the arrival window.")
  boolean killHost;

  @Option(
      names = "--interruptions",
      description =
          "Resets, crashes and silent cuts during each join but the first, which is clean.")
  int interruptionCount;

  @Mixin TestbedOptions testbedOptions = new TestbedOptions();

  @Override
  public Integer call() throws IOException {
    requireAtLeast("--joiners", joinerCount, 1);
    requireAtLeast("--bandwidth-mbit", bandwidthMegabits, 0);
    requireAtLeast("--donor-uplink-mbit", donorUplinkMegabits, 0);
    requireAtLeast("--arrival-window-s", arrivalWindowSeconds, killHost ? 1 : 0);
    requireAtLeast("--warmup-joins", warmupJoinCount, 0);
    requireAtLeast("--devices-per-process", devicesPerProcess, 1);
    requireAtLeast("--load-batch", loadBatchSize, 1);
    requireAtLeast("--timeout-s", timeoutSeconds, 1);
    requireAtLeast("--donor-warmup-joins", donorWarmupJoinCount, 0);
    requireAtLeast("--interruptions", interruptionCount, 0);
    if (interruptionCount > 0 && (!coldJvm || arrivalWindowSeconds > 0 || joinerCount < 2)) {
      throw new IllegalArgumentException(
          "--interruptions needs --cold-jvm, --arrival-window-s 0 and at least 2 --joiners");
    }
    requireAtLeast("--rounds", roundCount, 1);
    if (roundCount > 1 && (coldJvm || killHost)) {
      throw new IllegalArgumentException(
          "--cold-jvm and --kill-host need --rounds 1, but it is " + roundCount);
    }
    if (killHost && donor != Donor.HOSTS) {
      throw new IllegalArgumentException("--kill-host needs --donor hosts, but it is " + donor);
    }
    Dataset dataset = datasetOptions.createDataset(testbedOptions.getSeed());
    try (Testbed testbed = new Testbed(testbedOptions)) {
      return new JoinBenchmark(this, testbed)
          .measureJoins(dataset)
          .publishTo(testbedOptions.getOutputDirectory());
    }
  }
}
