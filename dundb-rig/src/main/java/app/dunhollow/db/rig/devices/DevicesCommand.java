package app.dunhollow.db.rig.devices;

import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.DeviceRuntime;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.rig.network.packet.NetworkNamespace;
import app.dunhollow.db.server.command.HttpOption;
import app.dunhollow.db.server.command.NetworkOptions;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.node.ApiServer;
import app.dunhollow.db.server.node.ApiToken;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb rig devices}: many devices that share threads and one HTTP server, but no data. */
@Command(
    name = "devices",
    description =
        "Run many devices in one process, with the HTTP API under /devices/INDEX. Each device's index replaces {index} in --proxy.")
public final class DevicesCommand extends ServerCommand {
  private static final int MAX_DEVICE_COUNT = 10_000;

  @Option(
      names = "--count",
      required = true,
      paramLabel = "N",
      description = "The number of devices.")
  private int deviceCount;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Each device keeps its data in DIR/INDEX.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--namespace",
      paramLabel = "FILE",
      description =
          "The network namespace of the next device's sockets; give none, or one per device.")
  private List<String> namespacePaths = new ArrayList<>();

  @Mixin private final HttpOption http = new HttpOption();
  @Mixin private final NetworkOptions network = new NetworkOptions();

  @Override
  protected String start() throws IOException {
    if (deviceCount < 1 || deviceCount > MAX_DEVICE_COUNT) {
      throw new InvalidRequestException(
          "Option --count is " + deviceCount + ", expected 1 to " + MAX_DEVICE_COUNT);
    }
    if (!namespacePaths.isEmpty() && namespacePaths.size() != deviceCount) {
      throw new InvalidRequestException(
          "Option --namespace occurs " + namespacePaths.size() + " times, expected " + deviceCount);
    }
    InetSocketAddress address = http.parseAddress();
    DeviceRuntime runtime = closeOnStop(new DeviceRuntime());
    Map<String, Device> devicesByPrefix = new HashMap<>();
    closeOnStop(() -> devicesByPrefix.values().parallelStream().forEach(Device::close));
    for (int index = 0; index < deviceCount; index++) {
      DeviceBuilder builder =
          network
              .createBuilder(dataDirectory.resolve(Integer.toString(index)), index)
              .runtime(runtime);
      devicesByPrefix.put(
          "/devices/" + index,
          namespacePaths.isEmpty()
              ? builder.open()
              : new NetworkNamespace(namespacePaths.get(index))
                  .callInside(() -> PrivateEventLoops.openResource(builder::open)));
    }
    ApiServer server =
        closeOnStop(new ApiServer(address, ApiToken.loadOrCreate(dataDirectory), devicesByPrefix));
    return "http=" + server.getAddress() + " devices=" + deviceCount;
  }
}
