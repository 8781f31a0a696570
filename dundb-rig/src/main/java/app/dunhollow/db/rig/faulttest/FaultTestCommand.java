package app.dunhollow.db.rig.faulttest;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.checker.HistoryChecker;
import app.dunhollow.db.rig.checker.HistoryFile;
import app.dunhollow.db.rig.checker.HistoryReport;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.LinkOptions;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.cluster.TestbedOptions;
import app.dunhollow.db.rig.network.EmulatedMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code dundb rig fault-test}: repeats rounds of load under faults, each followed by a heal and a
 * read of every member, and then checks the recorded history.
 */
@Command(
    name = "fault-test",
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs writes and joins on real processes under faults, and checks the promises.")
public final class FaultTestCommand implements Callable<Integer> {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultTestCommand.class);
  private static final Duration DORMANT_STEP_DURATION = Duration.ofSeconds(3);

  @Option(
      names = "--duration-s",
      description =
          "No round starts after this time, or once the output directory has a file named stop.")
  int durationSeconds = 180;

  @Option(names = "--round-s", description = "Duration of the faults in one round.")
  int roundSeconds = 20;

  @Option(names = "--devices", description = "Devices; each joins several groups.")
  int deviceCount = 40;

  @Option(
      names = "--devices-per-process",
      description = "Devices that are killed and paused together.")
  int devicesPerProcess = 5;

  @Option(names = "--hosts", description = "Hosts.")
  int hostCount = 3;

  @Option(
      names = "--zones",
      description = "Zones, to which the hosts are assigned in turn; 0 for none.")
  int zoneCount;

  @Option(names = "--relays", description = "Relays.")
  int relayCount = 2;

  @Option(
      names = "--groups",
      description = "Groups under load at a time; every second one has no hosts.")
  int groupCount = 4;

  @Option(
      names = "--idle-groups",
      description = "Groups that all devices join before the first round; an hour leaves about 50.")
  int idleGroupCount = 0;

  @Option(
      names = "--rarely-used-groups",
      description =
          "Hosted groups of all devices that are mostly idle; beyond 12 they become dormant.")
  int rarelyUsedGroupCount = 0;

  @Option(names = "--writes-per-second", description = "Mean rate over all devices.")
  int writesPerSecond = 50;

  @Option(
      names = "--upgrade-round",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description =
          "With mixed builds: upgrade all processes in this round, from 0, and lift the cap on the feature level in the next.")
  int upgradeRound = ReleaseSchedule.NO_UPGRADE;

  @Option(
      names = "--retention-s",
      description =
          "Retention period of the groups, after which checkpoints replace their commits; 0 for the default.")
  int retentionSeconds;

  @Option(
      names = "--attachment-requests-per-second",
      description =
          "Mean rate of additions, copies, deletions and reads of attachments; 0 for none.")
  int attachmentRequestsPerSecond;

  @Mixin LinkOptions linkOptions = new LinkOptions(50, 900);

  @Mixin TestbedOptions options = new TestbedOptions();

  @Override
  public Integer call() throws Exception {
    requireAtLeast("--round-s", roundSeconds, 1);
    requireAtLeast("--groups", groupCount, 1);
    requireAtLeast("--idle-groups", idleGroupCount, 0);
    requireAtLeast("--rarely-used-groups", rarelyUsedGroupCount, 0);
    requireAtLeast("--devices", deviceCount, groupCount + 1);
    requireAtLeast("--devices-per-process", devicesPerProcess, 1);
    requireAtLeast("--hosts", hostCount, 3);
    requireAtLeast("--relays", relayCount, 1);
    requireAtLeast("--writes-per-second", writesPerSecond, 1);
    requireAtLeast("--upgrade-round", upgradeRound, 0);
    requireAtLeast("--retention-s", retentionSeconds, 0);
    requireAtLeast("--attachment-requests-per-second", attachmentRequestsPerSecond, 0);
    if (upgradeRound != ReleaseSchedule.NO_UPGRADE && !options.getBuilds().isMixed()) {
      throw new IllegalArgumentException(
          "--upgrade-round needs --build-hosts, --build-relays or --build-device-percent");
    }
    if (upgradeRound != ReleaseSchedule.NO_UPGRADE && zoneCount > 0) {
      throw new IllegalArgumentException("--upgrade-round needs a fleet without --zones");
    }
    Path outputDirectory = options.getOutputDirectory();
    if (outputDirectory == null) {
      throw new IllegalArgumentException(
          "--output-dir is required; it receives the history, plot and logs");
    }
    return linkOptions.runCommand(() -> runTest(outputDirectory));
  }

  private int runTest(Path outputDirectory) throws IOException {
    LOGGER.info("Seed {}", options.getSeed());
    Path historyFile = outputDirectory.resolve("history.jsonl.zst");
    boolean keepsAttachments;
    try (Testbed testbed = new Testbed(options, linkOptions.createNetwork(options.getSeed()));
        HistoryFile history = new HistoryFile(historyFile)) {
      keepsAttachments = runRounds(testbed, history, outputDirectory.resolve("stop"));
    }
    return Math.max(
        HistoryReport.checkHistory(historyFile).publishTo(outputDirectory),
        keepsAttachments ? 0 : 1);
  }

  /** Returns false if a promise about attachments was broken. The history has all others. */
  private boolean runRounds(Testbed testbed, HistoryFile history, Path stopFile) {
    Random random = new Random(options.getSeed());
    List<EmulatedDevice> devices = startMachines(testbed);
    Recorder recorder = new Recorder(history);
    Workload workload =
        new Workload(recorder, devices, getHostedDeviceCount(), groupCount, random.nextLong());
    ClusterFaultInjector injector =
        new ClusterFaultInjector(testbed, devices, workload, recorder, random.nextLong());
    Build oldBuild = options.getBuilds().findOtherBuild();
    // A host of a fleet with zones cannot return to the previous release.
    if (oldBuild != null && options.getBuilds().isMixed() && zoneCount == 0) {
      injector.setReleaseSchedule(
          new ReleaseSchedule(oldBuild, upgradeRound, options.getBuilds().getNewDeviceOptions()));
    }
    HealObserver observer = new HealObserver(recorder);
    workload.setRetentionSeconds(retentionSeconds);
    workload.foundIdleGroups(idleGroupCount);
    workload.foundRarelyUsedGroups(rarelyUsedGroupCount);
    AttachmentWorkload attachments =
        new AttachmentWorkload(workload, options.getSeed(), retentionSeconds > 0);
    boolean lastRound = false;
    for (int round = 0; !lastRound; round++) {
      if (rarelyUsedGroupCount > DormantRecords.OPEN_GROUP_COUNT) {
        DormantRecords.awaitRecords(devices, workload.getRarelyUsedGroups());
        runDormantPhase(workload, injector, observer);
      }
      workload.startRound(round, writesPerSecond);
      if (attachmentRequestsPerSecond > 0) {
        workload.startGenerator(attachmentRequestsPerSecond, attachments::sendRequest);
      }
      injector.injectFaults(round, Duration.ofSeconds(roundSeconds));
      workload.stopRound();
      lastRound =
          recorder.getTimeMicros() + HistoryChecker.CONVERGENCE_MICROS
                  >= TimeUnit.SECONDS.toMicros(durationSeconds)
              || Files.exists(stopFile);
      injector.healNetwork();
      DormantRecords.logCount("HEAL", devices);
      LOGGER.info("Round {} healed at {} ms", round, recorder.getTimeMicros() / 1_000);
      observer.observeHeal(lastRound ? workload.getAllGroups() : workload.getUsedGroups());
      attachments.checkAfterHeal();
      logEmulatorLoad(testbed);
    }
    if (retentionSeconds > 0) {
      List<TestGroup> groups = workload.getAllGroups();
      LOGGER.info(
          "Erasure: groupCount={}, erasedGroupCount={}",
          groups.size(),
          groups.stream().filter(recorder::hasErasedCommits).count());
    }
    return attachmentRequestsPerSecond == 0 || attachments.reportResult();
  }

  /**
   * Changes dormant groups during and after kills, without a partition: a device that loses its
   * hosts opens its groups, which would hide a change that their watches have missed.
   */
  private static void runDormantPhase(
      Workload workload, ClusterFaultInjector injector, HealObserver observer) {
    workload.startDormantPhase();
    injector.killDeviceAndHost(DORMANT_STEP_DURATION);
    Tasks.sleep(DORMANT_STEP_DURATION);
    workload.stopRound();
    injector.healNetwork();
    observer.observeHeal(workload.getRarelyUsedGroups());
  }

  /** An emulator that lacks CPU delays packets, and so heals. */
  private static void logEmulatorLoad(Testbed testbed) {
    List<EmulatedMachine> relays =
        testbed.getRelays().stream().map(Testbed.Server::machine).toList();
    LOGGER.info(
        "Totals: emulatorLateMillis={}, packetsToRelays={}, packetsFromRelays={}",
        testbed.getNetwork().getLateTime().toMillis(),
        relays.stream().mapToLong(EmulatedMachine::getReceivedPacketCount).sum(),
        relays.stream().mapToLong(EmulatedMachine::getSentPacketCount).sum());
  }

  private List<EmulatedDevice> startMachines(Testbed testbed) {
    testbed.startRelays(relayCount);
    testbed.setZoneCount(zoneCount);
    testbed.startHosts(hostCount);
    testbed.setDeviceLink(linkOptions.getProfile());
    int hostedCount = getHostedDeviceCount();
    List<EmulatedDevice> devices =
        new ArrayList<>(
            testbed.startDeviceProcesses(
                "a", hostedCount, devicesPerProcess, testbed.getFleetOptions()));
    devices.addAll(
        testbed.startDeviceProcesses("b", deviceCount - hostedCount, devicesPerProcess, List.of()));
    return devices;
  }

  /** Returns how many devices, at the start of the list, have the credential to use the hosts. */
  private int getHostedDeviceCount() {
    return deviceCount / 2;
  }
}
