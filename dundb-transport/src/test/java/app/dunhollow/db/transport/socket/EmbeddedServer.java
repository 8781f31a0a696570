package app.dunhollow.db.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The layers of a listening port on in-memory connections, in virtual time. */
final class EmbeddedServer implements PacketListener, AutoCloseable {
  static final long LIMIT_BYTES = 1 << 20;

  final VirtualScheduler scheduler = new VirtualScheduler();
  final BufferBudget sendBudget = new BufferBudget(16 << 20);
  Consumer<PacketChannel> onPacket = channel -> {};
  private final BufferBudget unauthenticatedBudget = new BufferBudget(LIMIT_BYTES);
  private final List<Client> clients = new ArrayList<>();
  private int closedCount;

  /** The server's end of one connection. */
  final class Client implements ByteStream {
    final PacketSocket socket =
        new PacketSocket(scheduler, "client", sendBudget, EmbeddedServer.this);
    boolean open = true;
    boolean reading = true;
    long writtenBytes;
    private Listener listener;
    private boolean congested;

    void sendBytes(byte[] bytes) {
      if (open) {
        listener.onBytes(ByteBuffer.wrap(bytes));
      }
    }

    /** Sends the length prefix of a packet, and {@code byteCount} of its bytes. */
    void sendPacketStart(int length, int byteCount) {
      sendBytes(ByteBuffer.allocate(Integer.BYTES + byteCount).putInt(length).array());
    }

    void resumeReading() {
      reading = true;
      congested = false;
      listener.onDrained();
    }

    @Override
    public void setListener(Listener newListener) {
      listener = newListener;
    }

    @Override
    public void writeBytes(ByteBuffer bytes) {
      writtenBytes += bytes.remaining();
      congested = !reading;
    }

    @Override
    public boolean isCongested() {
      return congested;
    }

    @Override
    public void close() {
      open = false;
    }
  }

  Client connectClient() {
    Client client = new Client();
    new AcceptedStream(client.socket, client, unauthenticatedBudget);
    clients.add(client);
    return client;
  }

  void runTasks() {
    scheduler.advanceTime(0);
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    onPacket.accept(channel);
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    closedCount++;
  }

  /** Closes every connection, and checks that nothing of them is retained. */
  @Override
  public void close() {
    clients.forEach(client -> client.listener.onFailure("Connection closed"));
    runTasks();
    assertThat(clients).noneMatch(client -> client.open);
    assertThat(closedCount).isEqualTo(clients.size());
    assertThat(sendBudget.getTotalBytes()).isZero();
    assertThat(unauthenticatedBudget.getTotalBytes()).isZero();
  }
}
