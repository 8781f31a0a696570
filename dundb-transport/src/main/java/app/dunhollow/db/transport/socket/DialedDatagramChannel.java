package app.dunhollow.db.transport.socket;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.loop.EventLoop;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A UDP socket of its own, connected so that the kernel reports a closed port. */
final class DialedDatagramChannel implements PacketChannel {
  private final EventLoop loop;
  private final String remoteHost;
  private final PacketListener listener;
  private volatile @Nullable Connection connection;

  // Confined to the event loop.
  private @Nullable DatagramChannel socket;
  private boolean closed;

  DialedDatagramChannel(EventLoop loop, String remoteHost, PacketListener listener) {
    this.loop = loop;
    this.remoteHost = remoteHost;
    this.listener = listener;
  }

  /** Runs on the event loop. The first packet counts as a success in {@code selector}. */
  void connect(InetSocketAddress address, AddressSelector selector) {
    if (closed) {
      return;
    }
    try {
      socket = DatagramChannel.open();
      DatagramReader.configureSocket(socket);
      Connection opened = new Connection(socket.connect(address), selector);
      loop.registerSocket(socket, SelectionKey.OP_READ, opened);
      connection = opened;
      listener.onOpen(this);
    } catch (IOException | UnsupportedAddressTypeException e) {
      abort(e);
    }
  }

  /** Runs on the event loop. */
  void abort(Throwable failure) {
    if (!closed) {
      closeSocket();
      listener.onClose(
          this,
          failure instanceof PortUnreachableException
              ? "Connection refused"
              : Failures.describeFailure(failure));
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    sendPackets(List.of(packet));
  }

  @Override
  public void sendPackets(List<byte[]> packets) {
    Connection open = requireNonNull(connection);
    try {
      open.writer.sendPackets(open.address, null, packets);
    } catch (IOException e) {
      loop.execute(() -> abort(e));
    }
  }

  @Override
  public boolean isReliable() {
    return false;
  }

  @Override
  public Object getRemoteHost() {
    return remoteHost;
  }

  @Override
  public long getQueueMicros() {
    return DatagramReader.getQueueMicros();
  }

  @Override
  public String getName() {
    return "datagrams to " + remoteHost;
  }

  @Override
  public void close() {
    loop.execute(this::closeSocket);
  }

  private void closeSocket() {
    closed = true;
    Connection open = connection;
    if (open != null) {
      open.writer.close();
    }
    if (socket != null) {
      TcpConnection.closeSocket(socket);
    }
  }

  private final class Connection extends DatagramReader {
    private final DatagramWriter writer;
    private final InetSocketAddress address;
    private final AddressSelector selector;
    private boolean answered;

    Connection(DatagramChannel connected, AddressSelector selector) throws IOException {
      super(connected, null);
      address = (InetSocketAddress) connected.getRemoteAddress();
      this.selector = selector;
      writer = new DatagramWriter(connected);
    }

    @Override
    void handleDatagram(Datagram datagram) {
      if (!answered) {
        answered = true;
        selector.recordSuccess(address.getAddress());
      }
      listener.onPacket(DialedDatagramChannel.this, datagram.packet());
    }

    @Override
    void handleFailure(IOException failure) {
      abort(failure);
    }
  }
}
