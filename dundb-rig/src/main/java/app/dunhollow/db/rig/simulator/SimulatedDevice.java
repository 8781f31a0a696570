package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.replication.DeviceKey;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.engine.ReplicaRouter;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.membership.Founding;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A device with one SQLite file for each of its groups. */
final class SimulatedDevice extends SimulatedMachine {
  /** A disk image, and the observations that remain true of each group in it. */
  record Backup(DiskImage image, List<DeviceReplica.Observations> replicas) {
    static Backup createEmpty() {
      return new Backup(new DiskImage(Map.of()), List.of());
    }
  }

  final Path directory;
  final DeviceRelease release = new DeviceRelease(this);
  private final Map<SimulatedGroup, DeviceReplica> replicas = new LinkedHashMap<>();
  private @Nullable Machine process;
  private @Nullable Backup backup;

  /** The groups of {@link AccountCheck}, which have no {@link DeviceReplica}. */
  @Nullable AccountDevice account;

  /** After a detected restore: a machine without groups, which stands for the device's new key. */
  private @Nullable SimulatedDevice newKey;

  /** The device whose groups answer the streams of this one. */
  private SimulatedDevice streamOwner = this;

  private record OpenKey(Identity getIdentity, PeerNetwork getNetwork) implements DeviceKey {}

  private SimulatedDevice(World world, String name, Identity identity, Address address) {
    super(world, name, identity, address, world.choices);
    directory = world.directory.resolve(name);
  }

  /** Adds a device, which is not yet running, with the disk {@code contents} to {@code world}. */
  static SimulatedDevice create(World world, Identity identity, Backup contents) {
    String name = "device" + world.createdDeviceCount++;
    boolean relayed = world.choices.drawPercent(world.scenario.relayedPercent());
    Address address = relayed ? World.RELAY : formatAddress(name);
    SimulatedDevice device = new SimulatedDevice(world, name, identity, address);
    world.trace.logEvent(name + " has id " + identity.getId() + " and address " + address);
    device.loadDisk(contents);
    world.devices.add(device);
    return device;
  }

  /** Gives this stopped device a new key, as if it had detected a restore, and returns its id. */
  MachineId addKey() {
    newKey = create(world, world.generateIdentity(), Backup.createEmpty());
    newKey.streamOwner = this;
    return newKey.getId();
  }

  Optional<DeviceReplica> findReplica(SimulatedGroup group) {
    return Optional.ofNullable(replicas.get(group));
  }

  List<DeviceReplica> getReplicas() {
    return List.copyOf(replicas.values());
  }

  /** Creates the empty database of {@code group} in the running process. */
  DeviceReplica addReplica(SimulatedGroup group) {
    DeviceReplica replica = new DeviceReplica(this, DeviceReplica.Observations.createEmpty(group));
    replicas.put(group, replica);
    replica.openDatabase(requireNonNull(process));
    return replica;
  }

  /** Founds a group whose workload is drawn from {@code choices}, in the running process. */
  SimulatedGroup foundGroup(@Nullable FleetCredential fleet, Choices choices, Random random) {
    Founding founding = Founding.create(identity, transport.getLocalAddresses(), fleet, random);
    SimulatedGroup group = new SimulatedGroup(world, choices, founding);
    world.groups.add(group);
    group.admittedDevices.add(getId());
    DeviceReplica founder = addReplica(group);
    world.trace.logEvent(
        founder + " founds a group " + (fleet == null ? "without" : "with") + " hosts");
    List<String> statements = new ArrayList<>(Schema.FOUNDING_STATEMENTS);
    if (world.features.containsKey(Feature.TEXT_KEYS)
        && world.features.containsKey(Feature.COMPACTION)) {
      statements.replaceAll(Schema::addKeyText);
    }
    if (world.features.containsKey(Feature.MIGRATIONS)) {
      statements.add(MigratedTable.formatFoundingStatement());
      group.rowChecker.expectMigratedTable();
    }
    founder.getDatabase().getEngine().foundGroup(founding, "simulated", statements);
    return group;
  }

  Backup createBackup() {
    return new Backup(
        DiskImage.readFrom(directory),
        replicas.values().stream().map(DeviceReplica::getObservations).toList());
  }

  @Override
  void closeFiles() {
    if (process != null) {
      getRuntime().kill();
      getRuntime().finishBackgroundTasks();
      replicas.values().forEach(DeviceReplica::closeDatabase);
      if (account != null) {
        account.closeFiles();
      }
      process = null;
    }
  }

  @Override
  void startProcess(Machine machine) {
    Machine started = newKey == null ? machine : startNewKey(machine, newKey);
    process = started;
    if (account != null) {
      account.startProcess(started);
      return;
    }
    machine
        .network()
        .acceptStreams(
            world.attachments.startDevice(
                this,
                new ReplicaRouter(
                    groupId ->
                        streamOwner
                            .findReplica(world.getGroup(groupId))
                            .map(DeviceReplica::getReplica)
                            .orElse(null))));
    replicas.values().forEach(replica -> replica.openDatabase(started));
  }

  private static Machine startNewKey(Machine machine, SimulatedDevice key) {
    key.crash();
    key.start();
    return machine.withKeys(
        List.of(
            new OpenKey(machine.identity(), machine.network()),
            new OpenKey(key.identity, requireNonNull(key.process).network())));
  }

  @Override
  void saveBackup() {
    backup = createBackup();
  }

  @Override
  boolean hasBackup() {
    return backup != null;
  }

  @Override
  void restoreBackup() {
    crash();
    closeFiles();
    loadDisk(requireNonNull(backup));
  }

  private void loadDisk(Backup contents) {
    contents.image().writeTo(directory);
    replicas.clear();
    contents
        .replicas()
        .forEach(
            observations ->
                replicas.put(observations.group(), new DeviceReplica(this, observations)));
  }
}
