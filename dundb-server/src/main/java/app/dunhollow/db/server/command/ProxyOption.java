package app.dunhollow.db.server.command;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that sends a command's outgoing connections through a proxy. */
public final class ProxyOption {
  @Option(
      names = "--proxy",
      paramLabel = "URI",
      description =
          "Send every outgoing connection through socks5://[USER:PASSWORD@]ADDR or http://[USER:PASSWORD@]ADDR.")
  private @Nullable String uri;

  /** Returns null if the option is absent. */
  public @Nullable String getUri() {
    return uri;
  }
}
