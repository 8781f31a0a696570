package app.dunhollow.db.rig.fleetbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.server.command.NativeX25519;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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
  /** The heap of the systemd unit. */
  private static final List<String> HOST_JVM_OPTIONS =
      List.of("-Xmx4g", "-XX:+UseTransparentHugePages");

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

  @Mixin final MachineOptions machine = new MachineOptions();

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
    machine.checkRanges(hostCount, populationOptions.groupCount, phases);
    NativeX25519.installInBackground();
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    try (LocalCluster cluster = LocalCluster.createTemporary(dataDirectory)) {
      cluster.addJvmOptions(HOST_JVM_OPTIONS);
      cluster.addJvmOptions(jvmOptions);
      HostProcesses hosts =
          new HostProcesses(cluster, machine, hostCount, hostCpus, populationOptions.seed);
      Measurements measurements = runBenchmark(hosts, cluster.getDirectory());
      if (machine.measurementsFile != null) {
        measurements.writeFile(machine.measurementsFile);
      }
      if (!machine.isDistributed()) {
        return FleetReport.mergeMeasurements(List.of(measurements)).publishTo(null);
      }
      hosts.awaitEndOfJoins();
      return 0;
    }
  }

  private Measurements runBenchmark(HostProcesses hosts, Path directory) throws IOException {
    try (LoadGenerator generator =
        new LoadGenerator(machine, populationOptions, hosts.readCredential())) {
      long startNanos = System.nanoTime();
      generator.foundGroups(
          machine.runsClassroom() && !machine.runsLoad()
              ? Phase.countEvents(phases, Phase.Event.CLASSROOM)
              : machine.computeShare(populationOptions.groupCount),
          directory);
      double setupSeconds = (System.nanoTime() - startNanos) / 1e9;
      List<Measurements.PhaseMeasurements> results =
          new PhaseRunner(machine, hosts, generator).runPhases(phases);
      int lateGroupCount = generator.checkWrites();
      return new Measurements(
          machine.describeOrigin(phases),
          setupSeconds,
          generator.getFoundedBytesPerGroup(),
          results,
          lateGroupCount,
          generator.getFailures());
    }
  }
}
