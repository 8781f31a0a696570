package app.dunhollow.db.rig.fleetbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.device.DeviceShard;
import app.dunhollow.db.rig.fleetbench.device.Histogram;
import app.dunhollow.db.rig.fleetbench.device.Load;
import app.dunhollow.db.rig.fleetbench.device.OperationKind;
import app.dunhollow.db.rig.fleetbench.device.OperationLog;
import app.dunhollow.db.rig.fleetbench.device.PopulationOptions;
import app.dunhollow.db.rig.fleetbench.socket.LinkConditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This machine's share of the groups and of the load; on a host's machine, none. Thread-safe. */
final class LoadGenerator implements AutoCloseable {
  /** The sessions that all generators together start at once during the setup, for each host. */
  private static final int SETUP_CONCURRENCY_PER_HOST = 48;

  /** More of them for each millisecond of one-way delay, during which a host has no work. */
  private static final int SETUP_CONCURRENCY_PER_DELAY_MILLI = 2;

  final LinkConditions conditions;

  private final MachineOptions machine;
  private final PopulationOptions options;
  private final List<DeviceShard> shards = new ArrayList<>();
  private final Map<String, Integer> failureCounts = new ConcurrentHashMap<>();
  private volatile @Nullable FullDevices fullDevices;

  LoadGenerator(MachineOptions machine, PopulationOptions options, int hostCount) {
    this.machine = machine;
    this.options = options;
    conditions = new LinkConditions(options.delayMillis, options.downlinkMegabits);
    int hostConcurrency =
        SETUP_CONCURRENCY_PER_HOST + SETUP_CONCURRENCY_PER_DELAY_MILLI * options.delayMillis;
    int concurrency = Math.max(1, hostConcurrency * hostCount / machine.countAllShards());
    while (machine.runsLoad() && shards.size() < machine.threadCount) {
      long seed = new SplittableRandom(options.seed).split().nextLong() + getPart(shards.size());
      shards.add(
          new DeviceShard(
              options,
              conditions,
              new SplittableRandom(seed).nextLong(),
              concurrency,
              this::recordFailure));
    }
  }

  /** Founds the groups, with those of the full devices in {@code directory} if there are joins. */
  void foundGroups(FleetCredential credential, List<Phase> phases, Path directory) {
    CompletableFuture<Void> founded =
        Tasks.runAsync(
            () -> {
              if (machine.runsLoad() && phases.stream().anyMatch(LoadGenerator::hasJoins)) {
                fullDevices =
                    new FullDevices(directory, credential, options.seed, this::recordFailure);
              }
            });
    callShards((shard, part) -> shard.foundGroups(credential, part, machine.countAllShards()));
    Futures.awaitResult(founded);
  }

  void connectDevices(Phase firstPhase) {
    callShards((shard, part) -> shard.connectDevices(getShare(firstPhase, part).onlineCount()));
  }

  /** Returns after the last phase, with the timings of the full devices. */
  Map<OperationKind, NavigableMap<Integer, Histogram>> runPhases(
      List<Phase> phases, long startNanos) {
    callShards((shard, part) -> shard.resetTimings(startNanos));
    OperationLog fullJoins = new OperationLog(startNanos);
    List<CompletableFuture<Void>> pendingJoins = new ArrayList<>();
    long phaseNanos = startNanos;
    for (Phase phase : phases) {
      long beginNanos = phaseNanos;
      long endNanos = beginNanos + TimeUnit.SECONDS.toNanos(phase.seconds());
      Tasks.sleepUntil(beginNanos);
      callShards((shard, part) -> shard.startLoad(getShare(phase, part), beginNanos, endNanos));
      FullDevices devices = fullDevices;
      for (int second = 0;
          devices != null && hasJoins(phase) && second < phase.seconds();
          second += FullDevices.JOIN_INTERVAL_SECONDS) {
        long nanos = beginNanos + TimeUnit.SECONDS.toNanos(second);
        Tasks.sleepUntil(nanos);
        pendingJoins.add(
            Tasks.runAsync(
                () -> devices.joinGroup(fullJoins, nanos, phase.load().timeoutMillis())));
      }
      phaseNanos = endNanos;
    }
    Tasks.sleepUntil(phaseNanos);
    Tasks.awaitAll(pendingJoins);
    closeFullDevices();
    return fullJoins.getHistograms();
  }

  /** Waits for the pending operations, disconnects all devices, and adds their timings. */
  void stopLoad(Map<OperationKind, NavigableMap<Integer, Histogram>> histograms) {
    while (callShards((shard, part) -> shard.hasPendingOperations()).contains(true)) {
      Tasks.sleep(Duration.ofMillis(100));
    }
    callShards((shard, part) -> shard.stopLoad())
        .forEach(log -> OperationLog.mergeHistograms(log.getHistograms(), histograms));
  }

  void startConvergenceCheck(long startNanos) {
    callShards((shard, part) -> shard.startConvergenceCheck(startNanos));
  }

  CompletableFuture<DeviceShard.Sample> takeSample() {
    CompletableFuture<DeviceShard.Sample> sum =
        CompletableFuture.completedFuture(DeviceShard.Sample.ZERO);
    for (DeviceShard shard : shards) {
      sum = sum.thenCombine(shard.takeSample(), DeviceShard.Sample::addSample);
    }
    return sum;
  }

  /** Returns the replicated writes of each group, and its owners by {@code list}. */
  List<WriteCheck.ExpectedGroup> listExpectedGroups(HostList list) {
    List<WriteCheck.ExpectedGroup> groups = new ArrayList<>();
    for (Map<GroupId, Map<ChainId, Long>> shardGroups :
        callShards((shard, part) -> shard.listReplicatedSequences())) {
      shardGroups.forEach(
          (groupId, chains) -> {
            Map<String, Long> sequences = new HashMap<>();
            chains.forEach((chain, number) -> sequences.put(WriteCheck.formatChain(chain), number));
            List<String> owners =
                list.selectHostIds(groupId).stream()
                    .map(host -> requireNonNull(list.findHost(host)).stableId())
                    .toList();
            groups.add(new WriteCheck.ExpectedGroup(groupId.toString(), owners, sequences));
          });
    }
    return groups;
  }

  /** Returns the wrong answers and exceptions, each with its count. */
  List<String> listFailures() {
    return failureCounts.entrySet().stream()
        .map(failure -> failure.getValue() + " times: " + failure.getKey())
        .toList();
  }

  @Override
  public void close() {
    shards.forEach(DeviceShard::close);
    closeFullDevices();
  }

  private void closeFullDevices() {
    FullDevices devices = fullDevices;
    fullDevices = null;
    if (devices != null) {
      devices.close();
    }
  }

  private static boolean hasJoins(Phase phase) {
    return phase.load().joinRate() + phase.load().classroomJoinRate() > 0;
  }

  /** Returns the index of a local shard among those of all machines. */
  private int getPart(int shardIndex) {
    return machine.getGeneratorIndex() * machine.threadCount + shardIndex;
  }

  private Load getShare(Phase phase, int part) {
    return phase.load().computeShare(part, machine.countAllShards());
  }

  private <T> List<T> callShards(BiFunction<DeviceShard, Integer, CompletableFuture<T>> call) {
    return Tasks.awaitAll(
        IntStream.range(0, shards.size())
            .mapToObj(index -> call.apply(shards.get(index), getPart(index)))
            .toList());
  }

  private void recordFailure(String description) {
    failureCounts.merge(description, 1, Integer::sum);
  }
}
