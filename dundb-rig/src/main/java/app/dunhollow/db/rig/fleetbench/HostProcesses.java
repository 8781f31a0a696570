package app.dunhollow.db.rig.fleetbench;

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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/** The hosts under test, each in its own process. */
final class HostProcesses {
  private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(10);

  private record HostProcess(ChildProcess process, Path dataDirectory, String metricsAddress) {}

  private final LocalCluster cluster;
  private final List<String> cpuLists;
  private final FleetDirectory fleet;
  private final List<HostProcess> hosts = new CopyOnWriteArrayList<>();

  HostProcesses(LocalCluster cluster, int hostCount, List<String> cpuLists) throws IOException {
    this.cpuLists = cpuLists;
    this.cluster = cluster;
    fleet = new FleetDirectory(cluster.getDirectory().resolve("fleet"));
    List<Address> addresses = new ArrayList<>();
    for (int index = 0; index < hostCount; index++) {
      addresses.add(Address.parse(cluster.allocateAddress()));
    }
    fleet.createFleet(
        addresses, List.of(), FleetCredential.DEFAULT_QUOTA_BYTES, new SecureRandom());
    hosts.addAll(Tasks.mapInParallel(hostCount, this::startHost));
  }

  FleetCredential readCredential() {
    return FleetFiles.readCredential(fleet.getCredentialFile());
  }

  /** Causes {@code event}, and returns when a restarted host is ready or a new list has settled. */
  void beginEvent(Phase.Event event) throws IOException {
    HostProcess first = hosts.get(0);
    switch (event) {
      case KILL -> first.process().kill();
      case PAUSE -> first.process().pause();
      case RESTART -> {
        first.process().kill();
        first.process().start();
      }

      case ADD -> {
        new FleetEditor(fleet)
            .addHost(Address.parse(cluster.allocateAddress()), new SecureRandom());
        hosts.add(startHost(hosts.size()));
        publishHostList();
      }
      case DRAIN -> {
        new FleetEditor(fleet).drainHost("host-1");
        publishHostList();
      }
      default -> {}
    }
  }

  void restartWithEmptyDisk() {
    HostProcess first = hosts.get(0);
    first.process().kill();
    Directories.deleteTree(first.dataDirectory());
    first.process().start();
  }

  /** Brings back a host that {@code event} has stopped. */
  void endEvent(Phase.Event event) {
    if (event == Phase.Event.KILL) {
      hosts.get(0).process().start();
    } else if (event == Phase.Event.PAUSE) {
      hosts.get(0).process().resume();
    }
  }

  List<Long> readCpuMillis() {
    return hosts.stream().map(host -> host.process().getCpuTime().toMillis()).toList();
  }

  /** Returns the value of the gauge {@code name} on each host. */
  List<Long> readGauge(String name) {
    return hosts.stream().map(host -> parseNumber(fetchMetrics(host), name + " ")).toList();
  }

  /** Returns the largest proportional set size among the hosts. Linux only. */
  long readMemoryMebibytes() throws IOException {
    long kibibytes = 0;
    for (HostProcess host : hosts) {
      String status =
          Files.readString(Path.of("/proc/" + host.process().getPid() + "/smaps_rollup"));
      kibibytes = Math.max(kibibytes, parseNumber(status, "Pss:"));
    }
    return kibibytes / 1024;
  }

  private void publishHostList() {
    checkSettled(() -> FleetStatus.publishAndQuery(fleet, null).isSettled());
  }

  void awaitRepair() {
    checkSettled(
        () ->
            hosts.stream()
                .allMatch(
                    host -> parseNumber(fetchMetrics(host), "dundb_groups_pending_repair ") == 0));
  }

  private static void checkSettled(BooleanSupplier settled) {
    if (!Tasks.waitUntil(SETTLE_TIMEOUT, settled)) {
      throw new IllegalStateException("The fleet has not settled within " + SETTLE_TIMEOUT);
    }
  }

  private HostProcess startHost(int index) {
    String name = "host-" + index;
    Path dataDirectory = cluster.getDirectory().resolve(name);
    String metricsAddress = cluster.allocateAddress();
    if (!cpuLists.isEmpty()) {
      cluster.setCommandPrefix(
          name, List.of("taskset", "-c", cpuLists.get(index % cpuLists.size())));
    }
    return new HostProcess(
        cluster.startHost(fleet, name, List.of("--metrics=" + metricsAddress)),
        dataDirectory,
        metricsAddress);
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
