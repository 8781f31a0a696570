package app.dunhollow.db;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.internal.Arguments;
import app.dunhollow.db.internal.DefaultDevice;
import app.dunhollow.db.internal.DeviceOptions;
import app.dunhollow.db.internal.startup.Preloader;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.fleet.FleetCredential;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * Configures and opens a {@link Device}. A device that only joins groups needs no option, because
 * an invitation carries the addresses. An address is {@code host:port} or a URI.
 */
public final class DeviceBuilder {
  private final DeviceOptions options;

  DeviceBuilder(Path dataDirectory) {
    options = new DeviceOptions(dataDirectory);
  }

  /**
   * Adds a relay through which other members can reach this device. Of more than two, it uses two
   * that its key selects.
   */
  public DeviceBuilder relay(String address) {
    options.relays.add(Arguments.parseAddress(address));
    return this;
  }

  /** Accepts direct connections at {@code address}. Port 0 selects a free port. */
  public DeviceBuilder listen(String address) {
    options.listenAddress = Arguments.parseAddress(address);
    return this;
  }

  /** Publishes {@code address} instead of the listen address, as behind a reverse proxy. */
  public DeviceBuilder advertise(String address) {
    options.advertisedAddresses.add(Arguments.parseAddress(address));
    return this;
  }

  /**
   * Sends every outgoing connection through the proxy at {@code uri}, which is {@code
   * socks5://[USER:PASSWORD@]host:port}, or the same with {@code http} for HTTP CONNECT.
   */
  public DeviceBuilder proxy(String uri) {
    options.proxyUri = uri;
    return this;
  }

  /**
   * Finds members on the local network by mDNS. Listens on a free port unless {@link #listen} is
   * set.
   */
  public DeviceBuilder lanDiscovery(boolean enabled) {
    options.lanDiscovery = enabled;
    return this;
  }

  /**
   * Whether devices that join behind one IP address pass the encrypted snapshot to each other, for
   * which each opens a local port for a minute. The default is true.
   */
  public DeviceBuilder localSharing(boolean enabled) {
    options.localSharing = enabled;
    return this;
  }

  /**
   * Hosts the groups founded here on a fleet. For the operator's own machines; an app that others
   * install uses {@link #fleetAuthorizer}.
   *
   * @param credential the {@code credential} field of the fleet's {@code client.json}, a secret
   *     that authorizes any number of groups
   */
  public DeviceBuilder fleetCredential(String credential) {
    options.fleet = Arguments.parseFleetCredential(credential);
    return this;
  }

  /**
   * Hosts the groups founded here on a fleet, and asks {@code authorizer} for each of them.
   *
   * @param hostList the {@code host_list} field of {@code fleet.json}, which is not secret; see
   *     also {@link FleetIssuer#getHostList}
   */
  public DeviceBuilder fleetAuthorizer(String hostList, FleetAuthorizer authorizer) {
    options.fleet =
        FleetCredential.forBackend(
            Arguments.parseHostList(hostList),
            groupId -> authorizer.authorizeGroup(groupId.toString()));
    return this;
  }

  /**
   * Keeps this device's groups at or below feature level {@code level}, so that devices of the
   * previous release can still join them during a rollout. By default, a group rises once all of
   * its machines support the next level. The device still reads a group that has already risen.
   */
  public DeviceBuilder maxFeatureLevel(int level) {
    options.features = FeatureSet.ALL.withMaxLevel(level);
    return this;
  }

  /**
   * Limits the attachments that this device keeps although hosts have them, over all groups. The
   * default is 1 GiB. Open attachments, and those whose last copy it may hold, do not count.
   */
  public DeviceBuilder attachmentCacheBytes(long limitBytes) {
    if (limitBytes < 0) {
      throw new InvalidRequestException("limitBytes is " + limitBytes + ", expected at least 0");
    }
    options.attachmentCacheBytes = limitBytes;
    return this;
  }

  /** Keeps the device's secret key in {@code keyStore} instead of an owner-only file. */
  public DeviceBuilder keyStore(DeviceKeyStore keyStore) {
    options.keyStore = keyStore;
    return this;
  }

  /** Runs listeners on {@code executor}, such as a UI thread, instead of the library's threads. */
  public DeviceBuilder listenerExecutor(Executor executor) {
    options.listenerExecutor = executor;
    return this;
  }

  /** Uses the threads of {@code runtime}, which the caller closes after its devices. */
  public DeviceBuilder runtime(DeviceRuntime runtime) {
    options.threadPools = runtime.getThreadPools();
    return this;
  }

  /**
   * Locks the data directory, creating it if needed, and resumes its groups in the background. Does
   * not wait for them or for the network.
   *
   * @throws app.dunhollow.db.error.InvalidRequestException if an option is invalid, the port or the
   *     directory is in use, or the directory has an unknown format version
   */
  public Device open() {
    Preloader.startOnce();
    return new DefaultDevice(options);
  }
}
