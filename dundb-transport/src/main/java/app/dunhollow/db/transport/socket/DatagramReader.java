package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.runtime.Clock;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one UDP socket on an event loop. Senders write to the socket from their own threads, which
 * a Netty channel would not allow.
 */
final class DatagramReader extends NioSelectableChannelIoHandle<DatagramChannel> {
  private static final Logger LOG = LoggerFactory.getLogger(DatagramReader.class);

  /** Bridges a pause of the process. The kernel lowers it to its own limit. */
  private static final int BUFFER_BYTES = 4 << 20;

  private static final int MAX_PACKETS_PER_TURN = 64;

  /** Exceeds any valid packet. */
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(1_500));

  /** When the datagram that a thread is handling was read. */
  private static final ThreadLocal<Long> READ_NANOS = ThreadLocal.withInitial(System::nanoTime);

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Datagram(InetSocketAddress source, byte[] packet, long readNanos) {}

  private final Queue<Datagram> datagrams = new ArrayDeque<>(2);
  private final EventLoop loop;
  private final DatagramDispatcher dispatcher;
  private final BiConsumer<InetSocketAddress, byte[]> onPacket;
  private final Consumer<IOException> onFailure;
  private @Nullable IoRegistration registration;

  /** {@code onPacket} runs on one of {@code otherLoops} while datagrams arrive at a high rate. */
  DatagramReader(
      DatagramChannel socket,
      EventLoop loop,
      List<EventLoop> otherLoops,
      BiConsumer<InetSocketAddress, byte[]> onPacket,
      Consumer<IOException> onFailure) {
    super(socket);
    this.loop = loop;
    dispatcher = new DatagramDispatcher(otherLoops, Clock.SYSTEM);
    this.onPacket = onPacket;
    this.onFailure = onFailure;
  }

  static void configureSocket(DatagramChannel socket) throws IOException {
    socket.configureBlocking(false);
    socket.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES);
    socket.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
  }

  /** Runs on the event loop. */
  void startReading() {
    if (selectableChannel().isOpen()) {
      registration = ((IoEventLoop) loop).register(this).syncUninterruptibly().getNow();
      registration.submit(NioIoOps.READ);
    }
  }

  /** Runs on the event loop. */
  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
    }
    try {
      selectableChannel().close();
    } catch (IOException e) {
      LOG.debug("Cannot close a UDP socket", e);
    }
  }

  static long getQueueMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - READ_NANOS.get());
  }

  /** Reads ahead of the listener, so that a slow one does not look like a slow network. */
  @Override
  protected void handle(DatagramChannel socket, SelectionKey key) {
    IOException failure = null;
    try {
      readDatagrams(socket);
    } catch (IOException e) {
      failure = e;
    }
    while (!datagrams.isEmpty()) {
      Datagram datagram = datagrams.remove();
      dispatcher.dispatchDatagram(datagram.source(), () -> handleDatagram(datagram));
    }
    if (failure != null) {
      onFailure.accept(failure);
    }
  }

  private void handleDatagram(Datagram datagram) {
    READ_NANOS.set(datagram.readNanos());
    try {
      onPacket.accept(datagram.source(), datagram.packet());
    } catch (RuntimeException e) {
      // The event loop would sleep for a second.
      LOG.error("Cannot handle a datagram", e);
    }
  }

  private void readDatagrams(DatagramChannel socket) throws IOException {
    ByteBuffer buffer = BUFFER.get();
    while (datagrams.size() < MAX_PACKETS_PER_TURN) {
      // The overrides of clear and flip in ByteBuffer need Android 14.
      ((Buffer) buffer).clear();
      InetSocketAddress source = (InetSocketAddress) socket.receive(buffer);
      if (source == null) {
        return;
      }
      byte[] packet = new byte[((Buffer) buffer).flip().remaining()];
      buffer.get(packet);
      datagrams.add(new Datagram(source, packet, System.nanoTime()));
    }
  }
}
