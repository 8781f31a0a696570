package app.dunhollow.db.cli.server;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.fleet.FleetCredential;
import app.dunhollow.db.server.fleet.FleetDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dundb fleet init}. */
@Command(
    name = "init",
    description = "Write operator.key, fleet.json, client.json and one key per host.")
final class FleetInitCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The output directory.")
  private @Nullable Path directory;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "ADDR",
      description = "The address at which devices reach each host.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description =
          "The zone of each host, in the order of --hosts. A group gets its three copies in three zones.")
  private List<String> zones = new ArrayList<>();

  @Option(names = "--relays", split = ",", paramLabel = "ADDR", description = "The fleet's relays.")
  private List<String> relays = new ArrayList<>();

  @Option(
      names = "--group-quota-bytes",
      paramLabel = "N",
      description = "What a host stores at most for one group (default: ${DEFAULT-VALUE}).")
  private long quotaBytes = FleetCredential.DEFAULT_QUOTA_BYTES;

  @Override
  public Integer call() throws IOException {
    new FleetDirectory(requireNonNull(directory))
        .createFleet(
            hosts.stream().map(Address::parse).toList(),
            zones,
            relays.stream().map(Address::parse).toList(),
            quotaBytes,
            new SecureRandom());
    requireNonNull(spec).commandLine().getOut().println("Wrote the fleet's files to " + directory);
    return 0;
  }
}
