package app.dunhollow.db.rig.fleetbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.command.NativeX25519;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench fleet}. */
@Command(
    name = "fleet",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs open-loop joins, reconnects and writes over Zipf-skewed groups on real hosts.")
public final class FleetBenchCommand implements Callable<Integer> {
  /** The heap of the systemd unit, and the options that bin/dundb gives a host. */
  private static final List<String> HOST_JVM_OPTIONS =
      List.of(
          "-Xmx4g",
          "-XX:MaxGCPauseMillis=20",
          "-XX:MaxTenuringThreshold=2",
          "-XX:FreqInlineSize=75",
          "-XX:InlineSmallCode=700");

  /**
   * The members of a group verify the same signatures, which was over half of the generator's CPU.
   */
  private static final int SIGNATURE_CACHE_SLOT_COUNT = 1 << 22;

  @Option(names = "--hosts", description = "Host processes.")
  int hostCount = 3;

  @Mixin final PopulationOptions populationOptions = new PopulationOptions();

  @Option(
      names = "--phase",
      converter = PhaseConverter.class,
      defaultValue = "seconds=20,joins=14,reconnects=140,commits=500,online=200",
      description = {
        "Repeatable. Rates are per second. Can also have"
            + " deadline-ms=N and event=kill|pause|restart|erase|classroom|add|drain."
      })
  List<Phase> phases = new ArrayList<>();

  @Option(
      names = "--host-cpus",
      description = "CPU list for taskset. Repeatable: the hosts take the lists in turn.")
  List<String> hostCpus = new ArrayList<>();

  @Option(names = "--jvm-option", description = "An option for the hosts' JVMs. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--data-dir", description = "Parent of the temporary data directory.")
  @Nullable Path dataDirectory;

  private final List<String> failures = Collections.synchronizedList(new ArrayList<>());

  static final class PhaseConverter implements ITypeConverter<Phase> {
    @Override
    public Phase convert(String text) {
      return Phase.parse(text);
    }
  }

  @Override
  public Integer call() throws IOException {
    requireAtLeast("--hosts", hostCount, 1);
    populationOptions.checkRanges();
    NativeX25519.installInBackground();
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    try (LocalCluster cluster = LocalCluster.createTemporary(dataDirectory)) {
      cluster.addJvmOptions(HOST_JVM_OPTIONS);
      cluster.addJvmOptions(jvmOptions);
      HostProcesses hosts = new HostProcesses(cluster, hostCount, hostCpus);
      try (Population population = new Population(hosts.readCredential(), populationOptions)) {
        long startNanos = System.nanoTime();
        CompletableFuture<SampleGroup> sample =
            Tasks.supplyAsync(
                () ->
                    new SampleGroup(
                        cluster.getDirectory(), hosts.readCredential(), populationOptions.seed));
        int unfoundedCount = population.foundGroups();
        if (unfoundedCount > 0) {
          throw new IllegalStateException(
              unfoundedCount
                  + " groups were not founded within "
                  + Population.TIMEOUT_SECONDS
                  + " s");
        }
        double setupSeconds = (System.nanoTime() - startNanos) / 1e9;
        List<FleetReport.PhaseResult> results = new ArrayList<>();
        PhaseRunner runner = new PhaseRunner(hosts, population, sample.join());
        for (Phase phase : phases) {
          recordFailures(population.setOnlineCount(phase.onlineCount()), "devices did not connect");
          FleetReport.PhaseResult result = runner.runPhase(phase);
          results.add(result);
          for (FleetReport.OperationResult operation : result.operations()) {
            operation
                .failureCounts()
                .forEach(
                    (cause, count) ->
                        recordFailures(
                            count,
                            operation.name() + "s in phase " + results.size() + ": " + cause));
          }
        }
        recordFailures(population.countGroupsWithLostWrites(), "groups lack a replicated write");
        return new FleetReport(setupSeconds, results, failures).publishTo(null);
      }
    }
  }

  private void recordFailures(long failureCount, String description) {
    if (failureCount > 0) {
      failures.add(failureCount + " " + description);
    }
  }
}
