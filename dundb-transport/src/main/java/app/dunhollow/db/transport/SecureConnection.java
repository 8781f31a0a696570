package app.dunhollow.db.transport;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.transport.noise.FrameCipher;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Encrypted frames on a packet channel. The subclasses run the two sides of the handshake. */
abstract class SecureConnection implements Connection, PacketChannel.Listener {
  static final int SEND_BUFFER_BYTES = 128 * 1024;

  /** The memory of a queued frame besides its content. */
  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final EventLoop loop;
  private final OpenConnections openConnections;
  private final Queue<ByteString> queuedFrames = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final AtomicLong unsentBytes = new AtomicLong();
  private volatile @Nullable FrameCipher cipher;
  private volatile boolean closed;

  // Confined to the event loop.
  private @Nullable PacketChannel channel;
  private @Nullable ConnectionListener listener;

  SecureConnection(EventLoop loop, OpenConnections openConnections) {
    this.loop = loop;
    this.openConnections = openConnections;
  }

  /** Handles a packet that arrives before {@link #setCipher}. */
  abstract void onHandshakePacket(ByteString packet) throws IOException;

  final void attachChannel(PacketChannel channel) {
    this.channel = channel;
    channel.setListener(this);
    openConnections.addConnection(this);
  }

  final void setListener(ConnectionListener listener) {
    this.listener = listener;
  }

  final void setCipher(FrameCipher cipher) {
    this.cipher = cipher;
  }

  final boolean isClosed() {
    return closed;
  }

  @Override
  public final void sendFrame(ByteString frame) {
    Connection.checkFrameSize(frame);
    if (closed) {
      return;
    }
    if (cipher == null) {
      throw new IllegalStateException("sendFrame called before onOpen: peer=" + getPeer());
    }
    unsentBytes.addAndGet((long) frame.size() + FRAME_OVERHEAD_BYTES);
    queuedFrames.add(frame);
    if (!drainScheduled.getAndSet(true)) {
      EventLoops.submitTask(loop, this::drainFrames);
    }
  }

  @Override
  public final boolean hasUnsentData() {
    return !closed && unsentBytes.get() > 0;
  }

  @Override
  public final boolean isWritable() {
    return !closed && unsentBytes.get() < SEND_BUFFER_BYTES;
  }

  @Override
  public final void close() {
    closed = true;
    EventLoops.submitTask(
        loop,
        () -> {
          if (channel != null) {
            drainFrames();
            channel.close("Closed locally");
          }
        });
  }

  @Override
  public final void onPacket(ByteString packet) throws IOException {
    if (closed) {
      return;
    }
    if (cipher == null) {
      onHandshakePacket(packet);
    } else {
      requireNonNull(listener).onFrame(cipher.decryptFrame(packet));
    }
  }

  @Override
  public void onClose(String reason) {
    closed = true;
    queuedFrames.clear();
    openConnections.removeConnection(this);
    if (listener != null) {
      listener.onClose(reason);
    }
  }

  private void drainFrames() {
    drainScheduled.set(false);
    // Frames that are added meanwhile wait for the next task, so other sockets get a turn.
    for (int remainingCount = queuedFrames.size(); remainingCount > 0; remainingCount--) {
      ByteString frame = queuedFrames.remove();
      int cost = frame.size() + FRAME_OVERHEAD_BYTES;
      requireNonNull(channel)
          .sendPacket(requireNonNull(cipher).encryptFrame(frame), () -> releaseBytes(cost));
    }
  }

  private void releaseBytes(int byteCount) {
    long remainingBytes = unsentBytes.addAndGet(-byteCount);
    if (remainingBytes < SEND_BUFFER_BYTES && remainingBytes + byteCount >= SEND_BUFFER_BYTES) {
      // A later task, so that the listener sees all the space that the present flush frees.
      EventLoops.submitTask(
          loop,
          () -> {
            if (!closed) {
              requireNonNull(listener).onWritable();
            }
          });
    }
  }
}
