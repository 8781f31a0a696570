package app.dunhollow.db.cli.server;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.server.command.LinuxDatagramSocket;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.metrics.MetricsServer;
import app.dunhollow.db.server.relay.RelayServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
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

  @Mixin private final MetricsOption metricsOption = new MetricsOption();

  @Override
  protected String start() {
    RelayServer.Builder builder = RelayServer.builder(Address.parse(listenAddress));
    Address metricsAddress = metricsOption.parseAddress();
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
