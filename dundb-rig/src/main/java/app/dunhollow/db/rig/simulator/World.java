package app.dunhollow.db.rig.simulator;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.VirtualLink;
import app.dunhollow.db.core.net.VirtualNetwork;
import app.dunhollow.db.core.net.VirtualTransport;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Membership;
import app.dunhollow.db.replication.proto.LogItem;
import app.dunhollow.db.replication.state.GroupState;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The virtual time, network and records that all parts of one simulation share. */
final class World {
  static final Address RELAY = new Address("relay+tcp://relay:1");

  final VirtualScheduler scheduler = new VirtualScheduler();
  final Choices choices;
  final Scenario scenario;
  final VirtualNetwork network;
  final Trace trace;
  final WriteLedger ledger = new WriteLedger();
  final RowChecker rowChecker = new RowChecker(ledger);
  final Path directory;
  final List<SimulatedHost> hosts = new ArrayList<>();
  final List<SimulatedDevice> devices = new ArrayList<>();

  /** The devices that any admin has tried to remove or to make a reader. */
  final Set<MachineId> revokedDevices = new HashSet<>();

  /** Whether a removal, role change or revocation has been written; any of them can rotate keys. */
  boolean hasRevocations;

  /** The keys that have synced on some disk. */
  final Set<MachineId> admittedDevices = new HashSet<>();

  /** The keys that have redeemed a second invitation, which they may not have needed. */
  final Set<MachineId> repeatedJoiners = new HashSet<>();

  /** Whether a disk has been erased, restored or cloned. */
  boolean hasReplacedDisks;

  int hostDiskLossCount;
  int createdDeviceCount;
  private @Nullable Founding founding;

  World(long seed, Path directory, @Nullable Consumer<String> traceOutput) {
    this.directory = directory;
    choices = new Choices(seed);
    scenario = Scenario.generate(choices, new Choices(~seed));
    network = new VirtualNetwork(scheduler, choices.createRandom());
    trace = new Trace(scheduler, traceOutput);
  }

  void setFounding(Founding founding) {
    this.founding = founding;
  }

  GroupId getGroupId() {
    return requireNonNull(founding).getGroupId();
  }

  HostList getHostList() {
    return requireNonNull(requireNonNull(founding).getHosting()).getHostList();
  }

  /** Returns false once the record of a use may have been lost by a majority of its admitters. */
  boolean canCountUses() {
    return hosts.isEmpty() ? !hasReplacedDisks : hostDiskLossCount <= hosts.size() / 2;
  }

  Identity generateIdentity() {
    return Identity.generate(choices.createRandom());
  }

  /** Returns the membership that the stored control records of {@code machines} give together. */
  Membership readMembership(List<SimulatedMachine> machines) {
    Membership membership = new Membership(requireNonNull(founding));
    for (SimulatedMachine machine : machines) {
      new RecordStore(machine.getStore())
          .readMessages(RecordType.CONTROL, 0, Long.MAX_VALUE, LogItem.parser())
          .forEach(item -> GroupState.addControlItem(membership, item));
    }
    return membership;
  }

  /** Returns the devices that are, or at an earlier call were, removed, demoted or unconfirmed. */
  Set<MachineId> findRestrictedDevices() {
    if (hasRevocations) {
      Membership membership = readMembership(getMachines());
      revokedDevices.addAll(MembershipChecker.listUnconfirmed(membership));
      devices.stream()
          .map(SimulatedDevice::getId)
          .filter(membership::isRemoved)
          .forEach(revokedDevices::add);
    }
    return revokedDevices;
  }

  List<SimulatedMachine> getMachines() {
    List<SimulatedMachine> machines = new ArrayList<>(hosts);
    machines.addAll(devices);
    return machines;
  }

  VirtualLink getLink(SimulatedMachine sender, SimulatedMachine receiver) {
    return network.getLink(sender.transport, receiver.transport);
  }

  /** Attaches a machine, and draws the conditions of its links. */
  VirtualTransport attachMachine(MachineId id, List<Address> addresses) {
    VirtualTransport transport = network.attach(id, addresses);
    for (SimulatedMachine other : getMachines()) {
      int delayMillis = choices.drawInt(scenario.minDelayMillis(), scenario.maxDelayMillis());
      network.setDelayMillis(transport, other.transport, delayMillis);
      network.getLink(transport, other.transport).setBytesPerSecond(scenario.bytesPerSecond());
      network.getLink(other.transport, transport).setBytesPerSecond(scenario.bytesPerSecond());
    }
    return transport;
  }
}
