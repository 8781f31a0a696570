package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench group}: the traffic and the heals of one group in virtual time. */
@Command(
    name = "group",
    showDefaultValues = true,
    sortOptions = false,
    description = "Measures the idle traffic, commits and heals of one group in virtual time.")
public final class GroupBenchCommand implements Callable<Integer> {
  private static final int SIGNATURE_CACHE_SLOT_COUNT = 1 << 18;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long LOAD_MILLIS = 30_000;
  private static final long LOAD_BEFORE_PARTITION_MILLIS = 5_000;
  private static final long PROMISED_MILLIS = 10_000;
  private static final long TIMEOUT_MILLIS = 90_000;
  private static final double PARTIAL_HEAL_CUT_FRACTION = 0.3;

  enum Phase {
    /** One minute without a write. */
    IDLE,
    /** Commits without a fault. */
    LOAD,
    /** Two sides, each with half of the devices and hosts. */
    HALVES,
    /** No machine reaches any other. */
    ISOLATED,
    /** Like {@link #ISOLATED}, and 30% of the links between devices stay cut. */
    PARTIAL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The result of one phase. A heal's bytes are those until convergence, and at least of 10 s.
   *
   * @param seconds each delivery's latency, or after a heal each device's time to hold all commits
   * @param minimumBytes the size of the entries that the devices lacked
   */
  record Measurement(
      Phase phase,
      Distribution seconds,
      long minimumBytes,
      long totalBytes,
      Distribution deviceBytes,
      double meanPeerCount,
      Map<String, Long> bytesByPurpose) {
    String formatLine() {
      return String.format(
          Locale.ROOT,
          "%-8s p50 %5.1f s  max %5.1f s  %6.1fx  KB per device p50 %6.0f max %6.0f  peers %4.1f  %s",
          phase,
          seconds.p50(),
          seconds.max(),
          minimumBytes == 0 ? Double.NaN : (double) totalBytes / minimumBytes,
          deviceBytes.p50() / 1e3,
          deviceBytes.max() / 1e3,
          meanPeerCount,
          bytesByPurpose.entrySet().stream()
              .map(entry -> entry.getKey() + "=" + 100 * entry.getValue() / totalBytes + "%")
              .collect(Collectors.joining(" ")));
    }
  }

  record GroupReport(List<Measurement> measurements, List<String> failures) implements Report {
    @Override
    public List<String> formatLines() {
      return measurements.stream().map(Measurement::formatLine).toList();
    }
  }

  @Mixin private GroupOptions options = new GroupOptions();

  @Option(
      names = "--phases",
      split = ",",
      description = "In order; any of ${COMPLETION-CANDIDATES}.")
  private List<Phase> phases = List.of(Phase.IDLE, Phase.LOAD, Phase.HALVES, Phase.ISOLATED);

  @Option(names = "--commits-per-s", description = "The rate of all online devices together.")
  private double commitsPerSecond = 20;

  @Option(names = "--partition-s", description = "The duration of each partition.")
  private int partitionSeconds = 20;

  @Option(names = "--settle-s", description = "Idle time before each phase.")
  private int settleSeconds = 70;

  private final List<String> failures = new ArrayList<>();
  private final Map<VirtualMachine, Long> initialDeviceBytes = new HashMap<>();
  private long initialBytes;

  @Override
  public Integer call() throws IOException {
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    return runPhases().publishTo(null);
  }

  GroupReport runPhases() {
    if (options.offlineCount < 0
        || options.deviceCount - options.offlineCount < 2
        || options.deadHostCount < 0
        || options.deadHostCount > options.hostCount
        || commitsPerSecond <= 0) {
      throw new IllegalArgumentException(
          "Expected at least 2 online devices, --dead-hosts within --hosts, and --commits-per-s"
              + " above 0, got devices=%d, offline=%d, hosts=%d, deadHosts=%d, commitsPerSecond=%s"
                  .formatted(
                      options.deviceCount,
                      options.offlineCount,
                      options.hostCount,
                      options.deadHostCount,
                      commitsPerSecond));
    }
    VirtualGroup group = new VirtualGroup(options);
    List<Measurement> measurements = new ArrayList<>();
    for (Phase phase : phases) {
      group.cluster.scheduler.advanceTime(settleSeconds * 1_000L);
      measurements.add(
          switch (phase) {
            case IDLE -> measureIdleMinute(group);
            case LOAD -> measureLoad(group);
            case HALVES, ISOLATED, PARTIAL -> measureHeal(group, phase);
          });
    }
    return new GroupReport(measurements, failures);
  }

  private Measurement measureIdleMinute(VirtualGroup group) {
    startCounting(group);
    group.cluster.scheduler.advanceTime(MINUTE_MILLIS);
    return finishCounting(group, Phase.IDLE, List.of(), 0);
  }

  private Measurement measureLoad(VirtualGroup group) {
    startCounting(group);
    group.latencyMillis.clear();
    group.runLoad(LOAD_MILLIS, commitsPerSecond);
    if (!group.cluster.waitUntil(group::isConverged, TIMEOUT_MILLIS)) {
      failures.add("Commits are missing " + TIMEOUT_MILLIS + " ms after the load");
    }
    return finishCounting(group, Phase.LOAD, group.latencyMillis, group.latencyMillis.size());
  }

  private Measurement measureHeal(VirtualGroup group, Phase phase) {
    group.runLoad(LOAD_BEFORE_PARTITION_MILLIS, commitsPerSecond);
    group.partition(index -> phase == Phase.HALVES ? index % 2 : index);
    group.runLoad(partitionSeconds * 1_000L, commitsPerSecond);
    long missingCount =
        group.devices.stream()
            .mapToLong(device -> group.getCommitCount() - device.commits.countCommits())
            .sum();
    startCounting(group);
    long healMillis = group.cluster.getNowMillis();
    group.heal(phase == Phase.PARTIAL ? PARTIAL_HEAL_CUT_FRACTION : 0);
    Map<VirtualMachine, Long> convergenceMillis = new HashMap<>();
    boolean converged =
        group.cluster.waitUntil(
            () -> {
              group.devices.stream()
                  .filter(device -> device.commits.containsFirst(group.getCommitCount()))
                  .forEach(
                      device ->
                          convergenceMillis.putIfAbsent(
                              device, group.cluster.getNowMillis() - healMillis));
              return convergenceMillis.size() == group.devices.size();
            },
            TIMEOUT_MILLIS);
    if (!converged) {
      failures.add(
          "Commits are missing %d ms after the heal of %s".formatted(TIMEOUT_MILLIS, phase));
      group.devices.forEach(device -> convergenceMillis.putIfAbsent(device, TIMEOUT_MILLIS));
    }
    group.cluster.scheduler.advanceTime(
        Math.max(0, healMillis + PROMISED_MILLIS - group.cluster.getNowMillis()));
    Measurement measurement =
        finishCounting(group, phase, List.copyOf(convergenceMillis.values()), missingCount);
    group.heal(0);
    return measurement;
  }

  private void startCounting(VirtualGroup group) {
    group.cluster.ledger.drainCounts(0);
    initialBytes = group.cluster.countAllSentBytes();
    group.devices.forEach(
        device -> initialDeviceBytes.put(device, group.cluster.countSentBytes(device)));
  }

  private Measurement finishCounting(
      VirtualGroup group, Phase phase, List<Long> millis, long deliveryCount) {
    long totalBytes = group.cluster.countAllSentBytes() - initialBytes;
    Map<String, Long> bytesByPurpose = new LinkedHashMap<>();
    group
        .cluster
        .ledger
        .drainCounts(totalBytes)
        .forEach((purpose, byteCount) -> bytesByPurpose.put(purpose.getLabel(), byteCount));
    return new Measurement(
        phase,
        Distribution.of(millis, value -> value / 1e3),
        (long) (deliveryCount * group.cluster.computeMedianEntryBytes()),
        totalBytes,
        Distribution.of(
            group.devices,
            device ->
                group.cluster.countSentBytes(device) - initialDeviceBytes.getOrDefault(device, 0L)),
        group.devices.stream()
            .mapToInt(device -> device.getReplica().getStatus().connectedPeerCount())
            .average()
            .orElse(0),
        bytesByPurpose);
  }
}
