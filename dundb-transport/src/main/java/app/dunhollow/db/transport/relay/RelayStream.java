package app.dunhollow.db.transport.relay;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.EventLoops;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.wire.SessionPacket;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The packets of one relayed connection within a {@link RelaySession}. Each direction has its own
 * credit, so a dialer that stops reading stalls only its own stream.
 */
public final class RelayStream implements PacketChannel {
  /** Leaves room for the header of a session packet. */
  public static final int MAX_STREAM_PACKET_BYTES = MAX_PACKET_BYTES - 32;

  /** 20 Mbit/s at a round-trip time of 1.8 s is 4.5 MB; the rest covers batched credit. */
  static final int WINDOW_BYTES = 6 << 20;

  private static final int CREDIT_BATCH_BYTES = 128 * 1024;
  private static final int PACKET_OVERHEAD_BYTES = 256;

  /** An encrypted link frame without segments: its version, two flags and the tag. */
  private static final int MAX_HEARTBEAT_BYTES = 21;

  private static final Logger LOG = LoggerFactory.getLogger(RelayStream.class);

  private record QueuedPacket(ByteString packet, Runnable onSent) {}

  private final RelaySession session;
  private final long id;
  private final Queue<QueuedPacket> queue = new ArrayDeque<>(2);
  private @Nullable Listener listener;
  private @Nullable String closeReason;
  private Cancellable lingerTimer = () -> {};
  private long sendCredit = WINDOW_BYTES;
  private long receiveCredit = WINDOW_BYTES;
  private int releasedBytes;
  private boolean terminated;

  RelayStream(RelaySession session, long id) {
    this.session = session;
    this.id = id;
  }

  /** Returns the credit that a packet uses, which approximates its memory in a queue. */
  public static int computeCost(int packetBytes) {
    return packetBytes + PACKET_OVERHEAD_BYTES;
  }

  @Override
  public EventLoop getEventLoop() {
    return session.getEventLoop();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void sendPacket(ByteString packet, Runnable onSent) {
    if (packet.size() > MAX_STREAM_PACKET_BYTES) {
      abort("Packet has " + packet.size() + " bytes, limit " + MAX_STREAM_PACKET_BYTES);
    }
    if (closeReason != null) {
      onSent.run();
      return;
    }
    queue.add(new QueuedPacket(packet, onSent));
    scheduleIfReady();
  }

  @Override
  public void close(String reason) {
    if (queue.isEmpty()) {
      abort(reason);
    } else if (closeReason == null) {
      closeReason = reason;
      lingerTimer = EventLoops.scheduleTask(getEventLoop(), LINGER_MILLIS, () -> abort(reason));
    }
  }

  @Override
  public void abort(String reason) {
    if (!terminated) {
      terminate(reason);
      session.sendControl(SessionPacket.newBuilder().setStreamId(id).setClose(true));
    }
  }

  /** Returns the credit of a received packet, which no longer uses memory here, to the sender. */
  public void releasePacket(int packetBytes) {
    releasedBytes += computeCost(packetBytes);
    if (releasedBytes >= CREDIT_BATCH_BYTES && !terminated) {
      int credit = releasedBytes;
      releasedBytes = 0;
      receiveCredit += credit;
      session.sendControl(SessionPacket.newBuilder().setStreamId(id).setCredit(credit));
    }
  }

  long getId() {
    return id;
  }

  /** Returns whether the only queued packet is too small to carry a message. */
  boolean hasOnlyHeartbeat() {
    return queue.size() == 1 && queue.element().packet().size() <= MAX_HEARTBEAT_BYTES;
  }

  void addCredit(long byteCount) {
    sendCredit += byteCount;
    scheduleIfReady();
  }

  /** Delivers {@code packet}. A failure ends this stream, and leaves the session open. */
  void receivePacket(ByteString packet) {
    receiveCredit -= computeCost(packet.size());
    if (receiveCredit < 0) {
      abort("The peer exceeded the stream window of " + WINDOW_BYTES + " bytes");
    }
    if (closeReason != null) {
      return;
    }
    try {
      requireNonNull(listener).onPacket(packet);
    } catch (IOException e) {
      abort(Failures.describeFailure(e));
    } catch (RuntimeException e) {
      LOG.warn("Unexpected failure on a relayed stream: streamId={}", id, e);
      abort(Failures.describeFailure(e));
    }
  }

  void sendNextPacket() {
    QueuedPacket next = queue.remove();
    sendCredit -= computeCost(next.packet().size());
    session.sendData(id, next.packet(), next.onSent());
    if (closeReason != null && queue.isEmpty()) {
      abort(closeReason);
    }
    scheduleIfReady();
  }

  /** Ends the stream without telling the peer. */
  void terminate(String reason) {
    if (terminated) {
      return;
    }
    terminated = true;
    closeReason = reason;
    lingerTimer.cancel();
    session.removeStream(this);
    while (!queue.isEmpty()) {
      queue.remove().onSent().run();
    }
    EventLoops.submitTask(getEventLoop(), () -> requireNonNull(listener).onClose(reason));
  }

  private void scheduleIfReady() {
    QueuedPacket next = queue.peek();
    if (next != null && computeCost(next.packet().size()) <= sendCredit) {
      session.scheduleStream(this);
    }
  }
}
