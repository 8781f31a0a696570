package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.EmulatedMachine.Role;
import app.dunhollow.db.rig.network.EmulatedNetwork;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.network.NetworkEmulator;
import app.dunhollow.db.rig.network.ProcessPlacement;
import app.dunhollow.db.rig.network.packet.PacketNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link LocalCluster} whose traffic all crosses one {@link EmulatedNetwork}. */
public final class Testbed implements AutoCloseable {
  /** A host or relay. A relay has no data directory. */
  public record Server(
      ChildProcess process,
      EmulatedMachine machine,
      String address,
      @Nullable Path dataDirectory) {}

  private final LocalCluster cluster;
  private final EmulatedNetwork network;
  private final long seed;
  private final BuildOptions builds;
  private final @Nullable Build otherBuild;
  private final Set<String> deviceProcessNames = new HashSet<>();
  private LinkProfile deviceLink = LinkProfile.UNLIMITED;
  private @Nullable TlsProxies tlsProxies;
  private boolean relayRegistration = true;
  private List<Server> hosts = List.of();
  private List<Server> relays = List.of();
  private List<String> fleetOptions = List.of();

  /** Creates a testbed with byte-level links. */
  public Testbed(TestbedOptions options) throws IOException {
    this(options, new NetworkEmulator());
  }

  /** Creates a testbed that closes {@code network} when it is closed. */
  public Testbed(TestbedOptions options, EmulatedNetwork network) throws IOException {
    this.network = network;
    seed = options.seed;
    builds = options.builds;
    otherBuild = builds.findOtherBuild();
    cluster = LocalCluster.createTemporary(options.dataDirectory);
    cluster.addJvmOptions(options.jvmOptions);
    if (options.outputDirectory != null) {
      cluster.setLogDirectory(options.outputDirectory.resolve("logs"));
    }
  }

  /** Applies to the processes that start after this call. */
  public void addJvmOptions(List<String> options) {
    cluster.addJvmOptions(options);
  }

  /** Gives the devices that start later a link with {@code profile}, from their first packet. */
  public void setDeviceLink(LinkProfile profile) {
    deviceLink = profile;
  }

  /**
   * Makes hosts and relays reachable only by {@code wss}. The network must be packet-level, and
   * they must be its first {@code serverCount} machines.
   */
  public void enableTls(int serverCount) throws IOException {
    TestCertificate certificate =
        TestCertificate.generate(
            cluster.getDirectory().resolve("tls.p12"),
            PacketNetwork.listFirstAddresses(serverCount));
    cluster.addJvmOptions(certificate.getJvmOptions());
    tlsProxies = new TlsProxies((PacketNetwork) network, certificate);
  }

  /** Selects whether the devices that start later register at the relays, as by default. */
  public void setRelayRegistration(boolean enabled) {
    relayRegistration = enabled;
  }

  public EmulatedNetwork getNetwork() {
    return network;
  }

  public List<ChildProcess> getProcesses() {
    return cluster.getProcesses();
  }

  public List<Server> getHosts() {
    return hosts;
  }

  public List<Server> getRelays() {
    return relays;
  }

  /** Returns the options with which a device founds hosted groups; empty without hosts. */
  public List<String> getFleetOptions() {
    return fleetOptions;
  }

  /** Returns the host that has sent the most bytes, which is the one that served the joiners. */
  public Server findBusiestHost() {
    return Collections.max(
        hosts, Comparator.comparingLong(host -> host.machine().getSentByteCount()));
  }

  /** Starts the relays. Devices that start later use all of them. */
  public void startRelays(int relayCount) {
    relays =
        Tasks.mapInParallel(
            relayCount,
            index -> {
              EmulatedMachine machine = network.createMachine("relay-" + index, Role.RELAY);
              placeProcess(machine);
              cluster.setBuild(machine.getName(), builds.selectRelayBuild(index), List.of());
              if (tlsProxies != null) {
                ChildProcess process =
                    cluster
                        .startRelay(machine.getName(), TlsProxies.BACKEND_ADDRESS, List.of())
                        .process();
                return new Server(process, machine, tlsProxies.startProxy(machine), null);
              }
              LocalCluster.Relay relay = cluster.startRelay(machine.getName(), List.of());
              network.addListener(machine, relay.address());
              return new Server(relay.process(), machine, relay.address(), null);
            });
  }

  /** See {@link LocalCluster#setZoneCount}. */
  public void setZoneCount(int zoneCount) {
    cluster.setZoneCount(zoneCount);
  }

  public void startHosts(int hostCount) {
    List<EmulatedMachine> machines =
        IntStream.range(0, hostCount)
            .mapToObj(index -> network.createMachine("host-" + index, Role.HOST))
            .toList();
    List<List<String>> hostOptions = new ArrayList<>();
    machines.forEach(machine -> hostOptions.add(new ArrayList<>(placeProcess(machine))));
    List<String> relayAddresses = relays.stream().map(Server::address).toList();
    cluster.setBuild(LocalCluster.FLEET_INIT_NAME, builds.selectHostBuild(0), List.of());
    LocalCluster.Fleet fleet;
    if (tlsProxies == null) {
      fleet = cluster.initFleet(hostCount, relayAddresses);
    } else {
      fleet =
          cluster.initFleet(machines.stream().map(tlsProxies::startProxy).toList(), relayAddresses);
      hostOptions.forEach(options -> options.add("--listen=" + TlsProxies.BACKEND_ADDRESS));
    }
    for (int index = 0; index < hostCount; index++) {
      network.addListener(machines.get(index), fleet.hostAddresses().get(index));
      cluster.setBuild(machines.get(index).getName(), builds.selectHostBuild(index), List.of());
    }
    List<Server> started = new ArrayList<>();
    for (LocalCluster.Host host : cluster.startHosts(fleet, hostOptions::get)) {
      started.add(
          new Server(
              host.process(), machines.get(started.size()), host.address(), host.dataDirectory()));
    }
    hosts = List.copyOf(started);
    fleetOptions = List.of("--fleet=" + fleet.getClientFile());
  }

  /** Starts one device in its own process. */
  public EmulatedDevice startNode(String name, List<String> options) {
    return startNode(name, options, List.of());
  }

  /** Starts one device in its own process, through a program such as taskset. */
  public EmulatedDevice startNode(String name, List<String> options, List<String> commandPrefix) {
    cluster.setCommandPrefix(name, commandPrefix);
    EmulatedMachine machine = createDeviceMachine(name);
    return startNode(machine, addNetworkOptions(placeProcess(machine), options));
  }

  /** Starts one device that accepts direct connections. */
  public EmulatedDevice startListeningNode(String name) {
    EmulatedMachine machine = createDeviceMachine(name);
    List<String> dialOptions = placeProcess(machine);
    String address = cluster.allocatePeerAddress(name);
    network.addListener(machine, address);
    return startNode(machine, addNetworkOptions(dialOptions, List.of("--listen=" + address)));
  }

  /** Starts one process with the devices {@code NAME-0}, {@code NAME-1} and so on. */
  public List<EmulatedDevice> startDevices(String name, int deviceCount, List<String> options) {
    return startDevices(name, deviceCount, options, (machine, index) -> {});
  }

  /**
   * Also passes each machine and its index to {@code linkConfigurer}, before the process starts.
   */
  public List<EmulatedDevice> startDevices(
      String name,
      int deviceCount,
      List<String> options,
      ObjIntConsumer<EmulatedMachine> linkConfigurer) {
    List<EmulatedMachine> machines = new ArrayList<>();
    for (int index = 0; index < deviceCount; index++) {
      machines.add(createDeviceMachine(name + "-" + index));
      linkConfigurer.accept(machines.get(index), index);
    }
    assignDeviceBuild(name);
    LocalCluster.Node node =
        cluster.startDevices(
            name,
            deviceCount,
            addNetworkOptions(network.getDevicesOptions(name, machines), options));
    return IntStream.range(0, deviceCount)
        .mapToObj(
            index ->
                new EmulatedDevice(
                    node.clients().get(index),
                    machines.get(index),
                    node.process(),
                    node.dataDirectory().resolve(Integer.toString(index))))
        .toList();
  }

  /** Starts {@code deviceCount} devices in the processes {@code NAME0}, {@code NAME1} and so on. */
  public List<EmulatedDevice> startDeviceProcesses(
      String name, int deviceCount, int devicesPerProcess, List<String> options) {
    int processCount = (deviceCount + devicesPerProcess - 1) / devicesPerProcess;
    IntStream.range(0, processCount).forEach(index -> assignDeviceBuild(name + index));
    List<List<EmulatedDevice>> devicesByProcess =
        Tasks.mapInParallel(
            processCount,
            index -> {
              int remainingCount = deviceCount - index * devicesPerProcess;
              return startDevices(
                  name + index, Math.min(devicesPerProcess, remainingCount), options);
            });
    return devicesByProcess.stream().flatMap(List::stream).toList();
  }

  @Override
  public void close() {
    TlsProxies proxies = tlsProxies;
    try (network;
        proxies) {
      cluster.close();
    }
  }

  private EmulatedDevice startNode(EmulatedMachine machine, List<String> options) {
    assignDeviceBuild(machine.getName());
    LocalCluster.Node node = cluster.startNode(machine.getName(), options);
    return new EmulatedDevice(node.getClient(), machine, node.process(), node.dataDirectory());
  }

  /** Selects the build of the process {@code name} by the order of the first calls. */
  private synchronized void assignDeviceBuild(String name) {
    if (deviceProcessNames.add(name)) {
      Build build = builds.selectDeviceBuild(deviceProcessNames.size() - 1);
      cluster.setBuild(
          name, build, build.equals(otherBuild) ? List.of() : builds.getNewDeviceOptions());
    }
  }

  private EmulatedMachine createDeviceMachine(String name) {
    EmulatedMachine machine = network.createMachine(name, Role.DEVICE);
    // Devices start in parallel, so each draws its delay from its own generator.
    machine.configureLink(deviceLink, new Random(machine.createRandom(seed).nextLong()));
    return machine;
  }

  /** Returns the options with which the process of {@code machine} opens connections. */
  private List<String> placeProcess(EmulatedMachine machine) {
    ProcessPlacement placement = network.placeProcess(machine);
    cluster.setPlacement(machine.getName(), placement);
    return placement.dialOptions();
  }

  private List<String> addNetworkOptions(List<String> dialOptions, List<String> options) {
    List<String> allOptions = new ArrayList<>(options);
    allOptions.addAll(dialOptions);
    if (relayRegistration) {
      relays.forEach(relay -> allOptions.add("--relay=" + relay.address()));
    }
    return allOptions;
  }
}
