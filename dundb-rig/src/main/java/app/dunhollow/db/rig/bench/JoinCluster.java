package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.bench.JoinBenchCommand.Donor;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.LinkProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The untimed part of the join benchmark: starts and warms up the processes, and loads groups. */
final class JoinCluster {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinCluster.class);
  private static final int HOST_COUNT = 3;
  private static final int WARMUP_ROW_COUNT = 5_000;
  private static final int LOAD_THREAD_COUNT = 8;

  /** Quick, but lossy at the packet level, so that the JVMs compile loss recovery too. */
  private static final LinkProfile WARMUP_PROFILE =
      LinkProfile.create(
          "warm-up", 2, new LinkProfile.Rates(100, 100), 100, LinkProfile.Impairments.ofLoss(1));

  private final JoinBenchCommand options;
  private final Testbed testbed;
  private final List<LinkProfile> profiles;
  private final Random random;
  private final EmulatedDevice warmupFounder;
  private final List<EmulatedDevice> founders;
  private final List<EmulatedDevice> otherAuthors;
  private final List<EmulatedDevice> formerMembers;
  private final List<EmulatedDevice> joiners = new ArrayList<>();
  private final List<List<EmulatedDevice>> warmupDevicesByProcess = new ArrayList<>();

  JoinCluster(JoinBenchCommand options, Testbed testbed, Random random) {
    this.options = options;
    this.testbed = testbed;
    this.random = random;
    profiles = options.linkOptions.getProfiles();
    List<EmulatedDevice> started = startDonors();
    warmupFounder = started.get(started.size() - 1);
    founders = started.subList(0, Math.min(started.size(), options.groupCount));
    int otherAuthorCount = options.datasetOptions.authorCount - 1;
    int memberCount = otherAuthorCount + options.formerMemberCount;
    List<EmulatedDevice> members =
        memberCount == 0 ? List.of() : testbed.startDevices("member", memberCount, List.of());
    otherAuthors = members.subList(0, otherAuthorCount);
    formerMembers = members.subList(otherAuthorCount, memberCount);
    if (options.donorWarmupJoinCount > 0) {
      LOGGER.info("Running {} warm-up joins for the donors", options.donorWarmupJoinCount);
      DonorWarmUp.runJoins(
          testbed,
          warmupFounder,
          options.donorWarmupJoinCount,
          options.testbedOptions.getSeed() + 2);
    }
    testbed.addJvmOptions(options.joinerJvmOptions);
    if (options.batchSize > 0) {
      // A registered joiner would begin its join with a validated path to the relay.
      testbed.setRelayRegistration(false);
    }
    startJoiners();
  }

  List<EmulatedDevice> getJoiners() {
    return joiners;
  }

  List<EmulatedDevice> getFounders() {
    return founders;
  }

  List<EmulatedMachine> getDonorMachines() {
    return options.donor == Donor.HOSTS
        ? testbed.getHosts().stream().map(Testbed.Server::machine).toList()
        : founders.stream().map(EmulatedDevice::machine).toList();
  }

  List<ChildProcess> getDonorProcesses() {
    return options.donor == Donor.HOSTS
        ? testbed.getHosts().stream().map(Testbed.Server::process).toList()
        : List.of(warmupFounder.process());
  }

  /**
   * Returns the lower of the downlink of {@code profile} and its donor's uplink; 0 is unlimited.
   */
  double getPathMegabits(LinkProfile profile) {
    boolean isDonorOnLink = options.donor != Donor.HOSTS && options.linkOptions.isPacketLevel();
    return LinkProfile.getLowerRate(
        profile.getSustainedDownMegabits(),
        isDonorOnLink ? profile.rates().upMegabits() : options.donorUplinkMegabits);
  }

  /**
   * Loads the timed groups and warms up the JVMs. The warm-up uses another group, so that it adds
   * no donors and caches none of the timed data.
   */
  List<DatasetGroup> prepareGroups(Dataset dataset) {
    List<DatasetGroup> groups =
        options.warmupJoinCount == 0 ? loadGroups(dataset) : loadGroupsAndWarmUp(dataset);
    List<EmulatedMachine> donors = getDonorMachines();
    for (int index = 0; index < donors.size(); index++) {
      configureDonorLink(donors.get(index), index);
    }
    if (options.updateCount > 0 && options.donor == Donor.HOSTS) {
      founders.forEach(founder -> founder.machine().configureLink(getProfile(0), random));
    }
    return groups;
  }

  List<DatasetGroup> loadGroups(Dataset dataset) {
    DatasetSummary summary = DatasetSummary.compute(dataset);
    DatasetGroup[] groups = new DatasetGroup[options.groupCount];
    Tasks.runOnThreads(
        LOAD_THREAD_COUNT,
        groups.length,
        index ->
            groups[(int) index] =
                loadGroup(founders.get((int) index % founders.size()), dataset, summary));
    LOGGER.info("Loaded {} groups of {} rows", groups.length, summary.rowCount());
    return List.of(groups);
  }

  private List<DatasetGroup> loadGroupsAndWarmUp(Dataset dataset) {
    Dataset warmupDataset =
        new GeneratedDataset(
            options.testbedOptions.getSeed() + 1,
            WARMUP_ROW_COUNT,
            GeneratedDataset.DEFAULT_TABLE_COUNT,
            GeneratedDataset.DEFAULT_OPERATIONS_PER_ROW);
    DatasetGroup warmupGroup =
        new DatasetGroup(
            warmupFounder,
            warmupDataset,
            DatasetSummary.compute(warmupDataset),
            options.loadBatchSize);
    warmupGroup.renewInvitation(options.donor == Donor.HOSTS);
    long settledNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(options.settleSeconds);
    List<DatasetGroup> groups = loadGroups(dataset);
    Tasks.sleepUntil(settledNanos);
    LOGGER.info("Running {} warm-up joins per process", options.warmupJoinCount);
    Duration timeout = Duration.ofSeconds(options.timeoutSeconds);
    Tasks.runInParallel(
        warmupDevicesByProcess,
        devices -> devices.forEach(device -> warmupGroup.joinAndWrite(device, timeout)));
    Tasks.runInParallel(
        warmupDevicesByProcess,
        devices ->
            devices.forEach(device -> device.client().forgetGroup(warmupGroup.getGroupId())));
    warmupFounder.client().forgetGroup(warmupGroup.getGroupId());
    return groups;
  }

  private DatasetGroup loadGroup(EmulatedDevice founder, Dataset dataset, DatasetSummary summary) {
    List<EmulatedDevice> authors = new ArrayList<>(otherAuthors);
    authors.add(0, founder);
    DatasetGroup group = new DatasetGroup(authors, dataset, summary, options.loadBatchSize);
    group.addFormerMembers(formerMembers, options.cohortSize);
    if (options.donor == Donor.HOSTS) {
      founder.awaitReplicated(group.getGroupId());
    }
    return group;
  }

  /** Returns the founders. The last one founds the warm-up groups. */
  private List<EmulatedDevice> startDonors() {
    if (options.donor == Donor.DIRECT_MEMBER) {
      return List.of(testbed.startListeningNode("founder"));
    }
    if (options.donor == Donor.HOSTS) {
      testbed.startHosts(HOST_COUNT);
      return List.of(testbed.startNode("founder", testbed.getFleetOptions()));
    }
    testbed.startRelays(1);
    // Each group has its own uplink, which is as slow from the first packet to the relay.
    return testbed.startDevices(
        "founder",
        options.groupCount + 1,
        List.of(),
        (machine, index) -> {
          if (index < options.groupCount) {
            configureDonorLink(machine, index);
          }
        });
  }

  private void startJoiners() {
    if (options.coldJvm && options.warmupJoinCount > 0) {
      startWarmProcess("warmup", 0);
    }
    while (joiners.size() < options.joinerCount) {
      int startIndex = joiners.size();
      int remainingCount = options.joinerCount - startIndex;
      if (options.coldJvm) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        List<EmulatedDevice> started =
            Tasks.mapInParallel(
                Math.min((coreCount + 1) / 2, remainingCount),
                index -> startColdProcess(startIndex + index));
        for (EmulatedDevice joiner : started) {
          configureJoinerLink(joiner.machine(), joiners.size());
          joiners.add(joiner);
        }
      } else {
        startWarmProcess(
            "joiner" + startIndex, Math.min(options.devicesPerProcess, remainingCount));
      }
    }
  }

  private EmulatedDevice startColdProcess(int index) {
    List<String> commandPrefix =
        options.oneCore
            ? List.of("taskset", "-c", Integer.toString(CpuAffinity.selectCore(index)))
            : List.of();
    return testbed.startNode("joiner" + index, options.joinerOptions, commandPrefix);
  }

  private void startWarmProcess(String name, int timedCount) {
    List<EmulatedDevice> devices =
        testbed.startDevices(
            name,
            timedCount + options.warmupJoinCount,
            options.joinerOptions,
            (machine, index) -> {
              if (index < timedCount) {
                configureJoinerLink(machine, joiners.size() + index);
              } else {
                machine.configureLink(WARMUP_PROFILE, random);
              }
            });
    joiners.addAll(devices.subList(0, timedCount));
    warmupDevicesByProcess.add(devices.subList(timedCount, devices.size()));
  }

  /** Splits the delay so that the relayed path to a founder has exactly that delay. */
  private void configureJoinerLink(EmulatedMachine joiner, int joinerIndex) {
    LinkProfile profile = getProfile(joinerIndex);
    joiner.configureLink(profile, random);
    joiner.setDelay(
        joiner.getDelay(), joiner.getDelay().minus(getFounderDelay(profile).dividedBy(2)));
  }

  private void configureDonorLink(EmulatedMachine donor, int donorIndex) {
    if (options.donor != Donor.HOSTS) {
      LinkProfile profile = getProfile(donorIndex);
      donor.configureLink(profile, random);
      donor.setDelay(getFounderDelay(profile));
    }
    donor.setBandwidth(options.donorUplinkMegabits, 0);
  }

  /** Returns the profile of the joiner or the founder with {@code index}. */
  private LinkProfile getProfile(int index) {
    return profiles.get(index % profiles.size());
  }

  private static Duration getFounderDelay(LinkProfile profile) {
    return Duration.ofMillis(profile.delay().minMillis());
  }
}
