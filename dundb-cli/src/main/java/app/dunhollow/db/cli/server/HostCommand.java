package app.dunhollow.db.cli.server;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.server.attachment.S3Bucket;
import app.dunhollow.db.server.command.LinuxDatagramSocket;
import app.dunhollow.db.server.command.ProxyOption;
import app.dunhollow.db.server.command.ServerCommand;
import app.dunhollow.db.server.fleet.FleetFiles;
import app.dunhollow.db.server.host.Host;
import app.dunhollow.db.server.host.HostOptions;
import app.dunhollow.db.server.host.NativeEd25519;
import app.dunhollow.db.server.metrics.MetricsServer;
import app.dunhollow.db.server.push.HttpPushReceiver;
import app.dunhollow.db.server.push.PushReceiver;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code dundb host}. */
@Command(name = "host", description = "Run a host, which stores groups and admits their joiners.")
public final class HostCommand extends ServerCommand {
  private static final int SIGNATURE_CACHE_SLOT_COUNT = 4_096;

  @Option(
      names = "--fleet",
      required = true,
      paramLabel = "FILE",
      description = "The fleet.json of `fleet init`.")
  private @Nullable Path hostListFile;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "This host's key, such as host-0.key.")
  private @Nullable Path keyFile;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Where the groups are stored.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "ADDR",
      description = "The address to bind (default: this host's address in the list).")
  private @Nullable String listenAddress;

  @Option(
      names = "--max-feature-level",
      paramLabel = "N",
      description =
          "Keep this host's groups at or below this feature level, so that the fleet can be rolled back.")
  private int maxFeatureLevel = FeatureSet.LATEST_LEVEL;

  @Option(
      names = "--push-url",
      paramLabel = "URL",
      description =
          "Post the tokens of unconnected devices here when their groups change, with DUNDB_PUSH_BEARER_TOKEN if that is set.")
  private @Nullable String pushUrl;

  @Option(
      names = "--attachment-store",
      paramLabel = "s3://BUCKET/PREFIX",
      description =
          "Store attachments once in this bucket, with the usual AWS credentials. Give all hosts the same.")
  private @Nullable String attachmentStore;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "The bucket's server, if it is not Amazon's.")
  private @Nullable String s3Endpoint;

  @Mixin private final ProxyOption proxy = new ProxyOption();

  @Mixin private final MetricsOption metricsOption = new MetricsOption();

  @Override
  protected String start() {
    Address metrics = metricsOption.parseAddress();
    if (s3Endpoint != null && attachmentStore == null) {
      throw new InvalidRequestException("--s3-endpoint needs --attachment-store");
    }
    PushReceiver pushReceiver =
        pushUrl == null
            ? null
            : new HttpPushReceiver(pushUrl, System.getenv("DUNDB_PUSH_BEARER_TOKEN"));
    HostOptions options =
        new HostOptions(
            FleetFiles.readKey(requireNonNull(keyFile)),
            FleetFiles.readHostList(requireNonNull(hostListFile)),
            requireNonNull(dataDirectory),
            listenAddress == null ? null : Address.parse(listenAddress),
            proxy.getUri(),
            FeatureSet.ALL.withMaxLevel(maxFeatureLevel));
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    NativeEd25519.installInBackground();
    LinuxDatagramSocket.install();
    S3Bucket bucket =
        attachmentStore == null ? null : closeOnStop(new S3Bucket(attachmentStore, s3Endpoint));
    Host host = closeOnStop(new Host(options, bucket));
    if (pushReceiver != null) {
      host.setPushReceiver(pushReceiver);
    }
    var unused = host.whenFailed().thenAccept(this::stopWithFailure);
    String addresses = "listen=" + host.getListenAddress().getServerUri().getAuthority();
    if (metrics == null) {
      return addresses;
    }
    PrometheusMeterRegistry registry = MetricsServer.createRegistry();
    host.bindTo(registry);
    MetricsServer server = closeOnStop(MetricsServer.start(metrics, registry, host::isReady));
    return addresses + " metrics=" + server.getAddress();
  }
}
