package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.files.Directories;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed on one thread: founds a group, then alternates a workload under faults with a heal.
 * Everything follows from the seed, so a run replays exactly.
 */
public final class Simulation {
  private static final int MAX_STEP_MILLIS = 4_000;
  private static final int MAX_OUTAGE_MILLIS = 30_000;

  private final World world;
  private final Choices choices;
  private final SimulatedGroup group;
  private final RowWorkload rows;
  private final MembershipWorkload members;
  private final FaultInjector faults;
  private final FeatureWorkload features;

  /** Starts the hosts and the founder of the first group. */
  private Simulation(World world) {
    this.world = world;
    choices = world.choices;
    rows = new RowWorkload(world);
    world.trace.logEvent(world.scenario + " with " + world.features.keySet());
    FleetOperator fleet = world.scenario.hostCount() == 0 ? null : new FleetOperator(world);
    Random random = fleet == null ? choices.createRandom() : fleet.random;
    SimulatedDevice founder =
        SimulatedDevice.create(
            world, world.generateIdentity(), SimulatedDevice.Backup.createEmpty());
    world.getMachines().forEach(SimulatedMachine::start);
    group = founder.foundGroup(fleet == null ? null : fleet.getCredential(), choices, random);
    members = new MembershipWorkload(group);
    faults = new FaultInjector(group, rows);
    features = new FeatureWorkload(world, rows, faults, fleet);
  }

  /**
   * Runs {@code seed}.
   *
   * @param features those of which the seed enables a subset
   * @param workDirectory holds the devices' SQLite files until the run ends
   * @param traceOutput receives a line for each action and message
   */
  public static SeedResult runSeed(
      long seed,
      Set<Feature> features,
      Path workDirectory,
      @Nullable Consumer<String> traceOutput) {
    World world = new World(seed, features, workDirectory.resolve("seed" + seed), traceOutput);
    SeedResult.Failure failure = null;
    try {
      new Simulation(world).run();
    } catch (Invariant.Violation e) {
      failure = new SeedResult.Failure(e.invariant, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      StringWriter stackTrace = new StringWriter();
      e.printStackTrace(new PrintWriter(stackTrace));
      failure = new SeedResult.Failure(Invariant.NO_UNEXPECTED_EXCEPTION, stackTrace.toString());
    } finally {
      world.devices.stream()
          .filter(SimulatedDevice::isRunning)
          .forEach(device -> device.getReplicas().forEach(DeviceReplica::printStatus));
      world.devices.forEach(SimulatedDevice::closeFiles);
      Directories.deleteTree(world.directory);
    }
    return world.trace.createResult(seed, world.features.keySet(), failure);
  }

  private void run() {
    world.interruptions.setWorkload(rows);
    for (int round = 0; round < world.scenario.roundCount(); round++) {
      int stepCount = choices.drawInt(5, 20) + world.scenario.deviceCount();
      for (int step = 0; step < stepCount; step++) {
        world.interruptions.advanceTime(
            choices.drawLogUniform(MAX_STEP_MILLIS), /* mayCrash= */ true);
        runStep();
        features.runStep();
      }
      world.interruptions.advanceTime(
          choices.drawLogUniform(MAX_OUTAGE_MILLIS), /* mayCrash= */ true);
      if (round == world.scenario.roundCount() - 1) {
        world.scheduler.advanceTime(world.scenario.extraOutageMillis());
      }
      world.releases.upgradeUnlessCapped();
      faults.heal(/* fullNetworkPercent= */ 70, /* machinePercent= */ 60);
      new ConvergenceCheck(world)
          .awaitWithinBudget(
              choices.drawPercent(30) ? () -> rows.writeOnAnyDevice(group) : () -> {});
    }
    world.releases.finishRollout();
    faults.heal(/* fullNetworkPercent= */ 100, /* machinePercent= */ 100);
    new ConvergenceCheck(world).awaitWithinBudget(() -> {});
    world.interruptions.setWorkload(null);
    new QuiescenceCheck(world).waitUntilQuiet();
    world.groups.forEach(FinalCheck::confirmDevicesAndCheck);
    features.runFinalScenarios();
  }

  private void runStep() {
    int vacancyCount = world.scenario.deviceCount() - world.devices.size();
    if (choices.drawPercent(Math.min(50, 6 * vacancyCount))) {
      members
          .addJoiner(world.generateIdentity())
          .filter(joiner -> choices.drawPercent(world.scenario.faultPercent()))
          .ifPresent(faults::injectFault);
    } else if (choices.drawPercent(world.scenario.faultPercent())) {
      faults.injectFault(choices.pickOne(world.getMachines()));
    } else if (choices.drawPercent(8)) {
      faults.endFault();
    } else if (world.scenario.changesMembership() && choices.drawPercent(10)) {
      members.changeMembership();
    } else {
      rows.writeOnAnyDevice(group);
    }
  }
}
