package app.dunhollow.db.rig.fleetbench.socket;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.PacketNetwork;
import app.dunhollow.db.transport.packet.Protocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sockets that the load devices of one {@link ShardLoop} share. Confined to that loop. */
public final class ShardSockets {
  final ShardLoop loop;
  final LinkConditions conditions;
  final SharedDatagramSockets datagrams;
  final TcpFlow.Buffers tcpBuffers = new TcpFlow.Buffers();
  final TrafficCounts counts = new TrafficCounts();

  private final Map<Address, Server> servers = new HashMap<>();

  public ShardSockets(ShardLoop loop, LinkConditions conditions) {
    this.loop = loop;
    this.conditions = conditions;
    datagrams = new SharedDatagramSockets(loop);
  }

  public TrafficCounts getCounts() {
    return counts;
  }

  /**
   * Returns the network of a device that dials hosts directly, and accepts nothing.
   *
   * @param deviceNumber selects the device's address on the loopback interface
   */
  public PacketNetwork createNetwork(int deviceNumber, boolean supportsDatagrams) {
    return new DeviceNetwork(deviceNumber, supportsDatagrams);
  }

  private final class DeviceNetwork implements PacketNetwork, ChannelDialer {
    private final int deviceNumber;
    private final boolean supportsDatagrams;
    private final LinkQueue uplink = conditions.createUplink();
    private final LinkQueue downlink = conditions.createDownlink();

    DeviceNetwork(int deviceNumber, boolean supportsDatagrams) {
      this.deviceNumber = deviceNumber;
      this.supportsDatagrams = supportsDatagrams;
    }

    @Override
    public boolean supportsDatagrams(Address address) {
      return supportsDatagrams;
    }

    @Override
    public PacketChannel openChannel(Address address, Protocol protocol, PacketListener listener) {
      Server server = servers.computeIfAbsent(address, Server::resolve);
      return new LoadChannel(
          ShardSockets.this,
          server.selectSourceAddress(deviceNumber),
          server,
          protocol == Protocol.STREAM,
          uplink,
          downlink,
          listener);
    }

    @Override
    public ChannelDialer getDialer(MachineId peer) {
      return this;
    }

    @Override
    public List<Address> getLocalAddresses() {
      return List.of();
    }

    @Override
    public void acceptPackets(PacketListener listener) {
      throw new UnsupportedOperationException("A load device accepts no session");
    }

    @Override
    public Cancellable registerAtRelay(Address relay) {
      throw new UnsupportedOperationException("A load device uses no relay");
    }

    @Override
    public RelayDirectory getRelayDirectory() {
      throw new UnsupportedOperationException("A load device uses no relay");
    }
  }
}
