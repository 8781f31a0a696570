package app.dunhollow.db.rig.fleetbench.device;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.rig.fleetbench.socket.LinkConditions;
import app.dunhollow.db.rig.fleetbench.socket.ShardLoop;
import app.dunhollow.db.rig.fleetbench.socket.TrafficCounts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One thread's share of the groups, the load devices and the load. All devices of a group are on
 * the same thread, so nothing is locked. Thread-safe: each method runs on that thread.
 */
public final class DeviceShard implements AutoCloseable {
  /**
   * The totals since the start.
   *
   * @param maxTurnMillis the longest time without a poll of the sockets, since the previous sample
   */
  public record Sample(
      long sentPacketCount,
      long sentBytes,
      long receivedPacketCount,
      long receivedBytes,
      long omittedConnectionCount,
      long onlineCount,
      double maxTurnMillis) {
    public static final Sample ZERO = new Sample(0, 0, 0, 0, 0, 0, 0);

    public Sample addSample(Sample other) {
      return new Sample(
          sentPacketCount + other.sentPacketCount,
          sentBytes + other.sentBytes,
          receivedPacketCount + other.receivedPacketCount,
          receivedBytes + other.receivedBytes,
          omittedConnectionCount + other.omittedConnectionCount,
          onlineCount + other.onlineCount,
          Math.max(maxTurnMillis, other.maxTurnMillis));
    }

    /** Returns this sample with only the traffic since {@code earlier}. */
    public Sample subtractTraffic(Sample earlier) {
      return new Sample(
          sentPacketCount - earlier.sentPacketCount,
          sentBytes - earlier.sentBytes,
          receivedPacketCount - earlier.receivedPacketCount,
          receivedBytes - earlier.receivedBytes,
          omittedConnectionCount - earlier.omittedConnectionCount,
          onlineCount,
          maxTurnMillis);
    }
  }

  private final ShardLoop loop;
  private final ShardContext context;
  private final Population population;
  private final Workload workload;
  private final List<ConvergenceCheck> convergenceChecks = new ArrayList<>();

  /**
   * Starts the thread.
   *
   * @param setupConcurrency how many sessions the setup starts at once
   * @param failureHandler receives a description of each wrong answer and exception
   */
  public DeviceShard(
      PopulationOptions options,
      LinkConditions conditions,
      long seed,
      int setupConcurrency,
      Consumer<String> failureHandler) {
    loop =
        new ShardLoop(
            "load-devices",
            failure -> failureHandler.accept(failure + " at " + failure.getStackTrace()[0]));
    context = new ShardContext(loop, conditions, options, seed, failureHandler);
    population = new Population(context, setupConcurrency);
    workload = new Workload(context, population);
  }

  public CompletableFuture<Void> foundGroups(
      FleetCredential credential, int shardIndex, int shardCount) {
    return composeTask(
        () ->
            population.foundGroups(
                new PopulationPlan(context.options, credential, shardIndex, shardCount, loop)));
  }

  /** Gives every device a first session, and leaves {@code onlineCount} of them connected. */
  public CompletableFuture<Void> connectDevices(int onlineCount) {
    return composeTask(
        () ->
            population
                .createCursors(onlineCount)
                .thenCompose(unused -> population.setOnlineCount(onlineCount)));
  }

  /** Discards all timings, and counts the seconds of later ones from {@code startNanos}. */
  public CompletableFuture<Void> resetTimings(long startNanos) {
    return runTask(() -> context.operations = new OperationLog(startNanos));
  }

  /** Starts {@code load}, and meanwhile connects or disconnects devices as it requires. */
  public CompletableFuture<Void> startLoad(Load load, long startNanos, long endNanos) {
    return runTask(
        () -> {
          var unused = population.setOnlineCount(load.onlineCount());
          workload.startLoad(load, startNanos, endNanos);
        });
  }

  /** Starts to time {@link OperationKind#CONVERGENCE} for every connected device. */
  public CompletableFuture<Void> startConvergenceCheck(long startNanos) {
    return runTask(
        () ->
            convergenceChecks.add(
                new ConvergenceCheck(context, population.onlineDevices, startNanos)));
  }

  public CompletableFuture<Boolean> hasPendingOperations() {
    return loop.submitTask(
        () ->
            workload.getPendingCount() > 0
                || convergenceChecks.stream().anyMatch(ConvergenceCheck::isRunning));
  }

  public CompletableFuture<Sample> takeSample() {
    TrafficCounts counts = context.sockets.getCounts();
    return loop.submitTask(
        () ->
            new Sample(
                counts.sentPacketCount,
                counts.sentBytes,
                counts.receivedPacketCount,
                counts.receivedBytes,
                counts.omittedConnectionCount,
                population.onlineDevices.size(),
                loop.takeMaxTurnNanos() / 1e6));
  }

  /** Disconnects all devices, and returns a copy of the timings. */
  public CompletableFuture<OperationLog> stopLoad() {
    return loop.submitTask(
        () -> {
          workload.disconnectJoiners();
          var unused = population.setOnlineCount(0);
          // Devices with unreplicated writes stay connected, and still record operations.
          OperationLog copy = new OperationLog(0);
          OperationLog.mergeHistograms(context.operations.getHistograms(), copy.getHistograms());
          return copy;
        });
  }

  /**
   * Returns, for each group, the latest sequence of each chain that was confirmed as replicated.
   */
  public CompletableFuture<Map<GroupId, Map<ChainId, Long>>> listReplicatedSequences() {
    return loop.submitTask(
        () -> {
          Map<GroupId, Map<ChainId, Long>> result = new HashMap<>();
          for (LoadGroup group : population.groups) {
            result.put(
                group.id,
                group.chains.stream()
                    .filter(chain -> chain.replicatedSequence > 0)
                    .collect(
                        Collectors.toMap(
                            chain -> chain.latest.chain(), chain -> chain.replicatedSequence)));
          }
          return result;
        });
  }

  @Override
  public void close() {
    loop.close();
  }

  private CompletableFuture<Void> composeTask(Supplier<CompletableFuture<Void>> task) {
    return CompletableFuture.completedFuture(task)
        .thenComposeAsync(Supplier::get, loop.getExternalExecutor());
  }

  private CompletableFuture<Void> runTask(Runnable task) {
    return CompletableFuture.runAsync(task, loop.getExternalExecutor());
  }
}
