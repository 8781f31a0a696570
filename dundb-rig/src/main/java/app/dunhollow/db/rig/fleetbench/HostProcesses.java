package app.dunhollow.db.rig.fleetbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.fleet.FleetEditor;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.fleet.FleetStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The hosts under test that run on this machine, each in its own process. */
final class HostProcesses {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(10);

  private static final int FAILED_HOST_INDEX = 0;
  private static final int DRAINED_HOST_INDEX = 1;

  private record HostProcess(ChildProcess process, Path dataDirectory, String metricsAddress) {}

  private final LocalCluster cluster;
  private final MachineOptions machine;
  private final List<String> cpuLists;
  private final FleetDirectory fleet;
  private final Map<Integer, HostProcess> hosts = new ConcurrentSkipListMap<>();

  /** Gives the same keys on all machines of a run. */
  private final Random keyRandom;

  /** On all machines, including drained hosts. */
  private int hostCount;

  HostProcesses(
      LocalCluster cluster,
      MachineOptions machine,
      int initialHostCount,
      List<String> cpuLists,
      long seed)
      throws IOException {
    this.cpuLists = cpuLists;
    this.cluster = cluster;
    this.machine = machine;
    keyRandom = machine.isDistributed() ? new Random(seed) : new SecureRandom();
    fleet = new FleetDirectory(cluster.getDirectory().resolve("fleet"));
    List<Address> addresses = new ArrayList<>();
    while (hostCount < initialHostCount) {
      addresses.add(allocateAddress(hostCount++));
    }
    fleet.createFleet(addresses, List.of(), FleetCredential.DEFAULT_QUOTA_BYTES, keyRandom);
    Tasks.runInParallel(
        IntStream.range(0, hostCount).filter(machine::runsHost).boxed().toList(), this::startHost);
    // Waits for the hosts on the other machines.
    publishHostList();
  }

  FleetCredential readCredential() {
    return FleetFiles.readCredential(fleet.getCredentialFile());
  }

  /** Signs the list that {@code event} requires, if any. Every machine keeps its own copy. */
  void editHostList(Phase.Event event) throws IOException {
    if (event == Phase.Event.ADD) {
      new FleetEditor(fleet).addHost(allocateAddress(hostCount++), keyRandom);
    } else if (event == Phase.Event.DRAIN) {
      new FleetEditor(fleet).drainHost(getHostName(DRAINED_HOST_INDEX));
    }
  }

  /** Returns whether the host that {@code event} fails, adds or drains is on this machine. */
  boolean runsTargetOf(Phase.Event event) {
    return machine.runsHost(
        switch (event) {
          case ADD -> hostCount - 1;
          case DRAIN -> DRAINED_HOST_INDEX;
          default -> FAILED_HOST_INDEX;
        });
  }

  /**
   * Causes {@code event}. Returns when a restarted host is ready, an erased host is refilled, or a
   * new list has settled.
   */
  void beginEvent(Phase.Event event) {
    switch (event) {
      case KILL -> getFailedHost().process().kill();
      case PAUSE -> getFailedHost().process().pause();
      case RESTART -> {
        getFailedHost().process().kill();
        getFailedHost().process().start();
      }
      case ERASE ->
          checkSettled(
              () ->
                  parseNumber(fetchMetrics(getFailedHost()), "dundb_groups_pending_repair ") == 0);
      case ADD -> {
        startHost(hostCount - 1);
        publishHostList();
      }
      case DRAIN -> publishHostList();
      default -> {}
    }
  }

  void restartWithEmptyDisk() {
    HostProcess host = getFailedHost();
    host.process().kill();
    Directories.deleteTree(host.dataDirectory());
    host.process().start();
  }

  /** Brings back a host that {@code event} has stopped. */
  void endEvent(Phase.Event event) {
    if (event == Phase.Event.KILL) {
      getFailedHost().process().start();
    } else if (event == Phase.Event.PAUSE) {
      getFailedHost().process().resume();
    }
  }

  /** Returns the CPU time of each host, by its index. */
  Map<Integer, Long> readCpuMillis() {
    Map<Integer, Long> cpuMillis = new TreeMap<>();
    hosts.forEach((index, host) -> cpuMillis.put(index, host.process().getCpuTime().toMillis()));
    return cpuMillis;
  }

  /** Linux only. */
  Measurements.HostUsage readUsage(int hostIndex, double cores) throws IOException {
    HostProcess host = requireNonNull(hosts.get(hostIndex));
    String memory = Files.readString(Path.of("/proc/" + host.process().getPid() + "/smaps_rollup"));
    String metrics = fetchMetrics(host);
    return new Measurements.HostUsage(
        hostIndex,
        cores,
        parseNumber(memory, "Pss:") / 1024,
        parseNumber(metrics, "dundb_stored_groups "),
        parseNumber(metrics, "dundb_connections "));
  }

  /** Keeps the hosts running while the generators on other machines check for lost writes. */
  void awaitEndOfJoins() {
    for (HostProcess host : hosts.values()) {
      long previousCount;
      long joinCount = countJoins(host);
      do {
        // A generator starts its check when its last operation has ended or timed out.
        Tasks.sleep(Duration.ofSeconds(Population.TIMEOUT_SECONDS + 2));
        previousCount = joinCount;
        joinCount = countJoins(host);
      } while (joinCount != previousCount);
    }
  }

  private static long countJoins(HostProcess host) {
    return parseNumber(fetchMetrics(host), "dundb_join_latency_seconds_count ");
  }

  private HostProcess getFailedHost() {
    return requireNonNull(hosts.get(FAILED_HOST_INDEX));
  }

  private Address allocateAddress(int hostIndex) {
    return Address.parse(
        machine.isDistributed() ? machine.hostAddresses.get(hostIndex) : cluster.allocateAddress());
  }

  private static String getHostName(int hostIndex) {
    return "host-" + hostIndex;
  }

  private void publishHostList() {
    checkSettled(() -> FleetStatus.publishAndQuery(fleet, null).isSettled());
  }

  private static void checkSettled(BooleanSupplier settled) {
    if (!Tasks.waitUntil(SETTLE_TIMEOUT, settled)) {
      throw new IllegalStateException("The fleet has not settled within " + SETTLE_TIMEOUT);
    }
  }

  private void startHost(int index) {
    String name = getHostName(index);
    Path dataDirectory = cluster.getDirectory().resolve(name);
    String metricsAddress = cluster.allocateAddress();
    if (!cpuLists.isEmpty()) {
      cluster.setCommandPrefix(
          name, List.of("taskset", "-c", cpuLists.get(index % cpuLists.size())));
    }
    hosts.put(
        index,
        new HostProcess(
            cluster.startHost(fleet, name, List.of("--metrics=" + metricsAddress)),
            dataDirectory,
            metricsAddress));
  }

  private static String fetchMetrics(HostProcess host) {
    try (InputStream input =
        URI.create("http://" + host.metricsAddress() + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the number that follows {@code prefix} at the start of a line. */
  private static long parseNumber(String text, String prefix) {
    String line =
        text.lines()
            .filter(each -> each.startsWith(prefix))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("No line starts with " + prefix));
    return (long) Double.parseDouble(line.substring(prefix.length()).trim().split(" ", -1)[0]);
  }
}
