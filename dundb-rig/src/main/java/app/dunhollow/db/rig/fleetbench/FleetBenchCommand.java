package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** {@code dundb rig bench fleet}. */
@Command(
    name = "fleet",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs open-loop joins, reconnects and writes over Zipf-skewed groups on real hosts.")
public final class FleetBenchCommand implements Callable<Integer> {
  private static final int CLASSROOM_DEVICE_COUNT = 300;

  @Option(names = "--hosts", description = "Host processes.")
  int hostCount = 3;

  @Option(names = "--groups", description = "Groups, most of them dormant.")
  int groupCount = 2_000;

  @Option(names = "--group-bytes", description = "Encoded rows per group; 500 rows by default.")
  int groupBytes = 35 * 1024;

  @Option(
      names = "--phase",
      converter = PhaseConverter.class,
      defaultValue = "seconds=20,joins=14,reconnects=140,commits=500,online=200",
      description = {
        "Repeatable. Rates are per second. Can also have"
            + " event=kill|pause|restart|erase|classroom|add|drain."
      })
  List<Phase> phases = new ArrayList<>();

  @Option(names = "--host-cpus", description = "CPU list that all hosts share, for taskset.")
  @Nullable String hostCpus;

  @Option(names = "--jvm-option", description = "An option for the hosts' JVMs. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--data-dir", description = "Parent of the temporary data directory.")
  @Nullable Path dataDirectory;

  @Option(names = "--seed", description = "Seed of the data and of the choice of groups.")
  long seed = 1;

  private final List<String> failures = Collections.synchronizedList(new ArrayList<>());

  static final class PhaseConverter implements ITypeConverter<Phase> {
    @Override
    public Phase convert(String text) {
      return Phase.parse(text);
    }
  }

  @Override
  public Integer call() throws IOException {
    if (hostCount < 1 || groupCount < 1 || groupBytes < 1) {
      throw new InvalidRequestException("--hosts, --groups and --group-bytes must be at least 1");
    }
    try (LocalCluster cluster = LocalCluster.createTemporary(dataDirectory)) {
      cluster.addJvmOptions(List.of("-Xmx4g"));
      cluster.addJvmOptions(jvmOptions);
      if (hostCpus != null) {
        cluster.setCommandPrefix(List.of("taskset", "-c", hostCpus));
      }
      HostProcesses hosts = new HostProcesses(cluster, hostCount);
      try (Population population = new Population(hosts.readCredential(), groupBytes, seed)) {
        long startNanos = System.nanoTime();
        CompletableFuture<SampleGroup> sample =
            Tasks.supplyAsync(
                () -> new SampleGroup(cluster.getDirectory(), hosts.readCredential(), seed));
        int unfoundedCount = population.foundGroups(groupCount);
        if (unfoundedCount > 0) {
          throw new IllegalStateException(
              unfoundedCount
                  + " groups were not founded within "
                  + Population.TIMEOUT_SECONDS
                  + " s");
        }
        double setupSeconds = (System.nanoTime() - startNanos) / 1e9;
        List<FleetReport.PhaseResult> results = new ArrayList<>();
        for (Phase phase : phases) {
          results.add(runPhase(phase, hosts, population, sample.join()));
        }
        recordFailures(population.countGroupsWithLostWrites(), "groups lack a replicated write");
        return new FleetReport(setupSeconds, results, failures).publishTo(null);
      }
    }
  }

  private FleetReport.PhaseResult runPhase(
      Phase phase, HostProcesses hosts, Population population, SampleGroup sample)
      throws IOException {
    record Load(String name, int rate, OpenLoop.Operation operation) {}
    recordFailures(population.connectDevices(phase.onlineCount()), "devices did not connect");
    List<Load> loads =
        List.of(
            new Load(
                "join",
                phase.joinRate(),
                stopClock -> population.joinGroup(population.selectGroupToJoin(), stopClock)),
            new Load("full join", Math.min(1, phase.joinRate()), sample::joinGroup),
            new Load("reconnect", phase.reconnectRate(), population::reconnectDevice),
            new Load("commit", phase.commitRate(), population::commitWrite));
    long startCpuMillis = hosts.sumCpuMillis();
    Duration duration = Duration.ofSeconds(phase.seconds());
    long endNanos = System.nanoTime() + duration.toNanos();
    List<CompletableFuture<OpenLoop.Result>> loops = new ArrayList<>();
    for (Load load : loads) {
      if (load.rate() > 0) {
        loops.add(
            Tasks.supplyAsync(
                () ->
                    OpenLoop.runOperations(
                        load.name(),
                        load.rate(),
                        phase.seconds(),
                        population::selectScheduler,
                        load.operation())));
      }
    }
    Tasks.sleep(duration.dividedBy(5));
    double eventSeconds = runEvent(phase.event(), hosts, population);
    Tasks.sleepUntil(endNanos);
    List<OpenLoop.Result> results = Tasks.awaitAll(loops);
    double hostCores = (double) (hosts.sumCpuMillis() - startCpuMillis) / duration.toMillis();
    hosts.endEvent(phase.event());
    results.forEach(
        result -> recordFailures(result.failureCount(), result.name() + "s failed in " + phase));
    return new FleetReport.PhaseResult(
        phase,
        results,
        hostCores,
        hosts.readMemoryMebibytes(),
        eventSeconds,
        hosts.readGauge("dundb_stored_groups"),
        hosts.readGauge("dundb_connections"));
  }

  /** Returns the duration in seconds. */
  private static double runEvent(Phase.Event event, HostProcesses hosts, Population population)
      throws IOException {
    long startNanos = System.nanoTime();
    hosts.beginEvent(event);
    if (event == Phase.Event.CLASSROOM) {
      Tasks.awaitAll(
          IntStream.range(0, CLASSROOM_DEVICE_COUNT)
              .mapToObj(index -> population.joinGroup(population.getQuietestGroup(), () -> {}))
              .toList());
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void recordFailures(long failureCount, String description) {
    if (failureCount > 0) {
      failures.add(failureCount + " " + description);
    }
  }
}
