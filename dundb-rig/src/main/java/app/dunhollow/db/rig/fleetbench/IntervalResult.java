package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.rig.fleetbench.device.DeviceShard;
import app.dunhollow.db.rig.fleetbench.device.Histogram;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/**
 * Some seconds of one phase. Cores and rates are means, summed over the machines unless stated.
 *
 * @param stolenCores on the machine that lost the most
 * @param busyCores of all processes, on the busiest machine
 * @param devices the load devices' traffic and their seconds online, over the whole interval
 * @param hosts their states at the end, if that is the end of the phase
 */
record IntervalResult(
    String phase,
    int startSecond,
    int endSecond,
    List<OperationResult> operations,
    Map<Integer, Double> hostCores,
    Map<String, Double> threadCores,
    double generatorCores,
    double busyCores,
    double stolenCores,
    double udpDropRate,
    DeviceShard.Sample devices,
    List<Measurements.HostState> hosts) {
  private static final Set<OperationKind> OFFERED_KINDS =
      Set.of(OperationKind.JOIN, OperationKind.RECONNECT, OperationKind.COMMIT);

  /** The operations of one kind that were scheduled in the interval; see {@link Histogram}. */
  record OperationResult(
      OperationKind kind,
      long startedCount,
      long unfinishedCount,
      long refusedCount,
      long servedCount,
      long withinBudgetCount,
      double p50Millis,
      double p90Millis,
      double p99Millis,
      double maxMillis) {
    String getName() {
      return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  static IntervalResult compute(
      Phase phase,
      int startSecond,
      int endSecond,
      Map<OperationKind, NavigableMap<Integer, Histogram>> histograms,
      List<Measurements> machines) {
    List<OperationResult> operations = new ArrayList<>();
    histograms.forEach(
        (kind, bySecond) -> {
          Histogram sum = new Histogram();
          bySecond.subMap(startSecond, endSecond).values().forEach(sum::addAll);
          if (sum.startedCount > 0) {
            operations.add(summarizeHistogram(kind, sum));
          }
        });
    double seconds = endSecond - startSecond;
    List<List<Measurements.Usage>> usage =
        machines.stream().map(machine -> machine.usage().subList(startSecond, endSecond)).toList();
    Map<Integer, Double> hostCores = new TreeMap<>();
    Map<String, Double> threadCores = new TreeMap<>();
    DeviceShard.Sample devices = DeviceShard.Sample.ZERO;
    for (Measurements.Usage second : usage.stream().flatMap(List::stream).toList()) {
      second
          .hostCores()
          .forEach((host, cores) -> hostCores.merge(host, cores / seconds, Double::sum));
      second
          .threadCores()
          .forEach((kind, cores) -> threadCores.merge(kind, cores / seconds, Double::sum));
      devices = devices.addSample(second.devices());
    }
    return new IntervalResult(
        phase.text(),
        startSecond,
        endSecond,
        operations,
        hostCores,
        threadCores,
        computeMeans(usage, Measurements.Usage::generatorCores).sum(),
        computeMeans(usage, Measurements.Usage::busyCores).max().orElse(0),
        computeMeans(usage, Measurements.Usage::stolenCores).max().orElse(0),
        computeMeans(usage, Measurements.Usage::udpDropCount).sum(),
        devices,
        machines.stream()
            .flatMap(machine -> machine.hostStates().stream())
            .filter(state -> state.second() == endSecond)
            .toList());
  }

  List<String> describeUnfinished() {
    return operations.stream()
        .filter(operation -> operation.unfinishedCount() > 0)
        .map(
            operation ->
                String.format(
                    Locale.ROOT,
                    "%d unfinished in %d-%d s: %s",
                    operation.unfinishedCount(),
                    startSecond,
                    endSecond,
                    operation.getName()))
        .toList();
  }

  List<String> formatLines() {
    double seconds = endSecond - startSecond;
    List<String> lines = new ArrayList<>();
    lines.add(String.format(Locale.ROOT, "%d-%d s: %s", startSecond, endSecond, phase));
    operations.forEach(operation -> lines.add(formatOperation(operation, seconds)));
    lines.add(
        String.format(
            Locale.ROOT,
            "  cores: hosts %.2f, busiest %.2f; generator %.2f, longest turn %.0f ms;"
                + " machine %.1f, stolen %.2f",
            sumHostCores(),
            hostCores.values().stream().mapToDouble(Double::doubleValue).max().orElse(0),
            generatorCores,
            devices.maxTurnMillis(),
            busyCores,
            stolenCores));
    lines.add("  hosts' threads: " + formatThreads());
    lines.add(
        String.format(
            Locale.ROOT,
            "  devices: %.0f online; packets/s %.0f up, %.0f down; MB/s %.1f up, %.1f down;"
                + " UDP drops/s %.0f",
            devices.onlineCount() / seconds,
            devices.sentPacketCount() / seconds,
            devices.receivedPacketCount() / seconds,
            devices.sentBytes() / seconds / 1e6,
            devices.receivedBytes() / seconds / 1e6,
            udpDropRate));
    if (devices.omittedConnectionCount() > 0) {
      lines.add(
          "  the generator lacked descriptors for "
              + devices.omittedConnectionCount()
              + " connections");
    }
    if (!hosts.isEmpty()) {
      lines.add(
          String.format(
              Locale.ROOT,
              "  largest host: %d MiB, %d connections, %d loaded and %d stored groups",
              findMax(Measurements.HostState::residentMebibytes),
              findMax(Measurements.HostState::connectionCount),
              findMax(Measurements.HostState::loadedGroupCount),
              findMax(Measurements.HostState::storedGroupCount)));
    }
    List<OperationResult> offered =
        operations.stream().filter(operation -> OFFERED_KINDS.contains(operation.kind())).toList();
    if (offered.size() == 1) {
      lines.add(formatUnitCost(offered.get(0).getName(), offered.get(0).startedCount()));
    } else if (offered.isEmpty() && devices.onlineCount() > 0) {
      lines.add(formatUnitCost("idle device and second", devices.onlineCount()));
    }
    return lines;
  }

  /** Attributes all work of the interval to {@code count} units. */
  private String formatUnitCost(String unit, long count) {
    double microsPerCore = (endSecond - startSecond) * 1e6 / count;
    return String.format(
        Locale.ROOT,
        "  per %s: hosts %.1f us, generator %.1f us; packets %.2f up, %.2f down",
        unit,
        sumHostCores() * microsPerCore,
        generatorCores * microsPerCore,
        (double) devices.sentPacketCount() / count,
        (double) devices.receivedPacketCount() / count);
  }

  private static String formatOperation(OperationResult operation, double seconds) {
    String line =
        String.format(
            Locale.ROOT,
            "  %s %.0f/s: p50 %.1f, p90 %.1f, p99 %.1f, max %.0f ms",
            operation.getName(),
            operation.startedCount() / seconds,
            operation.p50Millis(),
            operation.p90Millis(),
            operation.p99Millis(),
            operation.maxMillis());
    if (operation.kind() == OperationKind.JOIN) {
      double percent = 100.0 * operation.withinBudgetCount() / operation.startedCount();
      line += String.format(Locale.ROOT, "; %.1f%% within budget", percent);
    }
    return operation.unfinishedCount() == 0
        ? line
        : String.format(
            Locale.ROOT,
            "%s; %d unfinished (%.2f%%), of which %d refused; served %.0f/s",
            line,
            operation.unfinishedCount(),
            100.0 * operation.unfinishedCount() / operation.startedCount(),
            operation.refusedCount(),
            operation.servedCount() / seconds);
  }

  /** Lists the cores of each kind of thread, the busiest first. */
  private String formatThreads() {
    return threadCores.entrySet().stream()
        .filter(kind -> kind.getValue() >= 0.005)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(kind -> String.format(Locale.ROOT, "%s %.2f", kind.getKey(), kind.getValue()))
        .collect(Collectors.joining(", "));
  }

  private double sumHostCores() {
    return hostCores.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private long findMax(ToLongFunction<Measurements.HostState> value) {
    return hosts.stream().mapToLong(value).max().orElse(0);
  }

  private static OperationResult summarizeHistogram(OperationKind kind, Histogram histogram) {
    return new OperationResult(
        kind,
        histogram.startedCount,
        histogram.countUnfinished(),
        histogram.refusedCount,
        histogram.servedCount,
        histogram.withinBudgetCount,
        histogram.computePercentileMillis(50),
        histogram.computePercentileMillis(90),
        histogram.computePercentileMillis(99),
        histogram.computePercentileMillis(100));
  }

  /** Returns the mean of {@code value} on each machine. */
  private static DoubleStream computeMeans(
      List<List<Measurements.Usage>> usage, ToDoubleFunction<Measurements.Usage> value) {
    return usage.stream()
        .mapToDouble(seconds -> seconds.stream().mapToDouble(value).average().orElse(0));
  }
}
