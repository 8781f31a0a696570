package app.dunhollow.db.rig.cluster;

import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.rig.network.ProcessPlacement;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.node.ApiToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Relays, hosts and devices as separate processes, by default on the loopback interface. Each start
 * method returns once its processes are ready. Closing the cluster, or the exit of this JVM, kills
 * all of them. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** The name of the process of {@link #initFleet}. */
  public static final String FLEET_INIT_NAME = "fleet-init";

  /** The options that bin/dundb gives a host. */
  private static final List<String> HOST_JVM_OPTIONS =
      List.of(
          "-XX:MaxGCPauseMillis=20",
          "-XX:MaxTenuringThreshold=2",
          "-XX:FreqInlineSize=75",
          "-XX:InlineSmallCode=700");

  /** Limits the event loops, of which each device in a namespace has one per processor. */
  private static final int MAX_DEVICES_PROCESSOR_COUNT = 8;

  private static final ProcessPlacement ON_LOOPBACK = ProcessPlacement.createOnLoopback(List.of());
  private static final int MIN_PORT = 10_000;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;
  private static final int MAX_BIND_ATTEMPTS = 100;

  /** A relay that listens on {@code address}. */
  public record Relay(ChildProcess process, String address) {}

  /** A host that listens on {@code address}. */
  public record Host(ChildProcess process, String address, Path dataDirectory) {}

  /** The output of {@code dundb fleet init}. */
  public record Fleet(Path directory, List<String> hostAddresses) {
    /** Returns the value of a device's {@code --fleet} option. */
    public String getClientFile() {
      return new FleetDirectory(directory).getCredentialFile().toString();
    }
  }

  /** A {@code dundb node} or {@code dundb rig devices} process, with one client per device. */
  public record Node(ChildProcess process, Path dataDirectory, List<DeviceClient> clients) {
    public DeviceClient getClient() {
      return clients.get(0);
    }
  }

  private final Path directory;
  private final boolean temporary;
  private final String apiToken =
      Objects.requireNonNullElse(
          System.getenv(ApiToken.ENVIRONMENT_VARIABLE), UUID.randomUUID().toString());
  private final List<ChildProcess> processes = new ArrayList<>();
  private final Set<Integer> allocatedPorts = new HashSet<>();
  private final List<String> jvmOptions = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::releaseResources, "cluster-shutdown");
  private final Map<String, List<String>> commandPrefixes = new HashMap<>();
  private final Map<String, ProcessPlacement> placements = new HashMap<>();
  private final Map<String, Build> builds = new HashMap<>();
  private final Map<String, List<String>> buildOptions = new HashMap<>();
  private Path logDirectory;
  private int zoneCount;
  private boolean closed;

  private LocalCluster(Path directory, boolean temporary) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.temporary = temporary;
    logDirectory = Files.createDirectories(this.directory.resolve("logs"));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("-Xlog"))
        .forEach(jvmOptions::add);
    // A killed JVM leaves its extracted native libraries behind.
    jvmOptions.add("-Djava.io.tmpdir=" + Files.createDirectories(this.directory.resolve("tmp")));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Creates an empty cluster whose files stay in {@code directory} after it is closed. */
  public static LocalCluster create(Path directory) throws IOException {
    return new LocalCluster(directory, false);
  }

  /**
   * Creates an empty cluster in a new directory, which is deleted when the cluster is closed.
   *
   * @param parent null for the system's temporary directory
   */
  public static LocalCluster createTemporary(@Nullable Path parent) throws IOException {
    return new LocalCluster(
        parent == null
            ? Files.createTempDirectory("dundb-")
            : Files.createTempDirectory(Files.createDirectories(parent), "dundb-"),
        true);
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the bearer token of every device in this cluster. */
  public String getApiToken() {
    return apiToken;
  }

  public synchronized List<ChildProcess> getProcesses() {
    return List.copyOf(processes);
  }

  /** Applies to the processes that are created after this call. */
  public synchronized void addJvmOptions(List<String> options) {
    jvmOptions.addAll(options);
  }

  /** Applies to the processes that are created after this call. */
  public synchronized void setLogDirectory(Path logDirectory) throws IOException {
    this.logDirectory = Files.createDirectories(logDirectory);
  }

  /**
   * Returns a loopback {@code host:port} that is free now and was not returned before. The port is
   * below the ephemeral range, so no outgoing connection takes it while its process is down.
   */
  public String allocateAddress() {
    return ProcessPlacement.LOOPBACK + ":" + allocatePort();
  }

  /** Returns a new address at which other machines can reach the process {@code name}. */
  String allocatePeerAddress(String name) {
    return getPlacement(name).peerHost() + ":" + allocatePort();
  }

  /** Makes the later process {@code name} run {@code build}, with {@code options} for it alone. */
  public synchronized void setBuild(String name, Build build, List<String> options) {
    builds.put(name, build);
    buildOptions.put(name, options);
  }

  /** Puts the later process {@code name} on an emulated network. */
  synchronized void setPlacement(String name, ProcessPlacement placement) {
    placements.put(name, placement);
  }

  private synchronized ProcessPlacement getPlacement(String name) {
    return placements.getOrDefault(name, ON_LOOPBACK);
  }

  private synchronized int allocatePort() {
    for (int attempt = 1; ; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, FIRST_EPHEMERAL_PORT);
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        if (allocatedPorts.add(port)) {
          return port;
        }
      } catch (IOException e) {
        if (attempt >= MAX_BIND_ATTEMPTS) {
          throw new UncheckedIOException("No free port after " + attempt + " attempts", e);
        }
      }
    }
  }

  /** Starts the later process {@code name} through a program such as taskset. */
  public synchronized void setCommandPrefix(String name, List<String> prefix) {
    commandPrefixes.put(name, List.copyOf(prefix));
  }

  /** Starts {@code dundb relay}. */
  public Relay startRelay(String name, List<String> options) {
    return startRelay(name, allocatePeerAddress(name), options);
  }

  Relay startRelay(String name, String address, List<String> options) {
    return new Relay(startServer(name, options, "relay", "--listen", address), address);
  }

  /** Starts {@code dundb rig relay}, for example with the options {@code --delay-ms 50-900}. */
  public Relay startRigRelay(String name, List<String> options) {
    String address = allocateAddress();
    return new Relay(startServer(name, options, "rig", "relay", "--listen", address), address);
  }

  /** Runs {@code dundb fleet init} for {@code hostCount} new addresses. */
  public Fleet initFleet(int hostCount, List<String> relayAddresses) {
    return initFleet(
        IntStream.range(0, hostCount)
            .mapToObj(index -> allocatePeerAddress("host-" + index))
            .toList(),
        relayAddresses);
  }

  Fleet initFleet(List<String> hostAddresses, List<String> relayAddresses) {
    Fleet fleet = new Fleet(directory.resolve("fleet"), hostAddresses);
    List<String> arguments = new ArrayList<>(List.of("fleet", "init"));
    arguments.add("--dir=" + fleet.directory());
    arguments.add("--hosts=" + String.join(",", fleet.hostAddresses()));
    if (zoneCount > 0) {
      arguments.add("--zones=" + String.join(",", listZones(hostAddresses.size(), zoneCount)));
    }
    if (!relayAddresses.isEmpty()) {
      arguments.add("--relays=" + String.join(",", relayAddresses));
    }
    try (ChildProcess process = createProcess(FLEET_INIT_NAME, arguments)) {
      process.runToCompletion();
    }
    return fleet;
  }

  /** Sets the number of zones of the fleets that are initialized later; 0 for none. */
  public void setZoneCount(int zoneCount) {
    this.zoneCount = zoneCount;
  }

  /** Assigns the hosts to the zones in turn. Returns "" if {@code zoneCount} is 0. */
  public static String getZone(int hostIndex, int zoneCount) {
    return zoneCount == 0 ? "" : "zone-" + hostIndex % zoneCount;
  }

  /** Returns the zone of each host, or none if {@code zoneCount} is 0. */
  public static List<String> listZones(int hostCount, int zoneCount) {
    return IntStream.range(0, zoneCount == 0 ? 0 : hostCount)
        .mapToObj(index -> getZone(index, zoneCount))
        .toList();
  }

  /** Starts every host of {@code fleet}, named {@code host-INDEX}. */
  public List<Host> startHosts(Fleet fleet, IntFunction<List<String>> optionsByIndex) {
    return Tasks.mapInParallel(
        fleet.hostAddresses().size(),
        index -> {
          String name = "host-" + index;
          ChildProcess process =
              startHost(new FleetDirectory(fleet.directory()), name, optionsByIndex.apply(index));
          return new Host(process, fleet.hostAddresses().get(index), directory.resolve(name));
        });
  }

  /**
   * Starts the host {@code name} of {@code fleet}, with its data in the subdirectory {@code name}.
   */
  public ChildProcess startHost(FleetDirectory fleet, String name, List<String> options) {
    return startServer(
        name,
        options,
        "host",
        "--fleet=" + fleet.getHostListFile(),
        "--key=" + fleet.getHostKeyFile(name),
        "--data-dir=" + directory.resolve(name));
  }

  /** Starts {@code dundb node} with the network {@code options}. */
  public Node startNode(String name, List<String> options) {
    String address = getPlacement(name).apiHost() + ":" + allocatePort();
    Path dataDirectory = directory.resolve(name);
    ChildProcess process =
        startServer(name, options, "node", "--data-dir=" + dataDirectory, "--http=" + address);
    return new Node(
        process, dataDirectory, List.of(new DeviceClient("http://" + address, apiToken)));
  }

  /** Starts {@code dundb rig devices} with the network {@code options}. */
  public Node startDevices(String name, int deviceCount, List<String> options) {
    String address = allocateAddress();
    Path dataDirectory = directory.resolve(name);
    ChildProcess process =
        startServer(
            name,
            options,
            "rig",
            "devices",
            "--count=" + deviceCount,
            "--data-dir=" + dataDirectory,
            "--http=" + address);
    List<DeviceClient> clients =
        IntStream.range(0, deviceCount)
            .mapToObj(
                index -> new DeviceClient("http://" + address + "/devices/" + index, apiToken))
            .toList();
    return new Node(process, dataDirectory, clients);
  }

  /** Starts any {@code dundb} command that prints a {@code ready} line. */
  public ChildProcess startServer(String name, List<String> options, String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    arguments.addAll(options);
    ChildProcess process;
    synchronized (this) {
      process = createProcess(name, arguments);
      processes.add(process);
    }
    process.start();
    return process;
  }

  @Override
  public void close() {
    releaseResources();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is already shutting down, and the hook has nothing left to do.
    }
  }

  private synchronized ChildProcess createProcess(String name, List<String> arguments) {
    if (closed) {
      throw new IllegalStateException("Cannot start process " + name + ": the cluster is closed");
    }
    List<String> options =
        new ArrayList<>(arguments.get(0).equals("host") ? HOST_JVM_OPTIONS : List.of());
    if (arguments.stream().anyMatch(argument -> argument.startsWith("--namespace="))
        && Runtime.getRuntime().availableProcessors() > MAX_DEVICES_PROCESSOR_COUNT) {
      options.add("-XX:ActiveProcessorCount=" + MAX_DEVICES_PROCESSOR_COUNT);
    }
    options.addAll(jvmOptions);
    List<String> commandPrefix = new ArrayList<>(IsolatedRig.getChildPrefix());
    commandPrefix.addAll(getPlacement(name).commandPrefix());
    commandPrefix.addAll(commandPrefixes.getOrDefault(name, List.of()));
    ChildProcess process =
        new ChildProcess(
            name,
            commandPrefix,
            options,
            arguments,
            Map.of(ApiToken.ENVIRONMENT_VARIABLE, apiToken),
            logDirectory.resolve(name + ".log"));
    process.setBuild(
        builds.getOrDefault(name, Build.getCurrent()), buildOptions.getOrDefault(name, List.of()));
    return process;
  }

  private synchronized void releaseResources() {
    closed = true;
    processes.forEach(ChildProcess::close);
    if (temporary) {
      Directories.deleteTree(directory);
    }
  }
}
