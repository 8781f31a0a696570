package app.dunhollow.db.rig.network.packet;

import java.util.HashMap;
import java.util.Map;

/** Shows all devices of the shared site to other machines under one address, with mapped ports. */
final class SiteNat {
  static final int ADDRESS = PacketRouter.NETWORK_ADDRESS + 0xfffe;

  private static final int FIRST_PORT = 1_024;
  private static final int PORT_COUNT = 65_536 - FIRST_PORT;

  private record Socket(int address, int port) {}

  private final Map<Socket, Integer> publicPorts = new HashMap<>();
  private final Map<Integer, Socket> sockets = new HashMap<>();
  private int mappingCount;

  /** When no port is free, the oldest mapping is replaced. */
  void translateSource(IpPacket packet, int sourceAddress) {
    if (packet.hasPorts()) {
      Socket socket = new Socket(sourceAddress, packet.getSourcePort());
      Integer port = publicPorts.get(socket);
      if (port == null) {
        port = FIRST_PORT + mappingCount++ % PORT_COUNT;
        publicPorts.remove(sockets.put(port, socket));
        publicPorts.put(socket, port);
      }
      packet.setSource(ADDRESS);
      packet.setSourcePort(port);
    }
  }

  void restoreDestination(IpPacket packet) {
    Socket socket =
        packet.getDestination() == ADDRESS && packet.hasPorts()
            ? sockets.get(packet.getDestinationPort())
            : null;
    if (socket != null) {
      packet.setDestination(socket.address());
      packet.setDestinationPort(socket.port());
    }
  }
}
