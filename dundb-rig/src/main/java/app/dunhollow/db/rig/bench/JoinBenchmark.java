package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.bench.JoinBenchCommand.Donor;
import app.dunhollow.db.rig.bench.JoinReport.Sample;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.report.Distribution;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of the join benchmark. A join is timed from its scheduled start, so a late request counts
 * against it. Loading, warm-up and the comparison of rows are not timed.
 */
final class JoinBenchmark {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinBenchmark.class);
  private static final int HOST_COUNT = 3;
  private static final int WARMUP_ROW_COUNT = 5_000;
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(60);

  private final JoinBenchCommand options;
  private final Testbed testbed;
  private final Random random;
  private final Duration timeout;
  private final List<EmulatedDevice> joiners = new ArrayList<>();
  private final List<List<EmulatedDevice>> warmupDevicesByProcess = new ArrayList<>();
  private final List<EmulatedDevice> members = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  JoinBenchmark(JoinBenchCommand options, Testbed testbed) {
    this.options = options;
    this.testbed = testbed;
    random = new Random(options.testbedOptions.getSeed());
    timeout = Duration.ofSeconds(options.timeoutSeconds);
  }

  JoinReport measureJoins(Dataset dataset) {
    EmulatedDevice founder = startDonors();
    if (options.donorWarmupJoinCount > 0) {
      LOGGER.info("Running {} warm-up joins for the donors", options.donorWarmupJoinCount);
      DonorWarmUp.runJoins(
          testbed, founder, options.donorWarmupJoinCount, options.testbedOptions.getSeed() + 2);
    }
    testbed.addJvmOptions(options.joinerJvmOptions);
    startJoiners();
    DatasetGroup group = prepareGroup(founder, dataset);
    for (int round = 1; round < options.roundCount; round++) {
      for (String line : measureRound(founder, group).formatLines()) {
        LOGGER.info("Round {}: {}", round, line);
      }
      forgetGroup(group);
      group = loadGroup(founder, dataset);
    }
    return measureRound(founder, group);
  }

  /** Leaves the joiners with no data and no connection that the next round could reuse. */
  private void forgetGroup(DatasetGroup group) {
    members.parallelStream().forEach(member -> member.client().forgetGroup(group.getGroupId()));
    members.clear();
    joiners.forEach(joiner -> testbed.getNetwork().resetLinks(joiner.machine()::equals));
  }

  private JoinReport measureRound(EmulatedDevice founder, DatasetGroup group) {
    configureLinks(founder);
    Tasks.sleep(Duration.ofSeconds(options.settleSeconds));

    LOGGER.info("Timing {} joins", joiners.size());
    List<EmulatedMachine> donorMachines =
        options.donor == Donor.HOSTS
            ? testbed.getHosts().stream().map(Testbed.Server::machine).toList()
            : List.of(founder.machine());
    donorMachines.forEach(EmulatedMachine::resetCounters);
    joiners.forEach(joiner -> joiner.machine().resetCounters());
    CpuMeter donorCpu =
        new CpuMeter(
            options.donor == Donor.HOSTS
                ? getProcesses(testbed.getHosts())
                : List.of(founder.process()));
    CpuMeter relayCpu = new CpuMeter(getProcesses(testbed.getRelays()));
    CpuMeter joinerCpu =
        new CpuMeter(joiners.stream().map(EmulatedDevice::process).distinct().toList());
    List<Sample> samples =
        isSequential() ? measureSequentialJoins(group) : measureConcurrentJoins(group);
    // The CPU times include the fan-out of the last write.
    Tasks.sleep(Duration.ofMillis(2L * options.delayRange.maxMillis() + 100));
    JoinReport.CpuMillis cpuMillis =
        new JoinReport.CpuMillis(
            donorCpu.getGreatestMillisPer(samples.size()),
            donorCpu.getMillisPer(samples.size()),
            relayCpu.getMillisPer(samples.size()),
            joinerCpu.getMillisPer(samples.size()));

    long donorSentBytes = donorMachines.stream().mapToLong(EmulatedMachine::getSentByteCount).sum();
    members.add(founder);
    verifyMembers(group);
    return new JoinReport(
        JoinReport.Parameters.of(options, group.getTableCount(), group.getSummary()),
        Distribution.of(samples, Sample::seconds),
        Distribution.of(samples, Sample::floorSeconds),
        Distribution.of(samples, sample -> sample.seconds() / sample.floorSeconds()),
        samples.stream().filter(sample -> Double.isInfinite(sample.seconds())).count(),
        Distribution.of(samples, sample -> (double) sample.receivedBytes()),
        Distribution.of(samples, sample -> (double) sample.sentBytes()),
        donorSentBytes / samples.size(),
        cpuMillis,
        samples,
        List.copyOf(failures));
  }

  private EmulatedDevice startDonors() {
    if (options.donor == Donor.DIRECT_MEMBER) {
      return testbed.startListeningNode("founder");
    }
    if (options.donor == Donor.HOSTS) {
      testbed.startHosts(HOST_COUNT);
    } else {
      testbed.startRelays(1);
    }
    return testbed.startNode("founder", testbed.getFleetOptions());
  }

  private void startJoiners() {
    int warmupCount = options.warmupJoinCount;
    if (options.coldJvm && warmupCount > 0) {
      warmupDevicesByProcess.add(testbed.startDevices("warmup", warmupCount, List.of()));
    }
    while (joiners.size() < options.joinerCount) {
      int startIndex = joiners.size();
      if (options.coldJvm) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        joiners.addAll(
            Tasks.mapInParallel(
                Math.min((coreCount + 1) / 2, options.joinerCount - startIndex),
                index -> testbed.startNode("joiner" + (startIndex + index), List.of())));
      } else {
        int timedCount = Math.min(options.devicesPerProcess, options.joinerCount - joiners.size());
        List<EmulatedDevice> devices =
            testbed.startDevices("joiner" + startIndex, timedCount + warmupCount, List.of());
        joiners.addAll(devices.subList(0, timedCount));
        warmupDevicesByProcess.add(devices.subList(timedCount, devices.size()));
      }
    }
  }

  /**
   * The warm-up uses another group, so that it adds no donors and caches none of the timed data.
   */
  private DatasetGroup prepareGroup(EmulatedDevice founder, Dataset dataset) {
    if (options.warmupJoinCount == 0) {
      return loadGroup(founder, dataset);
    }
    DatasetGroup warmupGroup =
        loadGroup(
            founder,
            new GeneratedDataset(
                options.testbedOptions.getSeed() + 1,
                WARMUP_ROW_COUNT,
                GeneratedDataset.DEFAULT_TABLE_COUNT,
                GeneratedDataset.DEFAULT_OPERATIONS_PER_ROW));
    long settledNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(options.settleSeconds);
    DatasetGroup group = loadGroup(founder, dataset);
    Tasks.sleepUntil(settledNanos);
    LOGGER.info("Running {} warm-up joins per process", options.warmupJoinCount);
    Tasks.runInParallel(
        warmupDevicesByProcess,
        devices -> devices.forEach(device -> warmupGroup.joinAndWrite(device, timeout)));
    Tasks.runInParallel(
        warmupDevicesByProcess,
        devices ->
            devices.forEach(device -> device.client().forgetGroup(warmupGroup.getGroupId())));
    founder.client().forgetGroup(warmupGroup.getGroupId());
    return group;
  }

  private DatasetGroup loadGroup(EmulatedDevice founder, Dataset dataset) {
    DatasetGroup group = new DatasetGroup(founder, dataset, options.loadBatchSize);
    if (options.donor == Donor.HOSTS) {
      founder.awaitReplicated(group.getGroupId());
    }
    LOGGER.info("Loaded a group of {} rows", group.getSummary().rowCount());
    return group;
  }

  /** Splits each joiner's delay so that its relayed path to the founder has exactly that delay. */
  private void configureLinks(EmulatedDevice founder) {
    Duration minDelay = Duration.ofMillis(options.delayRange.minMillis());
    founder.machine().setDelay(minDelay);
    founder.machine().setBandwidth(options.donorUplinkMegabits, 0);
    testbed.getHosts().forEach(host -> host.machine().setBandwidth(options.donorUplinkMegabits, 0));
    for (EmulatedDevice joiner : joiners) {
      Duration delay = Duration.ofMillis(options.delayRange.drawMillis(random));
      joiner.machine().setDelay(delay, delay.minus(minDelay.dividedBy(2)));
      joiner.machine().setBandwidth(options.bandwidthMegabits, options.bandwidthMegabits);
    }
  }

  private List<Sample> measureSequentialJoins(DatasetGroup group) {
    List<Sample> samples = new ArrayList<>();
    for (EmulatedDevice joiner : joiners) {
      long startNanos = System.nanoTime();
      if (options.interruptionCount > 0 && !samples.isEmpty()) {
        joiner.client().joinGroup(group.getInvitation());
        new JoinInterrupter(testbed.getNetwork(), random, options.interruptionCount, timeout)
            .interruptJoin(joiner, samples.get(0).receivedBytes());
      }
      samples.add(measureJoin(group, joiner, startNanos));
    }
    return samples;
  }

  private List<Sample> measureConcurrentJoins(DatasetGroup group) {
    long windowNanos = TimeUnit.SECONDS.toNanos(options.arrivalWindowSeconds);
    long[] offsetsNanos = random.longs(joiners.size(), 0, windowNanos).sorted().toArray();
    long startNanos = System.nanoTime();
    CompletableFuture<Void> hostKill =
        options.killHost
            ? Tasks.runAsync(() -> killServingHost(startNanos + windowNanos / 2))
            : CompletableFuture.completedFuture(null);
    List<CompletableFuture<Sample>> samples = new ArrayList<>();
    for (EmulatedDevice joiner : joiners) {
      long scheduledNanos = startNanos + offsetsNanos[samples.size()];
      Tasks.sleepUntil(scheduledNanos);
      samples.add(Tasks.supplyAsync(() -> measureJoin(group, joiner, scheduledNanos)));
    }
    hostKill.join();
    return Tasks.awaitAll(samples);
  }

  private void killServingHost(long scheduledNanos) {
    Tasks.sleepUntil(scheduledNanos);
    ChildProcess host = testbed.findBusiestHost().process();
    host.kill();
    LOGGER.info("Killed {}", host.getName());
  }

  private Sample measureJoin(DatasetGroup group, EmulatedDevice joiner, long scheduledNanos) {
    try {
      group.joinAndWrite(joiner, timeout);
    } catch (IllegalStateException | UncheckedIOException e) {
      failures.add("Join of " + joiner.getName() + " is unfinished: " + e.getMessage());
      return createSample(group, joiner.machine(), Double.POSITIVE_INFINITY);
    }
    Sample sample =
        createSample(group, joiner.machine(), (System.nanoTime() - scheduledNanos) / 1e9);
    members.add(joiner);
    if (!(isSequential() ? group.hasExpectedRows(joiner) : group.hasExpectedRowCount(joiner))) {
      failures.add(joiner.getName() + " had wrong rows after its first acknowledgement");
    }
    return sample;
  }

  private Sample createSample(DatasetGroup group, EmulatedMachine joiner, double seconds) {
    double megabits = group.getSummary().floorByteCount() * 8 / 1e6;
    double transferSeconds =
        options.bandwidthMegabits > 0 ? megabits / options.bandwidthMegabits : 0;
    double floorSeconds = 4 * joiner.getDelay().toMillis() / 1e3 + transferSeconds;
    return new Sample(
        joiner.getDelay().toMillis(),
        seconds,
        floorSeconds,
        joiner.getReceivedByteCount(),
        joiner.getSentByteCount());
  }

  private void verifyMembers(DatasetGroup group) {
    LOGGER.info("Checking the rows of {} members", members.size());
    long deadlineNanos = System.nanoTime() + PROPAGATION_TIMEOUT.toNanos();
    members.parallelStream()
        .forEach(
            member -> {
              Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
              if (!Tasks.waitUntil(remaining, () -> group.hasAllFirstWrites(member))) {
                failures.add(member.getName() + " lacks the first write of another member");
              }
              if (!group.hasExpectedRows(member)) {
                failures.add(member.getName() + " has rows that differ from the dataset");
              }
            });
  }

  private boolean isSequential() {
    return options.arrivalWindowSeconds == 0;
  }

  private static List<ChildProcess> getProcesses(List<Testbed.Server> servers) {
    return servers.stream().map(Testbed.Server::process).toList();
  }
}
