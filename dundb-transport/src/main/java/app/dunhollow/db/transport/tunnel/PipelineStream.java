package app.dunhollow.db.transport.tunnel;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.socket.ByteStream;
import app.dunhollow.db.transport.socket.PacketSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs Netty's handlers as a layer between a {@link PacketSocket} and its connection. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure reaches the end of the pipeline.
final class PipelineStream implements ByteStream, ByteStream.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(PipelineStream.class);

  /** The handlers' own timeouts are checked this often, and only for their first 15 s. */
  private static final long TIMEOUT_CHECK_MILLIS = 1_000;

  private static final int TIMEOUT_CHECK_COUNT = 15;

  private final Scheduler loop;
  private final ByteStream connection;
  private final boolean usesWebSocket;
  private final Channel channel = new Channel();
  private Listener listener;
  private @Nullable Cancellable timeoutCheck;
  private boolean closed;

  PipelineStream(PacketSocket socket, ByteStream connection, boolean usesWebSocket) {
    this.connection = connection;
    this.usesWebSocket = usesWebSocket;
    loop = socket.getEventLoop();
    listener = socket;
    channel.config().setAllocator(ByteBufAllocator.DEFAULT);
    connection.setListener(this);
    socket.attachStream(this);
  }

  ChannelPipeline getPipeline() {
    return channel.pipeline();
  }

  /** Starts the handlers, which must yield a byte stream. */
  void activateHandlers() {
    channel.pipeline().addLast(new Receiver());
    channel.activated = true;
    channel.pipeline().fireChannelActive();
    channel.runPendingTasks();
  }

  /** Lets the handlers' handshakes time out, until {@link #stopTimeoutChecks}. */
  void startTimeoutChecks() {
    scheduleTimeoutCheck(TIMEOUT_CHECK_COUNT);
  }

  void stopTimeoutChecks() {
    if (timeoutCheck != null) {
      timeoutCheck.cancel();
    }
  }

  @Override
  public void setListener(Listener newListener) {
    listener = newListener;
  }

  @Override
  public void onBytes(ByteBuffer bytes) {
    if (!closed && channel.isOpen()) {
      // Unlike a direct event, this lets a handler that closes the channel still report the cause.
      channel.writeInbound(copyBytes(bytes));
    }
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
  public void writeBytes(ByteBuffer bytes) {
    channel
        .pipeline()
        .writeAndFlush(copyBytes(bytes))
        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    channel.runPendingTasks();
  }

  @Override
  public boolean isCongested() {
    return connection.isCongested();
  }

  @Override
  public boolean usesWebSocket() {
    return usesWebSocket;
  }

  /** A handler may be running, so they send their closing messages in a later task. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      stopTimeoutChecks();
      loop.execute(this::closeHandlers);
    }
  }

  private void closeHandlers() {
    try {
      channel.close();
    } finally {
      connection.close();
    }
  }

  private void scheduleTimeoutCheck(int remainingCount) {
    if (remainingCount > 0 && !closed) {
      timeoutCheck =
          loop.schedule(
              TIMEOUT_CHECK_MILLIS,
              () -> {
                scheduleTimeoutCheck(remainingCount - 1);
                channel.runPendingTasks();
              });
    }
  }

  private ByteBuf copyBytes(ByteBuffer bytes) {
    return channel.alloc().heapBuffer(bytes.remaining()).writeBytes(bytes);
  }

  /** It is inactive until all handlers are added, like a socket that has not connected yet. */
  private final class Channel extends EmbeddedChannel {
    private boolean activated;

    @Override
    public boolean isActive() {
      return activated && super.isActive();
    }

    @Override
    public boolean isWritable() {
      return !connection.isCongested();
    }

    /** One write for all buffers, because a frame's header would otherwise take a TCP segment. */
    @Override
    protected void doWrite(ChannelOutboundBuffer buffers) {
      ByteBuf joined = alloc().heapBuffer();
      try {
        for (Object next = buffers.current(); next != null; next = buffers.current()) {
          joined.writeBytes((ByteBuf) next);
          buffers.remove();
        }
        connection.writeBytes(joined.nioBuffer());
      } finally {
        joined.release();
      }
    }
  }

  private final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
    Receiver() {
      super(ByteBuf.class);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      listener.onBytes(bytes.nioBuffer());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      listener.onFailure("Connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (failure instanceof IOException || failure instanceof DecoderException) {
        LOG.debug("Closing a connection", failure);
      } else {
        LOG.warn("Closing a connection after an unexpected failure", failure);
      }
      listener.onFailure(Failures.describeFailure(failure));
    }
  }
}
