package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.replication.HostEpoch;
import app.dunhollow.db.replication.HostPolicy;
import app.dunhollow.db.replication.engine.Replica;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.invitation.InvitationOptions;
import app.dunhollow.db.replication.invitation.IssuedInvitation;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.membership.Founding;
import app.dunhollow.db.replication.membership.wire.ControlRecord;
import app.dunhollow.db.replication.proto.SignedEntry;
import app.dunhollow.db.transport.virtual.VirtualLink;
import app.dunhollow.db.transport.virtual.VirtualNetwork;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The machines of one group on a virtual network. Its devices use two relays. */
final class VirtualCluster {
  private static final List<Address> RELAYS =
      List.of(Address.parse("relay+tcp://relay-a:1"), Address.parse("relay+tcp://relay-b:1"));
  private static final int TCP_INITIAL_WINDOW_BYTES = 14_600;
  private static final long SETUP_TIMEOUT_MILLIS = 180_000;
  private static final long POLL_MILLIS = 50;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final TrafficLedger ledger = new TrafficLedger();
  final VirtualNetwork network;
  final List<VirtualMachine> hosts = new ArrayList<>();
  final List<VirtualMachine> machines = new ArrayList<>();

  /** Draws keys and the workload, independently of the packets. */
  final Random workload;

  private final Environment environment;
  private final Supplier<CommitSet> createState;
  private final BiConsumer<VirtualMachine, VirtualMachine> configureLinks;
  private final Map<ByteString, Integer> entryIndexes = new HashMap<>();

  /** {@code configureLinks} is called for each new machine and each earlier one. */
  VirtualCluster(
      long seed,
      boolean blocksUdp,
      Supplier<CommitSet> createState,
      BiConsumer<VirtualMachine, VirtualMachine> configureLinks) {
    this.createState = createState;
    this.configureLinks = configureLinks;
    Random random = new Random(seed);
    workload = new Random(~seed);
    environment = new Environment(scheduler, random, scheduler);
    network = new VirtualNetwork(scheduler, random);
    if (blocksUdp) {
      network.blockDatagrams();
      network.emulateSlowStart(TCP_INITIAL_WINDOW_BYTES);
    }
  }

  long getNowMillis() {
    return scheduler.getMonotonicMillis();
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

  /** Returns how many distinct admissions the machines have received. */
  long countAdmissions() {
    return entryIndexes.keySet().stream()
        .map(entry -> RefusedInputException.parseInput(SignedEntry.parser(), entry))
        .filter(entry -> entry.getKind() == 1)
        .filter(
            entry ->
                RefusedInputException.parseInput(ControlRecord.parser(), entry.getPayload())
                    .hasAdmission())
        .count();
  }

  boolean waitUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = getNowMillis() + timeoutMillis;
    while (!condition.getAsBoolean() && getNowMillis() < deadlineMillis) {
      scheduler.advanceTime(POLL_MILLIS);
    }
    return condition.getAsBoolean();
  }

  void requireWithinTimeout(BooleanSupplier condition, String step) {
    if (!waitUntil(condition, SETUP_TIMEOUT_MILLIS)) {
      throw new IllegalStateException(step + " has not ended in " + SETUP_TIMEOUT_MILLIS + " ms");
    }
  }

  /** Returns the size of all packets from {@code sender} to {@code receiver}, with IP headers. */
  long countBytes(VirtualMachine sender, VirtualMachine receiver) {
    return countBytes(network.getLink(sender.transport, receiver.transport));
  }

  static long countBytes(VirtualLink link) {
    return link.getByteCount() + TrafficLedger.PACKET_OVERHEAD_BYTES * link.getPacketCount();
  }

  long countSentBytes(VirtualMachine sender) {
    return machines.stream().mapToLong(receiver -> countBytes(sender, receiver)).sum();
  }

  /** Includes the packets that the link has dropped. */
  long countReceivedBytes(VirtualMachine receiver) {
    return machines.stream().mapToLong(sender -> countBytes(sender, receiver)).sum();
  }

  long countAllSentBytes() {
    return machines.stream().mapToLong(this::countSentBytes).sum();
  }

  /** Starts {@code hostCount} hosts and a device that founds the group, and returns that device. */
  VirtualMachine foundGroup(int hostCount) {
    List<FleetHost> fleetHosts = new ArrayList<>();
    for (int index = 0; index < hostCount; index++) {
      VirtualMachine host =
          createMachine(List.of(Address.parse("host-" + index + ":1")), hosts::add);
      fleetHosts.add(new FleetHost("host-" + index, host.transport.getEndpoint()));
    }
    Identity operator = Identity.generate(workload);
    HostList hostList =
        hosts.isEmpty() ? null : HostList.create(operator, 1, fleetHosts, List.of());
    FleetCredential credential =
        hostList == null
            ? null
            : FleetCredential.create(
                operator, hostList, FleetCredential.DEFAULT_QUOTA_BYTES, workload);
    VirtualMachine founder = createDevice();
    Founding founding = Founding.create(founder.identity, RELAYS, credential, workload);
    if (hostList != null) {
      hosts.forEach(
          host -> host.start(founding.getGroupId(), environment, createHostPolicy(hostList)));
    }
    founder.start(founding.getGroupId(), environment, null);
    founder.getReplica().found(founding, ByteString.copyFromUtf8("catalog"));
    return founder;
  }

  /** Returns once the hosts, if any, have stored the invitation. */
  Invitation createInvitation(VirtualMachine inviter) {
    Replica replica = inviter.getReplica();
    IssuedInvitation issued =
        IssuedInvitation.create(
            replica.getMembership(),
            inviter.identity.getId(),
            RELAYS,
            replica.getKeyRing().getHeadKeys(),
            InvitationOptions.DEFAULT,
            environment);
    replica.appendControl(issued.controlRecord());
    replica.flush();
    requireWithinTimeout(
        () -> hosts.isEmpty() || replica.getStatus().replicated(), "The invitation");
    return issued.invitation();
  }

  VirtualMachine createDevice() {
    return createMachine(RELAYS, machine -> {});
  }

  void startJoin(VirtualMachine device, Invitation invitation) {
    device.start(invitation.getGroupId(), environment, null);
    device.getReplica().join(invitation);
  }

  private VirtualMachine createMachine(List<Address> addresses, Consumer<VirtualMachine> register) {
    Identity identity = Identity.generate(workload);
    VirtualMachine machine =
        new VirtualMachine(
            identity,
            network.attach(identity.getId(), addresses),
            ledger,
            entry -> entryIndexes.computeIfAbsent(entry, unused -> entryIndexes.size()),
            createState.get());
    register.accept(machine);
    machines.forEach(other -> configureLinks.accept(machine, other));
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
