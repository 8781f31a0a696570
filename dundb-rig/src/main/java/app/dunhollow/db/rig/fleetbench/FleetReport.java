package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.fleetbench.Measurements.HostUsage;
import app.dunhollow.db.rig.fleetbench.Measurements.Interval;
import app.dunhollow.db.rig.fleetbench.Measurements.PhaseMeasurements;
import app.dunhollow.db.rig.fleetbench.Measurements.Timing;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The result of {@link FleetBenchCommand}, over all of its machines. */
record FleetReport(
    double setupSeconds, List<PhaseResult> phases, int lateGroupCount, List<String> failures)
    implements Report {
  /**
   * The outcome of one kind of operation in one phase.
   *
   * @param throughput the operations per second whose measured part ended within the phase
   * @param latencyMillis counts a failed operation as infinite
   * @param otherGroupsLatencyMillis during the event, without the groups that it affects
   */
  record OperationResult(
      String name,
      double throughput,
      Distribution latencyMillis,
      Distribution otherGroupsLatencyMillis,
      Map<String, Long> failureCounts) {
    static OperationResult summarizeTimings(
        String name, List<Timing> timings, int seconds, Interval event) {
      long endedCount =
          timings.stream()
              .filter(timing -> timing.scheduledMillis() + timing.latencyMillis() < seconds * 1e3)
              .count();
      return new OperationResult(
          name,
          (double) endedCount / seconds,
          Distribution.of(timings, Timing::latencyMillis),
          Distribution.of(
              timings.stream()
                  .filter(
                      timing -> !timing.affected() && event.containsTime(timing.scheduledMillis()))
                  .toList(),
              Timing::latencyMillis),
          timings.stream()
              .map(Timing::failure)
              .filter(Objects::nonNull)
              .collect(Collectors.groupingBy(text -> text, Collectors.counting())));
    }

    String formatLine() {
      String line =
          String.format(
              Locale.ROOT,
              "  %s %.0f/s, p50 %.0f, p99 %.0f ms",
              name,
              throughput,
              latencyMillis.p50(),
              latencyMillis.p99());
      int otherCount = otherGroupsLatencyMillis.count();
      return otherCount == 0
          ? line
          : line + String.format(Locale.ROOT, ", others %.0f", otherGroupsLatencyMillis.p99());
    }
  }

  /**
   * The result of one phase.
   *
   * @param generatorCores of the busiest generator
   * @param eventSeconds how long the fleet took to absorb the phase's event
   * @param refillMegabytesPerSecond from the erased host's readiness, counting only the entries of
   *     the setup
   */
  record PhaseResult(
      Phase phase,
      List<OperationResult> operations,
      List<HostUsage> hosts,
      double generatorCores,
      double eventSeconds,
      double refillMegabytesPerSecond) {
    static PhaseResult mergeMeasurements(List<PhaseMeasurements> parts, long bytesPerGroup) {
      Phase phase = parts.get(0).phase();
      Map<String, List<Timing>> timings = new LinkedHashMap<>();
      List<HostUsage> hosts = new ArrayList<>();
      Interval event = new Interval(0, 0);
      double generatorCores = 0;
      for (PhaseMeasurements part : parts) {
        part.timings()
            .forEach(
                (name, values) ->
                    timings.computeIfAbsent(name, unused -> new ArrayList<>()).addAll(values));
        hosts.addAll(part.hosts());
        event = Objects.requireNonNullElse(part.event(), event);
        generatorCores = Math.max(generatorCores, part.generatorCores());
      }
      hosts.sort(Comparator.comparingInt(HostUsage::hostIndex));
      List<OperationResult> operations = new ArrayList<>();
      for (Map.Entry<String, List<Timing>> entry : timings.entrySet()) {
        operations.add(
            OperationResult.summarizeTimings(
                entry.getKey(), entry.getValue(), phase.seconds(), event));
      }
      double eventSeconds = (event.endMillis() - event.startMillis()) / 1e3;
      double refillRate =
          phase.event() == Phase.Event.ERASE
              ? hosts.get(0).storedGroupCount() / 1e6 * bytesPerGroup / eventSeconds
              : 0;
      return new PhaseResult(phase, operations, hosts, generatorCores, eventSeconds, refillRate);
    }

    String formatLine() {
      String line =
          String.format(
              Locale.ROOT,
              "cores: hosts %.2f, host 0 %.2f, generator %.1f; %d MiB, %d connections",
              hosts.stream().mapToDouble(HostUsage::cores).sum(),
              hosts.get(0).cores(),
              generatorCores,
              hosts.stream().mapToLong(HostUsage::mebibytes).max().orElseThrow(),
              hosts.stream().mapToLong(HostUsage::connectionCount).sum());
      if (phase.event() != Phase.Event.NONE) {
        line +=
            String.format(
                Locale.ROOT,
                "; %s %.1f s, groups %s",
                phase.event(),
                eventSeconds,
                hosts.stream().map(HostUsage::storedGroupCount).toList());
      }
      if (phase.event() == Phase.Event.ERASE) {
        line += String.format(Locale.ROOT, ", refill %.0f MB/s", refillMegabytesPerSecond);
      }
      return line;
    }
  }

  /** {@code machines} must be all machines of one run. */
  static FleetReport mergeMeasurements(List<Measurements> machines) {
    checkComplete(machines);
    long bytesPerGroup =
        machines.stream().mapToLong(Measurements::foundedBytesPerGroup).max().orElseThrow();
    List<String> failures = new ArrayList<>();
    machines.forEach(machine -> failures.addAll(machine.failures()));
    List<PhaseResult> results = new ArrayList<>();
    while (results.size() < machines.get(0).phases().size()) {
      PhaseResult result =
          PhaseResult.mergeMeasurements(
              machines.stream().map(machine -> machine.phases().get(results.size())).toList(),
              bytesPerGroup);
      results.add(result);
      for (OperationResult operation : result.operations()) {
        String subject = operation.name() + "s in phase " + results.size();
        operation
            .failureCounts()
            .forEach((cause, count) -> failures.add(count + " " + subject + ": " + cause));
      }
    }
    return new FleetReport(
        machines.stream().mapToDouble(Measurements::setupSeconds).max().orElseThrow(),
        results,
        machines.stream().mapToInt(Measurements::lateGroupCount).sum(),
        failures);
  }

  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    for (PhaseResult result : phases) {
      lines.add(result.formatLine());
      result.operations().forEach(operation -> lines.add(operation.formatLine()));
    }
    lines.add(String.format(Locale.ROOT, "setup %.1f s", setupSeconds));
    lines.add(lateGroupCount + " groups delivered a replicated write only after the final join");
    return lines;
  }

  /** A report without one of the machines would hide that machine's failures. */
  private static void checkComplete(List<Measurements> machines) {
    List<Measurements.Origin> origins =
        machines.stream()
            .map(Measurements::origin)
            .sorted(Comparator.comparingInt(Measurements.Origin::machineIndex))
            .toList();
    Measurements.Origin first = origins.get(0);
    List<Measurements.Origin> expectedOrigins =
        IntStream.range(0, first.machineCount())
            .mapToObj(
                index ->
                    new Measurements.Origin(first.startEpochSeconds(), index, first.machineCount()))
            .toList();
    if (!origins.equals(expectedOrigins)) {
      throw new InvalidRequestException(
          "Expected one file from each of the "
              + first.machineCount()
              + " machines of one run, but got "
              + origins);
    }
  }
}
