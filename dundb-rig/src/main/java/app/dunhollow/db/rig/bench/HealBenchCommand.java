package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Sampling;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig bench heal}: the time from the end of a silent partition to equal rows. */
@Command(
    name = "heal",
    showDefaultValues = true,
    sortOptions = false,
    description = "Times convergence after silent partitions during which every member writes.")
final class HealBenchCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealBenchCommand.class);
  private static final int HOST_COUNT = 3;
  private static final int RELAY_COUNT = 2;
  private static final int DEVICES_PER_PROCESS = 20;
  private static final double PROMISED_SECONDS = 10;

  /** Which machines exist besides the members and two relays. */
  enum Scenario {
    HOSTS,
    FIRST_HOST_DEAD,
    /** The founder is offline too. */
    NO_HOST;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Successive partitions take these shapes in turn. */
  enum Shape {
    /** Each side has half of the members, of the live hosts and of the relays. */
    HALVES,
    /** No machine reaches any other. */
    ALL_ISOLATED
  }

  record Heal(int partitionSeconds, Shape shape, long commitCount, double convergenceSeconds) {}

  record HealReport(
      long seed,
      String scenario,
      int memberCount,
      int offlineCount,
      LinkProfile link,
      List<Heal> heals,
      Distribution convergenceSeconds,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      return List.of(
          "scenario %s, %d members, %d offline, seed %d"
              .formatted(scenario, memberCount, offlineCount, seed),
          link.formatLine(),
          convergenceSeconds.formatLine("heal to equal rows (s)", 2));
    }
  }

  @Option(names = "--scenario", description = "One of: ${COMPLETION-CANDIDATES}.")
  Scenario scenario = Scenario.HOSTS;

  @Option(names = "--members", description = "Writing members, besides the founder.")
  int memberCount = 40;

  @Option(
      names = "--offline",
      description = "Further members, which join, write once, and stop before the first partition.")
  int offlineCount;

  @Option(names = "--partition-s", split = ",", description = "Duration of each partition.")
  List<Integer> partitionSeconds = List.of(2, 3, 5, 8, 12, 20, 30, 45, 90, 300);

  @Option(names = "--write-interval-ms", description = "Mean time between a member's writes.")
  int writeIntervalMillis = 2_000;

  @Option(
      names = "--commits-ahead",
      description = "Further commits that one member, drawn anew, writes during each partition.")
  int aheadCommitCount;

  @Option(names = "--wss", description = "Puts each host and relay behind a TLS reverse proxy.")
  boolean wssOnly;

  @Option(
      names = "--small-heap-mb",
      description =
          "Runs the founder and one member alone in processes with this heap; 0 does not.")
  int smallHeapMegabytes;

  @Mixin LinkOptions linkOptions = new LinkOptions(900, 900);

  @Option(names = "--settle-s", description = "Idle time before each partition.")
  int settleSeconds = 8;

  @Mixin TestbedOptions options = new TestbedOptions();

  private final Random random = new Random();
  private final List<String> failures = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    requireAtLeast("--members", memberCount, 2);
    requireAtLeast("--offline", offlineCount, 0);
    requireAtLeast("--write-interval-ms", writeIntervalMillis, 1);
    requireAtLeast("--commits-ahead", aheadCommitCount, 0);
    requireAtLeast("--small-heap-mb", smallHeapMegabytes, 0);
    partitionSeconds.forEach(seconds -> requireAtLeast("--partition-s", seconds, 1));
    if (wssOnly) {
      linkOptions.requirePacketLevel("--wss");
    }
    return linkOptions.runCommand(this::runBenchmark);
  }

  private int runBenchmark() throws IOException {
    random.setSeed(options.getSeed());
    List<Heal> heals = new ArrayList<>();
    try (Testbed testbed = new Testbed(options, linkOptions.createNetwork(options.getSeed()))) {
      if (wssOnly) {
        testbed.enableTls(RELAY_COUNT + HOST_COUNT);
      }
      testbed.startRelays(RELAY_COUNT);
      if (scenario != Scenario.NO_HOST) {
        testbed.startHosts(HOST_COUNT);
      }
      testbed.setDeviceLink(linkOptions.getProfile());
      List<EmulatedDevice> offlineMembers =
          testbed.startDeviceProcesses("offline", offlineCount, DEVICES_PER_PROCESS, List.of());
      List<EmulatedDevice> members = startMembers(testbed);
      NotesGroup group = prepareGroup(testbed, members, offlineMembers);
      for (int seconds : partitionSeconds) {
        Tasks.sleep(Duration.ofSeconds(settleSeconds));
        Shape shape = Shape.values()[heals.size() % Shape.values().length];
        heals.add(measureHeal(testbed, group, members, shape, seconds));
      }
    }
    return new HealReport(
            options.getSeed(),
            scenario.toString(),
            memberCount,
            offlineCount,
            linkOptions.getProfile(),
            heals,
            Distribution.of(heals, Heal::convergenceSeconds),
            failures)
        .publishTo(options.getOutputDirectory());
  }

  private List<EmulatedDevice> startMembers(Testbed testbed) {
    int sharingCount = memberCount - (smallHeapMegabytes > 0 ? 1 : 0);
    List<EmulatedDevice> members =
        new ArrayList<>(
            testbed.startDeviceProcesses("member", sharingCount, DEVICES_PER_PROCESS, List.of()));
    if (smallHeapMegabytes > 0) {
      testbed.addJvmOptions(
          List.of("-Xmx" + smallHeapMegabytes + "m", "-XX:+ExitOnOutOfMemoryError"));
      members.add(testbed.startNode("small-member", List.of()));
    }
    return members;
  }

  private NotesGroup prepareGroup(
      Testbed testbed, List<EmulatedDevice> members, List<EmulatedDevice> offlineMembers) {
    EmulatedDevice founder = testbed.startNode("founder", testbed.getFleetOptions());
    NotesGroup group = new NotesGroup(founder);
    if (scenario != Scenario.NO_HOST) {
      founder.awaitReplicated(group.getGroupId());
    }
    group.addMembers(members, random);
    group.addMembers(offlineMembers, random);
    group.watchDevices(members);
    members.forEach(member -> group.awaitAllCommits(member, System.nanoTime()));
    offlineMembers.stream().map(EmulatedDevice::process).distinct().forEach(ChildProcess::kill);
    if (scenario == Scenario.NO_HOST) {
      founder.process().kill();
    } else if (scenario == Scenario.FIRST_HOST_DEAD) {
      // The first-ranked host is the members' upstream, so it is the one that fans out writes.
      Tasks.sleep(Duration.ofSeconds(settleSeconds));
      testbed.getHosts().forEach(host -> host.machine().resetCounters());
      writeNotes(group, members, Duration.ofSeconds(5));
      testbed.findBusiestHost().process().kill();
    }
    return group;
  }

  private Heal measureHeal(
      Testbed testbed, NotesGroup group, List<EmulatedDevice> members, Shape shape, int seconds) {
    long previousCommitCount = group.getCommitCount();
    Cancellable partition =
        shape == Shape.HALVES
            ? testbed.getNetwork().partitionMachines(drawSide(testbed, members))
            : testbed.getNetwork().cutLinks((sender, receiver) -> true);
    EmulatedDevice aheadMember = Sampling.drawOne(members, random);
    Random aheadRandom = new Random(random.nextLong());
    CompletableFuture<Void> aheadWrites =
        Tasks.runAsync(() -> group.writeNotes(aheadMember, aheadCommitCount, aheadRandom));
    writeNotes(group, members, Duration.ofSeconds(seconds));
    aheadWrites.join();
    long healNanos = System.nanoTime();
    partition.cancel();
    List<Double> memberSeconds =
        Tasks.mapInParallel(
            memberCount, index -> group.awaitAllCommits(members.get(index), healNanos));
    Heal heal =
        new Heal(
            seconds,
            shape,
            group.getCommitCount() - previousCommitCount,
            Collections.max(memberSeconds));
    LOGGER.info("{}", heal);
    if (heal.convergenceSeconds() > PROMISED_SECONDS) {
      failures.add("Convergence took more than " + PROMISED_SECONDS + " s: " + heal);
    }
    if (!group.haveEqualRows(members)) {
      failures.add("Rows differ between members after " + heal);
    }
    return heal;
  }

  private Set<EmulatedMachine> drawSide(Testbed testbed, List<EmulatedDevice> members) {
    Set<EmulatedMachine> side = new HashSet<>();
    Sampling.drawHalf(members, random).forEach(member -> side.add(member.machine()));
    for (List<Testbed.Server> servers : List.of(testbed.getHosts(), testbed.getRelays())) {
      List<Testbed.Server> liveServers =
          servers.stream().filter(server -> server.process().isAlive()).toList();
      Sampling.drawHalf(liveServers, random).forEach(server -> side.add(server.machine()));
    }
    return side;
  }

  /** Every member writes at once, and then at random intervals until {@code duration} ends. */
  private void writeNotes(NotesGroup group, List<EmulatedDevice> members, Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    long maxIntervalNanos = TimeUnit.MILLISECONDS.toNanos(2L * writeIntervalMillis);
    Random loadRandom = new Random(random.nextLong());
    Tasks.runInParallel(
        members,
        member -> {
          do {
            group.writeNote(member, loadRandom);
            Tasks.sleepUntil(
                Math.min(endNanos, System.nanoTime() + loadRandom.nextLong(maxIntervalNanos)));
          } while (System.nanoTime() < endNanos);
        });
  }
}
