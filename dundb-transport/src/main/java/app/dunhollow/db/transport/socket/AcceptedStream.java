package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.tunnel.Tunnels;
import java.nio.ByteBuffer;

/**
 * The lowest layer of an accepted connection. It tells TCP from WebSocket, and bounds the time and
 * memory of the connection until {@link PacketSocket#markAuthenticated}.
 */
final class AcceptedStream implements ByteStream, ByteStream.Listener {
  static final long TIMEOUT_MILLIS = 15_000;

  /** Covers one packet, a WebSocket upgrade and the framing of both. */
  static final int MAX_RECEIVED_BYTES = 2 * PacketChannel.MAX_PACKET_BYTES;

  /** The estimated memory of a socket that has sent nothing. */
  static final int SOCKET_BYTES = 4 * 1024;

  private final PacketSocket socket;
  private final ByteStream connection;
  private final BufferBudget.Account account;
  private final Cancellable timeout;
  private Listener listener;
  private long receivedBytes;
  private volatile boolean authenticated;

  /** Joins {@code socket} to {@code connection}, and charges it to {@code budget}. */
  AcceptedStream(PacketSocket socket, ByteStream connection, BufferBudget budget) {
    this.socket = socket;
    this.connection = connection;
    listener = socket;
    Scheduler loop = socket.getEventLoop();
    account =
        budget.openAccount(
            () -> loop.execute(() -> socket.abort("Too many unauthenticated connections")));
    timeout =
        loop.schedule(
            TIMEOUT_MILLIS, () -> socket.abort("No handshake within " + TIMEOUT_MILLIS + " ms"));
    socket.attachStream(this);
    socket.setAuthenticationListener(this::liftLimits);
    connection.setListener(this);
    account.addBytes(SOCKET_BYTES);
  }

  /** The first byte of a packet's length is 0, and that of a WebSocket upgrade is the G of GET. */
  @Override
  public void onBytes(ByteBuffer bytes) {
    if (receivedBytes == 0 && bytes.hasRemaining() && bytes.get(bytes.position()) == 'G') {
      Tunnels.acceptWebSocket(socket, this);
    }
    receivedBytes += bytes.remaining();
    if (!authenticated) {
      if (receivedBytes > MAX_RECEIVED_BYTES) {
        socket.abort("More than " + MAX_RECEIVED_BYTES + " bytes before the handshake");
        return;
      }
      account.addBytes(bytes.remaining());
    }
    listener.onBytes(bytes);
  }

  @Override
  public void onDrained() {
    listener.onDrained();
  }

  @Override
  public void onFailure(String reason) {
    listener.onFailure(reason);
  }

  @Override
  public void setListener(Listener newListener) {
    listener = newListener;
  }

  @Override
  public void writeBytes(ByteBuffer bytes) {
    connection.writeBytes(bytes);
  }

  @Override
  public boolean isCongested() {
    return connection.isCongested();
  }

  @Override
  public void close() {
    liftLimits();
    connection.close();
  }

  private void liftLimits() {
    if (!authenticated) {
      authenticated = true;
      account.close();
      timeout.cancel();
    }
  }
}
