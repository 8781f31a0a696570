package app.dunhollow.db.cli.server;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.server.metrics.MetricsServer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that places the {@link MetricsServer} of a host or relay. */
final class MetricsOption {
  @Option(
      names = "--metrics",
      paramLabel = "ADDR",
      description = "Serve /metrics, /health and /ready at this host:port.")
  private @Nullable String address;

  /** Returns null if the option is absent. */
  @Nullable Address parseAddress() {
    return address == null ? null : Address.parse(address);
  }
}
