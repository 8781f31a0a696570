package app.dunhollow.db.server.host;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.HostList;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link Host}.
 *
 * @param listenAddress overrides the host's first address in {@code hostList}
 * @param proxyUri the SOCKS5 proxy for connections to other hosts
 */
public record HostOptions(
    Identity key,
    HostList hostList,
    Path dataDirectory,
    @Nullable Address listenAddress,
    @Nullable String proxyUri,
    FeatureSet features) {
  /** Configures a host that announces all features. */
  public HostOptions(
      Identity key,
      HostList hostList,
      Path dataDirectory,
      @Nullable Address listenAddress,
      @Nullable String proxyUri) {
    this(key, hostList, dataDirectory, listenAddress, proxyUri, FeatureSet.ALL);
  }

  /** Omits {@code proxyUri}, which may hold a password. */
  @Override
  public String toString() {
    return "HostOptions[" + key + ", " + hostList + ", dataDirectory=" + dataDirectory + "]";
  }
}
