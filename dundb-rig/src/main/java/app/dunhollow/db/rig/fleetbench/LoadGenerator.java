package app.dunhollow.db.rig.fleetbench;

import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.fleetbench.Measurements.Timing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This machine's share of the groups and of the load; on a host's machine, none. Thread-safe. */
final class LoadGenerator implements AutoCloseable {
  private record Load(String name, int rate, OpenLoop.Operation operation) {}

  private final MachineOptions machine;
  private final FleetCredential credential;
  private final long seed;
  private final Population population;
  private final List<String> failures = Collections.synchronizedList(new ArrayList<>());
  private volatile @Nullable SampleGroup sampleGroup;

  LoadGenerator(MachineOptions machine, PopulationOptions options, FleetCredential credential) {
    this.machine = machine;
    this.credential = credential;
    seed = options.seed + machine.machineIndex;
    population = new Population(credential, options, seed);
  }

  long getFoundedBytesPerGroup() {
    return population.getFoundedBytesPerGroup();
  }

  /** Founds {@code groupCount} groups, and in {@code directory} the group of the full devices. */
  void foundGroups(int groupCount, Path directory) {
    CompletableFuture<Void> sampleFounded =
        Tasks.runAsync(
            () -> {
              if (machine.runsLoad()) {
                sampleGroup = new SampleGroup(directory, credential, seed);
              }
            });
    int unfoundedCount = population.foundGroups(groupCount);
    if (unfoundedCount > 0) {
      throw new IllegalStateException(
          unfoundedCount + " groups were not founded within " + Population.TIMEOUT_SECONDS + " s");
    }
    sampleFounded.join();
  }

  void connectDevices(Phase phase) {
    recordFailures(
        population.setOnlineCount(machine.computeShare(phase.onlineCount())),
        "devices did not connect");
  }

  /** Returns the timings by the name of the operation, once all operations have ended. */
  Map<String, List<Timing>> runLoad(Phase phase, long startNanos) {
    List<Load> loads = listLoads(phase).stream().filter(load -> load.rate() > 0).toList();
    List<List<OpenLoop.Sample>> samples =
        Tasks.mapInParallel(
            loads.size(),
            index ->
                new OpenLoop(startNanos, loads.get(index).rate(), phase.seconds())
                    .runOperations(
                        new Random(Objects.hash(seed, loads.get(index).name())),
                        population::selectScheduler,
                        loads.get(index).operation()));
    Map<String, List<Timing>> timings = new LinkedHashMap<>();
    for (int index = 0; index < loads.size(); index++) {
      timings.put(
          loads.get(index).name(),
          samples.get(index).stream()
              .map(sample -> sample.toTiming(startNanos, group -> isAffected(group, phase.event())))
              .toList());
    }
    return timings;
  }

  void joinClassroom() {
    try {
      population.joinClassroom();
    } catch (RuntimeException e) {
      failures.add("A join of the classroom failed: " + e);
    }
  }

  /**
   * Checks that no replicated write is lost. Returns the number of {@link WriteCheck#LATE} groups.
   */
  int checkWrites() {
    Map<WriteCheck, Integer> groupCounts = population.checkWrites();
    recordFailures(
        groupCounts.getOrDefault(WriteCheck.MISSING, 0), "groups lack a replicated write");
    recordFailures(
        groupCounts.getOrDefault(WriteCheck.JOIN_FAILED, 0), "joins of the final check failed");
    return groupCounts.getOrDefault(WriteCheck.LATE, 0);
  }

  /** Returns the failures that belong to no timed operation. */
  List<String> getFailures() {
    return List.copyOf(failures);
  }

  @Override
  public void close() {
    population.close();
  }

  private List<Load> listLoads(Phase phase) {
    return List.of(
        new Load(
            "join",
            machine.computeShare(phase.joinRate()),
            sample -> population.joinGroup(sample, phase.deadlineMillis())),
        new Load(
            "full join",
            machine.computeShare(Math.min(1, phase.joinRate())),
            sample -> Objects.requireNonNull(sampleGroup).joinGroup(() -> sample.stopClock(null))),
        new Load(
            "reconnect",
            machine.computeShare(phase.reconnectRate()),
            sample -> population.reconnectDevice(sample, phase.deadlineMillis())),
        new Load("commit", machine.computeShare(phase.commitRate()), population::commitWrite));
  }

  private boolean isAffected(LoadGroup group, Phase.Event event) {
    return switch (event) {
      case CLASSROOM -> population.isClassroom(group);
      case KILL, PAUSE, RESTART, ERASE -> group.servedByFirstHost();
      default -> false;
    };
  }

  private void recordFailures(long failureCount, String description) {
    if (failureCount > 0) {
      failures.add(failureCount + " " + description);
    }
  }
}
