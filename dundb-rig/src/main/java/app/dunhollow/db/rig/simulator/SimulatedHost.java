package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.host.HostService;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A production host, with its repair and scrubbing, on an in-memory store. */
final class SimulatedHost extends SimulatedMachine {
  final HostOverload overload;

  private final Map<SimulatedGroup, HostReplica> replicas = new LinkedHashMap<>();

  /** The list in the host's configuration, which survives the loss of its disk. */
  private @Nullable HostList configuredList;

  private @Nullable HostList storedList;
  private @Nullable HostList backupList;

  /** Null until a process has opened the disk. */
  private @Nullable Long diskCreatedAtMillis;

  private @Nullable Long backupCreatedAtMillis;

  SimulatedHost(World world, String name, Identity identity, Choices choices) {
    super(world, name, identity, formatAddress(name), choices);
    overload = new HostOverload(world, this);
  }

  HostReplica getReplica(SimulatedGroup group) {
    return replicas.computeIfAbsent(group, unused -> new HostReplica(this, group));
  }

  /** Returns the list that the running process uses, or that the next one will. */
  HostList getHostList() {
    HostList configured = requireNonNull(configuredList);
    return storedList != null && storedList.getVersion() > configured.getVersion()
        ? storedList
        : configured;
  }

  /** Requires that the host is stopped. */
  void configureHostList(HostList hostList) {
    configuredList = hostList;
  }

  void eraseDisk() {
    crash();
    replicas.values().forEach(HostReplica::eraseStore);
    storedList = null;
    diskCreatedAtMillis = null;
  }

  boolean hasFutureDiskTime() {
    return diskCreatedAtMillis != null && diskCreatedAtMillis > world.scheduler.getWallMillis();
  }

  /** Takes the operator's step for a data directory that was created under a fast clock. */
  void correctDiskTime() {
    if (hasFutureDiskTime()) {
      crash();
      diskCreatedAtMillis = null;
    }
  }

  @Override
  void startProcess(Machine machine) {
    if (diskCreatedAtMillis == null) {
      diskCreatedAtMillis = machine.startedAtMillis();
    }
    HostService service =
        new HostService(
            machine.withDiskCreatedAt(diskCreatedAtMillis),
            getHostList(),
            new SimulatedHostStorage(this),
            overload.getSignals(),
            list -> storedList = list);
    world.attachments.startHost(this, service, machine);
    service.setHeadObserver(new HeadCheck(this, machine));
    getNetwork().setHandshakeAdmission(overload.wrapAdmission(service.getHandshakeAdmission()));
  }

  @Override
  void saveBackup() {
    replicas.values().forEach(HostReplica::saveBackup);
    backupList = getHostList();
    backupCreatedAtMillis = diskCreatedAtMillis;
  }

  @Override
  boolean hasBackup() {
    return backupList != null;
  }

  @Override
  void restoreBackup() {
    crash();
    replicas.values().forEach(HostReplica::restoreBackup);
    storedList = requireNonNull(backupList);
    diskCreatedAtMillis = backupCreatedAtMillis;
  }
}
