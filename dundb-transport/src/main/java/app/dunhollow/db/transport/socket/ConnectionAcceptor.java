package app.dunhollow.db.transport.socket;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.loop.EventLoopGroup;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the TCP connections of a bound port, and keeps track of them. */
final class ConnectionAcceptor implements EventLoop.ReadinessHandler, PacketListener {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final long UNAUTHENTICATED_BUDGET_BYTES = 64L << 20;
  private static final int MAX_SOCKETS_PER_TURN = 16;

  /** Without a free descriptor, the port stays ready, and the loop would spin. */
  private static final long FAILURE_PAUSE_MILLIS = 1_000;

  private final ServerSocketChannel port;
  private final EventLoopGroup loops;
  private final EventLoop loop;
  private final SocketServer.Options options;
  private final PacketListener listener;
  private final BufferBudget unauthenticatedBudget = new BufferBudget(UNAUTHENTICATED_BUDGET_BYTES);
  private final Map<PacketSocket, EventLoop> loopsBySocket = new ConcurrentHashMap<>();
  private @Nullable SelectionKey key;

  ConnectionAcceptor(
      ServerSocketChannel port,
      EventLoopGroup loops,
      SocketServer.Options options,
      PacketListener listener) {
    this.port = port;
    this.loops = loops;
    this.options = options;
    this.listener = listener;
    loop = loops.selectSocketLoop();
    loop.execute(this::startAccepting);
  }

  EventLoop getEventLoop() {
    return loop;
  }

  int getSocketCount() {
    return loopsBySocket.size();
  }

  /** Closes the port and every accepted socket. Must not be called on an event loop. */
  void close() {
    loop.executeAndWait(() -> TcpConnection.closeSocket(port));
    Set<EventLoop> usedLoops = new HashSet<>(loopsBySocket.values());
    loopsBySocket.forEach((socket, owner) -> owner.execute(() -> socket.abort("Closed locally")));
    usedLoops.forEach(owner -> owner.executeAndWait(() -> {}));
  }

  @Override
  public int handleReadiness(int readyOperations) {
    int acceptedCount = 0;
    requireNonNull(key).interestOps(0);
    try {
      while (acceptedCount < MAX_SOCKETS_PER_TURN && acceptSocket()) {
        acceptedCount++;
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      loop.schedule(FAILURE_PAUSE_MILLIS, this::resumeAccepting);
      LOG.warn("Cannot accept a connection: reason={}", e.toString());
      return acceptedCount;
    }
    AcceptThrottle throttle = options.throttle();
    if (throttle == null) {
      resumeAccepting();
    } else {
      throttle.runWhenReady(loop, this::resumeAccepting);
    }
    return acceptedCount;
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    listener.onPacket(channel, packet);
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    loopsBySocket.remove((PacketSocket) channel);
    listener.onClose(channel, reason);
  }

  private void startAccepting() {
    try {
      key = loop.registerSocket(port, SelectionKey.OP_ACCEPT, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void resumeAccepting() {
    if (port.isOpen()) {
      requireNonNull(key).interestOps(SelectionKey.OP_ACCEPT);
    }
  }

  private boolean acceptSocket() throws IOException {
    SocketChannel accepted = port.accept();
    if (accepted == null) {
      return false;
    }
    if (!options.limit().allowsSocket(loopsBySocket.size())) {
      TcpConnection.closeSocket(accepted);
      return true;
    }
    EventLoop owner = loops.selectSocketLoop();
    InetAddress host = ((InetSocketAddress) accepted.getRemoteAddress()).getAddress();
    PacketSocket socket = new PacketSocket(owner, host, options.sendBudget(), this);
    loopsBySocket.put(socket, owner);
    owner.execute(() -> startReading(accepted, socket, owner));
    return true;
  }

  private void startReading(SocketChannel accepted, PacketSocket socket, EventLoop owner) {
    TcpConnection connection = new TcpConnection(accepted, socket);
    AcceptedStream stream = new AcceptedStream(socket, connection, unauthenticatedBudget);
    try {
      connection.startReading(owner);
    } catch (IOException e) {
      stream.onFailure(Failures.describeFailure(e));
    }
  }
}
