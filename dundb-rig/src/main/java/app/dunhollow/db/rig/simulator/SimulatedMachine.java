package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.transport.session.SessionNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.util.HashMap;
import java.util.Map;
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
  private final Map<MachineId, Long> syncBytesBySender = new HashMap<>();
  private @Nullable SessionNetwork network;
  private boolean foreground;

  SimulatedMachine(World world, String name, Identity identity, Address address, Choices choices) {
    this.world = world;
    this.name = name;
    this.identity = identity;
    transport = world.attachMachine(identity.getId(), address, choices);
  }

  static Address formatAddress(String name) {
    return Address.parse(name + ":1");
  }

  /** Opens the disk, and starts to accept streams. */
  abstract void startProcess(Machine machine);

  abstract void saveBackup();

  abstract boolean hasBackup();

  /** Stops the machine, and replaces its disk with the latest backup. */
  abstract void restoreBackup();

  /** Closes the files of the latest process. Changes that it had not committed are lost. */
  void closeFiles() {}

  final void start() {
    closeFiles();
    ProcessRuntime process =
        new ProcessRuntime(world.scheduler, world.choices.createRandom(), () -> clockOffsetMillis);
    runtime = process;
    transport.setEventExecutor(process::runTask);
    network = transport.startProcess(identity, process.getEnvironment());
    if (this instanceof SimulatedHost) {
      network.followPeerModes();
    }
    foreground = true;
    startProcess(
        new Machine(identity, process.getEnvironment(), new TracingNetwork(network, this))
            .withFeatures(world.releases.getFeatures(this)));
  }

  final SessionNetwork getNetwork() {
    return requireNonNull(network);
  }

  /** Switches the mode of the running process, which starts in the foreground. */
  final void setForeground(boolean newForeground) {
    if (isRunning() && foreground != newForeground) {
      foreground = newForeground;
      world.trace.logEvent(this + " enters the " + (foreground ? "foreground" : "background"));
      world.trace.countStateIf(!foreground, RareState.BACKGROUND_MODE_ENTERED);
      requireNonNull(network).setForeground(foreground);
    }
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

  /** Returns the size of the sync messages that this machine has received from {@code sender}. */
  final long getSyncBytes(MachineId sender) {
    return syncBytesBySender.getOrDefault(sender, 0L);
  }

  /** An empty message counts too. */
  final void recordSyncMessage(MachineId sender, int byteCount) {
    syncBytesBySender.merge(sender, byteCount + 1L, Long::sum);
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
