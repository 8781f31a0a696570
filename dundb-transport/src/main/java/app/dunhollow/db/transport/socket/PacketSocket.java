package app.dunhollow.db.transport.socket;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.transport.packet.Failures;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Length-prefixed packets on a {@link ByteStream}. */
public final class PacketSocket implements PacketChannel, ByteStream.Listener {
  static final int WRITABLE_BYTES = 32 * 1024;
  private static final AtomicLong SOCKET_COUNT = new AtomicLong();
  private static final String CLOSED_LOCALLY = "Closed locally";

  /** A relay cannot hold back a sender, so this covers all that one session has in flight. */
  private static final int MAX_UNSENT_BYTES = 12 << 20;

  /** The memory of a queued packet besides its content. */
  private static final int PACKET_OVERHEAD_BYTES = 48;

  /** How long {@link #close} tries to deliver the queued packets. */
  private static final long LINGER_MILLIS = 10_000;

  private final long number = SOCKET_COUNT.incrementAndGet();
  private final Scheduler loop;
  private final PacketListener listener;
  private final BufferBudget sendBudget;
  private final PacketFramer framer = new PacketFramer();
  private final Runnable drainTask = this::drainPackets;

  // Guarded by this.
  private final Queue<byte[]> queuedPackets = new ArrayDeque<>(1);
  private final Set<Runnable> waitingSenders = new LinkedHashSet<>(2);
  private long unsentBytes;
  private boolean drainScheduled;
  private boolean writingPaused;
  private boolean closing;

  private volatile Object remoteHost;
  private volatile @Nullable ByteStream stream;
  private volatile @Nullable Runnable onAuthenticated;

  // Confined to the event loop.
  private BufferBudget.@Nullable Account account;
  private @Nullable Cancellable lingerTimer;
  private long chargedBytes;
  private int congestedBytes;
  private int earlyPacketCount;
  private boolean closed;

  /** The packets that wait for the kernel count against {@code sendBudget}. */
  PacketSocket(
      Scheduler loop, Object remoteHost, BufferBudget sendBudget, PacketListener listener) {
    this.loop = loop;
    this.remoteHost = remoteHost;
    this.sendBudget = sendBudget;
    this.listener = listener;
  }

  /** Sets the stream to write to and to close, which may wrap an earlier one. */
  public void attachStream(ByteStream newStream) {
    stream = newStream;
  }

  /**
   * Tells this connection apart from those of a reverse proxy's other clients. Anyone can send the
   * header, so the result equals no IP address, and validates none.
   *
   * @param forwardedFor the whole X-Forwarded-For header, since proxies differ in what they append
   */
  public void setForwardedClient(String forwardedFor) {
    remoteHost =
        Bytes.encodeText(
            Hashes.computeHash(
                "dundb.forwarded-client",
                ByteString.copyFromUtf8(remoteHost.toString()),
                ByteString.copyFromUtf8(forwardedFor)));
  }

  public Scheduler getEventLoop() {
    return loop;
  }

  /** {@code action} runs at the first {@link #markAuthenticated}, on its thread. */
  void setAuthenticationListener(Runnable action) {
    onAuthenticated = action;
  }

  /** Runs on the event loop. */
  public boolean isClosed() {
    return closed;
  }

  /** Calls {@link PacketListener#onConnect}. Runs on the event loop. */
  void notifyConnect() {
    if (!closed) {
      listener.onConnect(this);
    }
  }

  /** Tells the listener of a dialed socket that it can send. Runs on the event loop. */
  public void notifyOpen() {
    if (!closed) {
      listener.onOpen(this);
    }
  }

  /**
   * Opens this socket, but writes nothing until {@link #resumeWriting}. Runs on the event loop.
   *
   * @return a copy of the first packets that the listener sends, of at most {@code maxByteCount}
   */
  public byte[] openEarly(int maxByteCount) {
    synchronized (this) {
      writingPaused = true;
    }
    notifyOpen();
    ByteBuffer buffer = ByteBuffer.allocate(maxByteCount);
    synchronized (this) {
      for (byte[] packet : queuedPackets) {
        if (buffer.remaining() < Integer.BYTES + packet.length) {
          break;
        }
        PacketFramer.encodePacket(packet, buffer);
        earlyPacketCount++;
      }
    }
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  /** Removes the packets that {@link #openEarly} has copied. Runs on the event loop. */
  public synchronized void discardEarlyPackets() {
    for (; earlyPacketCount > 0 && !closed; earlyPacketCount--) {
      unsentBytes -= queuedPackets.remove().length + PACKET_OVERHEAD_BYTES;
    }
  }

  /** Runs on the event loop. */
  public void resumeWriting() {
    synchronized (this) {
      writingPaused = false;
    }
    drainPackets();
  }

  /** Closes at once, and discards the queued packets. Runs on the event loop. */
  void abort(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    synchronized (this) {
      closing = true;
      queuedPackets.clear();
    }
    if (account != null) {
      account.close();
    }
    if (lingerTimer != null) {
      lingerTimer.cancel();
    }
    ByteStream open = stream;
    if (open != null) {
      open.close();
    }
    loop.execute(() -> listener.onClose(this, reason));
  }

  @Override
  public void onBytes(ByteBuffer bytes) {
    try {
      for (byte[] packet = framer.readPacket(bytes);
          packet != null && !closed;
          packet = framer.readPacket(bytes)) {
        if (lingerTimer == null) {
          listener.onPacket(this, packet);
        }
      }
    } catch (ProtocolException e) {
      abort(Failures.describeFailure(e));
    }
  }

  @Override
  public void onDrained() {
    drainPackets();
  }

  @Override
  public void onFailure(String reason) {
    abort(reason);
  }

  @Override
  public void sendPacket(byte[] packet) {
    sendPackets(List.of(packet));
  }

  /** They share one write, because each partial TCP segment occupies the congestion window. */
  @Override
  public void sendPackets(List<byte[]> packets) {
    synchronized (this) {
      if (unsentBytes > MAX_UNSENT_BYTES || closing) {
        return;
      }
      for (byte[] packet : packets) {
        queuedPackets.add(packet);
        unsentBytes += packet.length + PACKET_OVERHEAD_BYTES;
      }
      if (drainScheduled) {
        return;
      }
      drainScheduled = true;
    }
    loop.execute(drainTask);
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
    ByteStream open = stream;
    return open != null && open.usesWebSocket();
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
    boolean writable = !writingPaused && unsentBytes < WRITABLE_BYTES;
    if (!writable) {
      waitingSenders.add(onWritable);
    }
    return writable;
  }

  @Override
  public void markAuthenticated() {
    Runnable action = onAuthenticated;
    if (action != null) {
      onAuthenticated = null;
      action.run();
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      if (closing) {
        return;
      }
      closing = true;
    }
    loop.execute(this::startLinger);
  }

  private void startLinger() {
    drainPackets();
    if (congestedBytes == 0) {
      abort(CLOSED_LOCALLY);
    } else if (!closed) {
      lingerTimer = loop.schedule(LINGER_MILLIS, () -> abort(CLOSED_LOCALLY));
    }
  }

  private void drainPackets() {
    synchronized (this) {
      drainScheduled = false;
    }
    ByteStream open = stream;
    boolean progressed = false;
    while (open != null && !closed && !open.isCongested()) {
      progressed |= congestedBytes > 0;
      ByteBuffer batch = ThreadBuffers.getCurrent().clearWriteBuffer();
      if (!fillBatch(batch)) {
        break;
      }
      open.writeBytes(ThreadBuffers.flipBuffer(batch));
    }
    if (lingerTimer != null && congestedBytes == 0) {
      abort(CLOSED_LOCALLY);
    }
    if (!closed) {
      updateAccount(progressed);
      // A sender that fills the buffer again goes to the end of the line.
      for (Runnable sender = pollWaitingSender(); sender != null; sender = pollWaitingSender()) {
        sender.run();
      }
    }
  }

  /** Counts the previous batch as sent, and returns whether {@code batch} has got a packet. */
  private synchronized boolean fillBatch(ByteBuffer batch) {
    unsentBytes -= congestedBytes;
    congestedBytes = 0;
    while (!writingPaused && !queuedPackets.isEmpty() && batch.position() < WRITABLE_BYTES) {
      byte[] packet = queuedPackets.remove();
      PacketFramer.encodePacket(packet, batch);
      congestedBytes += packet.length + PACKET_OVERHEAD_BYTES;
    }
    return congestedBytes > 0;
  }

  /** Only what the kernel has not accepted is charged, so most writes take no shared lock. */
  private void updateAccount(boolean progressed) {
    long addedBytes;
    synchronized (this) {
      addedBytes = unsentBytes - chargedBytes;
    }
    if (addedBytes == 0 && chargedBytes == 0) {
      return;
    }
    if (account == null) {
      account =
          sendBudget.openAccount(
              () -> loop.execute(() -> abort("The send buffers have reached their limit")));
    }
    chargedBytes += addedBytes;
    if (progressed || addedBytes < 0) {
      account.releaseBytes((int) Math.max(0, -addedBytes));
    }
    account.addBytes((int) Math.max(0, addedBytes));
  }

  private synchronized @Nullable Runnable pollWaitingSender() {
    if (waitingSenders.isEmpty() || writingPaused || unsentBytes >= WRITABLE_BYTES) {
      return null;
    }
    Runnable sender = waitingSenders.iterator().next();
    waitingSenders.remove(sender);
    return sender;
  }
}
