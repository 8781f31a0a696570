package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.JoinState;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.transport.virtual.Impairments;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;

/** One group of relayed devices on a virtual network, and its workload. */
final class VirtualGroup {
  private static final List<Address> RELAYS =
      List.of(Address.parse("relay+tcp://relay-a:1"), Address.parse("relay+tcp://relay-b:1"));
  private static final int QUEUE_MILLIS = 1_800;
  private static final int TCP_INITIAL_WINDOW_BYTES = 14_600;
  private static final int HOST_DELAY_MILLIS = 5;
  private static final long JOIN_INTERVAL_MILLIS = 200;
  private static final long SETUP_TIMEOUT_MILLIS = 180_000;
  private static final long POLL_MILLIS = 50;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final TrafficLedger ledger = new TrafficLedger();

  /** The members that are online. */
  final List<VirtualMachine> devices = new ArrayList<>();

  /** The time from each commit to its arrival on another device, since the latest clear. */
  final List<Long> latencyMillis = new ArrayList<>();

  private final GroupOptions options;
  private final Random workload;
  private final Environment environment;
  private final VirtualNetwork network;
  private final List<VirtualMachine> hosts = new ArrayList<>();
  private final List<VirtualMachine> machines = new ArrayList<>();
  private final List<Long> writeMillis = new ArrayList<>();
  private final Map<ByteString, Integer> entryIndexes = new HashMap<>();

  /** Founds the group, lets each member join and write once, and powers off the founder. */
  VirtualGroup(GroupOptions options) {
    this.options = options;
    Random random = new Random(options.seed);
    workload = new Random(~options.seed);
    environment = new Environment(scheduler, random, scheduler);
    network = new VirtualNetwork(scheduler, random);
    if (options.blocksUdp) {
      network.blockDatagrams();
      network.emulateSlowStart(TCP_INITIAL_WINDOW_BYTES);
    }
    VirtualMachine founder = foundGroup();
    addMembers(founder);
    founder.powerOff();
    Collections.shuffle(devices, workload);
    for (int index = 0; index < options.offlineCount; index++) {
      devices.remove(devices.size() - 1).powerOff();
    }
    hosts.subList(0, options.deadHostCount).forEach(VirtualMachine::powerOff);
  }

  long getNowMillis() {
    return scheduler.getMonotonicMillis();
  }

  int getCommitCount() {
    return writeMillis.size();
  }

  /** Returns the median size of the entries that machines have received. */
  double computeMedianEntryBytes() {
    return entryIndexes.keySet().stream()
        .mapToInt(ByteString::size)
        .sorted()
        .skip(entryIndexes.size() / 2)
        .findFirst()
        .orElse(0);
  }

  /** Lets random devices write at exponentially distributed intervals. */
  void runLoad(long durationMillis, double commitsPerSecond) {
    long endMillis = getNowMillis() + durationMillis;
    while (true) {
      long gapMillis = (long) (-Math.log(1 - workload.nextDouble()) * 1_000 / commitsPerSecond);
      if (getNowMillis() + gapMillis >= endMillis) {
        scheduler.advanceTime(endMillis - getNowMillis());
        return;
      }
      scheduler.advanceTime(gapMillis);
      writeCommit(devices.get(workload.nextInt(devices.size())));
    }
  }

  /** Returns whether each device holds all commits. */
  boolean isConverged() {
    return devices.stream().allMatch(device -> device.commits.containsFirst(getCommitCount()));
  }

  boolean waitUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = getNowMillis() + timeoutMillis;
    while (!condition.getAsBoolean() && getNowMillis() < deadlineMillis) {
      scheduler.advanceTime(POLL_MILLIS);
    }
    return condition.getAsBoolean();
  }

  /** Shuffles the devices, and cuts all links between machines whose indexes map to other sides. */
  void partition(IntUnaryOperator getSide) {
    Collections.shuffle(devices, workload);
    List<VirtualMachine> online = new ArrayList<>(devices);
    online.addAll(hosts);
    for (int first = 0; first < online.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (getSide.applyAsInt(first) != getSide.applyAsInt(second)) {
          network.cutLinks(online.get(first).transport, online.get(second).transport);
        }
      }
    }
  }

  /** Heals all links, except for a random {@code cutFraction} of those between devices. */
  void heal(double cutFraction) {
    network.healAllLinks();
    for (int first = 0; first < devices.size() && cutFraction > 0; first++) {
      for (int second = 0; second < first; second++) {
        if (workload.nextDouble() < cutFraction) {
          network.cutLinks(devices.get(first).transport, devices.get(second).transport);
        }
      }
    }
  }

  /** Returns the size of all packets that {@code sender} has sent, with their IP headers. */
  long countSentBytes(VirtualMachine sender) {
    long byteCount = 0;
    for (VirtualMachine receiver : machines) {
      VirtualLink link = network.getLink(sender.transport, receiver.transport);
      byteCount +=
          link.getByteCount() + TrafficLedger.PACKET_OVERHEAD_BYTES * link.getPacketCount();
    }
    return byteCount;
  }

  long countAllSentBytes() {
    return machines.stream().mapToLong(this::countSentBytes).sum();
  }

  private VirtualMachine foundGroup() {
    List<FleetHost> fleetHosts = new ArrayList<>();
    for (int index = 0; index < options.hostCount; index++) {
      hosts.add(createMachine(List.of(Address.parse("host-" + index + ":1"))));
      fleetHosts.add(new FleetHost("host-" + index, hosts.get(index).transport.getEndpoint()));
    }
    Identity operator = Identity.generate(workload);
    HostList hostList =
        hosts.isEmpty() ? null : HostList.create(operator, 1, fleetHosts, List.of());
    FleetCredential credential =
        hostList == null
            ? null
            : FleetCredential.create(
                operator, hostList, FleetCredential.DEFAULT_QUOTA_BYTES, workload);
    VirtualMachine founder = createMachine(RELAYS);
    Founding founding = Founding.create(founder.identity, RELAYS, credential, workload);
    if (hostList != null) {
      hosts.forEach(
          host -> host.start(founding.getGroupId(), environment, createHostPolicy(hostList)));
    }
    founder.start(founding.getGroupId(), environment, null);
    founder.getReplica().found(founding, ByteString.copyFromUtf8("catalog"));
    return founder;
  }

  private void addMembers(VirtualMachine founder) {
    Replica replica = founder.getReplica();
    IssuedInvitation issued =
        IssuedInvitation.create(
            replica.getMembership(),
            founder.identity.getId(),
            RELAYS,
            replica.getKeyRing().getHeadKeys(),
            InvitationOptions.DEFAULT,
            environment);
    replica.appendControl(issued.controlRecord());
    replica.flush();
    requireWithinTimeout(() -> hosts.isEmpty() || replica.getStatus().replicated(), "The founding");
    for (int index = 0; index < options.deviceCount; index++) {
      VirtualMachine device = createMachine(RELAYS);
      device.transport.getUplink().setBytesPerSecond(options.uplinkKilobits * 125L);
      device.transport.getUplink().setQueueMillis(QUEUE_MILLIS);
      device.start(replica.getMembership().getFounding().getGroupId(), environment, null);
      device.getReplica().join(issued.invitation());
      devices.add(device);
      scheduler.advanceTime(JOIN_INTERVAL_MILLIS);
    }
    for (VirtualMachine device : devices) {
      requireWithinTimeout(
          () -> device.getReplica().getStatus().state() == JoinState.WRITABLE, "A join");
      writeCommit(device);
      scheduler.advanceTime(JOIN_INTERVAL_MILLIS / 2);
    }
    requireWithinTimeout(this::isConverged, "The spread of the first writes");
  }

  private void requireWithinTimeout(BooleanSupplier condition, String step) {
    if (!waitUntil(condition, SETUP_TIMEOUT_MILLIS)) {
      throw new IllegalStateException(step + " has not ended in " + SETUP_TIMEOUT_MILLIS + " ms");
    }
  }

  private void writeCommit(VirtualMachine device) {
    writeMillis.add(getNowMillis());
    device.writeCommit(writeMillis.size() - 1);
    latencyMillis.remove(latencyMillis.size() - 1); // The author's own copy
  }

  /** As on the packet emulator, a device has half of its delay and loss on the way to a server. */
  private VirtualMachine createMachine(List<Address> addresses) {
    Identity identity = Identity.generate(workload);
    VirtualMachine machine =
        new VirtualMachine(
            identity,
            network.attach(identity.getId(), addresses),
            ledger,
            entry -> entryIndexes.computeIfAbsent(entry, unused -> entryIndexes.size()),
            number -> latencyMillis.add(getNowMillis() - writeMillis.get(number)));
    for (VirtualMachine other : machines) {
      double share = ((addresses.equals(RELAYS) ? 1 : 0) + (hosts.contains(other) ? 0 : 1)) / 2.0;
      network.setDelayMillis(
          machine.transport,
          other.transport,
          share == 0 ? HOST_DELAY_MILLIS : (long) (share * options.delayMillis));
      Impairments impairments = new Impairments(share * options.lossPercent / 100, 1, 0, 0);
      network.getLink(machine.transport, other.transport).setImpairments(impairments);
      network.getLink(other.transport, machine.transport).setImpairments(impairments);
    }
    machines.add(machine);
    return machine;
  }

  private static HostPolicy createHostPolicy(HostList hostList) {
    HostEpoch epoch = new HostEpoch(0);
    return new HostPolicy() {
      @Override
      public Long findClockOffsetMillis() {
        return 0L;
      }

      @Override
      public boolean acceptsGroup(Founding founding) {
        return true;
      }

      @Override
      public HostList getHostList() {
        return hostList;
      }

      @Override
      public long getQuotaBytes(Founding founding) {
        return FleetCredential.DEFAULT_QUOTA_BYTES;
      }

      @Override
      public HostEpoch getEpoch() {
        return epoch;
      }
    };
  }
}
