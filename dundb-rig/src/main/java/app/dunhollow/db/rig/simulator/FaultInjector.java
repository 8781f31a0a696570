package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.rig.simulator.SimulatedMachine.CommitFault;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Injects the faults that the scenario enables, and ends them. */
final class FaultInjector {
  static final long YEAR_MILLIS = TimeUnit.DAYS.toMillis(365);

  private final World world;
  private final Choices choices;
  private final NetworkFaults networkFaults;
  private final RowWorkload rows;
  private final SimulatedGroup firstGroup;

  /** Every device is a member of {@code firstGroup}, and joins it again after an erasure. */
  FaultInjector(SimulatedGroup firstGroup, RowWorkload rows) {
    this.firstGroup = firstGroup;
    this.world = firstGroup.world;
    this.choices = world.choices;
    this.rows = rows;

    networkFaults = new NetworkFaults(world);
  }

  /** Injects one fault. Those that affect a single machine affect {@code machine}. */
  void injectFault(SimulatedMachine machine) {
    if (!world.scenario.faults().isEmpty()) {
      injectFault(choices.pickOne(world.scenario.faults()), machine);
    }
  }

  void injectFault(Fault fault, SimulatedMachine machine) {
    world.groups.forEach(group -> group.getDevices().forEach(DeviceReplica::observe));
    switch (fault) {
      case PARTITION -> networkFaults.partitionMachines();
      case ISOLATION -> networkFaults.cutOffMachines(List.of(machine));
      case ONE_WAY_CUT -> networkFaults.cutOneWay(machine);
      case STALL -> networkFaults.stallIncomingLinks(machine);
      case RESET -> networkFaults.resetConnections(machine);
      case RELAY_OUTAGE -> networkFaults.stopRelay();
      case CRASH -> machine.crash();
      case CRASH_AT_COMMIT ->
          setCommitFault(
              machine,
              choices.drawPercent(60)
                  ? CommitFault.CRASH_BEFORE_FSYNC
                  : CommitFault.CRASH_AFTER_FSYNC);
      case PAUSE -> pauseProcess(machine);
      case WRONG_CLOCK -> changeClock(machine);
      case FULL_DISK -> setCommitFault(machine, CommitFault.DISK_FULL);
      case ERASED_DISK -> eraseDisk(machine);
      case RESTORED_DISK -> saveOrRestoreBackup(machine);
      case CLONED_DISK -> cloneDisk();
    }
  }

  /** Ends the faults of one machine, or those of the network. */
  void endFault() {
    choices
        .pickMatching(world.getMachines(), machine -> !machine.isHealthy())
        .ifPresentOrElse(this::recoverMachine, networkFaults::healNetwork);
  }

  /**
   * Ends all faults, with two exceptions.
   *
   * @param fullNetworkPercent the probability that no link stays cut
   * @param machinePercent the probability, for each crashed machine, that it restarts
   */
  void heal(int fullNetworkPercent, int machinePercent) {
    world.devices.forEach(device -> device.release.upgrade());
    world.hosts.forEach(host -> host.overload.stop());
    for (SimulatedMachine machine : world.getMachines()) {
      if (!machine.isHealthy() && (machine.isRunning() || choices.drawPercent(machinePercent))) {
        recoverMachine(machine);
      }
    }
    networkFaults.healNetwork();
    if (!choices.drawPercent(fullNetworkPercent)) {
      networkFaults.cutRandomLinks();
    }
    world.devices.forEach(device -> device.setForeground(true));
  }

  private void recoverMachine(SimulatedMachine machine) {
    boolean restarts = !machine.isRunning();
    world.trace.logEvent(machine + (restarts ? " restarts" : " recovers"));
    machine.recover();
    if (restarts && machine instanceof SimulatedDevice device) {
      world.trace.countStateIf(
          !device.getReplicas().stream().allMatch(DeviceReplica::isSynced),
          RareState.CRASH_DURING_JOIN);
      if (choices.drawPercent(70)) {
        world.trace.countState(RareState.WRITE_DIRECTLY_AFTER_RESTART);
        rows.writeInEachGroup(device);
      }
    }
    world.scheduler.advanceTime(0);
  }

  private void setCommitFault(SimulatedMachine machine, CommitFault fault) {
    if (machine.isHealthy()) {
      world.trace.logEvent(machine + " gets the commit fault " + fault);
      machine.setCommitFault(fault);
      if (machine instanceof SimulatedDevice device && choices.drawPercent(50)) {
        rows.writeInEachGroup(device);
      }
    }
  }

  private void pauseProcess(SimulatedMachine machine) {
    if (machine.isResponsive()) {
      world.trace.logEvent(machine + " pauses");
      world.trace.countState(RareState.PROCESS_PAUSED);
      machine.getRuntime().pause();
    }
  }

  private void changeClock(SimulatedMachine machine) {
    long offsetMillis =
        choices.pickOne(
            List.of(YEAR_MILLIS, -world.scheduler.getWallMillis(), -5_000L, 5_000L, 0L));
    world.trace.logEvent(machine + " has a clock offset of " + offsetMillis + " ms");
    world.trace.countState(RareState.CLOCK_JUMPED);
    world.changedClocks.add(machine.getId());
    machine.setClockOffsetMillis(offsetMillis);
  }

  /** An erased device joins again, with a new key or with one that a key store has kept. */
  private void eraseDisk(SimulatedMachine machine) {
    if (machine instanceof SimulatedHost host) {
      host.eraseDisk();
      world.recordDiskLoss(host, RareState.HOST_ERASED);
    } else if (machine instanceof SimulatedDevice device
        && firstGroup.getDevices().stream()
            .anyMatch(other -> !other.machine.equals(device) && other.isSynced())) {
      device.crash();
      device.closeFiles();
      world.devices.remove(device);
      world.recordDiskLoss(device, RareState.DEVICE_ERASED);
      firstGroup.repeatedJoiners.add(device.getId());
      new MembershipWorkload(firstGroup)
          .addJoiner(choices.drawPercent(50) ? device.identity : world.generateIdentity());
    }
  }

  private void saveOrRestoreBackup(SimulatedMachine machine) {
    Optional<SimulatedMachine> restored =
        choices.pickMatching(world.getMachines(), SimulatedMachine::hasBackup);
    if (restored.isEmpty() || choices.drawPercent(40)) {
      world.trace.logEvent(machine + " is backed up");
      machine.saveBackup();
      return;
    }
    restored.get().restoreBackup();
    world.recordDiskLoss(
        restored.get(),
        restored.get() instanceof SimulatedHost
            ? RareState.HOST_RESTORED
            : RareState.DEVICE_RESTORED);
    recoverMachine(restored.get());
  }

  private void cloneDisk() {
    if (world.devices.size() < world.scenario.deviceCount()) {
      SimulatedDevice original = choices.pickOne(world.devices);
      world.recordReplacedDisk(original, RareState.DEVICE_CLONED);
      recoverMachine(SimulatedDevice.create(world, original.identity, original.createBackup()));
    }
  }
}
