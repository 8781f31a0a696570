package app.dunhollow.db.transport.socket;

import app.dunhollow.db.error.InvalidRequestException;
import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

/** A SOCKS5 or HTTP CONNECT proxy for outgoing sockets. The proxy resolves the names of targets. */
public final class Proxy {
  private static final int SOCKS_PORT = 1080;
  private static final int HTTP_PORT = 80;
  private static final int MAX_PORT = 65_535;

  private final boolean socks;
  private final ServerLocation location;
  private final @Nullable String username;
  private final String password;

  private Proxy(URI uri) throws URISyntaxException {
    socks = uri.getScheme().equals("socks5");
    location = ServerLocation.create(uri, socks ? SOCKS_PORT : HTTP_PORT);
    String[] credentials =
        uri.getUserInfo() == null ? new String[0] : uri.getRawUserInfo().split(":", 2);
    username = credentials.length > 0 ? decodeCredential(credentials[0]) : null;
    password = credentials.length > 1 ? decodeCredential(credentials[1]) : "";
  }

  /** Parses {@code text}. The error omits it, because it may contain a password. */
  public static Proxy parse(String text) {
    try {
      URI uri = new URI(text).parseServerAuthority();
      if (!"socks5".equals(uri.getScheme()) && !"http".equals(uri.getScheme())) {
        throw new URISyntaxException(text, "Unsupported scheme");
      }
      if (uri.getHost() == null || uri.getPort() > MAX_PORT) {
        throw new URISyntaxException(text, "Invalid host or port");
      }
      return new Proxy(uri);
    } catch (URISyntaxException e) {
      throw new InvalidRequestException(
          "Invalid proxy ("
              + e.getReason()
              + "), expected socks5://[USER:PASSWORD@]HOST:PORT or the same with http://");
    }
  }

  private static String decodeCredential(String encoded) throws URISyntaxException {
    String credential = new URI("?" + encoded).getQuery();
    if (!credential.matches("\\p{ASCII}{0,255}")) {
      throw new URISyntaxException(encoded, "User and password allow 255 ASCII characters each");
    }
    return credential;
  }

  ServerLocation getLocation() {
    return location;
  }

  public boolean isSocks() {
    return socks;
  }

  public @Nullable String getUsername() {
    return username;
  }

  public String getPassword() {
    return password;
  }
}
