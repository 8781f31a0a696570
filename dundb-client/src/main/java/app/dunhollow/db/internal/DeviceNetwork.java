package app.dunhollow.db.internal;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.transport.SocketTransport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sockets of one key of a device. */
final class DeviceNetwork {
  private final SocketTransport transport;

  DeviceNetwork(
      DeviceOptions options,
      @Nullable Address listenAddress,
      Identity identity,
      List<Identity> aliases) {
    SocketTransport.Builder builder =
        SocketTransport.builder(identity).aliases(aliases).localSharing(options.localSharing);
    String keyName = Bytes.encodeText(identity.getId().bytes().substring(0, 6));
    builder.ticketFile(options.dataDirectory.resolve("tickets-".concat(keyName)));
    options.relays.forEach(builder::relay);
    options.advertisedAddresses.forEach(builder::advertise);
    if (listenAddress != null) {
      builder.listen(listenAddress);
    } else if (options.lanDiscovery) {
      builder.listen(Address.parse("0.0.0.0:0"));
    }
    if (options.proxyUri != null) {
      builder.proxy(options.proxyUri);
    }
    transport = builder.open();

    if (options.lanDiscovery) {
      try {
        transport.startLanDiscovery();
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }
  }

  PeerNetwork getPeerNetwork() {
    return transport.getNetwork();
  }

  void notifyNetworkChanged() {
    transport.notifyNetworkChanged();
  }

  void reset() {
    transport.reset();
  }

  void close() {

    transport.close();
  }

  void setForeground(boolean active) {
    transport.setForeground(active);
  }
}
