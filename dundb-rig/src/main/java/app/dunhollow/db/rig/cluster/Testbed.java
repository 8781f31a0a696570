package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.rig.network.EmulatedMachine;
import app.dunhollow.db.rig.network.NetworkEmulator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link LocalCluster} whose connections all pass through one {@link NetworkEmulator}. */
public final class Testbed implements AutoCloseable {
  /** A host or relay. A relay has no data directory. */
  public record Server(
      ChildProcess process,
      EmulatedMachine machine,
      String address,
      @Nullable Path dataDirectory) {}

  private final LocalCluster cluster;
  private final NetworkEmulator network = new NetworkEmulator();
  private List<Server> hosts = List.of();
  private List<Server> relays = List.of();
  private List<String> fleetOptions = List.of();

  public Testbed(TestbedOptions options) throws IOException {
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

  public NetworkEmulator getNetwork() {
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
              String name = "relay-" + index;
              LocalCluster.Relay relay = cluster.startRelay(name, List.of());
              return new Server(
                  relay.process(), network.addRelay(name, relay.address()), relay.address(), null);
            });
  }

  public void startHosts(int hostCount) {
    LocalCluster.Fleet fleet =
        cluster.initFleet(hostCount, relays.stream().map(Server::address).toList());
    List<EmulatedMachine> machines =
        IntStream.range(0, hostCount)
            .mapToObj(
                index -> network.addMachine("host-" + index, fleet.hostAddresses().get(index)))
            .toList();
    List<Server> started = new ArrayList<>();
    for (LocalCluster.Host host :
        cluster.startHosts(
            fleet, index -> List.of(network.getProxyOption(machines.get(index).getName())))) {
      started.add(
          new Server(
              host.process(), machines.get(started.size()), host.address(), host.dataDirectory()));
    }
    hosts = List.copyOf(started);
    fleetOptions = List.of("--fleet=" + fleet.getClientFile());
  }

  /** Starts one device in its own process. */
  public EmulatedDevice startNode(String name, List<String> options) {
    return startNode(network.addMachine(name), options);
  }

  /** Starts one device that accepts direct connections. */
  public EmulatedDevice startListeningNode(String name) {
    String address = cluster.allocateAddress();
    return startNode(network.addMachine(name, address), List.of("--listen=" + address));
  }

  /** Starts one process with the devices {@code NAME-0}, {@code NAME-1} and so on. */
  public List<EmulatedDevice> startDevices(String name, int deviceCount, List<String> options) {
    LocalCluster.Node node =
        cluster.startDevices(name, deviceCount, addNetworkOptions(name + "-{index}", options));
    return IntStream.range(0, deviceCount)
        .mapToObj(
            index ->
                new EmulatedDevice(
                    node.clients().get(index),
                    network.addMachine(name + "-" + index),
                    node.process(),
                    node.dataDirectory().resolve(Integer.toString(index))))
        .toList();
  }

  /** Starts {@code deviceCount} devices in the processes {@code NAME0}, {@code NAME1} and so on. */
  public List<EmulatedDevice> startDeviceProcesses(
      String name, int deviceCount, int devicesPerProcess, List<String> options) {
    int processCount = (deviceCount + devicesPerProcess - 1) / devicesPerProcess;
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
    try (network) {
      cluster.close();
    }
  }

  private EmulatedDevice startNode(EmulatedMachine machine, List<String> options) {
    LocalCluster.Node node =
        cluster.startNode(machine.getName(), addNetworkOptions(machine.getName(), options));
    return new EmulatedDevice(node.getClient(), machine, node.process(), node.dataDirectory());
  }

  private List<String> addNetworkOptions(String machineName, List<String> options) {
    List<String> allOptions = new ArrayList<>(options);
    allOptions.add(network.getProxyOption(machineName));
    relays.forEach(relay -> allOptions.add("--relay=" + relay.address()));
    return allOptions;
  }
}
