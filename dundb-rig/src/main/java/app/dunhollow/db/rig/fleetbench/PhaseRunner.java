package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.Measurements.HostUsage;
import app.dunhollow.db.rig.fleetbench.Measurements.Interval;
import app.dunhollow.db.rig.fleetbench.Measurements.PhaseMeasurements;
import app.dunhollow.db.rig.fleetbench.Measurements.Timing;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs this machine's part of the load and of the event of each {@link Phase}, and measures it. */
record PhaseRunner(MachineOptions machine, HostProcesses hosts, LoadGenerator generator) {
  /** The CPU time of the hosts, by index, and of the load generator. */
  private record CpuMillis(Map<Integer, Long> hosts, long generator) {}

  /**
   * On a single machine, a phase starts when all operations of the previous one have ended. In a
   * distributed run it starts on schedule, so the load has no gaps.
   */
  List<PhaseMeasurements> runPhases(List<Phase> phases) throws IOException {
    generator.connectDevices(phases.get(0));
    long scheduledNanos = machine.isDistributed() ? machine.computeStartNanos() : 0;
    List<CompletableFuture<PhaseMeasurements>> results = new ArrayList<>();
    for (Phase phase : phases) {
      generator.connectDevices(phase);
      if (machine.isDistributed()) {
        results.add(runPhase(phase, scheduledNanos));
        scheduledNanos += TimeUnit.SECONDS.toNanos(phase.seconds());
      } else {
        results.add(runPhase(phase, System.nanoTime()));
        Tasks.awaitAll(results);
      }
    }
    return Tasks.awaitAll(results);
  }

  /** Returns after the phase and its event. The result completes with the last operation. */
  private CompletableFuture<PhaseMeasurements> runPhase(Phase phase, long startNanos)
      throws IOException {
    long durationNanos = TimeUnit.SECONDS.toNanos(phase.seconds());
    CompletableFuture<Map<String, List<Timing>>> timings =
        Tasks.supplyAsync(() -> generator.runLoad(phase, startNanos));
    CompletableFuture<CpuMillis> pendingEndCpu =
        Tasks.supplyAsync(() -> readCpuMillisAt(startNanos + durationNanos));
    CpuMillis startCpu = readCpuMillisAt(startNanos);

    Tasks.sleepUntil(startNanos + durationNanos / 5);
    Interval event = runEvent(phase.event(), startNanos, startNanos + durationNanos);
    CpuMillis endCpu = pendingEndCpu.join();
    if (event != null) {
      hosts.endEvent(phase.event());
    }

    double durationMillis = durationNanos / 1e6;
    List<HostUsage> usages = new ArrayList<>();
    for (Map.Entry<Integer, Long> host : endCpu.hosts().entrySet()) {
      long cpuMillis = host.getValue() - startCpu.hosts().getOrDefault(host.getKey(), 0L);
      usages.add(hosts.readUsage(host.getKey(), cpuMillis / durationMillis));
    }
    double generatorCores = (endCpu.generator() - startCpu.generator()) / durationMillis;
    return timings.thenApply(
        values -> new PhaseMeasurements(phase, values, usages, generatorCores, event));
  }

  /** Returns once the fleet has absorbed {@code event}, or null if another machine causes it. */
  private @Nullable Interval runEvent(Phase.Event event, long phaseStartNanos, long phaseEndNanos)
      throws IOException {
    hosts.editHostList(event);
    boolean local =
        event == Phase.Event.CLASSROOM ? machine.runsClassroom() : hosts.runsTargetOf(event);
    if (event == Phase.Event.NONE || !local) {
      return null;
    }
    if (event == Phase.Event.ERASE) {
      hosts.restartWithEmptyDisk();
    }
    long startMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - phaseStartNanos);
    hosts.beginEvent(event);
    switch (event) {
      case KILL, PAUSE -> Tasks.sleepUntil(phaseEndNanos);
      case CLASSROOM -> generator.joinClassroom();
      default -> {}
    }
    return new Interval(
        startMillis, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - phaseStartNanos));
  }

  private CpuMillis readCpuMillisAt(long timeNanos) {
    Tasks.sleepUntil(timeNanos);
    return new CpuMillis(
        hosts.readCpuMillis(),
        TimeUnit.NANOSECONDS.toMillis(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()));
  }
}
