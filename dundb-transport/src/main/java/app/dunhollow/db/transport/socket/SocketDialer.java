package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.loop.EventLoopGroup;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import app.dunhollow.db.transport.packet.Protocol;
import app.dunhollow.db.transport.tunnel.Tunnels;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Opens outgoing sockets: name lookup, then UDP, or TCP with any of proxy, TLS and WebSocket. */
public final class SocketDialer implements ChannelDialer {
  private final EventLoopGroup loops;
  private final HostResolver resolver;
  private final @Nullable Proxy proxy;
  private final @Nullable SSLContext sslContext;
  private final BufferBudget sendBudget;
  private final AddressSelector datagramSelector = new AddressSelector();
  private final AddressSelector streamSelector = new AddressSelector();

  /** A null {@code sslContext} selects the platform's default. */
  public SocketDialer(
      EventLoopGroup loops,
      HostResolver resolver,
      BufferBudget sendBudget,
      @Nullable Proxy proxy,
      @Nullable SSLContext sslContext) {
    this.loops = loops;
    this.resolver = resolver;
    this.sendBudget = sendBudget;
    this.proxy = proxy;
    this.sslContext = sslContext;
  }

  /** Nothing bypasses a proxy, and a WebSocket address may be that of a reverse proxy. */
  @Override
  public boolean supportsDatagrams(Address address) {
    return proxy == null && address.hasScheme("tcp");
  }

  @Override
  public PacketChannel openChannel(Address address, Protocol protocol, PacketListener listener) {
    EventLoop loop = loops.selectSocketLoop();
    String host = address.getServerUri().getHost();
    if (protocol == Protocol.DATAGRAM) {
      DialedDatagramChannel channel = new DialedDatagramChannel(loop, host, listener);
      loop.execute(new DatagramSetup(address, loop, channel));
      return channel;
    }
    PacketSocket socket = new PacketSocket(loop, host, sendBudget, listener);
    loop.execute(new ConnectionSetup(address, loop, socket));
    return socket;
  }

  /** Resolves the name of the first hop, and connects a socket to it. Runs on the socket's loop. */
  private abstract class Setup implements Runnable {
    final Address address;
    final EventLoop loop;
    private final AddressSelector selector;

    Setup(Address address, EventLoop loop, AddressSelector selector) {
      this.address = address;
      this.loop = loop;
      this.selector = selector;
    }

    abstract void connect(InetSocketAddress hop);

    abstract void abort(Throwable failure);

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The action handles both outcomes.
    public final void run() {
      ServerLocation hop;
      try {
        ServerLocation target = ServerLocation.parse(address);
        hop = proxy == null ? target : proxy.getLocation();
      } catch (InvalidRequestException e) {
        abort(e);
        return;
      }
      InetAddress literal = HostResolver.parseLiteral(hop.host());
      if (literal != null) {
        connect(new InetSocketAddress(literal, hop.port()));
        return;
      }
      resolver
          .resolveHost(hop.host())
          .whenCompleteAsync(
              (candidates, failure) -> {
                if (failure == null) {
                  InetAddress selected = selector.selectAddress(candidates, System.nanoTime());
                  connect(new InetSocketAddress(selected, hop.port()));
                } else {
                  abort(failure);
                }
              },
              loop);
    }
  }

  private final class DatagramSetup extends Setup {
    private final DialedDatagramChannel channel;

    DatagramSetup(Address address, EventLoop loop, DialedDatagramChannel channel) {
      super(address, loop, datagramSelector);
      this.channel = channel;
    }

    @Override
    void connect(InetSocketAddress hop) {
      channel.connect(hop, datagramSelector);
    }

    @Override
    void abort(Throwable failure) {
      channel.abort(failure);
    }
  }

  private final class ConnectionSetup extends Setup {
    private final PacketSocket socket;

    ConnectionSetup(Address address, EventLoop loop, PacketSocket socket) {
      super(address, loop, streamSelector);
      this.socket = socket;
    }

    @Override
    void connect(InetSocketAddress hop) {
      if (socket.isClosed()) {
        return; // During the name lookup.
      }
      try {
        TcpConnection connection = new TcpConnection(SocketChannel.open(), socket);
        socket.attachStream(connection);
        connection.connect(loop, hop, () -> startLayers(connection, hop));
      } catch (IOException | UnsupportedAddressTypeException e) {
        abort(e);
      }
    }

    @Override
    void abort(Throwable failure) {
      socket.abort(Failures.describeFailure(failure));
    }

    private void startLayers(TcpConnection connection, InetSocketAddress hop) {
      streamSelector.recordSuccess(hop.getAddress());
      if (proxy == null) {
        socket.notifyConnect();
      }
      if (proxy == null && address.hasScheme("tcp")) {
        socket.notifyOpen();
        return;
      }
      try {
        Tunnels.dialTarget(
            socket, connection, ServerLocation.parse(address), proxy, hop, sslContext);
      } catch (GeneralSecurityException e) {
        abort(e);
      }
    }
  }
}
