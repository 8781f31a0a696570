package app.dunhollow.db.rig.fleetbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.rig.cluster.Build;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetEditor;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.fleet.FleetStatus;
import app.dunhollow.db.server.host.OfflineStorage;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fleet under test, and those of its hosts that run on this machine. Thread-safe. */
final class HostProcesses {
  /** The heap of the systemd unit. */
  private static final List<String> HOST_JVM_OPTIONS =
      List.of("-Xmx4g", "-XX:+UseTransparentHugePages");

  private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
  private static final Duration QUIET_INTERVAL = Duration.ofSeconds(3);

  /** A host below this load is running no transfer. */
  private static final double QUIET_CORES = 0.3;

  private final LocalCluster cluster;
  private final MachineOptions machine;
  private final HostOptions options;
  private final FleetDirectory fleet;
  private final Map<Integer, HostProcess> localHosts = new ConcurrentSkipListMap<>();

  /** On all machines, including drained hosts. */
  private final List<Address> addresses = new CopyOnWriteArrayList<>();

  /** Gives the same keys on all machines of a run. */
  private final Random keyRandom;

  private volatile @Nullable FsyncDelay fsyncDelay;

  /** Creates the fleet's keys and its first list, and starts nothing. */
  HostProcesses(LocalCluster cluster, MachineOptions machine, HostOptions options, long seed)
      throws IOException {
    this.cluster = cluster;
    this.machine = machine;
    this.options = options;
    cluster.addJvmOptions(HOST_JVM_OPTIONS);
    cluster.addJvmOptions(options.jvmOptions);
    if (options.logDirectory != null) {
      cluster.setLogDirectory(options.logDirectory);
    }
    keyRandom = machine.isDistributed() ? new Random(seed) : new SecureRandom();
    fleet = new FleetDirectory(cluster.getDirectory().resolve("fleet"));
    while (addresses.size() < options.hostCount) {
      allocateAddress();
    }
    fleet.createFleet(
        addresses,
        LocalCluster.listZones(addresses.size(), options.zoneCount),
        List.of(),
        FleetCredential.DEFAULT_QUOTA_BYTES,
        keyRandom);
  }

  static String getHostName(int hostIndex) {
    return "host-" + hostIndex;
  }

  FleetCredential readCredential() {
    return FleetFiles.readCredential(fleet.getCredentialFile());
  }

  HostList readHostList() {
    return FleetFiles.readHostList(fleet.getHostListFile());
  }

  int getHostCount() {
    return addresses.size();
  }

  Address getAddress(int hostIndex) {
    return addresses.get(hostIndex);
  }

  List<Integer> listLocalIndexes() {
    return IntStream.range(0, getHostCount()).filter(machine::runsHost).boxed().toList();
  }

  Collection<HostProcess> getLocalHosts() {
    return localHosts.values();
  }

  /** Opens the storage of a local host that is not running. */
  OfflineStorage openStorage(int hostIndex, Environment environment, PeerNetwork network) {
    String name = getHostName(hostIndex);
    return new OfflineStorage(
        new Machine(FleetFiles.readKey(fleet.getHostKeyFile(name)), environment, network),
        cluster.getDirectory().resolve(name));
  }

  /** Call it before any host starts. */
  void enableFsyncDelays() throws IOException {
    fsyncDelay = new FsyncDelay(cluster.getDirectory());
  }

  FsyncDelay getFsyncDelay() {
    return requireNonNull(fsyncDelay);
  }

  /** Starts the host if it belongs to this machine, and returns when it is ready. */
  void startHost(int index) {
    if (!machine.runsHost(index)) {
      return;
    }
    String name = getHostName(index);
    String metricsAddress = cluster.allocateAddress();
    List<String> prefix = new ArrayList<>();
    if (!options.cpuLists.isEmpty()) {
      prefix.addAll(
          List.of("taskset", "-c", options.cpuLists.get(index % options.cpuLists.size())));
    }
    FsyncDelay delay = fsyncDelay;
    if (delay != null) {
      prefix.addAll(delay.getCommandPrefix(index));
    }
    cluster.setCommandPrefix(name, prefix);
    if (options.buildDirectory != null) {
      cluster.setBuild(name, Build.findInCheckout(options.buildDirectory), List.of());
    }
    ChildProcess process = cluster.startHost(fleet, name, List.of("--metrics=" + metricsAddress));
    localHosts.put(
        index,
        new HostProcess(index, process, cluster.getDirectory().resolve(name), metricsAddress));
  }

  /** Signs a list with one more host, and returns its index. Every machine keeps its own copy. */
  synchronized int addHost() throws IOException {
    String zone = LocalCluster.getZone(getHostCount(), options.zoneCount);
    new FleetEditor(fleet).addHost(allocateAddress(), zone, keyRandom);
    return getHostCount() - 1;
  }

  /** Signs a list without the host. */
  synchronized void drainHost(int index) throws IOException {
    new FleetEditor(fleet).drainHost(getHostName(index));
  }

  /** Publishes the list, and returns whether no host had work left within {@code timeout}. */
  boolean awaitSettled(Duration timeout) {
    return awaitStatus(timeout, FleetStatus::isSettled);
  }

  /** Publishes the list, and returns whether all hosts have answered within {@code timeout}. */
  boolean awaitAnswers(Duration timeout) {
    return awaitStatus(
        timeout, status -> status.entries().stream().allMatch(entry -> entry.response() != null));
  }

  /** Returns whether the fleet was settled and the local hosts idle within {@code timeout}. */
  boolean awaitQuiet(Duration timeout) {
    return Tasks.waitUntil(
        timeout,
        () -> {
          Map<Integer, Long> startMillis = readCpuMillis();
          Tasks.sleep(QUIET_INTERVAL);
          double limitMillis = QUIET_CORES * QUIET_INTERVAL.toMillis();
          return readCpuMillis().entrySet().stream()
                  .allMatch(
                      host ->
                          host.getValue() - startMillis.getOrDefault(host.getKey(), 0L)
                              < limitMillis)
              && awaitSettled(Duration.ZERO);
        });
  }

  /** Returns the CPU time of each local host, by its index. */
  Map<Integer, Long> readCpuMillis() {
    Map<Integer, Long> cpuMillis = new TreeMap<>();
    localHosts.forEach(
        (index, host) -> cpuMillis.put(index, host.process().getCpuTime().toMillis()));
    return cpuMillis;
  }

  private boolean awaitStatus(Duration timeout, Predicate<FleetStatus> condition) {
    return Tasks.waitUntil(
        timeout,
        () -> {
          if (condition.test(FleetStatus.publishAndQuery(fleet, null))) {
            return true;
          }
          Tasks.sleep(STATUS_INTERVAL);
          return false;
        });
  }

  private Address allocateAddress() {
    Address address =
        Address.parse(
            machine.isDistributed()
                ? machine.hostAddresses.get(addresses.size())
                : cluster.allocateAddress());
    addresses.add(address);
    return address;
  }
}
