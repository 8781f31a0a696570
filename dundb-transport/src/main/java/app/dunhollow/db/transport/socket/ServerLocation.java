package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import java.net.URI;

/** The parts of an {@link Address} that select a socket and the layers on top of it. */
public record ServerLocation(URI uri, String host, int port) {
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  /** Throws {@link InvalidRequestException} if this version lacks the address's scheme. */
  public static ServerLocation parse(Address address) {
    URI uri = address.getServerUri();
    return switch (uri.getScheme()) {
      case "tcp", "ws" -> create(uri, HTTP_PORT);
      case "wss" -> create(uri, HTTPS_PORT);
      default ->
          throw new InvalidRequestException(
              "Unsupported scheme in address " + address + ", expected tcp, ws or wss");
    };
  }

  static ServerLocation create(URI uri, int defaultPort) {
    String host = uri.getHost();
    return new ServerLocation(
        uri,
        host.startsWith("[") ? host.substring(1, host.length() - 1) : host,
        uri.getPort() < 0 ? defaultPort : uri.getPort());
  }

  public boolean usesTls() {
    return uri.getScheme().equals("wss");
  }

  public boolean usesWebSocket() {
    return !uri.getScheme().equals("tcp");
  }

  /** Returns the direct address with this scheme and path, and another host and port. */
  public Address formatAddress(String otherHost, int otherPort) {
    boolean needsBrackets = otherHost.contains(":") && !otherHost.startsWith("[");
    String authority = (needsBrackets ? "[" + otherHost + "]" : otherHost) + ":" + otherPort;
    return new Address(uri.getScheme() + "://" + authority + uri.getRawPath());
  }
}
