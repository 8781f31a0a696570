package app.dunhollow.db.server.command;

import app.dunhollow.db.error.InvalidRequestException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that send a command's outgoing connections through a proxy. */
public final class ProxyOption {
  @Option(
      names = "--proxy",
      paramLabel = "URI",
      description =
          "Send every outgoing connection through socks5://[USER:PASSWORD@]ADDR or http://[USER:PASSWORD@]ADDR.")
  private @Nullable String uri;

  @Option(
      names = "--proxy-file",
      paramLabel = "FILE",
      description =
          "Read the URI of --proxy from this file, which keeps its password out of the process list.")
  private @Nullable Path uriFile;

  /** Returns null if both options are absent. */
  public @Nullable String getUri() {
    if (uriFile == null) {
      return uri;
    }
    if (uri != null) {
      throw new InvalidRequestException("Pass either --proxy or --proxy-file, not both");
    }
    try {
      // A pipe can be read only once.
      uri = Files.readString(uriFile).strip();
      uriFile = null;
      return uri;
    } catch (IOException e) {
      throw new InvalidRequestException("Cannot read --proxy-file " + uriFile + ": " + e, e);
    }
  }
}
