package app.dunhollow.db.rig.bench;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.rig.bench.JoinReport.Sample;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.network.packet.BulkDownload;
import app.dunhollow.db.rig.network.packet.PacketNetwork;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of the join benchmark. A join is timed from its scheduled start, so a late request counts
 * against it. Loading, warm-up and the comparison of rows are not timed.
 */
final class JoinBenchmark {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinBenchmark.class);
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration COMPETING_FLOW_LEAD_TIME = Duration.ofSeconds(10);

  private record Member(DatasetGroup group, EmulatedDevice device) {}

  private final JoinBenchCommand options;
  private final Testbed testbed;
  private final Dataset dataset;
  private final int maxDelayMillis;
  private final Random random;
  private final Duration timeout;
  private final CompletableFuture<Long> encodedByteCount;
  private final JoinCluster cluster;
  private final List<Member> joinedMembers = new CopyOnWriteArrayList<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  JoinBenchmark(JoinBenchCommand options, Testbed testbed, Dataset dataset) {
    this.options = options;
    this.testbed = testbed;
    this.dataset = dataset;
    maxDelayMillis =
        options.linkOptions.getProfiles().stream()
            .mapToInt(profile -> profile.delay().maxMillis())
            .max()
            .orElseThrow();
    random = new Random(options.testbedOptions.getSeed());
    timeout = Duration.ofSeconds(options.timeoutSeconds);
    encodedByteCount =
        Tasks.supplyAsync(
            () ->
                DatasetEncoder.measureByteCount(
                    dataset, options.datasetOptions.authorCount, options.loadBatchSize));
    cluster = new JoinCluster(options, testbed, random);
  }

  JoinReport measureJoins() {
    List<DatasetGroup> groups = cluster.prepareGroups(dataset);
    for (int round = 1; round < options.roundCount; round++) {
      for (String line : measureRound(groups).formatLines()) {
        LOGGER.info("Round {}: {}", round, line);
      }
      removeJoiners();
      groups.forEach(group -> group.getFounder().client().forgetGroup(group.getGroupId()));
      // The next round must not reuse a connection.
      cluster
          .getJoiners()
          .forEach(joiner -> testbed.getNetwork().resetLinks(joiner.machine()::equals));
      groups = cluster.loadGroups(dataset);
    }
    return measureRound(groups);
  }

  private JoinReport measureRound(List<DatasetGroup> groups) {
    JoinReport.Parameters parameters =
        JoinReport.Parameters.of(options, groups.get(0), encodedByteCount.join());
    Tasks.sleep(Duration.ofSeconds(options.settleSeconds));
    List<Member> joiners = new ArrayList<>();
    for (EmulatedDevice joiner : cluster.getJoiners()) {
      joiners.add(new Member(groups.get(joiners.size() % groups.size()), joiner));
    }
    cluster.getDonorMachines().forEach(EmulatedMachine::resetCounters);
    CpuMeter donorCpu = new CpuMeter(cluster.getDonorProcesses());
    CpuMeter relayCpu =
        new CpuMeter(testbed.getRelays().stream().map(Testbed.Server::process).toList());
    CpuMeter joinerCpu =
        new CpuMeter(cluster.getJoiners().stream().map(EmulatedDevice::process).toList());
    List<CpuMeter> meters = List.of(donorCpu, relayCpu, joinerCpu);
    JoinInvitations invitations = new JoinInvitations(options, cluster.getFounders());
    List<Sample> samples = new ArrayList<>();
    Duration emulatorLateTime = Duration.ZERO;
    int batchSize = options.batchSize > 0 ? options.batchSize : joiners.size();
    for (int startIndex = 0; startIndex < joiners.size(); startIndex += batchSize) {
      removeJoiners();
      List<Member> batch =
          joiners.subList(startIndex, Math.min(joiners.size(), startIndex + batchSize));
      invitations.createInvitations(groups);
      LOGGER.info("Timing {} joins", batch.size());
      meters.forEach(CpuMeter::start);
      emulatorLateTime = emulatorLateTime.minus(testbed.getNetwork().getLateTime());
      samples.addAll(
          isSequential() ? measureSequentialJoins(batch) : measureConcurrentJoins(batch));
      emulatorLateTime = emulatorLateTime.plus(testbed.getNetwork().getLateTime());
      // The CPU times include the fan-out of the last write.
      Tasks.sleep(Duration.ofMillis(maxDelayMillis + 100L));
      meters.forEach(CpuMeter::stop);
      invitations.finishBatch();
      LOGGER.info("Checking the rows of {} joiners", joinedMembers.size());
      verifyMembers(joinedMembers, true);
      verifyMembers(
          groups.stream().map(group -> new Member(group, group.getFounder())).toList(),
          samples.size() == joiners.size());
    }
    return JoinReport.of(
        parameters,
        cluster.getDonorMachines().stream().mapToLong(EmulatedMachine::getSentByteCount).sum(),
        new JoinReport.CpuMillis(
            donorCpu.getGreatestMillisPer(samples.size()),
            donorCpu.getMillisPer(samples.size()),
            relayCpu.getMillisPer(samples.size()),
            joinerCpu.getMillisPer(samples.size())),
        invitations.getSamples(),
        emulatorLateTime,
        samples,
        List.copyOf(failures));
  }

  /** Erases the group from the joiners so far, so that none of them serves a later one. */
  private void removeJoiners() {
    joinedMembers.parallelStream()
        .forEach(member -> member.device().client().forgetGroup(member.group().getGroupId()));
    joinedMembers.clear();
  }

  private List<Sample> measureSequentialJoins(List<Member> joiners) {
    List<Sample> samples = new ArrayList<>();
    for (Member member : joiners) {
      Runnable interruptions =
          () -> {
            if (options.interruptionCount > 0 && !samples.isEmpty()) {
              member.device().client().joinGroup(member.group().getInvitation());
              new JoinInterrupter(testbed.getNetwork(), random, options.interruptionCount, timeout)
                  .interruptJoin(member.device(), samples.get(0).receivedBytes());
            }
          };
      samples.add(measureJoin(member, System.nanoTime(), interruptions));
    }
    return samples;
  }

  private List<Sample> measureConcurrentJoins(List<Member> joiners) {
    long windowNanos = TimeUnit.SECONDS.toNanos(options.arrivalWindowSeconds);
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(options.startIntervalMillis);
    long[] offsetsNanos =
        windowNanos > 0
            ? random.longs(joiners.size(), 0, windowNanos).sorted().toArray()
            : LongStream.range(0, joiners.size()).map(index -> index * intervalNanos).toArray();
    long startNanos = System.nanoTime();
    CompletableFuture<Void> hostKill =
        options.killHost
            ? Tasks.runAsync(() -> killServingHost(startNanos + windowNanos / 2))
            : CompletableFuture.completedFuture(null);
    List<CompletableFuture<Sample>> samples = new ArrayList<>();
    for (Member member : joiners) {
      long scheduledNanos = startNanos + offsetsNanos[samples.size()];
      Tasks.sleepUntil(scheduledNanos);
      samples.add(Tasks.supplyAsync(() -> measureJoin(member, scheduledNanos, () -> {})));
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

  /** Runs the untimed preparation that the options ask for, which postpones the start. */
  private Sample measureJoin(Member member, long scheduledNanos, Runnable interruptions) {
    if (options.joinAtStart) {
      member.device().process().kill();
      Directories.deleteTree(member.device().dataDirectory());
      member.device().process().start();
    }
    if (options.competingFlow && testbed.getNetwork() instanceof PacketNetwork network) {
      try (BulkDownload download = new BulkDownload(network, member.device().machine())) {
        Tasks.sleep(COMPETING_FLOW_LEAD_TIME);
        download.measureGoodput();
        LinkProfile profile = member.device().machine().getProfile();
        double capacity = profile.getSustainedDownMegabits() * BulkDownload.PAYLOAD_FRACTION;
        return timeJoin(
            member, System.nanoTime(), interruptions, () -> download.measureGoodput() / capacity);
      }
    }
    long startNanos = options.joinAtStart ? System.nanoTime() : scheduledNanos;
    return timeJoin(member, startNanos, interruptions, () -> 0);
  }

  private Sample timeJoin(
      Member member,
      long startNanos,
      Runnable interruptions,
      DoubleSupplier measureCompetingShare) {
    EmulatedDevice joiner = member.device();
    EmulatedMachine machine = joiner.machine();
    machine.resetCounters();
    interruptions.run();
    double seconds = Double.POSITIVE_INFINITY;
    try {
      member.group().joinAndWrite(joiner, timeout);
      seconds = (System.nanoTime() - startNanos) / 1e9;
      joinedMembers.add(member);
    } catch (IllegalStateException | UncheckedIOException e) {
      failures.add("Join of " + joiner.getName() + " is unfinished: " + e.getMessage());
    }
    long endNanos = System.nanoTime();
    double competingShare = measureCompetingShare.getAsDouble();
    long receivedByteCount = machine.getReceivedByteCount();
    long sentByteCount = machine.getSentByteCount();
    if (Double.isFinite(seconds)
        && !(isSequential()
            ? member.group().hasExpectedRows(joiner)
            : member.group().hasExpectedRowCount(joiner))) {
      failures.add(joiner.getName() + " had wrong rows after its first acknowledgement");
    }
    // A donor keeps sending until it learns that the joiner has everything.
    Tasks.sleepUntil(endNanos + machine.getRoundTrip().toNanos());
    return new Sample(
        machine.getProfile().name(),
        machine.getDelay().toMillis(),
        seconds,
        JoinBounds.compute(
            machine.getRoundTrip(),
            encodedByteCount.join(),
            cluster.getPathMegabits(machine.getProfile())),
        receivedByteCount,
        sentByteCount,
        machine.getOfferedByteCount(),
        competingShare);
  }

  private void verifyMembers(List<Member> members, boolean compareRows) {
    long deadlineNanos = System.nanoTime() + PROPAGATION_TIMEOUT.toNanos();
    members.parallelStream()
        .forEach(
            member -> {
              DatasetGroup group = member.group();
              EmulatedDevice device = member.device();
              Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
              if (!Tasks.waitUntil(remaining, () -> group.hasAllFirstWrites(device))) {
                failures.add(device.getName() + " lacks the first write of another member");
              }
              if (compareRows && !group.hasExpectedRows(device)) {
                failures.add(device.getName() + " has rows that differ from the dataset");
              }
            });
  }

  private boolean isSequential() {
    return options.arrivalWindowSeconds == 0 && options.batchSize == 0;
  }
}
