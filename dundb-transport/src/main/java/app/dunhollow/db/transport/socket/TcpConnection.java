package app.dunhollow.db.transport.socket;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.packet.Failures;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A non-blocking TCP socket on an event loop. */
final class TcpConnection implements ByteStream, EventLoop.ReadinessHandler {
  private static final Logger LOG = LoggerFactory.getLogger(TcpConnection.class);

  private final SocketChannel socket;
  private final Queue<ByteBuffer> unsentBuffers = new ArrayDeque<>(1);
  private Listener listener;
  private @Nullable SelectionKey key;
  private @Nullable Runnable onConnected;

  TcpConnection(SocketChannel socket, Listener listener) {
    this.socket = socket;
    this.listener = listener;
  }

  /** Starts to read an accepted socket. */
  void startReading(EventLoop loop) throws IOException {
    configureSocket();
    key = loop.registerSocket(socket, SelectionKey.OP_READ, this);
  }

  /** Runs {@code newOnConnected} when the connection is open, and then starts to read. */
  void connect(EventLoop loop, InetSocketAddress address, Runnable newOnConnected)
      throws IOException {
    configureSocket();
    onConnected = newOnConnected;
    boolean connected = socket.connect(address);
    key = loop.registerSocket(socket, SelectionKey.OP_CONNECT, this);
    if (connected) {
      handleReadiness(SelectionKey.OP_CONNECT);
    }
  }

  @Override
  public void setListener(Listener newListener) {
    listener = newListener;
  }

  @Override
  public int handleReadiness(int readyOperations) {
    try {
      if ((readyOperations & SelectionKey.OP_CONNECT) != 0 && socket.finishConnect()) {
        setOperations(SelectionKey.OP_READ);
        requireNonNull(onConnected).run();
        onConnected = null;
      }
      if ((readyOperations & SelectionKey.OP_WRITE) != 0 && socket.isOpen()) {
        writeUnsentBuffers();
      }
      if ((readyOperations & SelectionKey.OP_READ) != 0 && socket.isOpen()) {
        readBytes();
      }
    } catch (IOException e) {
      reportFailure(e);
    } catch (RuntimeException | Error e) {
      // The listener may have lost its position in the stream.
      reportFailure(e);
      throw e;
    }
    return 1;
  }

  @Override
  public void writeBytes(ByteBuffer bytes) {
    try {
      if (unsentBuffers.isEmpty()) {
        socket.write(bytes);
      }
      if (bytes.hasRemaining()) {
        byte[] copy = new byte[bytes.remaining()];
        bytes.get(copy);
        unsentBuffers.add(ByteBuffer.wrap(copy));
        setOperations(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
      }
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  @Override
  public boolean isCongested() {
    return !unsentBuffers.isEmpty();
  }

  @Override
  public void close() {
    unsentBuffers.clear();
    closeSocket(socket);
  }

  static void closeSocket(SelectableChannel socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a socket", e);
    }
  }

  private void configureSocket() throws IOException {
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  private void readBytes() throws IOException {
    ByteBuffer buffer = ThreadBuffers.getCurrent().clearReadBuffer();
    if (socket.read(buffer) < 0) {
      listener.onFailure("Connection closed");
    } else if (ThreadBuffers.flipBuffer(buffer).hasRemaining()) {
      listener.onBytes(buffer);
    }
  }

  private void writeUnsentBuffers() throws IOException {
    for (ByteBuffer bytes = unsentBuffers.peek(); bytes != null; bytes = unsentBuffers.peek()) {
      socket.write(bytes);
      if (bytes.hasRemaining()) {
        return;
      }
      unsentBuffers.remove();
    }
    setOperations(SelectionKey.OP_READ);
    listener.onDrained();
  }

  private void setOperations(int operations) {
    requireNonNull(key).interestOps(operations);
  }

  private void reportFailure(Throwable failure) {
    listener.onFailure(Failures.describeFailure(failure));
  }
}
