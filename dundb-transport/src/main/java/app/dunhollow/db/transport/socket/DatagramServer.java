package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.packet.PacketListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketOption;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bound UDP port that passes each packet on with a channel to its source. It may have a socket on
 * each of several loops, among which the kernel divides the sources.
 */
final class DatagramServer {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramServer.class);

  private final List<EventLoop> loops;
  private final List<DatagramWriter> writers;
  private final PacketListener listener;

  /** Reads the socket of each of {@code writers} on the element of {@code loops} with its index. */
  DatagramServer(List<DatagramWriter> writers, List<EventLoop> loops, PacketListener listener) {
    this.writers = writers;
    this.loops = loops;
    this.listener = listener;
    for (int index = 0; index < writers.size(); index++) {
      DatagramWriter writer = writers.get(index);
      EventLoop loop = loops.get(index);
      loop.execute(() -> startReading(writer, loop));
    }
  }

  /** Binds {@code maxCount} sockets to {@code address}, or one if they cannot share a port. */
  static List<DatagramWriter> bindSockets(InetSocketAddress address, int maxCount)
      throws IOException {
    List<DatagramWriter> writers = new ArrayList<>();
    List<DatagramChannel> sockets = new ArrayList<>();
    try {
      boolean shared;
      do {
        DatagramChannel socket = DatagramChannel.open();
        sockets.add(socket);
        shared = maxCount > 1 && trySharePort(socket);
        DatagramReader.configureSocket(socket);
        writers.add(new DatagramWriter(socket.bind(address)));
      } while (shared && sockets.size() < maxCount);
      return writers;
    } catch (IOException e) {
      sockets.forEach(TcpConnection::closeSocket);
      throw e;
    }
  }

  /** Each loop sends on its own socket, because the JDK allows one sender at a time. */
  void sendPackets(InetSocketAddress target, @Nullable InetAddress source, List<byte[]> packets) {
    EventLoop loop = EventLoop.findCurrent();
    int index = loop == null ? Thread.currentThread().hashCode() : loop.getIndex();
    try {
      writers.get(Math.floorMod(index, writers.size())).sendPackets(target, source, packets);
    } catch (IOException e) {
      LOG.debug("Discarded datagrams: address={}", target, e);
    }
  }

  /** Must not be called on an event loop. */
  void close() {
    writers.forEach(DatagramWriter::close);
    for (int index = 0; index < writers.size(); index++) {
      DatagramChannel socket = writers.get(index).getSocket();
      loops.get(index).executeAndWait(() -> TcpConnection.closeSocket(socket));
    }
  }

  /** The constant for this option needs Android 13. */
  @SuppressWarnings("unchecked") // SO_REUSEPORT is a boolean option.
  private static boolean trySharePort(DatagramChannel socket) throws IOException {
    for (SocketOption<?> option : socket.supportedOptions()) {
      if (option.name().equals("SO_REUSEPORT")) {
        socket.setOption((SocketOption<Boolean>) option, true);
        return true;
      }
    }
    return false;
  }

  private void startReading(DatagramWriter writer, EventLoop loop) {
    try {
      loop.registerSocket(writer.getSocket(), SelectionKey.OP_READ, new Reader(writer));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Reader extends DatagramReader {
    Reader(DatagramWriter writer) {
      super(writer.getSocket(), writer.getNativeSocket());
    }

    @Override
    List<Datagram> receiveNatively(NativeDatagramSocket socket) throws IOException {
      if (!(listener instanceof DatagramFilter filter)) {
        return socket.receiveDatagrams();
      }
      return socket.receiveDatagrams(
          (source, destination, firstByte, byteCount) ->
              filter.selectBuffer(
                  new AcceptedDatagramChannel(DatagramServer.this, source, destination),
                  firstByte,
                  byteCount));
    }

    @Override
    void handleDatagram(Datagram datagram) {
      listener.onPacket(
          new AcceptedDatagramChannel(
              DatagramServer.this, datagram.source(), datagram.destination()),
          datagram.packet());
    }

    @Override
    void handleFailure(IOException failure) {
      LOG.debug("Cannot read a datagram", failure);
    }
  }
}
