package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.Membership;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** Follows one heal, until each member holds what its connected component held at the heal. */
final class ConvergenceCheck {
  private static final int POLL_MILLIS = 500;

  /** How long a late heal is followed, so that the failure can say whether it ever ends. */
  private static final int DIAGNOSIS_MILLIS = 60_000;

  /** A machine asks its peers for a corrupt record for 10 s, and may then have to reconnect. */
  private static final int RECOVERY_MILLIS = 20_000;

  /** A write that {@code receiver} must hold within {@code limitMillis} of the heal. */
  private record Delivery(
      DeviceReplica receiver, int number, long pathDelayMillis, long limitMillis) {}

  /** One group at the moment of the heal. */
  private record HealedGroup(
      SimulatedGroup group,
      Connectivity connectivity,
      Map<SimulatedReplica, BitSet> writes,
      Set<MachineId> excluded) {}

  private final World world;
  private final List<HealedGroup> groups = new ArrayList<>();
  private final long healMillis;
  private final long transferMillis;
  private final boolean fullyHealed;

  ConvergenceCheck(World world) {
    this.world = world;
    healMillis = world.scheduler.getMonotonicMillis();
    for (SimulatedGroup group : world.groups) {
      Connectivity connectivity = new Connectivity(group);
      groups.add(
          new HealedGroup(
              group,
              connectivity,
              connectivity.readDeliverableWrites(),
              connectivity.findRefusedDevices()));
    }
    fullyHealed = groups.stream().allMatch(healed -> healed.connectivity().isFullyHealed());
    long backlogBytes = groups.stream().mapToLong(ConvergenceCheck::countBacklogBytes).sum();
    transferMillis = backlogBytes * 1_000 / world.scenario.bytesPerSecond();
    world.trace.countStateIf(
        backlogBytes > 0,
        fullyHealed ? RareState.FULL_HEAL_WITH_BACKLOG : RareState.PARTIAL_HEAL_WITH_BACKLOG);
  }

  /** Requires convergence within the {@link HealBudget}, and runs {@code workload} meanwhile. */
  void awaitWithinBudget(Runnable workload) {
    HealBudget budget = new HealBudget(world.scenario.maxDelayMillis(), transferMillis);
    long recoveryMillis =
        RECOVERY_MILLIS
            * groups.stream()
                .mapToLong(healed -> new LostRecords(healed.connectivity()).countReplicas())
                .sum();
    long slackMillis =
        awaitDeliveries(
            pathDelayMillis -> budget.computeLimitMillis(pathDelayMillis) + recoveryMillis,
            workload);
    if (recoveryMillis == 0) {
      world.trace.recordHeal(
          new SeedResult.Heal(healMillis, getElapsedMillis(), slackMillis, fullyHealed));
    } else {
      world.trace.countState(RareState.HEAL_WITH_LOST_RECORD);
    }
  }

  /** Requires convergence within {@code timeoutMillis}, where the 10 seconds are not promised. */
  void awaitWithinTimeout(long timeoutMillis) {
    awaitDeliveries(pathDelayMillis -> timeoutMillis, () -> {});
  }

  /** Returns the least time that any delivery had left, rounded down to the poll interval. */
  private long awaitDeliveries(LongUnaryOperator computeLimit, Runnable workload) {
    long slackMillis = HealBudget.PROMISED_MILLIS;
    for (List<Delivery> pending = listPending(computeLimit);
        !pending.isEmpty();
        pending = listPending(computeLimit)) {
      Delivery next = Collections.min(pending, Comparator.comparingLong(Delivery::limitMillis));
      long remainingMillis = next.limitMillis() - getElapsedMillis();
      Invariant.TIMELY_CONVERGENCE.check(
          remainingMillis > 0, () -> describeLateHeal(next, computeLimit));
      workload.run();
      world.interruptions.advanceTime(
          Math.min(POLL_MILLIS, remainingMillis), /* mayCrash= */ false);
      slackMillis = Math.min(slackMillis, Math.max(0, next.limitMillis() - getElapsedMillis()));
    }
    world.trace.logEvent("converged after " + getElapsedMillis() + " ms");
    return slackMillis;
  }

  private String describeLateHeal(Delivery late, LongUnaryOperator computeLimit) {
    world.trace.logEvent("late: " + late);
    while (!listPending(computeLimit).isEmpty()
        && getElapsedMillis() < late.limitMillis() + DIAGNOSIS_MILLIS) {
      world.scheduler.advanceTime(POLL_MILLIS / 5);
    }
    return "The %s heal at %d ms %s after %d ms: %s, transferMillis=%d, hostCount=%d"
        .formatted(
            fullyHealed ? "full" : "partial",
            healMillis,
            listPending(computeLimit).isEmpty() ? "ended" : "had not ended",
            getElapsedMillis(),
            late,
            transferMillis,
            world.hosts.size());
  }

  private List<Delivery> listPending(LongUnaryOperator computeLimit) {
    List<Delivery> pending = new ArrayList<>();
    for (HealedGroup healed : groups) {
      Set<MachineId> restricted = healed.connectivity().findRestrictedAuthors();
      for (List<SimulatedReplica> component : findMemberComponents(healed)) {
        for (SimulatedReplica replica : component) {
          if (replica instanceof DeviceReplica device) {
            BitSet held = device.getHeldWrites();
            healed
                .connectivity()
                .findExpectedWrites(device, component, healed.writes(), restricted)
                .forEach(
                    (number, delayMillis) -> {
                      if (!held.get(number)) {
                        pending.add(
                            new Delivery(
                                device,
                                number,
                                delayMillis,
                                computeLimit.applyAsLong(delayMillis)));
                      }
                    });
          }
        }
      }
    }
    return pending;
  }

  /**
   * Omits the devices that all records, or those of their component, remove or leave without keys.
   */
  private static List<List<SimulatedReplica>> findMemberComponents(HealedGroup healed) {
    List<List<SimulatedReplica>> components =
        healed.connectivity().findComponents(healed.excluded());
    if (!healed.group().hasRevocations()) {
      return components;
    }
    boolean changed = false;
    List<List<SimulatedReplica>> recordSources = new ArrayList<>(components);
    recordSources.add(healed.group().getReplicas());
    for (List<SimulatedReplica> component : recordSources) {
      Membership membership = healed.group().readMembership(component);
      healed.group().recordRestrictions(membership);
      for (SimulatedReplica replica : component) {
        if (membership.isRemoved(replica.getId()) || membership.isUnconfirmed(replica.getId())) {
          changed |= healed.excluded().add(replica.getId());
        }
      }
    }
    return changed ? findMemberComponents(healed) : components;
  }

  /** Returns the most that any replica lacks of what its component holds. */
  private static long countBacklogBytes(HealedGroup healed) {
    long maxBytes = 0;
    for (List<SimulatedReplica> component : healed.connectivity().findComponents(Set.of())) {
      BitSet allWrites = new BitSet();
      component.forEach(replica -> allWrites.or(healed.writes().get(replica)));
      for (SimulatedReplica replica : component) {
        BitSet missing = WriteLedger.findMissing(allWrites, replica.getHeldWrites());
        maxBytes = Math.max(maxBytes, healed.group().ledger.countBytes(missing));
      }
    }
    return maxBytes;
  }

  private long getElapsedMillis() {
    return world.scheduler.getMonotonicMillis() - healMillis;
  }
}
