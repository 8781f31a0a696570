package app.dunhollow.db.rig.network.packet;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedMachine.Role;
import app.dunhollow.db.rig.network.EmulatedNetwork;
import app.dunhollow.db.rig.network.ProcessPlacement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Emulates links at the packet level. Each machine is a network namespace whose default route leads
 * to a TUN interface, so the kernel's own TCP and UDP cross the links. Needs Linux and root.
 */
public final class PacketNetwork extends EmulatedNetwork {
  /** 172.16.0.0/16 holds the addresses of HTTP APIs, which the rig reaches past the emulator. */
  private static final int API_NETWORK_ADDRESS = (172 << 24) | (16 << 16);

  private static final String RIG_ADDRESS = "172.17.0.1";

  /** Both ends share one hardware address, because an inherited arp_ignore would block ARP. */
  private static final String API_LINK_OPTIONS = "address 02:00:00:00:00:01 arp off";

  /** Holds a sender's burst until the emulator reads it, so that only emulated queues drop. */
  private static final int INTERFACE_QUEUE_PACKETS = 20_000;

  /** A machine's TCP congestion control, and its initial window in segments. */
  public record TcpSettings(String congestionControl, int initialWindow) {
    /** The defaults of Linux and Android, whatever those of the rig's kernel are. */
    public static final TcpSettings DEFAULT = new TcpSettings("cubic", 10);

    public TcpSettings {
      if (!congestionControl.matches("\\w+") || initialWindow < 1) {
        throw new IllegalArgumentException(
            "Expected the name of a congestion control and an initial window of at least 1, got '%s' and %d"
                .formatted(congestionControl, initialWindow));
      }
    }
  }

  private record Attachment(int namespaceDescriptor, int address) {}

  private final TcpSettings serverTcp;
  private final PacketRouter router;
  private final TunPoller poller;
  private final Map<EmulatedMachine, Attachment> attachments = new ConcurrentHashMap<>();

  /** Starts an empty network whose hosts and relays will use {@code serverTcp}. */
  public PacketNetwork(long seed, double siteMegabits, TcpSettings serverTcp) {
    this.serverTcp = serverTcp;
    router = new PacketRouter(seed, siteMegabits, this::isCut);
    poller = new TunPoller(router);
  }

  /** Prepares this process's namespace, which must be a new one, for {@link #placeProcess}. */
  public static void configureRigNamespace() {
    NetworkNamespace.runIpCommands("link set lo up", "address replace " + RIG_ADDRESS + " dev lo");
  }

  /** Returns the IP addresses of the first {@code count} machines of any network. */
  public static List<String> listFirstAddresses(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(hostNumber -> IpPacket.formatAddress(PacketRouter.NETWORK_ADDRESS + hostNumber))
        .toList();
  }

  @Override
  public EmulatedMachine createMachine(String name, Role role) {
    boolean isServer = role == Role.HOST || role == Role.RELAY;
    return createMachine(name, role, isServer ? serverTcp : TcpSettings.DEFAULT);
  }

  public EmulatedMachine createMachine(String name, Role role, TcpSettings tcp) {
    EmulatedMachine machine = new EmulatedMachine(name, role);
    int descriptor = NetworkNamespace.openNewNamespace();
    int address =
        NetworkNamespace.fromDescriptor(descriptor).callInside(() -> createInterface(machine, tcp));
    attachments.put(machine, new Attachment(descriptor, address));
    return machine;
  }

  @Override
  public void addListener(EmulatedMachine machine, String address) {
    router.addListener(machine);
  }

  @Override
  public ProcessPlacement placeProcess(EmulatedMachine machine) {
    return new ProcessPlacement(
        getNamespace(machine).getCommandPrefix(),
        getAddress(machine),
        machine.getRole() == Role.DEVICE ? connectApi(machine) : ProcessPlacement.LOOPBACK,
        List.of());
  }

  @Override
  public List<String> getDevicesOptions(String name, List<EmulatedMachine> machines) {
    return machines.stream().map(machine -> "--namespace=" + getNamespace(machine).path()).toList();
  }

  /**
   * Changes the public address of each matching device, as a NAT does that loses its mappings. The
   * device is not told, and packets to its old address are dropped. Listeners keep their address.
   */
  @Override
  public void resetLinks(Predicate<EmulatedMachine> filter) {
    router.changeAddresses(filter);
  }

  public NetworkNamespace getNamespace(EmulatedMachine machine) {
    return NetworkNamespace.fromDescriptor(getAttachment(machine).namespaceDescriptor());
  }

  /** Returns the IP address of the interface of {@code machine}. */
  public String getAddress(EmulatedMachine machine) {
    return IpPacket.formatAddress(getAttachment(machine).address());
  }

  @Override
  public Duration getLateTime() {
    return Duration.ofNanos(poller.getMaxLateNanos());
  }

  @Override
  public void close() {
    poller.close();
    attachments.values().forEach(attachment -> Libc.close(attachment.namespaceDescriptor()));
  }

  private int createInterface(EmulatedMachine machine, TcpSettings tcp) {
    int address = poller.addInterface(machine, TunPoller.openInterface());
    String name = TunPoller.INTERFACE_NAME;
    NetworkNamespace.runIpCommands(
        "link set lo up",
        "link set %s addrgenmode none".formatted(name),
        "link set %s mtu %d txqueuelen %d up"
            .formatted(name, TunPoller.MTU, INTERFACE_QUEUE_PACKETS),
        "address add %s/16 dev %s".formatted(IpPacket.formatAddress(address), name),
        "route del 10.0.0.0/16",
        "route add default dev %s congctl %s initcwnd %d"
            .formatted(name, tcp.congestionControl(), tcp.initialWindow()));
    return address;
  }

  /** The address is on the loopback interface, so the device does not offer it to its peers. */
  private String connectApi(EmulatedMachine machine) {
    int hostNumber = getAttachment(machine).address() & 0xffff;
    String apiAddress = IpPacket.formatAddress(API_NETWORK_ADDRESS + hostNumber);
    NetworkNamespace namespace = getNamespace(machine);
    NetworkNamespace.runIpCommands(
        "link add api%d type veth peer name api netns %s".formatted(hostNumber, namespace.path()),
        // The JDK lists the IPv6 interfaces of a process's first namespace in all of its threads.
        "link set api%d addrgenmode none".formatted(hostNumber),
        "link set api%d %s up".formatted(hostNumber, API_LINK_OPTIONS),
        "route add %s dev api%d src %s".formatted(apiAddress, hostNumber, RIG_ADDRESS));
    namespace.callInside(
        () ->
            NetworkNamespace.runIpCommands(
                "address add " + apiAddress + " dev lo",
                "link set api addrgenmode none",
                "link set api " + API_LINK_OPTIONS + " up",
                "route add " + RIG_ADDRESS + " dev api src " + apiAddress));
    return apiAddress;
  }

  private Attachment getAttachment(EmulatedMachine machine) {
    return requireNonNull(attachments.get(machine), machine.getName());
  }
}
