package app.dunhollow.db.transport.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.packet.Requests;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Dials one peer: a direct address as it is, and a relayed one through a socket to its relay. */
public record RelayDialer(ChannelDialer sockets, MachineId peer) implements ChannelDialer {
  @Override
  public boolean supportsDatagrams(Address address) {
    return sockets.supportsDatagrams(address);
  }

  @Override
  public PacketChannel openChannel(Address address, Protocol protocol, PacketListener listener) {
    if (!address.isRelayed()) {
      return sockets.openChannel(address, protocol, listener);
    }
    DialedChannel channel =
        new DialedChannel(
            RelayPackets.createRoute(peer, address.uri(), RelayPackets.ANY_INSTANCE), listener);
    channel.localLeg = sockets.openChannel(address, protocol, channel);
    return channel;
  }

  /** Addresses every process with the peer's key until one answers, and from then on that one. */
  private static final class DialedChannel implements RelayedChannel, PacketListener {
    private final PacketListener listener;
    private final ByteString initialRoute;
    private volatile @Nullable PacketChannel localLeg;
    private volatile ByteString route;
    private volatile boolean remoteLegReliable;
    private boolean answered;

    DialedChannel(ByteString route, PacketListener listener) {
      this.route = route;
      initialRoute = route;
      this.listener = listener;
    }

    @Override
    public PacketChannel getLocalLeg() {
      return requireNonNull(localLeg);
    }

    @Override
    public ByteString getRemoteRoute() {
      return route;
    }

    @Override
    public boolean isRemoteLegReliable() {
      return remoteLegReliable;
    }

    @Override
    public boolean isSourceValidated() {
      return getLocalLeg().isReliable();
    }

    @Override
    public void close() {
      getLocalLeg().close();
    }

    @Override
    public void onConnect(PacketChannel leg) {
      listener.onConnect(this);
    }

    @Override
    public void onOpen(PacketChannel leg) {
      if (leg.isReliable()) {
        // A relay of another version would refuse a forwarded packet as malformed.
        leg.sendPacket(Requests.createRequest().build().toByteArray());
      }
      listener.onOpen(this);
    }

    @Override
    public void onPacket(PacketChannel leg, byte[] packet) {
      if (!RelayPackets.isForwarded(packet)) {
        // After the relay's refusal, the peer may return as another process.
        answered = false;
        route = initialRoute;
        listener.onPacket(this, packet);
      } else if (!answered || route.equals(RelayPackets.readRoute(packet))) {
        answered = true;
        route = RelayPackets.readRoute(packet);
        remoteLegReliable = RelayPackets.isFromStream(packet);
        listener.onPacket(this, RelayPackets.unwrapPacket(packet));
      }
    }

    @Override
    public void onClose(PacketChannel leg, String reason) {
      listener.onClose(this, reason);
    }
  }
}
