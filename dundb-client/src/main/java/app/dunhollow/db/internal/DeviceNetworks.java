package app.dunhollow.db.internal;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.internal.files.KeyGenerations;
import app.dunhollow.db.replication.DeviceKey;
import app.dunhollow.db.replication.Machine;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One {@link DeviceNetwork} for each key that a device uses, and their foreground or background
 * mode. Only a restored device has several. One of them listens at the configured port, and the
 * others at a free one.
 */
final class DeviceNetworks {
  /** Opens the sockets of one key. */
  interface NetworkFactory {
    DeviceNetwork openNetwork(Identity identity, @Nullable Address listenAddress);
  }

  private final DeviceOptions options;
  private final NetworkFactory factory;
  private final List<Key> keys = new ArrayList<>();

  /** The live value of {@link Machine#keys}: empty while there is only one. */
  private final List<DeviceKey> machineKeys = new CopyOnWriteArrayList<>();

  private final Key listeningKey;
  private final Map<Key, DeviceNetwork> networks = new LinkedHashMap<>();
  private PeerNetwork.@Nullable StreamAcceptor acceptor;
  private boolean foreground = true;
  private int foregroundRequestCount;

  DeviceNetworks(DeviceOptions options, KeyGenerations generations, NetworkFactory factory) {
    this.options = options;
    this.factory = factory;
    generations.listKeys().forEach(identity -> keys.add(new Key(identity)));
    listeningKey = keys.get(generations.getListeningIndex());
  }

  /** Opens the configured port, and returns the machine under its first key. */
  Machine createMachine(Environment environment) {
    openNetwork(listeningKey);
    Machine machine =
        new Machine(keys.get(0).identity, environment, keys.get(0).getNetwork())
            .withFeatures(options.features);
    machineKeys.addAll(keys.size() == 1 ? List.of() : keys);
    return machine.withKeys(machineKeys);
  }

  /** A group starts to use {@code identity} when its replica loads again. */
  synchronized void addKey(Identity identity) {
    keys.add(new Key(identity));
    machineKeys.addAll(keys.subList(machineKeys.size(), keys.size()));
  }

  List<Address> getAddresses() {
    return listeningKey.getNetwork().getLocalAddresses();
  }

  synchronized void acceptStreams(PeerNetwork.StreamAcceptor newAcceptor) {
    acceptor = newAcceptor;
    networks.values().forEach(network -> network.getPeerNetwork().acceptStreams(newAcceptor));
  }

  synchronized void setForeground(boolean foreground) {
    this.foreground = foreground;
    addForegroundRequests(0);
  }

  /** Behaves as in the foreground until the result is cancelled, which must happen only once. */
  Cancellable requestForeground() {
    addForegroundRequests(1);
    return () -> addForegroundRequests(-1);
  }

  synchronized void notifyNetworkChanged() {
    networks.values().forEach(DeviceNetwork::notifyNetworkChanged);
  }

  synchronized void reset() {
    networks.values().forEach(DeviceNetwork::reset);
  }

  synchronized void close() {
    networks.values().forEach(DeviceNetwork::close);
  }

  private synchronized void addForegroundRequests(int count) {
    foregroundRequestCount += count;
    networks.values().forEach(network -> network.setForeground(isActive()));
  }

  private boolean isActive() {
    return foreground || foregroundRequestCount > 0;
  }

  private synchronized DeviceNetwork openNetwork(Key key) {
    DeviceNetwork network = networks.get(key);
    if (network == null) {
      Address address = options.listenAddress;
      network =
          factory.openNetwork(
              key.identity,
              address == null || key == listeningKey ? address : withFreePort(address));
      networks.put(key, network);
      if (!isActive()) {
        network.setForeground(false);
      }
      if (acceptor != null) {
        network.getPeerNetwork().acceptStreams(acceptor);
      }
    }
    return network;
  }

  private static Address withFreePort(Address address) {
    URI uri = address.getServerUri();
    return new Address(uri.getScheme() + "://" + uri.getHost() + ":0");
  }

  private final class Key implements DeviceKey {
    private final Identity identity;

    Key(Identity identity) {
      this.identity = identity;
    }

    @Override
    public Identity getIdentity() {
      return identity;
    }

    @Override
    public PeerNetwork getNetwork() {
      return openNetwork(this).getPeerNetwork();
    }

    @Override
    public List<Address> getConfiguredAddresses() {
      return getAddresses();
    }

    @Override
    public boolean isReachable() {
      return this == listeningKey
          || options.listenAddress == null
          || options.listenAddress.getServerUri().getPort() == 0
          || !options.relays.isEmpty();
    }
  }
}
