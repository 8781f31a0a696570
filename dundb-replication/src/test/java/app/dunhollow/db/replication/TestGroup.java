package app.dunhollow.db.replication;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.Role;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** One group on a virtual network, in virtual time. */
public final class TestGroup {
  public final VirtualScheduler scheduler = new VirtualScheduler();
  public final Random random = new Random(1);
  public final Environment environment = new Environment(scheduler, random, scheduler);
  public final VirtualNetwork network = new VirtualNetwork(scheduler, random);

  /** Best rank first. */
  public final List<TestMachine> hosts = new ArrayList<>();

  public final TestMachine founder;
  public final GroupId groupId;
  public HostList hostList;
  public long quotaBytes = FleetCredential.DEFAULT_QUOTA_BYTES;

  /** What the machines that are created later announce. */
  public FeatureSet features;

  private final List<TestMachine> allMachines = new ArrayList<>();
  private Identity fleetOperator;
  private int machineCount;
  private boolean relayed;

  /** The hosts of the latest {@link #startSecondFleet}. */
  public List<TestMachine> secondFleetHosts = List.of();

  /** The size of all sync messages that the machines have received. */
  public long messageBytes;

  public TestGroup(int hostCount, long delayMillis) {
    this(hostCount, delayMillis, FeatureSet.ALL);
  }

  public TestGroup(int hostCount, long delayMillis, FeatureSet features) {
    this(hostCount, delayMillis, features, false);
  }

  /** See {@link Founding#storesLocalDateTimesAsText}, which a client of this release sets. */
  public TestGroup(
      int hostCount, long delayMillis, FeatureSet features, boolean storesLocalDateTimesAsText) {
    this.features = features;
    network.setDefaultDelayMillis(delayMillis);
    List<FleetHost> fleetHosts = new ArrayList<>();
    for (int index = 0; index < hostCount; index++) {
      hosts.add(createMachine(Identity.generate(random), true));
      fleetHosts.add(new FleetHost("host-" + index, hosts.get(index).transport.getEndpoint()));
    }
    FleetCredential credential = null;
    if (hostCount > 0) {
      fleetOperator = Identity.generate(random);
      hostList = HostList.create(fleetOperator, 1, fleetHosts, List.of());
      credential = FleetCredential.create(fleetOperator, hostList, quotaBytes, random);
    }
    founder = createMachine(Identity.generate(random), false);
    Founding founding =
        Founding.create(
            founder.identity,
            founder.transport.getLocalAddresses(),
            credential,
            null,
            storesLocalDateTimesAsText,
            random);
    groupId = founding.getGroupId();
    hosts.sort(
        Comparator.comparingInt(
            host -> hostList.selectHosts(groupId).indexOf(host.transport.getEndpoint())));
    hosts.forEach(TestMachine::start);
    founder.start();
    founder.disk.applyCommit(founding.getFounder(), ByteString.copyFromUtf8("catalog"), true);
    founder.replica.found(founding, ByteString.copyFromUtf8("catalog"));
  }

  /** Creates an empty network for the group of {@code original}; see {@link #startCopy}. */
  public TestGroup(TestGroup original) {
    network.setDefaultDelayMillis(1);
    scheduler.advanceTime(original.scheduler.getMonotonicMillis());
    features = original.features;
    groupId = original.groupId;
    hostList = original.hostList;
    founder = createCopy(original.founder);
  }

  /** Starts a machine with the key, address and disk of {@code original}, from another network. */
  public TestMachine startCopy(TestMachine original) {
    TestMachine copy = original.identity == founder.identity ? founder : createCopy(original);
    copy.disk = original.disk.copy();
    copy.start();
    return copy;
  }

  /** Starts a new device that has redeemed {@code invitation}. */
  public TestMachine startJoin(Invitation invitation) {
    TestMachine joiner = startDevice();
    joiner.replica.join(invitation);
    return joiner;
  }

  /** Starts a device that has not begun a join. */
  public TestMachine startDevice() {
    TestMachine device = createMachine(Identity.generate(random), false);
    device.start();
    return device;
  }

  /** Adds synced writers that the founder invited. */
  public List<TestMachine> addMembers(int memberCount) {
    Invitation invitation = founder.createInvitation();
    List<TestMachine> members = new ArrayList<>();
    for (int index = 0; index < memberCount; index++) {
      members.add(startJoin(invitation));
    }
    assertWithin(30_000, () -> members.stream().allMatch(TestMachine::isWritable));
    waitUntilQuiet();
    return members;
  }

  /** Makes later machines reachable only through a relay. */
  public void useRelay() {
    relayed = true;
  }

  public TestMachine addMember() {
    return addMembers(1).get(0);
  }

  public TestMachine addMember(TestMachine inviter, Role role) {
    TestMachine joiner =
        startJoin(inviter.createInvitation(new InvitationOptions(role, 600_000, 0, false)));
    waitUntilQuiet();
    assertThat(joiner.getStatus().state())
        .isEqualTo(role.canWrite() ? JoinState.WRITABLE : JoinState.READ_ONLY);
    return joiner;
  }

  /** Starts a second machine from the key and a disk image of {@code original}. */
  public TestMachine startClone(TestMachine original) {
    TestMachine clone = createMachine(original.identity, false);
    clone.disk = original.disk.copy();
    clone.start();
    return clone;
  }

  /** Starts a machine from a {@code backup} of {@code original}, and lets it detect the restore. */
  public TestMachine startRestored(TestMachine original, TestDisk backup) {
    TestMachine restored = createMachine(original.identity, false);
    restored.restoredKey = createMachine(Identity.generate(random), false);
    restored.disk = backup.copy();
    restored.restoredAtMillis = scheduler.getWallMillis();
    restored.start();
    return restored;
  }

  /** Starts the three hosts of a second fleet, and returns that fleet's credential. */
  public FleetCredential startSecondFleet() {
    List<FleetHost> fleetHosts = new ArrayList<>();
    List<TestMachine> machines = new ArrayList<>();
    for (int index = 0; index < HostList.HOSTS_PER_GROUP; index++) {
      machines.add(createMachine(Identity.generate(random), true));
      fleetHosts.add(new FleetHost("host-" + index, machines.get(index).transport.getEndpoint()));
    }
    secondFleetHosts = machines;
    Identity operator = Identity.generate(random);
    HostList list = HostList.create(operator, 1, fleetHosts, List.of());
    for (TestMachine machine : machines) {
      machine.secondFleet = list;
      machine.start();
    }
    return FleetCredential.create(operator, list, quotaBytes, random);
  }

  /**
   * Publishes a host list without the first {@code removedCount} hosts, which keep running, and
   * returns the {@code addedCount} new ones.
   */
  public List<TestMachine> replaceHosts(int removedCount, int addedCount) {
    List<TestMachine> added = new ArrayList<>();
    for (int index = 0; index < addedCount; index++) {
      added.add(createMachine(Identity.generate(random), true));
    }
    List<TestMachine> machines = new ArrayList<>(added);
    machines.addAll(hosts.subList(removedCount, hosts.size()));
    List<FleetHost> fleetHosts = new ArrayList<>();
    for (TestMachine machine : machines) {
      fleetHosts.add(new FleetHost("host-" + fleetHosts.size(), machine.transport.getEndpoint()));
    }
    hostList = HostList.create(fleetOperator, hostList.getVersion() + 1, fleetHosts, List.of());
    added.forEach(TestMachine::start);
    hosts.forEach(host -> host.replica.refreshHostPolicy());
    return added;
  }

  public VirtualLink getLink(TestMachine sender, TestMachine receiver) {
    return network.getLink(sender.transport, receiver.transport);
  }

  public void partition(List<TestMachine> firstSide, List<TestMachine> secondSide) {
    firstSide.forEach(
        first -> secondSide.forEach(second -> network.cutLinks(first.transport, second.transport)));
  }

  public void separateFromFounderAndHosts(List<TestMachine> devices) {
    partition(devices, hosts);
    partition(devices, List.of(founder));
  }

  public void healAfterQuietPeriod() {
    waitUntilQuiet();
    network.healAllLinks();
    waitUntilQuiet();
  }

  public void waitUntilQuiet() {
    scheduler.advanceTime(30_000);
  }

  public void assertWithin(long timeoutMillis, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, timeoutMillis))
        .as("condition holds within %d ms", timeoutMillis)
        .isTrue();
  }

  /** Asserts that each of {@code devices} gets every row that one of them holds now. */
  public void assertConvergence(long timeoutMillis, List<TestMachine> devices) {
    Set<String> expectedRows = new TreeSet<>();
    devices.forEach(device -> expectedRows.addAll(device.disk.getRows()));
    assertWithin(
        timeoutMillis,
        () ->
            devices.stream()
                .allMatch(device -> device.disk.getRows().size() == expectedRows.size()));
    devices.forEach(device -> assertThat(device.disk.getRows()).isEqualTo(expectedRows));
  }

  private TestMachine createCopy(TestMachine original) {
    return new TestMachine(
        this,
        original.identity,
        original.transport.getLocalAddresses().get(0),
        hostList.findHost(original.identity.getId()) != null);
  }

  TestMachine createMachine(Identity identity, boolean host) {
    String address = relayed ? "relay+tcp://relay:1" : "machine-" + machineCount++ + ":1";
    TestMachine machine = new TestMachine(this, identity, Address.parse(address), host);
    allMachines.add(machine);
    return machine;
  }

  FeatureSet getFeatures(MachineId id) {
    return allMachines.stream()
        .filter(machine -> machine.identity.getId().equals(id))
        .map(machine -> machine.features)
        .findFirst()
        .orElse(FeatureSet.NONE);
  }
}
