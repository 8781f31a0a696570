package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Follows one heal, until each machine holds what its connected component held at the heal. */
final class ConvergenceCheck {
  static final long BUDGET_MILLIS = 10_000;

  /** While some links stay cut, each machine can add a hop that needs a handshake of its own. */
  private static final long MILLIS_PER_EXTRA_HOP = 3_000;

  /** A backlog travels to an upstream, to a second upstream, and on to the members. */
  private static final int BACKLOG_HOP_COUNT = 3;

  /** One for a proof of membership or a full frontier, and one to locate a fork. */
  private static final long REPLACED_DISK_ROUND_TRIPS = 2;

  /** A writer must learn that a member lacks a rotated key, and its grant must travel back. */
  private static final long REVOCATION_ROUND_TRIPS = 2;

  private final World world;
  private final Connectivity connectivity;
  private final Map<SimulatedMachine, BitSet> writesAtHeal;
  private final long healMillis;
  private final long backlogBytes;

  ConvergenceCheck(World world) {
    this.world = world;
    connectivity = new Connectivity(world);
    healMillis = world.scheduler.getMonotonicMillis();
    writesAtHeal = connectivity.readDeliverableWrites();
    BitSet allWrites = new BitSet();
    writesAtHeal.values().forEach(allWrites::or);
    backlogBytes =
        writesAtHeal.values().stream()
            .mapToLong(held -> world.ledger.countBytes(WriteLedger.findMissing(allWrites, held)))
            .max()
            .orElse(0);
    world.trace.countStateIf(
        backlogBytes > 0,
        connectivity.isFullyHealed()
            ? RareState.FULL_HEAL_WITH_BACKLOG
            : RareState.PARTIAL_HEAL_WITH_BACKLOG);
  }

  /** Returns the time until the deadline. */
  long getRemainingMillis() {
    long extraHopCount = connectivity.isFullyHealed() ? 0 : connectivity.getMachines().size();

    long extraRoundTripCount =
        (world.hasReplacedDisks ? REPLACED_DISK_ROUND_TRIPS : 0)
            + (world.hasRevocations ? REVOCATION_ROUND_TRIPS : 0);
    long budgetMillis =
        BUDGET_MILLIS
            + extraHopCount * MILLIS_PER_EXTRA_HOP
            + getTransferMillis()
            + extraRoundTripCount * 2 * world.scenario.maxDelayMillis();
    return healMillis + budgetMillis - world.scheduler.getMonotonicMillis();
  }

  /** Returns whether the machines have converged; fails if they have not and the time is up. */
  boolean hasConverged() {
    Map<SimulatedMachine, BitSet> missingWrites = new LinkedHashMap<>();
    Set<MachineId> restricted = world.findRestrictedDevices();
    for (List<SimulatedMachine> component : connectivity.findComponents(restricted)) {
      for (SimulatedMachine machine : component) {
        if (machine instanceof SimulatedDevice) {
          BitSet expected =
              connectivity.findExpectedWrites(machine, component, writesAtHeal, restricted);
          missingWrites.put(machine, WriteLedger.findMissing(expected, machine.getHeldWrites()));
        }
      }
    }
    missingWrites.values().removeIf(BitSet::isEmpty);
    long elapsedMillis = world.scheduler.getMonotonicMillis() - healMillis;
    Invariant.TIMELY_CONVERGENCE.check(
        missingWrites.isEmpty() || getRemainingMillis() > 0,
        () ->
            "%d ms after a %s heal, these writes are missing: %s"
                .formatted(
                    elapsedMillis,
                    connectivity.isFullyHealed() ? "full" : "partial",
                    missingWrites));
    if (missingWrites.isEmpty()) {
      world.trace.logEvent("converged after " + elapsedMillis + " ms");
      if (connectivity.isFullyHealed()) {
        world.trace.recordHeal(elapsedMillis - getTransferMillis());
      }
    }
    return missingWrites.isEmpty();
  }

  private long getTransferMillis() {
    return BACKLOG_HOP_COUNT * backlogBytes * 1_000 / world.scenario.bytesPerSecond();
  }
}
