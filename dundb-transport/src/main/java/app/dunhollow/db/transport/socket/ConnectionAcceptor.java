package app.dunhollow.db.transport.socket;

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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the TCP connections of bound ports, and keeps track of them. */
final class ConnectionAcceptor implements PacketListener {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final long UNAUTHENTICATED_BUDGET_BYTES = 64L << 20;
  private static final int MAX_SOCKETS_PER_TURN = 16;

  /** Without a free descriptor, the port stays ready, and the loop would spin. */
  private static final long FAILURE_PAUSE_MILLIS = 1_000;

  private final EventLoopGroup loops;
  private final EventLoop loop;
  private final SocketServer.Options options;
  private final PacketListener listener;
  private final BufferBudget unauthenticatedBudget = new BufferBudget(UNAUTHENTICATED_BUDGET_BYTES);
  private final Map<PacketSocket, EventLoop> loopsBySocket = new ConcurrentHashMap<>();

  /** Confined to the loop. */
  private final List<Port> ports = new ArrayList<>();

  ConnectionAcceptor(EventLoopGroup loops, SocketServer.Options options, PacketListener listener) {
    this.loops = loops;
    this.options = options;
    this.listener = listener;
    loop = loops.selectSocketLoop();
  }

  void addPort(ServerSocketChannel socket) {
    loop.execute(() -> ports.add(new Port(socket)));
  }

  EventLoop getEventLoop() {
    return loop;
  }

  int getSocketCount() {
    return loopsBySocket.size();
  }

  /** Closes the ports and every accepted socket. Must not be called on an event loop. */
  void close() {
    loop.executeAndWait(() -> ports.forEach(port -> TcpConnection.closeSocket(port.socket)));
    Set<EventLoop> usedLoops = new HashSet<>(loopsBySocket.values());
    loopsBySocket.forEach((socket, owner) -> owner.execute(() -> socket.abort("Closed locally")));
    usedLoops.forEach(owner -> owner.executeAndWait(() -> {}));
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

  private boolean acceptSocket(ServerSocketChannel port) throws IOException {
    SocketChannel accepted = port.accept();
    if (accepted == null) {
      return false;
    }
    if (loopsBySocket.size() >= options.maxSocketCount()) {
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

  private final class Port implements EventLoop.ReadinessHandler {
    private final ServerSocketChannel socket;
    private final SelectionKey key;

    Port(ServerSocketChannel socket) {
      this.socket = socket;
      try {
        key = loop.registerSocket(socket, SelectionKey.OP_ACCEPT, this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public int handleReadiness(int readyOperations) {
      int acceptedCount = 0;
      key.interestOps(0);
      try {
        while (acceptedCount < MAX_SOCKETS_PER_TURN && acceptSocket(socket)) {
          acceptedCount++;
        }
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        loop.schedule(FAILURE_PAUSE_MILLIS, this::resumeAccepting);
        LOG.warn("Cannot accept a connection: reason={}", e.toString());
        return acceptedCount;
      }
      resumeAccepting();
      return acceptedCount;
    }

    private void resumeAccepting() {
      if (socket.isOpen()) {
        key.interestOps(SelectionKey.OP_ACCEPT);
      }
    }
  }
}
