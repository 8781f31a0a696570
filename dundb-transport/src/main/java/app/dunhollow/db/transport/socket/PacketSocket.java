package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Length-prefixed packets on the byte stream of one Netty channel. */
@SuppressWarnings("FutureReturnValueIgnored") // The outcome of a close arrives at closeFuture.
final class PacketSocket implements PacketChannel {
  private static final Logger LOG = LoggerFactory.getLogger(PacketSocket.class);
  private static final AtomicLong SOCKET_COUNT = new AtomicLong();
  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int WRITABLE_BYTES = 32 * 1024;

  /** A relay cannot hold back a sender, so this covers all that one session has in flight. */
  private static final int MAX_UNSENT_BYTES = 12 << 20;

  /** The memory of a queued packet besides its content. */
  private static final int PACKET_OVERHEAD_BYTES = 48;

  /** How long {@link #close} tries to deliver the queued packets. */
  private static final long LINGER_MILLIS = 10_000;

  private final long number = SOCKET_COUNT.incrementAndGet();
  private final EventLoop loop;
  private final Object remoteHost;
  private final PacketListener listener;
  private final BufferBudget.Account account;
  private final Queue<byte[]> queuedPackets = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicBoolean authenticated = new AtomicBoolean();
  private final AtomicLong unsentBytes = new AtomicLong();
  private final Set<Runnable> waitingSenders = new LinkedHashSet<>(2);
  private volatile @Nullable Channel channel;
  private volatile boolean writingPaused;

  // Confined to the event loop.
  private @Nullable String closeReason;
  private int earlyPacketCount;

  /** The queued packets count against {@code sendBudget}. */
  PacketSocket(
      EventLoop loop, Object remoteHost, BufferBudget sendBudget, PacketListener listener) {
    this.loop = loop;
    this.remoteHost = remoteHost;
    this.listener = listener;
    account =
        sendBudget.openAccount(
            () ->
                EventLoops.submitTask(
                    loop, () -> abort("The send buffers have reached their limit")));
  }

  /** Appends the packet codec to the pipeline, whose other handlers must yield a byte stream. */
  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(
                LENGTH_BYTES + MAX_PACKET_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES),
            new PacketReader());
    newChannel.closeFuture().addListener(closed -> EventLoops.submitTask(loop, this::notifyClosed));
  }

  boolean isAuthenticated() {
    return authenticated.get();
  }

  /** Runs on the event loop. */
  boolean isClosed() {
    return closeReason != null;
  }

  EventLoop getEventLoop() {
    return loop;
  }

  /** Calls {@link PacketListener#onConnect}. Runs on the event loop. */
  void notifyConnect() {
    if (closeReason == null) {
      listener.onConnect(this);
    }
  }

  /**
   * Opens this socket, but writes nothing until {@link #resumeWriting}. Runs on the event loop.
   *
   * @return a copy of the first packets that the listener sends, of at most {@code maxByteCount}
   */
  byte[] openEarly(int maxByteCount) {
    writingPaused = true;
    notifyOpen();
    ByteBuf buffer = Unpooled.buffer(0, maxByteCount);
    for (byte[] packet : queuedPackets) {
      if (buffer.maxWritableBytes() < LENGTH_BYTES + packet.length) {
        break;
      }
      encodePacket(packet, buffer);
      earlyPacketCount++;
    }
    return ByteBufUtil.getBytes(buffer);
  }

  /** Removes the packets that {@link #openEarly} has copied. Runs on the event loop. */
  void discardEarlyPackets() {
    for (; earlyPacketCount > 0 && closeReason == null; earlyPacketCount--) {
      int costBytes = queuedPackets.remove().length + PACKET_OVERHEAD_BYTES;
      account.releaseBytes(costBytes);
      unsentBytes.addAndGet(-costBytes);
    }
  }

  /** Runs on the event loop. */
  void resumeWriting() {
    writingPaused = false;
    drainPackets();
    notifyWritable();
  }

  /** Tells the listener of a dialed socket that it can send. Runs on the event loop. */
  void notifyOpen() {
    if (closeReason == null) {
      listener.onOpen(this);
    }
  }

  /** Closes at once, and discards the queued packets. Runs on the event loop. */
  void abort(String reason) {
    boolean first = closeReason == null;
    closeReason = first ? reason : closeReason;
    if (channel != null) {
      channel.close();
    } else if (first) {
      notifyClosed();
    }
  }

  @Override
  public void sendPacket(byte[] packet) {
    sendPackets(List.of(packet));
  }

  /** They share one write, because each partial TCP segment occupies the congestion window. */
  @Override
  public void sendPackets(List<byte[]> packets) {
    if (unsentBytes.get() > MAX_UNSENT_BYTES) {
      return;
    }
    for (byte[] packet : packets) {
      int costBytes = packet.length + PACKET_OVERHEAD_BYTES;
      unsentBytes.addAndGet(costBytes);
      account.addBytes(costBytes);
    }
    queuedPackets.addAll(packets);
    if (!drainScheduled.getAndSet(true)) {
      EventLoops.submitTask(loop, this::drainPackets);
    }
  }

  @Override
  public boolean isReliable() {
    return true;
  }

  @Override
  public boolean hasSlowStart() {
    return true;
  }

  @Override
  public boolean usesWebSocket() {
    Channel open = channel;
    return open != null && open.pipeline().get(WebSocketCodec.class) != null;
  }

  @Override
  public Object getRemoteHost() {
    return remoteHost;
  }

  @Override
  public String getName() {
    return "connection " + number;
  }

  @Override
  public synchronized boolean isWritable(Runnable onWritable) {
    boolean writable = !writingPaused && unsentBytes.get() < WRITABLE_BYTES;
    if (!writable) {
      waitingSenders.add(onWritable);
    }
    return writable;
  }

  @Override
  public void markAuthenticated() {
    if (authenticated.getAndSet(true)) {
      return;
    }
    EventLoops.submitTask(
        loop,
        () -> {
          if (channel != null && channel.pipeline().get(AdmissionGuard.class) != null) {
            channel.pipeline().remove(AdmissionGuard.class);
          }
        });
  }

  @Override
  public void close() {
    EventLoops.submitTask(
        loop,
        () -> {
          drainPackets();
          Channel open = channel;
          if (open == null || writingPaused || unsentBytes.get() == 0 || !open.isActive()) {
            abort("Closed locally");
          } else if (closeReason == null) {
            closeReason = "Closed locally";
            Cancellable timeout = EventLoops.scheduleTask(loop, LINGER_MILLIS, open::close);
            open.closeFuture().addListener(closed -> timeout.cancel());
          }
        });
  }

  private void drainPackets() {
    drainScheduled.set(false);
    if (channel == null || closeReason != null) {
      queuedPackets.clear();
      return;
    }
    while (!writingPaused && !queuedPackets.isEmpty()) {
      writeBatch(channel);
    }
    channel.flush();
  }

  private void writeBatch(Channel target) {
    ByteBuf buffer = target.alloc().ioBuffer((int) Math.min(unsentBytes.get(), 2 * WRITABLE_BYTES));
    int packetCount = 0;
    while (!queuedPackets.isEmpty() && buffer.readableBytes() < WRITABLE_BYTES) {
      encodePacket(queuedPackets.remove(), buffer);
      packetCount++;
    }
    int costBytes = buffer.readableBytes() + packetCount * (PACKET_OVERHEAD_BYTES - LENGTH_BYTES);
    target
        .write(buffer)
        .addListener(
            result -> {
              account.releaseBytes(costBytes);
              long remainingBytes = unsentBytes.addAndGet(-costBytes);
              if (!result.isSuccess() && !(result.cause() instanceof ClosedChannelException)) {
                abort(Failures.describeFailure(result.cause()));
              } else if (closeReason != null && remainingBytes == 0) {
                target.close();
              } else if (remainingBytes < WRITABLE_BYTES
                  && remainingBytes + costBytes >= WRITABLE_BYTES) {
                EventLoops.submitTask(loop, this::notifyWritable);
              }
            });
  }

  private static void encodePacket(byte[] packet, ByteBuf buffer) {
    buffer.writeInt(packet.length).writeBytes(packet);
  }

  /** A sender that fills the buffer again goes to the end of the line. */
  private void notifyWritable() {
    for (Runnable sender = pollWaitingSender(); sender != null; sender = pollWaitingSender()) {
      sender.run();
    }
  }

  private synchronized @Nullable Runnable pollWaitingSender() {
    if (waitingSenders.isEmpty() || unsentBytes.get() >= WRITABLE_BYTES) {
      return null;
    }
    Runnable sender = waitingSenders.iterator().next();
    waitingSenders.remove(sender);
    return sender;
  }

  private void notifyClosed() {
    closeReason = closeReason == null ? "Connection closed" : closeReason;
    account.close();
    listener.onClose(this, closeReason);
  }

  private final class PacketReader extends SimpleChannelInboundHandler<ByteBuf> {
    PacketReader() {
      super(ByteBuf.class);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
      if (closeReason == null) {
        listener.onPacket(PacketSocket.this, ByteBufUtil.getBytes(packet));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (failure instanceof IOException || failure instanceof DecoderException) {
        LOG.debug("Closing a socket: remoteHost={}", remoteHost, failure);
      } else {
        context.fireExceptionCaught(failure); // A bug: the end of the pipeline logs a warning.
      }
      abort(Failures.describeFailure(failure));
    }
  }
}
