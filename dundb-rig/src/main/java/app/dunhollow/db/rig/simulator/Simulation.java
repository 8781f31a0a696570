package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.rig.cluster.Directories;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed on one thread: founds a group, then alternates a workload under faults with a heal.
 * Everything follows from the seed, so a run replays exactly.
 */
public final class Simulation {
  private static final int MAX_STEP_MILLIS = 4_000;
  private static final int MAX_OUTAGE_MILLIS = 30_000;
  private static final int POLL_MILLIS = 500;

  private final World world;
  private final Choices choices;
  private final RowWorkload rows;
  private final MembershipWorkload members;
  private final FaultInjector faults;
  private final FinalCheck finalCheck;

  private Simulation(World world) {
    this.world = world;
    choices = world.choices;
    MembershipChecker membershipChecker = new MembershipChecker(world);
    rows = new RowWorkload(world, membershipChecker);
    members = new MembershipWorkload(world);
    faults = new FaultInjector(world, rows, members);
    finalCheck = new FinalCheck(world, membershipChecker);
  }

  /**
   * Runs {@code seed}.
   *
   * @param workDirectory holds the devices' SQLite files until the run ends
   * @param traceOutput receives a line for each action and message
   */
  public static SeedResult runSeed(
      long seed, Path workDirectory, @Nullable Consumer<String> traceOutput) {
    World world = new World(seed, workDirectory.resolve("seed" + seed), traceOutput);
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
          .forEach(SimulatedDevice::printStatus);
      world.devices.forEach(SimulatedDevice::closeDatabase);
      Directories.deleteTree(world.directory);
    }

    return world.trace.createResult(seed, failure);
  }

  private void run() {
    world.trace.logEvent(world.scenario.toString());
    foundGroup();
    for (int round = 0; round < world.scenario.roundCount(); round++) {
      int stepCount = choices.drawInt(5, 20) + world.scenario.deviceCount();
      for (int step = 0; step < stepCount; step++) {
        world.scheduler.advanceTime(choices.drawLogUniform(MAX_STEP_MILLIS));
        runStep();
      }
      world.scheduler.advanceTime(choices.drawLogUniform(MAX_OUTAGE_MILLIS));
      if (round == world.scenario.roundCount() - 1) {
        world.scheduler.advanceTime(world.scenario.extraOutageMillis());
      }
      faults.heal(/* fullNetworkPercent= */ 70, /* machinePercent= */ 60);
      awaitConvergence(choices.drawPercent(30));
    }
    faults.heal(/* fullNetworkPercent= */ 100, /* machinePercent= */ 100);
    awaitConvergence(false);
    finalCheck.waitUntilQuiet();
    if (members.confirmDevices()) {
      finalCheck.waitUntilQuiet();
    }
    finalCheck.checkFinalState();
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
      writeOnAnyDevice();
    }
  }

  private void writeOnAnyDevice() {
    choices
        .pickMatching(world.devices, SimulatedDevice::isResponsive)
        .ifPresent(rows::attemptWrite);
  }

  private void awaitConvergence(boolean keepWriting) {
    ConvergenceCheck check = new ConvergenceCheck(world);
    while (!check.hasConverged()) {
      if (keepWriting) {
        writeOnAnyDevice();
      }
      world.scheduler.advanceTime(Math.min(POLL_MILLIS, check.getRemainingMillis()));
    }
  }

  private void foundGroup() {
    List<FleetHost> fleetHosts = new ArrayList<>();
    for (int index = 0; index < world.scenario.hostCount(); index++) {
      SimulatedHost host = new SimulatedHost(world, "host" + index, world.generateIdentity());
      world.hosts.add(host);
      fleetHosts.add(new FleetHost(host.toString(), host.transport.getEndpoint()));
    }
    Random random = choices.createRandom();
    FleetCredential fleet = null;
    if (!fleetHosts.isEmpty()) {
      Identity operator = world.generateIdentity();
      HostList hostList = HostList.create(operator, 1, fleetHosts, List.of());
      fleet =
          FleetCredential.create(operator, hostList, FleetCredential.DEFAULT_QUOTA_BYTES, random);
    }
    SimulatedDevice founder =
        SimulatedDevice.create(
            world, world.generateIdentity(), SimulatedDevice.Backup.createEmpty());
    Founding founding =
        Founding.create(founder.identity, founder.transport.getLocalAddresses(), fleet, random);
    world.setFounding(founding);
    world.admittedDevices.add(founder.getId());
    world.getMachines().forEach(SimulatedMachine::start);
    founder.getDatabase().getEngine().foundGroup(founding, "simulated", Schema.FOUNDING_STATEMENTS);
  }
}
