package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.packet.PacketListener;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectableChannel;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bound UDP socket that passes each packet on with a channel to its source. */
final class DatagramServer {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramServer.class);

  private final EventLoop loop;
  private final DatagramReader reader;
  private final DatagramWriter writer;

  DatagramServer(
      DatagramChannel socket, EventLoop loop, List<EventLoop> otherLoops, PacketListener listener) {
    this.loop = loop;
    DatagramWriter sharedWriter = new DatagramWriter(socket);
    writer = sharedWriter;
    reader =
        new DatagramReader(
            socket,
            loop,
            otherLoops,
            (source, packet) ->
                listener.onPacket(new AcceptedDatagramChannel(sharedWriter, source), packet),
            failure -> LOG.debug("Cannot read a datagram", failure));
    EventLoops.submitTask(loop, reader::startReading);
  }

  static DatagramChannel bindSocket(InetSocketAddress address) throws IOException {
    DatagramChannel socket = DatagramChannel.open();
    try {
      DatagramReader.configureSocket(socket);
      return socket.bind(address);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  SelectableChannel getSocket() {
    return reader.selectableChannel();
  }

  /** Must not be called on an event loop. */
  void close() {
    writer.close();
    loop.submit(reader::close).awaitUninterruptibly();
  }
}
