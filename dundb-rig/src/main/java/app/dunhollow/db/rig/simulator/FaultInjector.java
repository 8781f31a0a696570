package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.rig.simulator.SimulatedMachine.CommitFault;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Injects the faults that the scenario enables, and ends them. */
final class FaultInjector {
  private static final long YEAR_MILLIS = TimeUnit.DAYS.toMillis(365);

  private final World world;
  private final Choices choices;
  private final NetworkFaults networkFaults;
  private final RowWorkload rows;
  private final MembershipWorkload members;

  FaultInjector(World world, RowWorkload rows, MembershipWorkload members) {
    this.world = world;
    this.choices = world.choices;
    this.rows = rows;
    this.members = members;
    networkFaults = new NetworkFaults(world);
  }

  /** Injects one fault. Those that affect a single machine affect {@code machine}. */
  void injectFault(SimulatedMachine machine) {
    if (world.scenario.faults().isEmpty()) {
      return;
    }
    world.devices.forEach(SimulatedDevice::observe);
    switch (choices.pickOne(world.scenario.faults())) {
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
    for (SimulatedMachine machine : world.getMachines()) {
      if (!machine.isHealthy() && (machine.isRunning() || choices.drawPercent(machinePercent))) {
        recoverMachine(machine);
      }
    }
    networkFaults.healNetwork();
    if (!choices.drawPercent(fullNetworkPercent)) {
      networkFaults.cutRandomLinks();
    }
  }

  private void recoverMachine(SimulatedMachine machine) {
    boolean restarts = !machine.isRunning();
    world.trace.logEvent(machine + (restarts ? " restarts" : " recovers"));
    machine.recover();
    if (restarts && machine instanceof SimulatedDevice device) {
      world.trace.countStateIf(!device.isSynced(), RareState.CRASH_DURING_JOIN);
      if (choices.drawPercent(70)) {
        world.trace.countState(RareState.WRITE_DIRECTLY_AFTER_RESTART);
        rows.attemptWrite(device);
      }
    }
    world.scheduler.advanceTime(0);
  }

  private void setCommitFault(SimulatedMachine machine, CommitFault fault) {
    if (machine.isHealthy()) {
      world.trace.logEvent(machine + " gets the commit fault " + fault);
      machine.setCommitFault(fault);
      if (machine instanceof SimulatedDevice device && choices.drawPercent(50)) {
        rows.attemptWrite(device);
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
    machine.setClockOffsetMillis(offsetMillis);
  }

  /** An erased device joins again, with a new key or with one that a key store has kept. */
  private void eraseDisk(SimulatedMachine machine) {
    if (machine instanceof SimulatedHost host) {
      host.eraseDisk();
      recordDiskLoss(host, RareState.HOST_ERASED);
    } else if (machine instanceof SimulatedDevice device
        && world.devices.stream().anyMatch(other -> !other.equals(device) && other.isSynced())) {
      device.crash();
      device.closeDatabase();
      world.devices.remove(device);
      recordDiskLoss(device, RareState.DEVICE_ERASED);
      world.repeatedJoiners.add(device.getId());
      members.addJoiner(choices.drawPercent(50) ? device.identity : world.generateIdentity());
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
    recordDiskLoss(
        restored.get(),
        restored.get() instanceof SimulatedHost
            ? RareState.HOST_RESTORED
            : RareState.DEVICE_RESTORED);
    recoverMachine(restored.get());
  }

  private void cloneDisk() {
    if (world.devices.size() < world.scenario.deviceCount()) {
      SimulatedDevice original = choices.pickOne(world.devices);
      world.trace.logEvent(original + " is cloned");
      world.trace.countState(RareState.DEVICE_CLONED);
      world.hasReplacedDisks = true;
      recoverMachine(SimulatedDevice.create(world, original.identity, original.createBackup()));
    }
  }

  private void recordDiskLoss(SimulatedMachine machine, RareState kind) {
    world.hasReplacedDisks = true;
    world.hostDiskLossCount += machine instanceof SimulatedHost ? 1 : 0;
    BitSet survivors = new BitSet();
    world.getMachines().forEach(other -> survivors.or(other.getDeliverableWrites()));
    BitSet destroyed = world.ledger.retainSurvivors(survivors);
    world.trace.logEvent(machine + ": " + kind + ", with the last copy of " + destroyed);
    world.trace.countState(kind);
    world.trace.countStateIf(!destroyed.isEmpty(), RareState.LAST_COPY_DESTROYED);
  }
}
