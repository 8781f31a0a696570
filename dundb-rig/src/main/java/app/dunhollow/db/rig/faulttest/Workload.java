package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.rig.checker.Call;
import app.dunhollow.db.rig.checker.Event.ReadKind;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Sampling;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.faulttest.TestGroup.IssuedInvitation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Open-loop writes, joins and invitations, skewed over groups, devices and rows. Every second round
 * a new group replaces the oldest, so that joins never run out and no group grows without bound.
 * The oldest group takes no joiners in its last round, and loses a member instead: a removal
 * revokes open invitations, so a concurrent join would have no promised outcome.
 */
final class Workload {
  private static final int INITIAL_COMMIT_COUNT = 100;
  private static final double JOINS_PER_DEVICE_SECOND = 0.025;
  private static final double INVITATIONS_PER_SECOND = 0.2;

  /** Per group, so that most rarely used groups change in no more than one of three rounds. */
  private static final double RARE_REQUESTS_PER_SECOND = 0.02;

  /** Per group, so that few get a second write, which would deliver a first one that was missed. */
  private static final double DORMANT_PHASE_REQUESTS_PER_SECOND = 0.1;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Recorder recorder;
  private final List<EmulatedDevice> devices;
  private final int hostedDeviceCount;
  private final int activeGroupCount;
  private final Random random;
  private final Transactions transactions;
  private final List<TestGroup> groups = new CopyOnWriteArrayList<>();
  private final List<TestGroup> rarelyUsedGroups = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Void>> generators = new ArrayList<>();
  private volatile int round;
  private volatile boolean running;
  private int retentionSeconds;

  /** The first {@code hostedDeviceCount} of {@code devices} found hosted groups. */
  Workload(
      Recorder recorder,
      List<EmulatedDevice> devices,
      int hostedDeviceCount,
      int activeGroupCount,
      long seed) {
    this.recorder = recorder;
    this.devices = devices;
    this.hostedDeviceCount = hostedDeviceCount;
    this.activeGroupCount = activeGroupCount;
    random = new Random(seed);
    transactions = new Transactions(random.nextLong());
  }

  static boolean isRemovalRound(int round) {
    return round % 2 == 1;
  }

  /** 0 leaves the groups at the default retention period. */
  void setRetentionSeconds(int retentionSeconds) {
    this.retentionSeconds = retentionSeconds;
  }

  List<TestGroup> getAllGroups() {
    return Stream.concat(groups.stream(), rarelyUsedGroups.stream()).toList();
  }

  List<TestGroup> getRarelyUsedGroups() {
    return List.copyOf(rarelyUsedGroups);
  }

  /** Returns the groups that the present round may change. */
  List<TestGroup> getUsedGroups() {
    return Stream.concat(getActiveGroups().stream(), rarelyUsedGroups.stream()).toList();
  }

  List<TestGroup> getActiveGroups() {
    return groups.stream().limit(activeGroupCount).toList();
  }

  /** Founds groups that every device joins and writes to once, and that no round will use. */
  void foundIdleGroups(int groupCount) {
    running = true;
    for (int index = 0; index < groupCount; index++) {
      foundGroup(devices.size());
    }
    Tasks.awaitAll(generators);
  }

  /** Founds hosted groups that every device joins, and that the rounds use rarely. */
  void foundRarelyUsedGroups(int groupCount) {
    running = true;
    for (int index = 0; index < groupCount; index++) {
      TestGroup group =
          recorder.foundGroup(devices.get(index % hostedDeviceCount), "rarely-used-" + index);
      group.isRarelyUsed = true;
      recorder.runTransaction(group.founder, group, transactions.generateLargeInsert());
      group.invitation = recorder.createInvitation(group).orElseThrow();
      rarelyUsedGroups.add(group);
      devices.forEach(device -> generators.add(Tasks.runAsync(() -> tryJoin(device, group))));
    }
    Tasks.awaitAll(generators);
  }

  /** Uses only the rarely used groups, until {@link #stopRound}. */
  void startDormantPhase() {
    running = true;
    startGenerator(DORMANT_PHASE_REQUESTS_PER_SECOND * rarelyUsedGroups.size(), this::useRareGroup);
  }

  void startRound(int round, int writesPerSecond) {
    this.round = round;
    running = true;
    if (isRemovalRound(round)) {
      getOldestActiveGroup().invitation = null;
    } else {
      for (int index = 0; index < (round == 0 ? activeGroupCount : 1); index++) {
        foundGroup(devices.size() / 4);
      }
    }
    if (retentionSeconds > 0) {
      getUsedGroups()
          .forEach(
              group ->
                  generators.add(
                      Tasks.runAsync(() -> recorder.trySetRetention(group, retentionSeconds))));
    }
    startGenerator(writesPerSecond, this::writeToRandomGroup);
    startGenerator(
        JOINS_PER_DEVICE_SECOND * devices.size(),
        () -> joinRandomGroup(Sampling.drawOne(devices, random)));
    startGenerator(INVITATIONS_PER_SECOND, this::renewRandomInvitation);
    if (!rarelyUsedGroups.isEmpty()) {
      startGenerator(RARE_REQUESTS_PER_SECOND * rarelyUsedGroups.size(), this::useRareGroup);
    }
  }

  /** Returns when every request has ended. All processes must be running. */
  void stopRound() {
    running = false;
    Tasks.awaitAll(generators);
    generators.clear();
  }

  /** Starts a join of {@code device}, if there is an open group that it has not joined. */
  void startJoin(EmulatedDevice device) {
    generators.add(Tasks.runAsync(() -> joinRandomGroup(device)));
  }

  /** The removed device keeps writing, as a device does that has not heard of its removal. */
  void removeRandomMember() {
    TestGroup group = getOldestActiveGroup();
    for (EmulatedDevice member : Sampling.shuffleItems(group.getMembers(), random)) {
      String memberId = recorder.readStatus(member, group).path("member_id").textValue();
      if (memberId != null && !member.equals(group.founder)) {
        if (!recorder.removeMember(group, member, memberId).wasRefused()) {
          group.removedDevices.add(member);
        }
        return;
      }
    }
  }

  /**
   * Writes to each active group of a device that has just restarted, and reads all rows. The same
   * happens in one rarely used group.
   */
  void exerciseDevice(EmulatedDevice device) {
    List<TestGroup> exercisedGroups = new ArrayList<>(getActiveGroups());
    if (!rarelyUsedGroups.isEmpty()) {
      exercisedGroups.add(Sampling.drawOne(rarelyUsedGroups, random));
    }
    for (TestGroup group : exercisedGroups) {
      if (group.devices.contains(device)) {
        writeOnce(device, group);
        recorder.readGroup(device, group, ReadKind.FULL);
      }
    }
  }

  /** Writes to a rarely used group, so that a kill finds it open and not yet replicated. */
  void writeBeforeKill(EmulatedDevice device) {
    if (!rarelyUsedGroups.isEmpty()) {
      TestGroup group = Sampling.drawOne(rarelyUsedGroups, random);
      if (group.devices.contains(device)) {
        writeOnce(device, group);
      }
    }
  }

  private TestGroup getOldestActiveGroup() {
    return groups.get(activeGroupCount - 1);
  }

  /** Founds a group, which {@code joinerCount} devices start to join at once. */
  private void foundGroup(int joinerCount) {
    boolean hosted = groups.size() % 2 == 0;
    List<EmulatedDevice> candidates =
        hosted
            ? devices.subList(0, hostedDeviceCount)
            : devices.subList(hostedDeviceCount, devices.size());
    TestGroup group =
        recorder.foundGroup(
            Sampling.drawOne(selectNextBuild(candidates), random),
            (hosted ? "hosted-" : "hostless-") + groups.size());
    for (int index = 0; index < INITIAL_COMMIT_COUNT; index++) {
      recorder.runTransaction(group.founder, group, transactions.generateLargeInsert());
    }
    group.invitation = recorder.createInvitation(group).orElseThrow();
    groups.add(0, group);
    for (EmulatedDevice device : Sampling.shuffleItems(devices, random).subList(0, joinerCount)) {
      generators.add(Tasks.runAsync(() -> tryJoin(device, group)));
    }
  }

  /** Lets the builds take turns, so that each founds hosted and hostless groups, and invites. */
  private List<EmulatedDevice> selectNextBuild(List<EmulatedDevice> candidates) {
    List<Build> builds =
        candidates.stream().map(device -> device.process().getBuild()).distinct().toList();
    Build build = builds.get(groups.size() / 2 % builds.size());
    return candidates.stream().filter(device -> device.process().getBuild().equals(build)).toList();
  }

  /**
   * Starts {@code request} at the times of a Poisson process, whether or not earlier ones ended.
   */
  void startGenerator(double ratePerSecond, Runnable request) {
    generators.add(
        Tasks.runAsync(
            () -> {
              List<CompletableFuture<Void>> requests = new ArrayList<>();
              long nextNanos = System.nanoTime();
              while (running) {
                if (System.nanoTime() >= nextNanos) {
                  requests.add(Tasks.runAsync(request));
                  nextNanos += (long) (random.nextExponential() * 1e9 / ratePerSecond);
                }
                Tasks.sleepUntil(Math.min(nextNanos, System.nanoTime() + RETRY_INTERVAL.toNanos()));
              }
              Tasks.awaitAll(requests);
            }));
  }

  private void writeToRandomGroup() {
    TestGroup group = Sampling.drawSkewed(getActiveGroups(), random);
    EmulatedDevice device = Sampling.drawSkewed(List.copyOf(group.devices), random);
    if (device.process().isAlive()) {
      writeOnce(device, group);
    }
  }

  /** A device that has lost its disk joins again, while the other members may be dormant. */
  private void useRareGroup() {
    TestGroup group = Sampling.drawOne(rarelyUsedGroups, random);
    EmulatedDevice device = Sampling.drawOne(devices, random);
    if (device.process().isAlive() && !tryJoin(device, group) && group.devices.contains(device)) {
      writeOnce(device, group);
    }
  }

  private boolean writeOnce(EmulatedDevice device, TestGroup group) {
    return recorder.runTransaction(
        device, group, transactions.generateTransaction(group, device, round));
  }

  private void renewRandomInvitation() {
    TestGroup group = Sampling.drawOne(getActiveGroups(), random);
    if (group.invitation != null) {
      recorder.createInvitation(group).ifPresent(invitation -> group.invitation = invitation);
    }
  }

  private void joinRandomGroup(EmulatedDevice device) {
    for (TestGroup group : Sampling.shuffleItems(getActiveGroups(), random)) {
      if (tryJoin(device, group)) {
        return;
      }
    }
  }

  /**
   * Joins and then tries to write without waiting for the status, so as to hit a gate that opens
   * early. Returns false if the device cannot join this group.
   */
  private boolean tryJoin(EmulatedDevice device, TestGroup group) {
    IssuedInvitation invitation = group.invitation;
    if (invitation == null
        || group.devices.contains(device)
        || group.removedDevices.contains(device)
        || !group.redeemingDevices.add(device)) {
      return false;
    }
    while (recorder.joinGroup(device, group, invitation).statusCode() == Call.NO_RESPONSE
        && running) {
      Tasks.sleep(RETRY_INTERVAL);
    }
    group.devices.add(device);
    group.redeemingDevices.remove(device);
    while (running && group.devices.contains(device)) {
      if (writeOnce(device, group)) {
        recorder.readGroup(device, group, ReadKind.FULL);
        break;
      }
      Tasks.sleep(RETRY_INTERVAL);
    }
    return true;
  }
}
