package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.loop.EventLoopGroup;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A listening port that accepts packets over UDP, TCP and WebSocket. */
public final class SocketServer implements AutoCloseable {
  private static final int BACKLOG = 8_192;
  private static final int MAX_BIND_ATTEMPTS = 16;

  /**
   * The limits of a port.
   *
   * @param throttle null to accept every socket at once
   * @param sendBudget bounds the packets that wait for all accepted connections
   * @param usesAllLoops whether each event loop reads a UDP socket of its own, as on a host
   */
  public record Options(
      SocketLimit limit,
      @Nullable AcceptThrottle throttle,
      BufferBudget sendBudget,
      boolean usesAllLoops) {}

  private record Binding(
      ServerSocketChannel stream, List<DatagramChannel> datagrams, InetSocketAddress address) {}

  private final ConnectionAcceptor connections;
  private final DatagramServer datagrams;
  private final InetSocketAddress socketAddress;
  private final Address address;

  /**
   * Binds {@code listenAddress}, whose port may be 0.
   *
   * @throws InvalidRequestException if the address cannot be bound
   */
  public SocketServer(
      Address listenAddress, EventLoopGroup loops, Options options, PacketListener listener) {
    ServerLocation location = ServerLocation.parse(listenAddress);
    if (listenAddress.isRelayed() || location.usesTls()) {
      throw new InvalidRequestException(
          "Cannot listen on "
              + listenAddress
              + ": expected tcp:// or ws://; for wss://, terminate TLS in a reverse proxy");
    }
    InetSocketAddress requested = new InetSocketAddress(location.host(), location.port());
    if (requested.isUnresolved()) {
      throw new InvalidRequestException("Cannot listen on " + listenAddress + ": unknown host");
    }
    AcceptThrottle throttle = options.throttle();
    Binding binding =
        bindPort(
            listenAddress,
            requested,
            throttle == null ? BACKLOG : throttle.getBacklog(),
            options.usesAllLoops() ? loops.getLoopCount() : 1);
    socketAddress = binding.address();
    address = location.formatAddress(location.host(), socketAddress.getPort());
    connections = new ConnectionAcceptor(binding.stream(), loops, options, listener);
    List<EventLoop> readingLoops = new ArrayList<>();
    if (options.usesAllLoops()) {
      loops.enableCoalescing();
      loops.forEach(readingLoops::add);
    } else {
      readingLoops.add(connections.getEventLoop());
    }
    datagrams = new DatagramServer(binding.datagrams(), readingLoops, listener);
  }

  /** Returns the listen address, with the port that was bound. */
  public Address getAddress() {
    return address;
  }

  public InetSocketAddress getSocketAddress() {
    return socketAddress;
  }

  /** Returns the listen address, or for a wildcard one address per local interface. */
  public List<Address> listReachableAddresses() {
    InetAddress boundAddress = socketAddress.getAddress();
    if (!boundAddress.isAnyLocalAddress()) {
      return List.of(address);
    }
    ServerLocation location = ServerLocation.parse(address);
    return LocalInterfaces.expandWildcard(boundAddress).stream()
        .map(local -> location.formatAddress(local.getHostAddress(), location.port()))
        .collect(Collectors.toList());
  }

  public int getSocketCount() {
    return connections.getSocketCount();
  }

  /** Closes the port and every accepted socket. Must not be called on an event loop. */
  @Override
  public void close() {
    connections.close();
    datagrams.close();
  }

  /** With port 0, the port that TCP gets may be in use for UDP, so that takes several attempts. */
  private static Binding bindPort(
      Address listenAddress, InetSocketAddress requested, int backlog, int datagramSocketCount) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return bindSockets(requested, backlog, datagramSocketCount);
      } catch (IOException | UnsupportedAddressTypeException e) {
        if (requested.getPort() != 0 || attemptCount == MAX_BIND_ATTEMPTS) {
          throw new InvalidRequestException(
              "Cannot listen on " + listenAddress + ": " + Failures.describeFailure(e), e);
        }
      }
    }
  }

  /** TCP binds first and shares nothing, so a second server cannot join the UDP sockets. */
  private static Binding bindSockets(
      InetSocketAddress requested, int backlog, int datagramSocketCount) throws IOException {
    ServerSocketChannel stream = ServerSocketChannel.open();
    try {
      stream.bind(requested, backlog).configureBlocking(false);
      InetSocketAddress bound = (InetSocketAddress) stream.getLocalAddress();
      return new Binding(stream, DatagramServer.bindSockets(bound, datagramSocketCount), bound);
    } catch (IOException | RuntimeException e) {
      stream.close();
      throw e;
    }
  }
}
