package app.dunhollow.db.server.command;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine.Option;

/** The option that places the HTTP API. */
public final class HttpOption {
  @Option(
      names = "--http",
      required = true,
      paramLabel = "ADDR",
      description = "Serve the HTTP API and the inspector here. Port 0 selects a free port.")
  private String address = "";

  public InetSocketAddress parseAddress() {
    URI uri = Address.parse(address).getServerUri();
    if (!uri.getScheme().equals("tcp")) {
      throw new InvalidRequestException("Option --http is \"" + address + "\", expected host:port");
    }
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }
}
