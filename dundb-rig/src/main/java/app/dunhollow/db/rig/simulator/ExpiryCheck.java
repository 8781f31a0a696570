package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives one machine a wrong clock, and redeems an invitation before and after its expiry. */
final class ExpiryCheck {
  /** Covers the timeouts of the replication and of the first join. */
  private static final long LIFETIME_MILLIS = 2L * ProbeGroup.TIMEOUT_MILLIS;

  /** What a fast inviter adds to the hosts' time, because its reading of that can lag. */
  private static final long BACKDATING_MARGIN_MILLIS = 5_000;

  private static final List<Long> CLOCK_ERRORS_MILLIS =
      List.of(TimeUnit.HOURS.toMillis(1), TimeUnit.DAYS.toMillis(8), FaultInjector.YEAR_MILLIS);

  private final World world;
  private final Choices choices;
  private final ProbeGroup probe;
  private final boolean hosted;

  ExpiryCheck(World world, Choices choices, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    hosted = fleet != null;
    probe = new ProbeGroup(world, choices, fleet);
  }

  void runScenario() {
    boolean fastInviter = setWrongClock();
    long expiryMillis = world.scheduler.getMonotonicMillis() + LIFETIME_MILLIS;
    TrackedInvitation invitation = probe.createInvitation(LIFETIME_MILLIS);
    if (hosted && fastInviter) {
      // Its lifetime counts from the delivery to a host.
      probe.waitUntilReplicated();
      expiryMillis =
          world.scheduler.getMonotonicMillis() + LIFETIME_MILLIS + BACKDATING_MARGIN_MILLIS;
    }
    if (hosted && choices.drawPercent(50)) {
      probe.waitUntilReplicated();
      probe.founder.machine.crash();
    }

    DeviceReplica timelyJoiner = probe.startJoin(invitation);
    probe.waitUntil(
        Invariant.EXPIRY_BY_TRUE_TIME, timelyJoiner, "a member", timelyJoiner::isSynced);

    world.scheduler.advanceTime(expiryMillis - world.scheduler.getMonotonicMillis());
    DeviceReplica lateJoiner = probe.startJoin(invitation);
    probe.waitUntil(
        Invariant.EXPIRY_BY_TRUE_TIME,
        lateJoiner,
        "rejected for the expiry",
        () -> isExpired(lateJoiner));
    MembershipChecker.waitForClosure(probe, timelyJoiner, invitation);
    world.trace.countState(RareState.INVITATION_EXPIRED);
  }

  /**
   * Returns whether the inviter's clock is fast. Spares a sole host, which no majority corrects.
   */
  private boolean setWrongClock() {
    List<SimulatedMachine> candidates = new ArrayList<>(List.of(probe.founder.machine));
    if (probe.group.listOwners().size() == HostList.HOSTS_PER_GROUP) {
      candidates.addAll(world.hosts);
    }
    SimulatedMachine machine = choices.pickOne(candidates);
    boolean slow = choices.drawPercent(50);
    long offsetMillis = choices.pickOne(CLOCK_ERRORS_MILLIS) * (slow ? -1 : 1);
    world.trace.logEvent(machine + " has a clock offset of " + offsetMillis + " ms");
    machine.setClockOffsetMillis(offsetMillis);
    return !slow && machine.equals(probe.founder.machine);
  }

  private static boolean isExpired(DeviceReplica joiner) {
    ReplicaError error = joiner.getStatus().lastError();
    return joiner.getState() == JoinState.REJECTED
        && error != null
        && error.code().equals("INVITATION_EXPIRED");
  }
}
