package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In a new group: a faulty builder proposes an invalid checkpoint, a purge erases every connected
 * log, and a device that was absent meanwhile returns with unsent writes.
 */
final class CheckpointCheck {
  /** Covers the delay after an objection, and the exchanges of two checkpoints at 900 ms. */
  private static final long PURGE_TIMEOUT_MILLIS = 180_000;

  private static final long LONG_RETENTION_SECONDS = 3_600;

  private final World world;
  private final Choices choices;
  private final RowWorkload rows;
  private final NetworkFaults network;
  private final ProbeGroup probe;
  private final List<DeviceReplica> devices = new ArrayList<>();

  CheckpointCheck(World world, Choices choices, RowWorkload rows, @Nullable FleetCredential fleet) {
    this.world = world;
    this.choices = choices;
    this.rows = rows;
    network = new NetworkFaults(world);
    probe = new ProbeGroup(world, choices, fleet);
  }

  void runScenario() {
    // Only the purges cause checkpoints, so that the faulty builder cannot outwait its verifier.
    probe.group.hasRetention = true;
    devices.add(probe.founder);
    addDevice();
    addDevice();
    probe.waitUntil(
        Invariant.LEVEL_RISES,
        probe.founder,
        "able to purge",
        () -> CompactionWorkload.canCompact(probe.founder));
    probe.founder.getDatabase().getEngine().getMembership().setRetention(LONG_RETENTION_SECONDS);
    writeOn(devices);
    waitForWrites();
    if (choices.drawPercent(50)) {
      proposeInvalidCheckpoint();
    }
    DeviceReplica absent = devices.remove(2);
    network.cutOffMachines(List.of(absent.machine));
    writeOn(List.of(absent));
    for (int purgeCount = choices.drawInt(1, 2); purgeCount > 0; purgeCount--) {
      writeOn(devices);
      purgeAndWait();
    }
    if (!world.hosts.isEmpty() && world.scenario.hostCount() > 1 && choices.drawPercent(50)) {
      // Its refill starts from the checkpoint.
      SimulatedHost host = choices.pickOne(world.hosts);
      host.eraseDisk();
      world.recordDiskLoss(host, RareState.HOST_ERASED);
      host.recover();
      world.scheduler.advanceTime(ProbeGroup.TIMEOUT_MILLIS);
    }
    devices.add(absent);
    world.trace.countState(RareState.RETURNED_BELOW_ERASED_RANGE);
    network.healNetwork();
    waitForWrites();
    addDevice();
    waitForWrites();
    purgeAndWait();
    probe.group.erasures.checkErasures();
  }

  private void proposeInvalidCheckpoint() {
    long objectionCount = world.trace.getCount(RareState.CHECKPOINT_OBJECTED);
    probe.founder.device.release.setFaulty(true);
    CompactionWorkload.purge(probe.founder);
    probe.waitUntil(
        Invariant.ERASURE_LOSES_NOTHING,
        probe.founder,
        "objected to",
        () -> world.trace.getCount(RareState.CHECKPOINT_OBJECTED) > objectionCount);
    probe.founder.device.release.setFaulty(false);
    world.scheduler.advanceTime(HealBudget.PROMISED_MILLIS);
  }

  private void addDevice() {
    DeviceReplica joiner = probe.startJoin(probe.createInvitation(3_600_000));
    probe.waitUntil(
        Invariant.JOIN_COMPLETES, joiner, "a member", () -> joiner.isMember() && joiner.isSynced());
    devices.add(joiner);
  }

  private void writeOn(List<DeviceReplica> writers) {
    for (int writeCount = choices.drawInt(2, 8); writeCount > 0; writeCount--) {
      rows.attemptWrite(choices.pickOne(writers));
      world.scheduler.advanceTime(choices.drawLogUniform(2_000));
    }
  }

  private void waitForWrites() {
    BitSet required = probe.group.ledger.getRequiredWrites();
    for (DeviceReplica device : devices) {
      probe.waitUntil(
          Invariant.NO_LOST_WRITE,
          device,
          "showing " + required,
          () -> WriteLedger.findMissing(required, device.getHeldWrites()).isEmpty());
    }
  }

  private void purgeAndWait() {
    BitSet writes = probe.founder.getHeldWrites();
    CompactionWorkload.purge(probe.founder);
    List<SimulatedReplica> replicas = new ArrayList<>(devices);
    world.hosts.forEach(host -> replicas.add(host.getReplica(probe.group)));
    for (long elapsedMillis = 0; !replicas.isEmpty(); elapsedMillis += 1_000) {
      Invariant.PURGE_ERASES.check(
          elapsedMillis < PURGE_TIMEOUT_MILLIS,
          () -> replicas + " still store commits of " + writes);
      world.scheduler.advanceTime(1_000);
      replicas.removeIf(replica -> !storesCommit(replica, writes));
    }
  }

  private boolean storesCommit(SimulatedReplica replica, BitSet writes) {
    return replica.readRecords(RecordType.LOG, LogRecord.parser()).stream()
        .anyMatch(
            item ->
                probe
                    .group
                    .ledger
                    .findWrite(item.getHash())
                    .filter(write -> writes.get(write.number()))
                    .isPresent());
  }
}
