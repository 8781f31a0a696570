package app.dunhollow.db.cli.server;

import app.dunhollow.db.Device;
import app.dunhollow.db.cli.ApiUrlFile;
import app.dunhollow.db.cli.DataDirectoryOption;
import app.dunhollow.db.server.command.HttpOption;
import app.dunhollow.db.server.command.HttpThreads;
import app.dunhollow.db.server.command.LinuxDatagramSocket;
import app.dunhollow.db.server.command.NetworkOptions;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.node.ApiServer;
import app.dunhollow.db.server.node.ApiToken;
import app.dunhollow.db.server.node.CorsPolicy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb node}: one device as a daemon. */
@Command(name = "node", description = "Run one device with the HTTP API and the inspector page.")
public final class NodeCommand extends ServerCommand {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final HttpOption http = new HttpOption();
  @Mixin private final NetworkOptions network = new NetworkOptions();

  @Option(
      names = "--cors-origin",
      paramLabel = "ORIGIN",
      description =
          "Let pages of this origin, such as https://app.example.org, call the API with the token. Repeatable.")
  private List<String> corsOrigins = new ArrayList<>();

  @Override
  protected String start() throws IOException {
    InetSocketAddress address = http.parseAddress();
    CorsPolicy cors = new CorsPolicy(corsOrigins);
    Path directory = dataDirectory.getPath();
    if (network.listensOnAllInterfaces()) {
      LinuxDatagramSocket.install();
    }
    Device device = closeOnStop(network.createBuilder(directory, 0).open());
    ApiServer server =
        closeOnStop(
            new ApiServer(
                address,
                HttpThreads.createEventLoops(),
                ApiToken.loadOrCreate(directory),
                Map.of("", device),
                cors));
    server.startWarmUp();
    closeOnStop(new ApiUrlFile(directory, server.getLocalUrl()));
    return "http=%s device=%s addresses=%s"
        .formatted(server.getAddress(), device.getId(), String.join(",", device.getAddresses()));
  }
}
