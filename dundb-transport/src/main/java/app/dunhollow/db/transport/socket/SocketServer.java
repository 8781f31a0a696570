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
import java.net.UnknownHostException;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A listening port that accepts packets over UDP, TCP and WebSocket. */
public final class SocketServer implements AutoCloseable {

  private static final int BACKLOG = 8_192;

  /**
   * The limits of a port.
   *
   * @param maxSocketCount further TCP connections are closed at once
   * @param sendBudget bounds the packets that wait for all accepted connections
   * @param usesAllLoops whether each event loop reads a UDP socket of its own, as on a host
   */
  public record Options(int maxSocketCount, BufferBudget sendBudget, boolean usesAllLoops) {}

  private final ConnectionAcceptor connections;
  private final List<DatagramServer> datagrams = new ArrayList<>();
  private final InetSocketAddress socketAddress;
  private final Address address;

  /**
   * Binds {@code listenAddress}, whose port may be 0. A name stands for all of its local addresses.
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

    List<PortBinding> bindings;
    try {
      bindings =
          PortBinding.bindPort(
              List.of(InetAddress.getAllByName(location.host())),
              location.port(),
              BACKLOG,
              options.usesAllLoops() ? loops.getLoopCount() : 1);
    } catch (UnknownHostException e) {
      throw new InvalidRequestException("Cannot listen on " + listenAddress + ": unknown host", e);
    } catch (IOException | UnsupportedAddressTypeException e) {
      throw new InvalidRequestException(
          "Cannot listen on " + listenAddress + ": " + Failures.describeFailure(e), e);
    }
    socketAddress = bindings.get(0).address();
    address = location.formatAddress(location.host(), socketAddress.getPort());
    connections = new ConnectionAcceptor(loops, options, listener);
    List<EventLoop> readingLoops = new ArrayList<>();
    if (options.usesAllLoops()) {
      loops.enableCoalescing();
      loops.forEach(readingLoops::add);
    } else {
      readingLoops.add(connections.getEventLoop());
    }
    for (PortBinding binding : bindings) {
      connections.addPort(binding.stream());
      datagrams.add(new DatagramServer(binding.datagrams(), readingLoops, listener));
    }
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
    datagrams.forEach(DatagramServer::close);
  }
}
