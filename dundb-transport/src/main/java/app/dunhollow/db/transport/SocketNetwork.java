package app.dunhollow.db.transport;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.LocalPort;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.relay.RelayDialer;
import app.dunhollow.db.transport.relay.RelayRegistrations;
import app.dunhollow.db.transport.relay.RelaySelection;
import app.dunhollow.db.transport.socket.BufferBudget;
import app.dunhollow.db.transport.socket.DescriptorBudget;
import app.dunhollow.db.transport.socket.LocalPorts;
import app.dunhollow.db.transport.socket.SocketDialer;
import app.dunhollow.db.transport.socket.SocketServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One machine's sockets and relay registrations, as the packet network below its sessions. */
final class SocketNetwork implements PacketNetwork, PacketListener {
  /** Not every platform reports a network change, so the interfaces are read again after this. */
  private static final long ADDRESS_CACHE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final BufferBudget sendBudget = BufferBudget.forSendBuffers();
  private final SocketDialer dialer;
  private final RelayRegistrations registrations;
  private final @Nullable SocketServer server;
  private final @Nullable LocalPorts localPorts;
  private final List<Address> advertisedAddresses;
  private final List<Address> relays;
  private volatile List<Address> localAddresses;
  private volatile long addressesReadNanos;
  private volatile @Nullable PacketListener listener;

  SocketNetwork(SocketTransport.Builder options, TransportThreads threads, DialPolicy policy) {
    advertisedAddresses = List.copyOf(options.advertisedAddresses);
    relays = RelaySelection.selectRelays(options.relays, options.identity.getId());
    dialer =
        new SocketDialer(
            threads.getEventLoops(),
            threads.getResolver(),
            sendBudget,
            options.proxy,
            options.sslContext);
    registrations = new RelayRegistrations(options.identity, dialer, policy, this);
    server =
        options.listenAddress == null
            ? null
            : new SocketServer(
                options.listenAddress,
                threads.getEventLoops(),
                new SocketServer.Options(
                    options.maxIncomingCount == null
                        ? DescriptorBudget.forThisProcess().getConnectionCount()
                        : options.maxIncomingCount,
                    sendBudget,
                    options.forHost),
                this);

    localPorts =
        options.localSharing && options.proxy == null
            ? new LocalPorts(threads.getEventLoops(), this)
            : null;
    localAddresses = listLocalAddresses();
  }

  /** The first call also starts to register at the configured relays. */
  @Override
  public synchronized void acceptPackets(PacketListener newListener) {
    boolean first = listener == null;
    listener = newListener;
    if (first) {
      relays.forEach(this::registerAtRelay);
    }
  }

  @Override
  public ChannelDialer getDialer(MachineId peer) {
    return new RelayDialer(dialer, peer);
  }

  @Override
  public List<Address> getLocalAddresses() {
    if (System.nanoTime() - addressesReadNanos > ADDRESS_CACHE_NANOS) {
      localAddresses = listLocalAddresses();
    }
    return localAddresses;
  }

  @Override
  public RelayDirectory getRelayDirectory() {
    return registrations;
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return registrations.addRequest(relay.toRelayed());
  }

  /** A configured listen address is the only one that this machine binds. */
  @Override
  public @Nullable LocalPort openLocalPort() {
    if (localPorts == null) {
      return null;
    }
    return server == null
        ? localPorts.openPort()
        : new LocalPort(server.listReachableAddresses(), () -> {});
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    PacketListener target = listener;
    if (target != null) {
      target.onPacket(channel, packet);
    } else if (Requests.isRequest(packet)) {
      Requests.refuseRequest(channel, packet, "The machine does not accept sessions yet");
    }
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    PacketListener target = listener;
    if (target != null) {
      target.onClose(channel, reason);
    }
  }

  @Nullable SocketServer getServer() {
    return server;
  }

  long countUnsentBytes() {
    return sendBudget.getTotalBytes();
  }

  void notifyModeChanged() {
    registrations.notifyModeChanged();
  }

  void notifyNetworkChanged() {
    localAddresses = listLocalAddresses();
    registrations.notifyNetworkChanged();
  }

  void close() {
    registrations.close();
    if (localPorts != null) {
      localPorts.close();
    }
    if (server != null) {
      server.close();
    }
  }

  private List<Address> listLocalAddresses() {
    addressesReadNanos = System.nanoTime();
    List<Address> addresses = new ArrayList<>(advertisedAddresses);
    if (addresses.isEmpty() && server != null) {
      addresses.addAll(server.listReachableAddresses());
    }
    addresses.addAll(relays);
    return List.copyOf(addresses);
  }
}
