package app.dunhollow.db.transport.socket;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Length-prefixed packets on the byte stream of one Netty channel. */
@SuppressWarnings("FutureReturnValueIgnored") // The outcome of a close arrives at closeFuture.
public final class PacketSocket implements PacketChannel {
  private static final Logger LOG = LoggerFactory.getLogger(PacketSocket.class);
  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int MAX_CONSOLIDATED_FLUSH_COUNT = 256;

  private final Channel channel;
  private final EventLoop loop;
  private @Nullable Listener listener;
  private @Nullable String closeReason;
  private int unsentPacketCount;
  private long receivedBytes;

  /** Wraps {@code channel}, which is or will be registered with {@code loop}. */
  PacketSocket(Channel channel, EventLoop loop) {
    this.channel = channel;
    this.loop = loop;
  }

  /** Appends the packet codec to the pipeline, whose other handlers must yield a byte stream. */
  void installHandlers() {
    channel
        .pipeline()
        .addFirst(
            new FlushConsolidationHandler(MAX_CONSOLIDATED_FLUSH_COUNT, true), new ByteCounter())
        .addLast(
            new LengthFieldBasedFrameDecoder(
                LENGTH_BYTES + MAX_PACKET_BYTES, 0, LENGTH_BYTES, 0, LENGTH_BYTES),
            new PacketReader());
    channel.closeFuture().addListener(closed -> EventLoops.submitTask(loop, this::notifyClosed));
  }

  @Override
  public EventLoop getEventLoop() {
    return loop;
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void sendPacket(ByteString packet, Runnable onSent) {
    if (!isOpen()) {
      onSent.run();
      return;
    }
    ByteBuf buffer = channel.alloc().ioBuffer(LENGTH_BYTES + packet.size());
    buffer.writeInt(packet.size()).writeBytes(packet.asReadOnlyByteBuffer());
    unsentPacketCount++;
    channel
        .writeAndFlush(buffer)
        .addListener(
            result -> {
              unsentPacketCount--;
              if (!result.isSuccess() && !(result.cause() instanceof ClosedChannelException)) {
                abort(Failures.describeFailure(result.cause()));
              } else if (closeReason != null && unsentPacketCount == 0) {
                channel.close();
              }
              onSent.run();
            });
  }

  @Override
  public void close(String reason) {
    if (unsentPacketCount == 0) {
      abort(reason);
    } else if (isOpen()) {
      closeReason = reason;
      Cancellable timeout = EventLoops.scheduleTask(loop, LINGER_MILLIS, channel::close);
      channel.closeFuture().addListener(closed -> timeout.cancel());
    }
  }

  @Override
  public void abort(String reason) {
    if (closeReason == null) {
      closeReason = reason;
    }
    channel.close();
  }

  public boolean isOpen() {
    return closeReason == null && channel.isOpen();
  }

  /** Returns the bytes read so far, including those of an incomplete packet. */
  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Pauses or resumes reading. Packets that have already been read are still delivered. */
  public void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  /** Exempts an accepted socket from the time and memory limits for unauthenticated peers. */
  public void markEstablished() {
    if (channel.pipeline().get(AdmissionGuard.class) != null) {
      channel.pipeline().remove(AdmissionGuard.class);
    }
  }

  private void notifyClosed() {
    requireNonNull(listener).onClose(closeReason == null ? "Connection closed" : closeReason);
  }

  private final class ByteCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      receivedBytes += ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
    }
  }

  private final class PacketReader extends SimpleChannelInboundHandler<ByteBuf> {
    PacketReader() {
      super(ByteBuf.class);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) throws IOException {
      if (closeReason == null) {
        requireNonNull(listener).onPacket(Bytes.wrap(ByteBufUtil.getBytes(packet)));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (failure instanceof IOException || failure instanceof DecoderException) {
        LOG.debug("Closing a socket: remoteAddress={}", channel.remoteAddress(), failure);
      } else {
        context.fireExceptionCaught(failure); // A bug: the end of the pipeline logs a warning.
      }
      abort(Failures.describeFailure(failure));
    }
  }
}
