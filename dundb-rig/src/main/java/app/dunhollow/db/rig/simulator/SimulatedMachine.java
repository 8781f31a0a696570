package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.VirtualTransport;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.link.MultiplexedNetwork;
import app.dunhollow.db.replication.link.PeerNetwork;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host or a device: a disk, a clock and a network interface that outlive its processes. */
abstract class SimulatedMachine {
  /** What happens at the next commit of the machine's store. */
  enum CommitFault {
    NONE,
    DISK_FULL,
    CRASH_BEFORE_FSYNC,
    CRASH_AFTER_FSYNC
  }

  final World world;
  final Identity identity;
  final VirtualTransport transport;
  private final String name;
  private @Nullable ProcessRuntime runtime;

  private CommitFault commitFault = CommitFault.NONE;
  private long clockOffsetMillis;
  private long commitCount;

  SimulatedMachine(World world, String name, Identity identity, List<Address> addresses) {
    this.world = world;
    this.name = name;
    this.identity = identity;
    transport = world.attachMachine(identity.getId(), addresses);
  }

  /** Opens the disk, and starts to accept streams. */
  abstract void startProcess(Machine machine);

  /**
   * Returns the store of the latest process, without faults; an empty one before a disk is opened.
   */
  abstract GroupStore getStore();

  /** Returns the writes that this machine's disk is known to hold; none for a joiner. */
  abstract BitSet getHeldWrites();

  /** Returns the held writes that other machines must accept from this one. */
  BitSet getDeliverableWrites() {
    return getHeldWrites();
  }

  /** Requires {@link #hasFounding}. */
  abstract Membership getMembership();

  abstract void saveBackup();

  abstract boolean hasBackup();

  /** Stops the machine, and replaces its disk with the latest backup. */
  abstract void restoreBackup();

  /** Closes the files of the latest process. Changes that it had not committed are lost. */
  void closeDatabase() {}

  final void start() {
    closeDatabase();
    ProcessRuntime process =
        new ProcessRuntime(world.scheduler, world.choices.createRandom(), () -> clockOffsetMillis);
    runtime = process;
    transport.setEventExecutor(process::runTask);
    PeerNetwork network = new MultiplexedNetwork(transport, process.getEnvironment());
    if (world.trace.isPrinting()) {
      network = new TracingNetwork(network, this);
    }
    startProcess(new Machine(identity, process.getEnvironment(), network));
  }

  /** Ends the process, by a kill that resets its connections or by a silent loss of power. */
  final void crash() {
    if (!isRunning()) {
      return;
    }
    getRuntime().kill();
    if (world.choices.drawPercent(50)) {
      world.trace.logEvent(this + " is killed");
      transport.killProcess();
    } else {
      world.trace.logEvent(this + " loses power");
      transport.powerOff();
    }
  }

  /** Ends every fault of the process and its disk. */
  final void recover() {
    commitFault = CommitFault.NONE;
    if (isRunning()) {
      getRuntime().resume();
    } else {

      start();
    }
  }

  final boolean isRunning() {
    return runtime != null && !runtime.isKilled();
  }

  final boolean isResponsive() {
    return isRunning() && !getRuntime().isPaused();
  }

  final boolean isHealthy() {
    return isResponsive() && commitFault == CommitFault.NONE;
  }

  /** Returns whether the machine runs and holds the founding record. */
  final boolean hasFounding() {
    return isRunning()
        && !new RecordStore(getStore())
            .getMessageOrEmpty(RecordType.GATE.createKey(), GateRecord.parser())
            .getFounding()
            .isEmpty();
  }

  final MachineId getId() {
    return identity.getId();
  }

  final ProcessRuntime getRuntime() {
    return requireNonNull(runtime);
  }

  final long getCommitCount() {
    return commitCount;
  }

  final CommitFault getCommitFault() {
    return commitFault;
  }

  final void setCommitFault(CommitFault fault) {
    commitFault = fault;
  }

  final void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  /** Runs {@code commit}, which makes changes with the hash {@code contentHash} durable. */
  final void runCommit(int contentHash, Runnable commit) {
    if (commitFault == CommitFault.DISK_FULL) {
      throw StorageException.forFullDisk("Simulated full disk: machine=" + this, null);
    }
    if (commitFault != CommitFault.CRASH_BEFORE_FSYNC) {
      commit.run();
      commitCount++;
      world.trace.addToHash(contentHash);
    }
    if (commitFault != CommitFault.NONE) {
      world.trace.countState(
          commitFault == CommitFault.CRASH_BEFORE_FSYNC
              ? RareState.CRASH_BEFORE_FSYNC
              : RareState.CRASH_AFTER_FSYNC);
      commitFault = CommitFault.NONE;
      crash();
      throw new ProcessRuntime.KilledError();
    }
  }

  @Override
  public final String toString() {
    return name;
  }
}
