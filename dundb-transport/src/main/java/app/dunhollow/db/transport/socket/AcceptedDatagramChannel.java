package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One remote address of a listening UDP socket.
 *
 * @param localAddress the address that the peer has dialed. Its socket, and any NAT or load
 *     balancer, discards an answer from another one.
 */
record AcceptedDatagramChannel(
    DatagramServer server, InetSocketAddress address, @Nullable InetAddress localAddress)
    implements PacketChannel {
  @Override
  public void sendPacket(byte[] packet) {
    server.sendPackets(address, localAddress, List.of(packet));
  }

  @Override
  public void sendPackets(List<byte[]> packets) {
    server.sendPackets(address, localAddress, packets);
  }

  @Override
  public boolean isReliable() {
    return false;
  }

  @Override
  public Object getRemoteHost() {
    return address.getAddress();
  }

  @Override
  public long getQueueMicros() {
    return DatagramReader.getQueueMicros();
  }

  @Override
  public String getName() {
    return "datagrams from " + address + (localAddress == null ? "" : " to " + localAddress);
  }
}
