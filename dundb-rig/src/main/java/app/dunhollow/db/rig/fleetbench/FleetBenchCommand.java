package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.device.Histogram;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import app.dunhollow.db.rig.fleetbench.device.PopulationOptions;
import app.dunhollow.db.server.command.NativeCrypto;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench fleet}. */
@Command(
    name = "fleet",
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs open-loop joins, reconnects and writes against real hosts. Needs Linux.")
public final class FleetBenchCommand implements Callable<Integer> {
  /** The owners of a dormant group, and the members of another, verify the same signatures. */
  private static final int SIGNATURE_CACHE_SLOT_COUNT = 1 << 18;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration QUIET_TIMEOUT = Duration.ofMinutes(3);

  /** Lets the hosts on other machines see a settled fleet too, before any is stopped. */
  private static final Duration STOP_DELAY = Duration.ofSeconds(20);

  @Option(
      names = "--phase",
      converter = PhaseConverter.class,
      defaultValue = "seconds=20,joins=14,reconnects=140,commits=500,online=200",
      description = "Repeatable. Rates are per second. Also: classroom-joins=N, deadline-ms=N.")
  List<Phase> phases = new ArrayList<>();

  @Option(
      names = "--event",
      converter = EventConverter.class,
      description = {
        "Repeatable: kind=KIND,at=SECOND[,seconds=N][,hosts=0+3|all]. KIND is kill, pause,"
            + " slow (with cores=X), fsync (with delay-ms=N), erase, upgrade, add, drain, heap, cut (with"
            + " loss-percent=X) or external."
      })
  List<Event> events = new ArrayList<>();

  @Mixin final HostOptions hostOptions = new HostOptions();
  @Mixin final PopulationOptions population = new PopulationOptions();
  @Mixin final MachineOptions machine = new MachineOptions();
  @Mixin final ReportOptions reportOptions = new ReportOptions();

  static final class PhaseConverter implements ITypeConverter<Phase> {
    @Override
    public Phase convert(String text) {
      return Phase.parse(text);
    }
  }

  static final class EventConverter implements ITypeConverter<Event> {
    @Override
    public Event convert(String text) {
      return Event.parse(text);
    }
  }

  @Override
  public Integer call() throws IOException {
    checkRanges();
    NativeCrypto.installInBackground();
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    Measurements measurements;
    try (LocalCluster cluster = LocalCluster.createTemporary(hostOptions.dataDirectory);
        LoadGenerator generator = new LoadGenerator(machine, population, hostOptions.hostCount)) {
      HostProcesses hosts = new HostProcesses(cluster, machine, hostOptions, population.seed);
      if (Event.countEvents(events, Event.Kind.FSYNC) > 0) {
        hosts.enableFsyncDelays();
      }
      HostDisks disks = new HostDisks(hosts, population.seed);
      timeStep("dormant groups", () -> disks.writeDormantGroups(hostOptions.dormantGroupCount));
      timeStep(
          "imported groups", () -> disks.writeLoadGroups(population, machine.countAllShards()));
      timeStep(
          "hosts ready", () -> Tasks.runInParallel(hosts.listLocalIndexes(), hosts::startHost));
      timeStep("hosts settled", () -> checkSettled(hosts));
      timeStep(
          "founding",
          () -> generator.foundGroups(hosts.readCredential(), phases, cluster.getDirectory()));
      timeStep("first sessions", () -> generator.connectDevices(phases.get(0)));
      measurements = runPhases(hosts, disks, generator);
    }
    if (machine.measurementsFile != null) {
      measurements.writeFile(machine.measurementsFile);
    }
    return machine.isDistributed() ? 0 : reportOptions.publishReport(List.of(measurements));
  }

  private void checkRanges() {
    hostOptions.checkRanges();
    population.checkRanges();
    reportOptions.checkRanges();
    int hostCount = hostOptions.hostCount + Event.countEvents(events, Event.Kind.ADD);
    machine.checkRanges(hostCount, population.groupCount, phases);
    for (Event event : events) {
      if (event.atSecond() + event.seconds() > Phase.sumSeconds(phases)
          || event.hostIndexes().stream().anyMatch(index -> index >= hostCount)) {
        throw new InvalidRequestException(
            String.format(
                "--event is %s, expected an end within %d s and hosts below %d",
                event.text(), Phase.sumSeconds(phases), hostCount));
      }
    }
  }

  private Measurements runPhases(HostProcesses hosts, HostDisks disks, LoadGenerator generator) {
    long startNanos = machine.readStartNanos();
    int seconds = Phase.sumSeconds(phases);
    EventRunner eventRunner = new EventRunner(hosts, generator, startNanos);
    List<CompletableFuture<List<String>>> eventNotes =
        events.stream().map(event -> Tasks.supplyAsync(() -> eventRunner.runEvent(event))).toList();
    CompletableFuture<List<Measurements.Usage>> usage =
        Tasks.supplyAsync(
            () -> new UsageSampler(hosts, generator).sampleSeconds(startNanos, seconds));
    CompletableFuture<List<Measurements.HostState>> hostStates =
        Tasks.supplyAsync(() -> readHostStates(hosts, startNanos));
    Map<OperationKind, NavigableMap<Integer, Histogram>> histograms =
        generator.runPhases(phases, startNanos);
    List<String> notes = Tasks.awaitAll(eventNotes).stream().flatMap(List::stream).toList();
    usage.join();
    hostStates.join();
    generator.stopLoad(histograms);
    return new Measurements(
        machine.describeOrigin(),
        phases,
        notes,
        histograms,
        usage.join(),
        hostStates.join(),
        generator.listExpectedGroups(hosts.readHostList()),
        awaitQuiet(hosts),
        disks.readFrontiers(),
        generator.listFailures());
  }

  private List<Measurements.HostState> readHostStates(HostProcesses hosts, long startNanos) {
    List<Measurements.HostState> states = new ArrayList<>();
    for (int count = 1; count <= phases.size(); count++) {
      int second = Phase.sumSeconds(phases.subList(0, count));
      Tasks.sleepUntil(startNanos + TimeUnit.SECONDS.toNanos(second));
      hosts.getLocalHosts().stream()
          .map(host -> host.readState(second))
          .filter(Objects::nonNull)
          .forEach(states::add);
    }
    return states;
  }

  private boolean awaitQuiet(HostProcesses hosts) {
    if (!machine.isDistributed()) {
      return hosts.awaitQuiet(QUIET_TIMEOUT);
    }
    if (machine.runsLoad()) {
      return true;
    }
    // The generators on other machines still wait for their last operations.
    Tasks.sleep(Duration.ofMillis(phases.get(phases.size() - 1).load().timeoutMillis()));
    boolean quiet = hosts.awaitQuiet(QUIET_TIMEOUT);
    Tasks.sleep(STOP_DELAY);
    return quiet;
  }

  private void checkSettled(HostProcesses hosts) {
    // Once another machine founds groups, the fleet does not settle until that has finished.
    if (!(machine.isDistributed()
        ? hosts.awaitAnswers(START_TIMEOUT)
        : hosts.awaitSettled(START_TIMEOUT))) {
      throw new IllegalStateException("The fleet has not settled within " + START_TIMEOUT);
    }
  }

  private void timeStep(String name, Runnable step) {
    long startNanos = System.nanoTime();
    step.run();
    System.err.printf(
        Locale.ROOT, "setup: %s %.1f s%n", name, (System.nanoTime() - startNanos) / 1e9);
  }
}
