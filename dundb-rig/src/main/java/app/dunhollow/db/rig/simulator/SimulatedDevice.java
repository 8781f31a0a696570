package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.Replica;
import app.dunhollow.db.replication.ReplicaRouter;
import app.dunhollow.db.replication.membership.Membership;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A device with real SQLite tables, and what the simulator has observed of its disk. */
final class SimulatedDevice extends SimulatedMachine {
  /** A disk image, and the observations that remain true of it. */
  record Backup(
      DiskImage image, DeviceView view, boolean synced, List<TrackedInvitation> invitations) {
    static Backup createEmpty() {
      return new Backup(new DiskImage(Map.of()), DeviceView.createEmpty(), false, List.of());
    }
  }

  private final Path directory;
  private final List<TrackedInvitation> invitations = new ArrayList<>();
  private @Nullable DeviceDatabase database;
  private @Nullable Backup backup;
  private DeviceView view = DeviceView.createEmpty();
  private boolean synced;
  private boolean reader;
  private long observedCommitCount = -1;

  private SimulatedDevice(World world, String name, Identity identity, Address address) {
    super(world, name, identity, List.of(address));
    directory = world.directory.resolve(name);
  }

  /** Adds a device, which is not yet running, with the disk {@code contents} to {@code world}. */
  static SimulatedDevice create(World world, Identity identity, Backup contents) {
    String name = "device" + world.createdDeviceCount++;
    boolean relayed = world.choices.drawPercent(world.scenario.relayedPercent());
    Address address = relayed ? World.RELAY : Address.parse(name + ":1");
    SimulatedDevice device = new SimulatedDevice(world, name, identity, address);
    world.trace.logEvent(name + " has id " + identity.getId() + " and address " + address);
    device.loadDisk(contents);
    world.devices.add(device);
    return device;
  }

  DeviceDatabase getDatabase() {
    return requireNonNull(database);
  }

  Replica getReplica() {
    return getDatabase().getEngine().getReplica();
  }

  void printStatus() {
    if (database != null) {
      world.trace.printLine(this + " ends with " + getReplica().getStatus());
    }
  }

  JoinState getState() {
    return getReplica().getStatus().state();
  }

  /** Returns whether the gate has been seen open since the last redemption on this disk. */
  boolean isSynced() {
    return synced;
  }

  /** Returns whether the device runs, has synced, and knows of no removal of its own. */
  boolean isMember() {
    return isRunning() && (getState() == JoinState.WRITABLE || getState() == JoinState.READ_ONLY);
  }

  List<TrackedInvitation> getInvitations() {
    return invitations;
  }

  void redeemInvitation(TrackedInvitation invitation) {
    world.trace.logEvent(this + " redeems " + invitation.issued());
    invitations.add(invitation);
    synced = false;
    getDatabase().getEngine().joinGroup(invitation.issued().invitation());
  }

  /** Queries the device if its disk has changed, checks the result, and returns the latest one. */
  DeviceView observe() {
    if (!isResponsive() || observedCommitCount == getCommitCount()) {
      return view;
    }
    observedCommitCount = getCommitCount();
    DeviceView current = getDatabase().readView();
    if (synced) {
      BitSet missing = WriteLedger.findMissing(view.writes(), current.writes());

      Invariant.DURABLE_WRITES.check(
          missing.isEmpty() || mayRebuild(), () -> this + " has lost " + missing);
      Invariant.WRITABLE_ONCE_SYNCED.check(
          getState() == JoinState.WRITABLE
              || (getState() == JoinState.READ_ONLY && world.scenario.changesMembership())
              || (getState() == JoinState.REMOVED && world.hasRevocations),
          () -> this + " had synced, and is now " + getState());
    } else if (isMember()) {
      checkOpenedGate(current);
    }
    view = current;
    reader = getState() == JoinState.READ_ONLY;
    if (synced && !(mayRebuild() && view.tables().isEmpty())) {
      boolean awaitsKey = getDatabase().isAwaitingKey();
      world.rowChecker.checkView(
          toString(),
          view,
          write -> awaitsKey || world.findRestrictedDevices().contains(write.author()));
    }
    return view;
  }

  /** A reader that holds a refused commit of a removed device erases its copy and syncs again. */
  private boolean mayRebuild() {
    return (reader || getState() == JoinState.READ_ONLY) && world.hasRevocations;
  }

  /** Records that this disk must hold {@code write} from now on. */
  void expectWrite(Write write) {
    BitSet writes = (BitSet) view.writes().clone();
    writes.set(write.number());
    view = new DeviceView(writes, view.tables());
  }

  Backup createBackup() {
    return new Backup(DiskImage.readFrom(directory), observe(), synced, List.copyOf(invitations));
  }

  @Override
  void closeDatabase() {
    if (database != null) {
      getRuntime().kill();
      getRuntime().finishBackgroundTasks();
      database.close();
      database = null;
    }
  }

  @Override
  void startProcess(Machine machine) {
    database =
        new DeviceDatabase(
            machine,
            world.getGroupId(),
            directory,
            store -> new FaultyStore(store, this),
            this::observeOpenedGate);
    Replica replica = getReplica();
    machine.network().acceptStreams(new ReplicaRouter(groupId -> replica));
    observedCommitCount = -1;
    database.getEngine().resumeGroup();
    observe();
  }

  @Override
  Membership getMembership() {
    return getReplica().getMembership();
  }

  @Override
  GroupStore getStore() {
    return database == null ? new MemoryGroupStore() : database.getStore();
  }

  @Override
  BitSet getHeldWrites() {
    BitSet writes = observe().writes();
    return synced ? (BitSet) writes.clone() : new BitSet();
  }

  /**
   * A device that has lost its role, and any reader, cannot vouch for a former writer's commits.
   */
  @Override
  BitSet getDeliverableWrites() {
    BitSet writes = getHeldWrites();
    Set<MachineId> restricted = world.findRestrictedDevices();
    if (reader || restricted.contains(getId())) {
      writes.andNot(world.ledger.findWritesBy(restricted));
    }
    return writes;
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
    closeDatabase();
    loadDisk(requireNonNull(backup));
  }

  private void loadDisk(Backup contents) {
    contents.image().writeTo(directory);
    view = contents.view();
    synced = contents.synced();
    invitations.clear();
    invitations.addAll(contents.invitations());
  }

  /** Checks the gate in the millisecond in which it opens, before later data can hide a fault. */
  private void observeOpenedGate() {
    if (!synced && isMember()) {
      world.scheduler.execute(this::observe);
    }
  }

  private void checkOpenedGate(DeviceView current) {
    synced = true;
    if (invitations.isEmpty()) {
      return;
    }
    TrackedInvitation invitation = invitations.get(invitations.size() - 1);
    BitSet missing = WriteLedger.findMissing(invitation.inviterWrites(), current.writes());
    missing.andNot(world.ledger.findWritesBy(world.findRestrictedDevices()));
    Invariant.NO_EARLY_ACKNOWLEDGEMENT.check(
        missing.isEmpty() && current.tables().containsKey(Schema.ITEMS),
        () ->
            "%s is %s with the tables %s, and without the writes %s"
                .formatted(this, getState(), current.tables().keySet(), missing));
    if (world.admittedDevices.add(getId()) && !world.repeatedJoiners.contains(getId())) {
      invitation.admittedDevices().add(getId());
    }
    int maxUses = invitation.options().maxUses();
    boolean exceeded = maxUses > 0 && invitation.admittedDevices().size() > maxUses;
    world.trace.countStateIf(exceeded, RareState.USE_FORGOTTEN_BY_REPLACED_DISK);
    Invariant.USE_LIMIT.check(
        !exceeded || !world.canCountUses(),
        () -> invitation.issued() + " with maxUses=" + maxUses + " also admitted " + this);
    world.trace.logEvent(this + " has synced");
    world.trace.countState(RareState.JOIN_COMPLETED);
  }
}
