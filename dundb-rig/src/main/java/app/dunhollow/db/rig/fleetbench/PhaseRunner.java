package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.report.Distribution;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the load and the event of each {@link Phase}, and measures them. */
record PhaseRunner(HostProcesses hosts, Population population, SampleGroup sampleGroup) {
  /** The CPU time of each host and of the load generator. */
  private record CpuMillis(List<Long> hosts, long generator) {}

  FleetReport.PhaseResult runPhase(Phase phase) throws IOException {
    Duration duration = Duration.ofSeconds(phase.seconds());
    CpuMillis startCpu = readCpuMillis();
    long endNanos = System.nanoTime() + duration.toNanos();
    Map<String, CompletableFuture<List<OpenLoop.Sample>>> loops = startLoops(phase);
    CompletableFuture<CpuMillis> endCpu =
        Tasks.supplyAsync(
            () -> {
              Tasks.sleepUntil(endNanos);
              return readCpuMillis();
            });

    Tasks.sleep(duration.dividedBy(5));
    if (phase.event() == Phase.Event.ERASE) {
      hosts.restartWithEmptyDisk();
    }
    long eventStartNanos = System.nanoTime();
    double refillRate = runEvent(phase.event(), endNanos);
    long eventEndNanos = System.nanoTime();

    Predicate<OpenLoop.Sample> isOfOtherGroup =
        sample ->
            phase.event() != Phase.Event.NONE
                && sample.wasScheduledBetween(eventStartNanos, eventEndNanos)
                && !isAffected(sample.getGroup(), phase.event());
    List<FleetReport.OperationResult> operations = new ArrayList<>();
    loops.forEach(
        (name, loop) -> {
          List<OpenLoop.Sample> samples = loop.join();
          operations.add(
              new FleetReport.OperationResult(
                  name,
                  (double) samples.stream().filter(sample -> sample.hasEndedBy(endNanos)).count()
                      / phase.seconds(),
                  Distribution.of(samples, OpenLoop.Sample::getLatencyMillis),
                  Distribution.of(
                      samples.stream().filter(isOfOtherGroup).toList(),
                      OpenLoop.Sample::getLatencyMillis),
                  samples.stream()
                      .map(OpenLoop.Sample::getFailure)
                      .filter(Objects::nonNull)
                      .map(failure -> String.valueOf(failure.getCause()))
                      .collect(Collectors.groupingBy(text -> text, Collectors.counting()))));
        });

    List<Double> hostCores = new ArrayList<>();
    for (long endMillis : endCpu.join().hosts()) {
      int index = hostCores.size();
      long startMillis = index < startCpu.hosts().size() ? startCpu.hosts().get(index) : 0;
      hostCores.add((double) (endMillis - startMillis) / duration.toMillis());
    }
    hosts.endEvent(phase.event());
    return new FleetReport.PhaseResult(
        phase,
        operations,
        hostCores,
        (double) (endCpu.join().generator() - startCpu.generator()) / duration.toMillis(),
        hosts.readMemoryMebibytes(),
        (eventEndNanos - eventStartNanos) / 1e9,
        refillRate,
        hosts.readGauge("dundb_stored_groups"),
        hosts.readGauge("dundb_connections"));
  }

  private Map<String, CompletableFuture<List<OpenLoop.Sample>>> startLoops(Phase phase) {
    record Load(String name, int rate, OpenLoop.Operation operation) {}
    Map<String, CompletableFuture<List<OpenLoop.Sample>>> loops = new LinkedHashMap<>();
    for (Load load :
        List.of(
            new Load(
                "join",
                phase.joinRate(),
                sample -> population.joinGroup(sample, phase.deadlineMillis())),
            new Load(
                "full join",
                Math.min(1, phase.joinRate()),
                sample -> sampleGroup.joinGroup(() -> sample.stopClock(null))),
            new Load(
                "reconnect",
                phase.reconnectRate(),
                sample -> population.reconnectDevice(sample, phase.deadlineMillis())),
            new Load("commit", phase.commitRate(), population::commitWrite))) {
      if (load.rate() > 0) {
        loops.put(
            load.name(),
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
    return loops;
  }

  /** Returns the MB/s of a refill, else 0, once the fleet has absorbed {@code event}. */
  private double runEvent(Phase.Event event, long phaseEndNanos) throws IOException {
    hosts.beginEvent(event);
    switch (event) {
      case KILL, PAUSE -> Tasks.sleepUntil(phaseEndNanos);
      case CLASSROOM -> population.joinClassroom();
      case ERASE -> {
        long readyNanos = System.nanoTime();
        hosts.awaitRepair();
        double micros = (System.nanoTime() - readyNanos) / 1e3;
        return (double) hosts.readGauge("dundb_stored_groups").get(0)
            * population.getFoundedBytesPerGroup()
            / micros;
      }
      default -> {}
    }
    return 0;
  }

  private boolean isAffected(@Nullable LoadGroup group, Phase.Event event) {
    return group != null
        && switch (event) {
          case CLASSROOM -> population.isClassroom(group);
          case KILL, PAUSE, RESTART, ERASE ->
              population.isServedByFirstHost(group.invitation().getGroupId());
          default -> false;
        };
  }

  private CpuMillis readCpuMillis() {
    return new CpuMillis(
        hosts.readCpuMillis(),
        TimeUnit.NANOSECONDS.toMillis(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()));
  }
}
