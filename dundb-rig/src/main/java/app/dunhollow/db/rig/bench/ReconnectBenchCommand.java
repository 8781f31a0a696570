package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedNetwork;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench reconnect}: catch-up time, reconnect bytes and write propagation. */
@Command(
    name = "reconnect",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times the catch-up after a reconnect, and the propagation of a write.")
final class ReconnectBenchCommand implements Callable<Integer> {
  private static final int HOST_COUNT = 3;
  private static final int DEVICES_PER_PROCESS = 100;

  /** Outlasts the minimum interval between dials, which the previous round has started. */
  private static final int DEFAULT_OUTAGE_MILLIS = 1_100;

  /**
   * The floor is one round trip for a reconnect or a change of address, and the path's delay for a
   * write.
   */
  private record Sample(double seconds, double floorSeconds, long byteCount) {
    double getExcessMillis() {
      return (seconds - floorSeconds) * 1e3;
    }
  }

  record ReconnectReport(
      long seed,
      LinkProfile link,
      int authorCount,
      int missedCommitCount,
      Distribution catchUpSeconds,
      Distribution catchUpExcessMillis,
      Distribution catchUpBytes,
      Distribution emptyReconnectBytes,
      Distribution propagationExcessMillis,
      Distribution sameAddressExcessMillis,
      Distribution addressChangeExcessMillis,
      Distribution hostCpuMillis,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      return List.of(
          "%d authors, %d missed commits, seed %d".formatted(authorCount, missedCommitCount, seed),
          link.formatLine(),
          catchUpSeconds.formatLine("catch-up (s)", 3),
          catchUpExcessMillis.formatLine("catch-up - 1 RTT (ms)", 1),
          catchUpBytes.formatLine("catch-up bytes", 0),
          emptyReconnectBytes.formatLine("bytes with nothing missed", 0),
          propagationExcessMillis.formatLine("propagation - delay (ms)", 1),
          sameAddressExcessMillis.formatLine("same address - 1 RTT (ms)", 1),
          addressChangeExcessMillis.formatLine("new address - 1 RTT (ms)", 1),
          hostCpuMillis.formatLine("host CPU / reconnect (ms)", 1));
    }
  }

  @Option(names = "--no-hosts", description = "Connects the devices through a relay instead.")
  boolean withoutHosts;

  @Option(names = "--members", description = "Devices that reconnect.")
  int memberCount = 5;

  @Option(
      names = "--heal-interval-ms",
      description = "Time between the ends of two members' outages, because they share the CPU.")
  int healIntervalMillis;

  @Option(names = "--past-authors", description = "Devices that wrote once and then went offline.")
  int pastAuthorCount;

  @Option(names = "--missed-commits", description = "Commits written during each disconnection.")
  int missedCommitCount = 100;

  @Option(names = "--rounds", description = "Timed repetitions of each measurement.")
  int roundCount = 20;

  @Option(
      names = "--warmup-rounds",
      description = "Untimed repetitions; byte-level links have no delay in them.")
  int warmupRoundCount = 10;

  @Option(names = "--outage-ms", description = "Least duration of each disconnection.")
  int outageMillis = DEFAULT_OUTAGE_MILLIS;

  @Option(
      names = "--new-address",
      description = "Members return from each outage with a new address.")
  boolean newAddress;

  @Mixin LinkOptions linkOptions = new LinkOptions(50, 50);

  @Mixin TestbedOptions options = new TestbedOptions();

  private final Random random = new Random();
  private final List<Sample> catchUps = new ArrayList<>();
  private final List<Sample> emptyReconnects = new ArrayList<>();
  private final List<Sample> propagations = new ArrayList<>();
  private final List<Sample> exchanges = new ArrayList<>();
  private final List<Sample> addressChanges = new ArrayList<>();

  /** For each heal, the CPU time of all hosts per member. */
  private final List<Double> hostCpuMillis = new ArrayList<>();

  private record Setup(
      EmulatedNetwork network,
      List<ChildProcess> hosts,
      NotesGroup group,
      EmulatedDevice writer,
      List<EmulatedDevice> members) {
    Set<EmulatedMachine> getMachines() {
      return Set.copyOf(members.stream().map(EmulatedDevice::machine).toList());
    }
  }

  @Override
  public Integer call() throws Exception {
    requireAtLeast("--members", memberCount, 1);
    requireAtLeast("--past-authors", pastAuthorCount, 0);
    requireAtLeast("--missed-commits", missedCommitCount, 1);
    requireAtLeast("--rounds", roundCount, 1);
    requireAtLeast("--outage-ms", outageMillis, 0);
    requireAtLeast("--heal-interval-ms", healIntervalMillis, 0);
    if (newAddress) {
      linkOptions.requirePacketLevel("--new-address");
    }
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException {
    random.setSeed(options.getSeed());
    try (Testbed testbed = new Testbed(options, linkOptions.createNetwork(options.getSeed()))) {
      Setup setup = prepareGroup(testbed);
      runRounds(setup, warmupRoundCount);
      if (!linkOptions.isPacketLevel()) {
        setup
            .members()
            .forEach(member -> member.machine().configureLink(linkOptions.getProfile(), random));
      }
      runRounds(setup, roundCount);
      return createReport(setup).publishTo(options.getOutputDirectory());
    }
  }

  private Setup prepareGroup(Testbed testbed) {
    if (withoutHosts) {
      testbed.startRelays(1);
    } else {
      testbed.startHosts(HOST_COUNT);
    }
    EmulatedDevice writer = testbed.startNode("writer", testbed.getFleetOptions());
    NotesGroup group = new NotesGroup(writer);
    for (int authorIndex = 0; authorIndex < pastAuthorCount; authorIndex += DEVICES_PER_PROCESS) {
      int count = Math.min(DEVICES_PER_PROCESS, pastAuthorCount - authorIndex);
      List<EmulatedDevice> authors = testbed.startDevices("author" + authorIndex, count, List.of());
      group.addMembers(authors, random);
      authors.get(0).process().kill();
      authors.forEach(author -> Directories.deleteTree(author.dataDirectory()));
    }
    if (linkOptions.isPacketLevel()) {
      // A transport would carry the round-trip time of a faster warm-up into the timed rounds.
      testbed.setDeviceLink(linkOptions.getProfile());
    }
    List<EmulatedDevice> members =
        testbed.startDeviceProcesses("member", memberCount, DEVICES_PER_PROCESS, List.of());
    group.addMembers(members, random);
    group.watchDevices(members);
    return new Setup(
        testbed.getNetwork(),
        testbed.getHosts().stream().map(Testbed.Server::process).toList(),
        group,
        writer,
        members);
  }

  /** Replaces the samples by those of {@code count} new rounds. */
  private void runRounds(Setup setup, int count) {
    List.of(catchUps, emptyReconnects, propagations, exchanges, addressChanges, hostCpuMillis)
        .forEach(List::clear);
    for (int round = 0; round < count; round++) {
      catchUps.addAll(measureReconnects(setup, missedCommitCount));
      emptyReconnects.addAll(measureReconnects(setup, 0));
      propagations.addAll(measurePropagation(setup));
      if (linkOptions.isPacketLevel()) {
        exchanges.addAll(measureExchange(setup));
        // The members are not told of their new addresses.
        setup.network().resetLinks(setup.getMachines()::contains);
        addressChanges.addAll(measureExchange(setup));
      }
    }
  }

  /** Times each member from its first contact after the heal until it has every row. */
  private List<Sample> measureReconnects(Setup setup, int commitCount) {
    String groupId = setup.group().getGroupId();
    Set<EmulatedMachine> machines = setup.getMachines();
    List<Cancellable> cuts =
        setup.members().stream()
            .map(member -> setup.network().isolateMachines(Set.of(member.machine())))
            .toList();
    if (newAddress || !linkOptions.isPacketLevel()) {
      setup.network().resetLinks(machines::contains);
    }
    long healNanos = System.nanoTime() + Duration.ofMillis(outageMillis).toNanos();
    setup.group().writeNotes(setup.writer(), commitCount, random);
    if (!withoutHosts) {
      setup.writer().awaitReplicated(groupId);
    }
    setup.members().forEach(member -> pollCaughtUp(member, groupId, false));
    Tasks.sleepUntil(healNanos);
    CpuMeter hostCpu = new CpuMeter(setup.hosts());
    hostCpu.start();
    long firstHealNanos = System.nanoTime();
    List<Sample> samples =
        Tasks.mapInParallel(
            memberCount,
            index -> {
              Tasks.sleepUntil(firstHealNanos + index * 1_000_000L * healIntervalMillis);
              return measureCatchUp(setup.group(), setup.members().get(index), cuts.get(index));
            });
    // The hosts have yet to receive the members' confirmations.
    Tasks.sleep(Duration.ofMillis(linkOptions.getProfile().delay().maxMillis() + 100L));
    hostCpu.stop();
    hostCpuMillis.add(hostCpu.getMillisPer(memberCount));
    return samples;
  }

  /** Polls the plain status, because a request that waits for it causes traffic of its own. */
  private static void pollCaughtUp(EmulatedDevice member, String groupId, boolean expected) {
    BooleanSupplier isExpected =
        () -> member.client().getStatus(groupId).path("caught_up").asBoolean() == expected;
    if (!Tasks.waitUntil(EmulatedDevice.SETUP_TIMEOUT, isExpected)) {
      throw new IllegalStateException(member.getName() + " never reports caught_up=" + expected);
    }
  }

  private static Sample measureCatchUp(NotesGroup group, EmulatedDevice member, Cancellable cut) {
    EmulatedMachine machine = member.machine();
    machine.resetCounters();
    long startNanos = System.nanoTime();
    cut.cancel();
    double seconds = group.awaitAllCommits(member, startNanos);
    pollCaughtUp(member, group.getGroupId(), true);
    return new Sample(
        seconds - (machine.getFirstContactNanos() - startNanos) / 1e9,
        machine.getRoundTrip().toMillis() / 1e3,
        machine.getSentByteCount() + machine.getReceivedByteCount());
  }

  /** Every device writes, and each member is timed until it has the writes of all. */
  private List<Sample> measureExchange(Setup setup) {
    long startNanos = System.nanoTime();
    setup.group().writeNote(setup.writer(), random);
    Tasks.runInParallel(setup.members(), member -> setup.group().writeNote(member, random));
    return Tasks.mapInParallel(
        memberCount,
        index -> {
          EmulatedDevice member = setup.members().get(index);
          return new Sample(
              setup.group().awaitAllCommits(member, startNanos),
              member.machine().getRoundTrip().toMillis() / 1e3,
              0);
        });
  }

  /** Times one write from its request until a query on each member returns it. */
  private List<Sample> measurePropagation(Setup setup) {
    long startNanos = System.nanoTime();
    setup.group().writeNote(setup.writer(), random);
    return Tasks.mapInParallel(
        memberCount,
        index -> {
          EmulatedDevice member = setup.members().get(index);
          long delayNanos = member.machine().getDelay().toNanos();
          return new Sample(setup.group().awaitAllCommits(member, startNanos), delayNanos / 1e9, 0);
        });
  }

  private ReconnectReport createReport(Setup setup) {
    List<String> failures = new ArrayList<>();
    if (Stream.of(catchUps, propagations, exchanges, addressChanges)
        .flatMap(List::stream)
        .anyMatch(sample -> Double.isInfinite(sample.seconds()))) {
      failures.add("A commit did not reach a connected member before the timeout");
    }
    setup.group().watchDevices(List.of(setup.writer()));
    setup.group().awaitAllCommits(setup.writer(), System.nanoTime());
    if (!setup
        .group()
        .haveEqualRows(
            Stream.concat(Stream.of(setup.writer()), setup.members().stream()).toList())) {
      failures.add("The members' rows differ from the writer's");
    }
    return new ReconnectReport(
        options.getSeed(),
        linkOptions.getProfile(),
        pastAuthorCount + memberCount + 1,
        missedCommitCount,
        Distribution.of(catchUps, Sample::seconds),
        Distribution.of(catchUps, Sample::getExcessMillis),
        Distribution.of(catchUps, sample -> (double) sample.byteCount()),
        Distribution.of(emptyReconnects, sample -> (double) sample.byteCount()),
        Distribution.of(propagations, Sample::getExcessMillis),
        Distribution.of(exchanges, Sample::getExcessMillis),
        Distribution.of(addressChanges, Sample::getExcessMillis),
        Distribution.of(hostCpuMillis, Double::doubleValue),
        failures);
  }
}
