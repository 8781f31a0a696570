package app.dunhollow.db.replication.attachment;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerNetwork;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.proto.AttachmentMessage;
import app.dunhollow.db.replication.proto.AttachmentReceipt;
import app.dunhollow.db.replication.proto.AttachmentReceipt.Outcome;
import app.dunhollow.db.replication.proto.AttachmentReceipts;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attachment stream, whose events it parses and runs on the group's attachment executor. */
public final class AttachmentChannel implements StreamListener {
  /** Starts the opening message: the stream type and the version. */
  public static final ByteString HEADER = Bytes.wrap(new byte[] {9, 1});

  /** Covers a handshake with one lost packet at 900 ms of delay. */
  private static final long UNREACHABLE_TIMEOUT_MILLIS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(AttachmentChannel.class);

  /** Receives the events. An exception closes the channel. */
  public interface Handler {
    void handleMessage(AttachmentMessage message);

    default void handleWritable() {}

    /** The last event. Not called after {@link AttachmentChannel#close}. */
    void handleFailure(String reason);
  }

  private final SerialExecutor executor;
  private final Handler handler;
  private final long idleTimeoutMillis;
  private volatile @Nullable PeerStream stream;
  private Cancellable unreachableTimer = () -> {};
  private Cancellable idleTimer = () -> {};
  private long arrivedBytes;
  private boolean active;
  private boolean reachable;
  private boolean closed;

  /** The channel fails after one to two times {@code idleTimeoutMillis} without any progress. */
  public AttachmentChannel(SerialExecutor executor, Handler handler, long idleTimeoutMillis) {
    this.executor = executor;
    this.handler = handler;
    this.idleTimeoutMillis = idleTimeoutMillis;
  }

  /** Returns the first message of an attachment stream, or null for any other stream. */
  public static @Nullable AttachmentMessage parseOpening(ByteString openingMessage) {
    try {
      return openingMessage.startsWith(HEADER)
          ? AttachmentMessage.parseFrom(openingMessage.substring(HEADER.size()))
          : null;
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Returns the group that {@code opening} names, or null. */
  public static @Nullable GroupId findGroupId(@Nullable AttachmentMessage opening) {
    return opening != null && opening.getGroupId().size() == GroupId.LENGTH
        ? new GroupId(opening.getGroupId())
        : null;
  }

  public static AttachmentReceipt createReceipt(ByteString id, Outcome outcome, String detail) {
    return AttachmentReceipt.newBuilder().setId(id).setOutcome(outcome).setDetail(detail).build();
  }

  /** Answers a stream that has asked how long its receiver has been running, and closes it. */
  public static void sendUptime(PeerStream stream, long uptimeMillis) {
    stream.sendMessage(
        AttachmentMessage.newBuilder().setUptimeMillis(uptimeMillis).build().toByteString());
    stream.close();
  }

  /** Dials {@code peer}. Call it on the executor. */
  public void openStream(
      PeerNetwork network, Endpoint peer, AttachmentMessage.Builder firstMessage) {
    ByteString opening = HEADER.concat(firstMessage.build().toByteString());
    stream = network.openStream(peer, () -> opening, this);
    setReachable(false);
    scheduleIdleCheck();
  }

  /** Makes this the listener of {@code accepted}, and passes on its first message. Any thread. */
  public void acceptStream(PeerStream accepted, AttachmentMessage firstMessage) {
    stream = accepted;
    runEvent(
        () -> {
          scheduleIdleCheck();
          handler.handleMessage(firstMessage);
        });
  }

  public PeerStream getStream() {
    return requireNonNull(stream);
  }

  public boolean isReachable() {
    return reachable;
  }

  public boolean isClosed() {
    return closed;
  }

  public void sendMessage(AttachmentMessage.Builder message) {
    getStream().sendMessage(message.build().toByteString());
  }

  public void sendReceipts(List<AttachmentReceipt> receipts) {
    sendMessage(
        AttachmentMessage.newBuilder()
            .setReceipts(AttachmentReceipts.newBuilder().addAllReceipts(receipts)));
  }

  /** Queues {@code event} on the executor, unless the channel is closed by then. Any thread. */
  public void runEvent(Runnable event) {
    executor.execute(
        () -> {
          if (closed) {
            return;
          }
          active = true;
          try {
            event.run();
          } catch (StorageException | IllegalArgumentException e) {
            LOG.debug("An attachment stream has failed", e);
            failChannel(String.valueOf(e.getMessage()));
          } catch (RuntimeException | Error e) {
            failChannel(e.toString());
            throw e;
          }
        });
  }

  /** Ends the stream after the queued messages. */
  public void close() {
    closed = true;
    unreachableTimer.cancel();
    idleTimer.cancel();
    getStream().close();
  }

  /** Closes the channel, and tells its handler. */
  public void failChannel(String reason) {
    if (!closed) {
      close();
      handler.handleFailure(reason);
    }
  }

  @Override
  public void onConnected() {
    runEvent(() -> setReachable(true));
  }

  @Override
  public void onDialFailed(String reason) {
    runEvent(() -> failChannel(reason));
  }

  @Override
  public void onMessage(ByteString message) {
    runEvent(
        () -> {
          getStream().releaseBytes(message.size());
          try {
            handler.handleMessage(AttachmentMessage.parseFrom(message));
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("Malformed attachment message", e);
          }
        });
  }

  @Override
  public void onWritable() {
    runEvent(handler::handleWritable);
  }

  @Override
  public void onSuspicionChanged(boolean suspected) {
    runEvent(() -> setReachable(!suspected));
  }

  @Override
  public void onClose(String reason) {
    runEvent(() -> failChannel(reason));
  }

  private void setReachable(boolean newReachable) {
    reachable = newReachable;
    unreachableTimer.cancel();
    if (!reachable) {
      unreachableTimer =
          executor.schedule(
              UNREACHABLE_TIMEOUT_MILLIS, () -> failChannel("The peer does not answer"));
    }
  }

  private void scheduleIdleCheck() {
    active = false;
    arrivedBytes = getStream().getArrivedBytes();
    idleTimer =
        executor.schedule(
            idleTimeoutMillis,
            () -> {
              if (active || getStream().getArrivedBytes() != arrivedBytes) {
                scheduleIdleCheck();
              } else {
                failChannel("The peer has been silent for " + idleTimeoutMillis + " ms");
              }
            });
  }
}
