package app.dunhollow.db.rig.faulttest;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.rig.checker.Event;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.EmulatedDevice;
import app.dunhollow.db.rig.cluster.Sampling;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.cluster.Testbed;
import app.dunhollow.db.rig.faulttest.DiskFaults.Disk;
import app.dunhollow.db.rig.network.EmulatedMachine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws each round's overlapping faults, and kills and pauses the processes. A round loses one disk
 * at most, and no device's disk if it removes a member: a hostless group promises only two copies.
 */
final class ClusterFaultInjector {
  private static final int FAULTS_PER_ROUND = 10;
  private static final Duration UNTIL_HEAL = Duration.ofHours(1);

  /** One process; {@code role} is DEVICE, HOST or RELAY. */
  private record Target(
      String role, ChildProcess process, List<EmulatedMachine> machines, List<Disk> disks) {}

  private final List<Target> targets = new ArrayList<>();
  private final Map<Target, CompletableFuture<Void>> processFaults = new HashMap<>();
  private final Workload workload;
  private final Recorder recorder;
  private final Random random;
  private final LinkFaults networkFaults;
  private final DiskFaults diskFaults;
  private @Nullable ReleaseSchedule releases;

  ClusterFaultInjector(
      Testbed testbed,
      List<EmulatedDevice> devices,
      Workload workload,
      Recorder recorder,
      long seed) {
    this.workload = workload;
    this.recorder = recorder;
    random = new Random(seed);
    devices.stream()
        .collect(
            Collectors.groupingBy(EmulatedDevice::process, LinkedHashMap::new, Collectors.toList()))
        .forEach((process, hosted) -> targets.add(createDeviceTarget(process, hosted)));
    testbed.getHosts().forEach(host -> targets.add(createServerTarget("HOST", host)));
    testbed.getRelays().forEach(relay -> targets.add(createServerTarget("RELAY", relay)));
    List<EmulatedMachine> machines =
        targets.stream().flatMap(target -> target.machines().stream()).toList();
    networkFaults = new LinkFaults(testbed.getNetwork(), machines, recorder, random.nextLong());
    diskFaults = new DiskFaults(workload, recorder);
  }

  void setReleaseSchedule(ReleaseSchedule schedule) {
    releases = schedule;
  }

  /** Returns when every process runs again. One partition, at least, lasts until the heal. */
  void injectFaults(int round, Duration roundDuration) {
    List<CompletableFuture<Void>> removals = new ArrayList<>();
    List<Consumer<Duration>> faults =
        new ArrayList<>(Collections.nCopies(FAULTS_PER_ROUND, this::startRandomFault));
    faults.add(duration -> networkFaults.partitionRandomHalf(UNTIL_HEAL));
    faults.add(duration -> startKill("DEVICE", duration));
    faults.add(this::startStalledJoin);
    if (Workload.isRemovalRound(round)) {
      faults.add(duration -> removals.add(Tasks.runAsync(workload::removeRandomMember)));
    }
    faults.add(
        duration -> startDiskLoss(Workload.isRemovalRound(round) ? "HOST" : "DEVICE", duration));

    if (releases != null) {
      startReleaseChanges(releases, round, roundDuration);
    }
    long startNanos = System.nanoTime();
    long roundNanos = roundDuration.toNanos();
    Collections.shuffle(faults, random);
    long[] offsetsNanos = random.longs(faults.size(), 0, roundNanos).sorted().toArray();
    for (int index = 0; index < faults.size(); index++) {
      Tasks.sleepUntil(startNanos + offsetsNanos[index]);
      faults
          .get(index)
          .accept(
              Duration.ofNanos(
                  Math.min(random.nextLong(roundNanos / 2), roundNanos - offsetsNanos[index])));
    }
    Tasks.sleepUntil(startNanos + roundNanos);
    Tasks.awaitAll(List.copyOf(processFaults.values()));
    Tasks.awaitAll(removals);
    targets.forEach(this::restartIfCrashed);
  }

  /** Kills one process of each role for up to {@code maxDowntime}, and returns when both run. */
  void killDeviceAndHost(Duration maxDowntime) {
    for (String role : List.of("DEVICE", "HOST")) {
      startKill(role, Duration.ofNanos(random.nextLong(maxDowntime.toNanos())));
    }
    Tasks.awaitAll(List.copyOf(processFaults.values()));
  }

  void healNetwork() {
    networkFaults.healAll();
  }

  /** Must precede the round's other faults, which then spare the processes that change. */
  private void startReleaseChanges(ReleaseSchedule schedule, int round, Duration roundDuration) {
    if (round != schedule.upgradeRound()) {
      Target host =
          shuffleIdleTargets("HOST").stream()
              .min(
                  Comparator.comparing(
                      target -> schedule.isOld(target.process()) != schedule.prefersOldHost(round)))
              .orElseThrow();
      startProcessFault(
          host,
          () -> {
            Tasks.sleep(roundDuration.dividedBy(6));
            switchBuild(schedule, host);
            Tasks.sleep(roundDuration.dividedBy(3));
            switchBuild(schedule, host);
          });
    }
    for (Target target : targets) {
      boolean upgrades = schedule.upgradesProcess(round, target.process());
      if (upgrades || (schedule.liftsLevelCap(round) && !getDevices(target).isEmpty())) {
        Duration delay = Duration.ofNanos(random.nextLong(roundDuration.toNanos() / 2));
        startProcessFault(
            target,
            () -> {
              Tasks.sleep(delay);
              if (upgrades) {
                switchBuild(schedule, target);
              } else {
                target.process().setBuild(Build.getCurrent(), List.of());
                restartGracefully("RESTART", target);
              }
            });
      }
    }
  }

  private void switchBuild(ReleaseSchedule schedule, Target target) {
    String kind = schedule.getSwitchKind(target.process());
    schedule.switchBuild(
        target.process(), getDevices(target).isEmpty() ? List.of() : schedule.newDeviceOptions());
    restartGracefully(kind, target);
  }

  private void restartGracefully(String kind, Target target) {
    restartIfCrashed(target);
    long startMicros = recorder.getTimeMicros();
    target.process().terminate();
    target.process().start();
    recordOutage(kind, target, startMicros);
    Tasks.runInParallel(getDevices(target), workload::exerciseDevice);
  }

  private void startRandomFault(Duration duration) {
    String role = Sampling.drawOne(List.of("DEVICE", "DEVICE", "HOST", "RELAY"), random);
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> startKill(role, duration);
      case 3, 4 ->
          drawIdleTarget(role)
              .ifPresent(target -> startProcessFault(target, () -> pauseProcess(target, duration)));
      case 5 -> networkFaults.partitionRandomHalf(duration);
      case 6 -> networkFaults.isolateRandomMachine(duration);
      case 7 -> networkFaults.cutOneWay(duration);
      case 8 -> networkFaults.cutNonTransitively(duration);
      default -> networkFaults.resetRandomLinks();
    }
  }

  private void startStalledJoin(Duration duration) {
    drawIdleTarget("DEVICE")
        .ifPresent(
            target -> {
              EmulatedDevice device = Sampling.drawOne(getDevices(target), random);
              networkFaults.stallAtRandomByte(device.machine(), duration);
              workload.startJoin(device);
            });
  }

  /** The first disk of a killed process is backed up, for a later restore. */
  private void startKill(String role, Duration duration) {
    drawIdleTarget(role)
        .ifPresent(
            target ->
                startRestart(
                    "KILL",
                    target,
                    duration,
                    () -> target.disks().stream().findFirst().ifPresent(diskFaults::backUpDisk)));
  }

  private void startDiskLoss(String role, Duration duration) {
    boolean prefersRestore = random.nextInt(3) > 0;
    for (Target target : shuffleIdleTargets(role)) {
      List<Disk> disks =
          prefersRestore ? target.disks() : Sampling.shuffleItems(target.disks(), random);
      Optional<Disk> candidate = disks.stream().filter(diskFaults::canLose).findFirst();
      if (candidate.isPresent()) {
        Disk disk = candidate.get();
        diskFaults.recordReplicationStatus(disk);
        if (prefersRestore && diskFaults.hasBackup(disk)) {
          startRestart("RESTORE", target, duration, () -> diskFaults.restoreDisk(disk));
        } else {
          startRestart("ERASE", target, duration, () -> diskFaults.eraseDisk(disk));
        }
        return;
      }
    }
  }

  /** Sends SIGKILL, runs {@code diskAction} and restarts. Devices restart offline half the time. */
  private void startRestart(String kind, Target target, Duration downtime, Runnable diskAction) {
    boolean offline = random.nextBoolean() && !getDevices(target).isEmpty();
    startProcessFault(
        target,
        () -> {
          if (kind.equals("KILL")) {
            Tasks.runInParallel(getDevices(target), workload::writeBeforeKill);
          }
          long startMicros = recorder.getTimeMicros();
          target.process().kill();
          DormantRecords.logCount(kind, getDevices(target));
          Tasks.sleep(downtime.plusMillis(500));
          diskAction.run();
          Cancellable isolation =
              offline ? networkFaults.isolateMachines(target.machines(), UNTIL_HEAL) : () -> {};
          target.process().start();
          recordOutage(kind, target, startMicros);
          Tasks.runInParallel(getDevices(target), workload::exerciseDevice);
          isolation.cancel();
        });
  }

  private void pauseProcess(Target target, Duration duration) {
    long startMicros = recorder.getTimeMicros();
    target.process().pause();
    Tasks.sleep(duration);
    target.process().resume();
    recordOutage("PAUSE", target, startMicros);
  }

  private void startProcessFault(Target target, Runnable fault) {
    Runnable task =
        () -> {
          restartIfCrashed(target);
          fault.run();
        };
    CompletableFuture<Void> previous = processFaults.put(target, Tasks.runAsync(task));
    if (previous != null) {
      Tasks.awaitAll(List.of(previous));
    }
  }

  private void restartIfCrashed(Target target) {
    if (!target.process().isAlive()) {
      recorder.recordEvent(new Event.Crash(target.process().getName(), recorder.getTimeMicros()));
      target.process().start();
    }
  }

  private void recordOutage(String kind, Target target, long startMicros) {
    List<String> names = target.machines().stream().map(EmulatedMachine::getName).toList();
    recorder.recordEvent(
        new Event.Fault(
            kind + "_" + target.role(), names, true, startMicros, recorder.getTimeMicros()));
  }

  private Optional<Target> drawIdleTarget(String role) {
    return shuffleIdleTargets(role).stream().findFirst();
  }

  private List<Target> shuffleIdleTargets(String role) {
    return Sampling.shuffleItems(targets, random).stream()
        .filter(target -> target.role().equals(role))
        .filter(target -> !processFaults.containsKey(target) || processFaults.get(target).isDone())
        .toList();
  }

  private static List<EmulatedDevice> getDevices(Target target) {
    return target.disks().stream().map(Disk::device).filter(Objects::nonNull).toList();
  }

  private static Target createDeviceTarget(ChildProcess process, List<EmulatedDevice> devices) {
    return new Target(
        "DEVICE",
        process,
        devices.stream().map(EmulatedDevice::machine).toList(),
        devices.stream().map(device -> new Disk(device.dataDirectory(), device)).toList());
  }

  private static Target createServerTarget(String role, Testbed.Server server) {
    Path directory = server.dataDirectory();
    return new Target(
        role,
        server.process(),
        List.of(server.machine()),
        directory == null ? List.of() : List.of(new Disk(directory, null)));
  }
}
