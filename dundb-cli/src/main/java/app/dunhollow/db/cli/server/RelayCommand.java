package app.dunhollow.db.cli.server;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.fleet.RelayAuthorizations;
import app.dunhollow.db.server.command.LinuxDatagramSocket;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.host.NativeEd25519;
import app.dunhollow.db.server.metrics.MetricsServer;
import app.dunhollow.db.server.relay.RelayAuthorizer;
import app.dunhollow.db.server.relay.RelayServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb relay}. */
@Command(
    name = "relay",
    description = "Run a relay, which forwards encrypted connections to registered machines.")
public final class RelayCommand extends ServerCommand {
  @Option(
      names = "--listen",
      required = true,
      paramLabel = "ADDR",
      description = "Accept UDP, TCP and WebSocket at this host:port.")
  private String listenAddress = "";

  @Option(
      names = "--fleet",
      paramLabel = "FILE",
      description = "A fleet's fleet.json. Devices without a group on that fleet get a low rate.")
  private @Nullable Path hostListFile;

  @Option(
      names = "--refuse-unauthorized",
      description = "With --fleet: refuse those devices, and all of commit 42a1f311.")
  private boolean refusesUnauthorized;

  @Mixin private final MetricsOption metricsOption = new MetricsOption();

  @Override
  protected String start() {
    RelayServer.Builder builder = RelayServer.builder(Address.parse(listenAddress));
    Address metricsAddress = metricsOption.parseAddress();
    if (hostListFile != null) {
      MachineId operator = FleetFiles.readHostList(hostListFile).getOperator();
      builder.authorizer(
          new RelayAuthorizer(
              operator,
              bytes -> RelayAuthorizations.verifyAuthorization(bytes, operator),
              refusesUnauthorized));
    } else if (refusesUnauthorized) {
      throw new InvalidRequestException("--refuse-unauthorized requires --fleet");
    }
    NativeEd25519.installInBackground();
    LinuxDatagramSocket.install();
    if (metricsAddress == null) {
      return startRelay(builder);
    }
    PrometheusMeterRegistry registry = MetricsServer.createRegistry();
    String addresses = startRelay(builder.meterRegistry(registry));
    MetricsServer metrics = closeOnStop(MetricsServer.start(metricsAddress, registry, () -> true));
    return addresses + " metrics=" + metrics.getAddress();
  }

  private String startRelay(RelayServer.Builder builder) {
    return "listen=" + closeOnStop(builder.start()).getAddress().getServerUri().getAuthority();
  }
}
