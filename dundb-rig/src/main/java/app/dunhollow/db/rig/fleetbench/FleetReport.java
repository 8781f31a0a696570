package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.fleetbench.device.Histogram;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import app.dunhollow.db.rig.fleetbench.device.OperationLog;
import app.dunhollow.db.rig.report.Report;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The result of a fleet benchmark, over all of its machines. */
record FleetReport(
    List<IntervalResult> intervals, List<String> notes, WriteCheck writes, List<String> failures)
    implements Report {
  /** {@code intervalSeconds} is 0 for one interval per phase. */
  static FleetReport mergeMeasurements(List<Measurements> machines, int intervalSeconds) {
    checkOrigins(machines);
    Map<OperationKind, NavigableMap<Integer, Histogram>> histograms =
        new EnumMap<>(OperationKind.class);
    List<String> notes = new ArrayList<>();
    List<WriteCheck.ExpectedGroup> groups = new ArrayList<>();
    Map<String, Map<String, Map<String, Long>>> disks = new HashMap<>();
    for (Measurements machine : machines) {
      OperationLog.mergeHistograms(machine.histograms(), histograms);
      notes.addAll(machine.notes());
      groups.addAll(machine.expectedGroups());
      disks.putAll(machine.disks());
    }
    WriteCheck writes = WriteCheck.compareDisks(groups, disks);
    List<String> failures =
        writes.describeFailures(machines.stream().allMatch(Measurements::quiet));
    machines.forEach(machine -> failures.addAll(machine.failures()));

    List<IntervalResult> intervals = new ArrayList<>();
    int second = 0;
    for (Phase phase : machines.get(0).phases()) {
      for (int phaseEnd = second + phase.seconds(); second < phaseEnd; ) {
        int endSecond =
            intervalSeconds == 0 ? phaseEnd : Math.min(phaseEnd, second + intervalSeconds);
        IntervalResult interval =
            IntervalResult.compute(phase, second, endSecond, histograms, machines);
        intervals.add(interval);
        if (!phase.allowsUnfinished()) {
          failures.addAll(interval.describeUnfinished());
        }
        second = endSecond;
      }
    }
    return new FleetReport(intervals, notes, writes, failures);
  }

  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    intervals.forEach(interval -> lines.addAll(interval.formatLines()));
    lines.addAll(notes);
    lines.add(
        String.format(
            "disks: of %d groups, %d have lost a replicated write, and %d lack a copy of one",
            writes.groupCount(), writes.lostGroups().size(), writes.incompleteGroups().size()));
    return lines;
  }

  private static void checkOrigins(List<Measurements> machines) {
    Measurements.Origin first = machines.get(0).origin();
    Set<Measurements.Origin> expected =
        IntStream.range(0, first.machineCount())
            .mapToObj(
                index ->
                    new Measurements.Origin(first.startEpochSeconds(), index, first.machineCount()))
            .collect(Collectors.toSet());
    List<Measurements.Origin> origins = machines.stream().map(Measurements::origin).toList();
    if (origins.size() != expected.size() || !origins.containsAll(expected)) {
      throw new InvalidRequestException(
          "The files are from "
              + origins
              + ", expected one file from each of the "
              + first.machineCount()
              + " machines of one run");
    }
  }
}
