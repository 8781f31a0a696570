package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Lets a test see, drop, alter and inject the packets that one machine receives. */
final class InterceptedNetwork implements PacketNetwork {
  /** Gets each packet, and a function that delivers any packet on the same channel. */
  BiConsumer<byte[], Consumer<byte[]>> interceptor = (packet, delivery) -> delivery.accept(packet);

  /** Decides for each packet, by its channel, whether it arrives. */
  Predicate<PacketChannel> firewall = channel -> true;

  /** Runs the events that report a dialed channel as open. */
  Executor openingExecutor = Runnable::run;

  /** Maps a dialed peer to the machine that a new channel reaches, as a name lookup does. */
  UnaryOperator<MachineId> resolver = UnaryOperator.identity();

  boolean usesProxy;

  /** Keeps each dialed connection from opening. */
  boolean blocksConnections;

  PacketListener acceptor;
  private final PacketNetwork network;

  InterceptedNetwork(PacketNetwork network) {
    this.network = network;
  }

  @Override
  public void acceptPackets(PacketListener listener) {
    acceptor = listener;
    network.acceptPackets(wrapListener(listener));
  }

  @Override
  public ChannelDialer getDialer(MachineId peer) {
    ChannelDialer dialer = network.getDialer(peer);
    return new ChannelDialer() {
      @Override
      public boolean supportsDatagrams(Address address) {
        return dialer.supportsDatagrams(address);
      }

      @Override
      public PacketChannel openChannel(
          Address address, Protocol protocol, PacketListener listener) {
        return network
            .getDialer(resolver.apply(peer))
            .openChannel(address, protocol, wrapListener(listener));
      }
    };
  }

  @Override
  public List<Address> getLocalAddresses() {
    return network.getLocalAddresses();
  }

  @Override
  public RelayDirectory getRelayDirectory() {
    return network.getRelayDirectory();
  }

  @Override
  public Cancellable registerAtRelay(Address relay) {
    return network.registerAtRelay(relay);
  }

  private PacketListener wrapListener(PacketListener listener) {
    return new PacketListener() {
      @Override
      public void onConnect(PacketChannel channel) {
        if (!usesProxy && !blocksConnections) {
          openingExecutor.execute(() -> listener.onConnect(channel));
        }
      }

      @Override
      public void onOpen(PacketChannel channel) {
        if (!blocksConnections || !channel.isReliable()) {
          openingExecutor.execute(() -> listener.onOpen(channel));
        }
      }

      @Override
      public void onPacket(PacketChannel channel, byte[] packet) {
        if (firewall.test(channel)) {
          interceptor.accept(packet, delivered -> listener.onPacket(channel, delivered));
        }
      }

      @Override
      public void onClose(PacketChannel channel, String reason) {
        listener.onClose(channel, reason);
      }
    };
  }
}
