package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.PacketChannel;
import java.net.InetSocketAddress;
import java.util.List;

/** One remote address of a listening UDP socket. */
record AcceptedDatagramChannel(DatagramServer server, InetSocketAddress address)
    implements PacketChannel {
  @Override
  public void sendPacket(byte[] packet) {
    server.sendPackets(address, List.of(packet));
  }

  @Override
  public void sendPackets(List<byte[]> packets) {
    server.sendPackets(address, packets);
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
    return "datagrams from " + address;
  }
}
