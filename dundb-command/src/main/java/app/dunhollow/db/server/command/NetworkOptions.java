package app.dunhollow.db.server.command;

import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.fleet.FleetFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which a command connects its devices to other machines. */
public final class NetworkOptions {
  @Option(
      names = "--fleet",
      paramLabel = "FILE",
      description =
          "Groups founded here are hosted on this fleet: its secret client.json, or with --fleet-authorizer its fleet.json.")
  private @Nullable Path fleetFile;

  @Option(
      names = "--fleet-authorizer",
      paramLabel = "URL",
      description =
          "The backend that authorizes each new group. DUNDB_AUTHORIZER_TOKEN is its bearer token.")
  private @Nullable URI authorizerUrl;

  @Option(
      names = "--relay",
      paramLabel = "ADDR",
      description = "A relay through which members reach this device. Repeatable.")
  private List<String> relays = new ArrayList<>();

  @Option(
      names = "--listen",
      paramLabel = "ADDR",
      description = "Accept direct connections here. Port 0 selects a free port.")
  private @Nullable String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "ADDR",
      description = "Where members reach --listen, such as a reverse proxy's URI. Repeatable.")
  private List<String> advertisedAddresses = new ArrayList<>();

  @Mixin private final ProxyOption proxy = new ProxyOption();

  @Option(names = "--lan-discovery", description = "Find members on the local network by mDNS.")
  private boolean lanDiscovery;

  @Option(
      names = "--no-local-sharing",
      description = "Exchange no snapshots with other joiners on the local network.")
  private boolean noLocalSharing;

  @Option(
      names = "--max-feature-level",
      paramLabel = "N",
      description = "Keep groups at or below this feature level, so that older devices can join.")
  private @Nullable Integer maxFeatureLevel;

  @Option(
      names = "--attachment-cache-bytes",
      paramLabel = "N",
      description = "Limit the cache of attachments that hosts store. Default: 1 GiB.")
  private @Nullable Long attachmentCacheBytes;

  /** Returns whether the user gave none of these options. */
  public boolean isEmpty() {
    return fleetFile == null
        && authorizerUrl == null
        && relays.isEmpty()
        && advertisedAddresses.isEmpty()
        && listenAddress == null
        && proxy.getUri() == null
        && maxFeatureLevel == null
        && attachmentCacheBytes == null
        && !lanDiscovery
        && !noLocalSharing;
  }

  public boolean listensOnAllInterfaces() {
    return listenAddress != null
        && List.of("0.0.0.0", "[::]")
            .contains(Address.parse(listenAddress).getServerUri().getHost());
  }

  /** Configures a device; {@code deviceIndex} replaces <code>{index}</code> in the proxy's URI. */
  public DeviceBuilder createBuilder(Path dataDirectory, int deviceIndex) throws IOException {
    DeviceBuilder builder =
        Device.builder(dataDirectory).lanDiscovery(lanDiscovery).localSharing(!noLocalSharing);
    relays.forEach(builder::relay);
    advertisedAddresses.forEach(builder::advertise);
    if (authorizerUrl != null) {
      if (fleetFile == null) {
        throw new InvalidRequestException("--fleet-authorizer requires --fleet with fleet.json");
      }
      builder.fleetAuthorizer(
          Bytes.encodeText(FleetFiles.readHostList(fleetFile).toByteString()),
          new HttpFleetAuthorizer(authorizerUrl, System.getenv("DUNDB_AUTHORIZER_TOKEN")));
    } else if (fleetFile != null) {
      builder.fleetCredential(FleetFiles.readCredential(fleetFile).encode());
    }
    if (maxFeatureLevel != null) {
      builder.maxFeatureLevel(maxFeatureLevel);
    }
    if (attachmentCacheBytes != null) {
      builder.attachmentCacheBytes(attachmentCacheBytes);
    }
    if (listenAddress != null) {
      builder.listen(listenAddress);
    }
    if (proxy.getUri() != null) {
      builder.proxy(proxy.getUri().replace("{index}", Integer.toString(deviceIndex)));
    }
    return builder;
  }
}
