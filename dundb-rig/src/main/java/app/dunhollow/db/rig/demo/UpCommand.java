package app.dunhollow.db.rig.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import app.dunhollow.db.core.files.DataDirectory;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.rig.cluster.ChildProcess;
import app.dunhollow.db.rig.cluster.LocalCluster;
import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.fleet.FleetDirectory;
import app.dunhollow.db.server.node.ApiToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb up}: a cluster on this machine, for development. */
@Command(
    name = "up",
    description = "Run a relay with delay, hosts and devices on this machine until Ctrl-C.")
public final class UpCommand extends ServerCommand {
  private static final int MAX_PROCESS_COUNT = 100;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "The number of hosts. Default: ${DEFAULT-VALUE}.")
  private int hostCount = 3;

  @Option(
      names = "--devices",
      paramLabel = "N",
      description = "The number of devices. Default: ${DEFAULT-VALUE}.")
  private int deviceCount = 2;

  @Option(
      names = "--delay-ms",
      paramLabel = "MIN[-MAX]",
      description = "The relay's one-way delay. Default: ${DEFAULT-VALUE}.")
  private String delayRange = "50";

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Keep the cluster's data here, and resume from it. Default: a temporary directory.")
  private @Nullable Path dataDirectory;

  @Override
  protected String start() throws IOException {
    if (hostCount < 0 || deviceCount < 0 || Math.max(hostCount, deviceCount) > MAX_PROCESS_COUNT) {
      throw new IllegalArgumentException(
          "Options --hosts and --devices are %d and %d, expected 0 to %d"
              .formatted(hostCount, deviceCount, MAX_PROCESS_COUNT));
    }
    if (dataDirectory != null) {
      closeOnStop(DataDirectory.open(dataDirectory, "cluster", 1));
    }
    LocalCluster cluster =
        closeOnStop(
            dataDirectory == null
                ? LocalCluster.createTemporary(null)
                : LocalCluster.create(dataDirectory));
    closeOnStop(
        () ->
            Tasks.runInParallel(
                cluster.getProcesses().stream().filter(ChildProcess::isAlive).toList(),
                ChildProcess::terminate));

    List<String> addresses = loadOrAllocateAddresses(cluster);
    String relayAddress = addresses.get(0);
    List<String> hostAddresses = addresses.subList(1, addresses.size());
    cluster.startServer(
        "relay", List.of("--listen=" + relayAddress, "--delay-ms=" + delayRange), "rig", "relay");
    List<String> deviceOptions = new ArrayList<>(List.of("--relay=" + relayAddress));
    if (hostCount > 0) {
      deviceOptions.add(
          "--fleet=" + startFleet(cluster, hostAddresses, relayAddress).getClientFile());
    }
    List<LocalCluster.Node> nodes =
        Tasks.mapInParallel(
            deviceCount, index -> cluster.startNode("device-" + index, deviceOptions));

    ApiToken token = new ApiToken(cluster.getApiToken());
    System.out.println("relay     " + relayAddress);
    System.out.println("hosts     " + String.join(" ", hostAddresses));
    for (LocalCluster.Node node : nodes) {
      token.writeFile(node.dataDirectory());
      System.out.printf(
          "%-9s %s/  (dundb status --data-dir %s)%n",
          node.process().getName(), node.getClient().getBaseUrl(), node.dataDirectory());
    }
    System.out.println("token     " + token.writeFile(cluster.getDirectory()));
    System.out.println("logs      " + cluster.getDirectory().resolve("logs"));
    return "devices="
        + nodes.stream().map(node -> node.getClient().getBaseUrl()).collect(Collectors.joining(","))
        + " data-dir="
        + cluster.getDirectory();
  }

  /** Returns the relay's address, then the hosts'. Groups store them, so a restart keeps them. */
  private List<String> loadOrAllocateAddresses(LocalCluster cluster) throws IOException {
    Path file = cluster.getDirectory().resolve("addresses");
    if (!Files.exists(file)) {
      String lines =
          Stream.generate(cluster::allocateAddress)
              .limit(1L + hostCount)
              .collect(Collectors.joining("\n"));
      PrivateFiles.writeAtomically(file, lines.getBytes(UTF_8));
    }
    List<String> addresses = Files.readAllLines(file);
    if (addresses.size() != 1 + hostCount) {
      throw new IllegalArgumentException(
          "Option --hosts is %d, expected %d as at the first start in %s"
              .formatted(hostCount, addresses.size() - 1, cluster.getDirectory()));
    }
    return addresses;
  }

  private static LocalCluster.Fleet startFleet(
      LocalCluster cluster, List<String> hostAddresses, String relayAddress) throws IOException {
    LocalCluster.Fleet fleet =
        new LocalCluster.Fleet(cluster.getDirectory().resolve("fleet"), hostAddresses);
    if (!Files.exists(Path.of(fleet.getClientFile()))) {
      new FleetDirectory(fleet.directory())
          .createFleet(
              hostAddresses.stream().map(Address::parse).toList(),
              List.of(Address.parse(relayAddress)),
              FleetCredential.DEFAULT_QUOTA_BYTES,
              new SecureRandom());
    }
    cluster.startHosts(fleet, index -> List.of());
    return fleet;
  }
}
