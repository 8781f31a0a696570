package app.dunhollow.db.internal;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.replication.link.MultiplexedNetwork;
import app.dunhollow.db.replication.link.PeerNetwork;
import app.dunhollow.db.transport.NettyTransport;

/** The sockets of one device, and its foreground or background mode. */
final class DeviceNetwork {
  private final NettyTransport transport;
  private final MultiplexedNetwork peerNetwork;
  private boolean foreground = true;
  private int foregroundRequestCount;

  DeviceNetwork(DeviceOptions options, Identity identity, Environment environment) {
    NettyTransport.Builder builder = NettyTransport.builder(identity);
    options.relays.forEach(builder::relay);
    options.advertisedAddresses.forEach(builder::advertise);
    if (options.listenAddress != null) {
      builder.listen(options.listenAddress);
    } else if (options.lanDiscovery) {
      builder.listen(Address.parse("0.0.0.0:0"));
    }
    if (options.proxyUri != null) {
      builder.proxy(options.proxyUri);
    }
    transport = builder.open();
    peerNetwork = new MultiplexedNetwork(transport, environment);
    if (options.lanDiscovery) {
      try {
        transport.startLanDiscovery(peerNetwork::getPeerIds, peerNetwork::addDiscoveredAddress);
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }
  }

  PeerNetwork getPeerNetwork() {
    return peerNetwork;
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

  void notifyNetworkChanged() {
    transport.reportNetworkChange();
    peerNetwork.notifyNetworkChanged();
  }

  void close() {
    peerNetwork.close();
    transport.close();
  }

  private synchronized void addForegroundRequests(int count) {
    foregroundRequestCount += count;
    boolean active = foreground || foregroundRequestCount > 0;
    transport.setForeground(active);
    peerNetwork.setForeground(active);
  }
}
