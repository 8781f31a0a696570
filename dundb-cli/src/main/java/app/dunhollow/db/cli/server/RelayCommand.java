package app.dunhollow.db.cli.server;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.metrics.MetricsServer;
import app.dunhollow.db.server.relay.RelayServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
      description = "Accept TCP and WebSocket connections at this host:port.")
  private String listenAddress = "";

  @Option(
      names = "--metrics",
      paramLabel = "ADDR",
      description = "Serve /metrics, /health and /ready at this host:port.")
  private @Nullable String metricsAddress;

  @Override
  protected String start() {
    RelayServer.Builder builder = RelayServer.builder(Address.parse(listenAddress));
    if (metricsAddress == null) {
      return startRelay(builder);
    }
    PrometheusMeterRegistry registry = MetricsServer.createRegistry();
    String addresses = startRelay(builder.meterRegistry(registry));
    MetricsServer metrics =
        closeOnStop(MetricsServer.start(Address.parse(metricsAddress), registry, () -> true));
    return addresses
        + " metrics="
        + Address.parse(metricsAddress).getServerUri().getHost()
        + ":"
        + metrics.getPort();
  }

  private String startRelay(RelayServer.Builder builder) {
    return "listen=" + closeOnStop(builder.start()).getAddress().getServerUri().getAuthority();
  }
}
