package app.dunhollow.db.transport.socket;

import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.packet.PacketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads one UDP socket on an event loop. Senders write to the socket from their own threads. */
abstract class DatagramReader implements EventLoop.ReadinessHandler {
  /** Bridges a pause of the process. The kernel lowers it to its own limit. */
  private static final int BUFFER_BYTES = 4 << 20;

  private final DatagramChannel socket;
  private final @Nullable NativeDatagramSocket nativeSocket;

  DatagramReader(DatagramChannel socket, @Nullable NativeDatagramSocket nativeSocket) {
    this.socket = socket;
    this.nativeSocket = nativeSocket;
  }

  abstract void handleDatagram(Datagram datagram);

  abstract void handleFailure(IOException failure);

  List<Datagram> receiveNatively(NativeDatagramSocket source) throws IOException {
    return source.receiveDatagrams();
  }

  static void configureSocket(DatagramChannel socket) throws IOException {
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES);
    socket.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
  }

  /** See {@link PacketChannel#getQueueMicros}. */
  static long getQueueMicros() {
    return EventLoop.findCurrent() == null
        ? 0
        : (System.nanoTime() - ThreadBuffers.getCurrent().readNanos) / 1_000;
  }

  /** Reads ahead of the listener, so that a slow one does not look like a slow network. */
  @Override
  public final int handleReadiness(int readyOperations) {
    ThreadBuffers buffers = ThreadBuffers.getCurrent();
    List<Datagram> datagrams = new ArrayList<>();
    IOException failure = null;
    try {
      if (nativeSocket == null) {
        readDatagrams(buffers, datagrams);
      } else {
        datagrams = receiveNatively(nativeSocket);
      }
    } catch (IOException e) {
      failure = e;
    }
    for (Datagram datagram : datagrams) {
      buffers.readNanos = datagram.readNanos();
      try {
        handleDatagram(datagram);
      } catch (RuntimeException e) {
        // The other datagrams belong to other sessions.
        LoggerFactory.getLogger(DatagramReader.class).error("Cannot handle a datagram", e);
      }
    }
    if (failure != null) {
      handleFailure(failure);
    }
    return datagrams.size();
  }

  private void readDatagrams(ThreadBuffers buffers, List<Datagram> datagrams) throws IOException {
    while (datagrams.size() < NativeDatagramSocket.MAX_RECEIVE_COUNT) {
      ByteBuffer buffer = buffers.clearReadBuffer();
      ((Buffer) buffer).limit(Datagram.MAX_BYTES);
      InetSocketAddress source = (InetSocketAddress) socket.receive(buffer);
      if (source == null) {
        return;
      }
      byte[] packet = new byte[ThreadBuffers.flipBuffer(buffer).remaining()];
      buffer.get(packet);
      datagrams.add(new Datagram(source, null, packet, System.nanoTime()));
    }
  }
}
