package app.dunhollow.db.rig.simulator;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import app.dunhollow.db.transport.virtual.VirtualTransport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The virtual time, network, machines and groups that all parts of one simulation share. */
final class World {
  static final Address RELAY = new Address("relay+tcp://relay:1");

  final VirtualScheduler scheduler = new VirtualScheduler();
  final Choices choices;
  final Scenario scenario;
  final Map<Feature, Choices> features;
  final VirtualNetwork network;
  final Trace trace;
  final MixedReleases releases;
  final PacketFaults packetFaults = new PacketFaults(this);
  final CatchUpInterruptions interruptions = new CatchUpInterruptions(this);
  final AttachmentDisks attachments = new AttachmentDisks();
  final Path directory;
  final List<SimulatedHost> hosts = new ArrayList<>();
  final List<SimulatedDevice> devices = new ArrayList<>();
  final List<SimulatedGroup> groups = new ArrayList<>();

  /** The latest list that the operator has signed; null without hosts. */
  @Nullable HostList hostList;

  /** The machines whose clocks have been changed. */
  final Set<MachineId> changedClocks = new HashSet<>();

  /** The hosts and the devices whose disks have been erased, restored or cloned. */
  final Set<MachineId> replacedHosts = new HashSet<>();

  final Set<MachineId> replacedDevices = new HashSet<>();

  final Set<MachineId> invalidSnapshotAuthors = new HashSet<>();

  int createdDeviceCount;

  World(
      long seed,
      Set<Feature> candidateFeatures,
      Path directory,
      @Nullable Consumer<String> traceOutput) {
    this.directory = directory;
    choices = new Choices(seed);
    features = Feature.selectFeatures(seed, candidateFeatures);
    scenario = Scenario.generate(seed, choices, features);
    network = new VirtualNetwork(scheduler, choices.createRandom());
    trace = new Trace(scheduler, traceOutput);
    releases = new MixedReleases(this);
  }

  /** Returns the random stream of {@code feature}, if this seed enables it. */
  Optional<Choices> findChoices(Feature feature) {
    return Optional.ofNullable(features.get(feature));
  }

  SimulatedGroup getGroup(GroupId groupId) {
    return groups.stream().filter(group -> group.getId().equals(groupId)).findFirst().orElseThrow();
  }

  Identity generateIdentity() {
    return Identity.generate(choices.createRandom());
  }

  List<SimulatedMachine> getMachines() {
    List<SimulatedMachine> machines = new ArrayList<>(hosts);
    machines.addAll(devices);
    return machines;
  }

  VirtualLink getLink(SimulatedMachine sender, SimulatedMachine receiver) {
    return network.getLink(sender.transport, receiver.transport);
  }

  /** Attaches a machine, and draws the conditions of its links from {@code linkChoices}. */
  VirtualTransport attachMachine(MachineId id, Address address, Choices linkChoices) {
    VirtualTransport transport = network.attach(id, List.of(address));
    packetFaults.drawFirewall(transport);
    for (SimulatedMachine other : getMachines()) {
      int delayMillis = linkChoices.drawInt(scenario.minDelayMillis(), scenario.maxDelayMillis());
      network.setDelayMillis(transport, other.transport, delayMillis);
      packetFaults.impairLinks(transport, other.transport);
      network
          .getLink(transport, other.transport)
          .getBottleneck()
          .setBytesPerSecond(scenario.bytesPerSecond());
      network
          .getLink(other.transport, transport)
          .getBottleneck()
          .setBytesPerSecond(scenario.bytesPerSecond());
    }
    return transport;
  }

  /** Records that the disk of {@code machine} was destroyed, with all that only it held. */
  void recordDiskLoss(SimulatedMachine machine, RareState kind) {
    recordReplacedDisk(machine, kind);
    groups.forEach(SimulatedGroup::discardDestroyedWrites);
  }

  /**
   * Records that a disk with the key of {@code machine} lacks, or will lack, some of its records.
   */
  void recordReplacedDisk(SimulatedMachine machine, RareState kind) {
    (machine instanceof SimulatedHost ? replacedHosts : replacedDevices).add(machine.getId());
    trace.logEvent(machine + ": " + kind);
    trace.countState(kind);
    groups.forEach(group -> group.recordReplacedDisk(machine.getId(), kind));
  }
}
