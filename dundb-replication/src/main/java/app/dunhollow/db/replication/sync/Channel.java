package app.dunhollow.db.replication.sync;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.fetch.FetchPeer;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one stream to a group's executor. Outgoing messages wait until the log is on disk, so
 * that no peer learns of an entry that a power failure could remove.
 */
public final class Channel implements StreamListener, FetchPeer {
  private static final Logger LOG = LoggerFactory.getLogger(Channel.class);
  static final int REFUSAL_RETRY_MILLIS = 5_000;
  private static final int MAX_RETRY_MILLIS = 300_000;
  private static final long MIN_CLOCK_JUMP_MILLIS = 60_000;

  private final Executor groupExecutor;
  private final EventQueue events;
  private @Nullable PeerStream stream;
  private @Nullable SyncContext context;
  private @Nullable ChannelHandler handler;
  private final List<ByteString> heldMessages = new ArrayList<>();
  private @Nullable Refusal refusal;
  private @Nullable ExchangeTracker exchanges;
  private boolean connected;
  private @Nullable String dialFailure;
  private boolean closed;
  private boolean closedByPeer;
  private boolean suspected;
  private boolean confirmed;
  private long receivedBytes;
  private @Nullable Long peerClockOffsetMillis;

  /** The wall time minus the monotonic time when this side last reported its clock. */
  private volatile long reportedClockOffsetMillis = Long.MIN_VALUE / 2;

  Channel(Executor groupExecutor) {
    this.groupExecutor = groupExecutor;
    events = new EventQueue(groupExecutor, () -> context == null ? 0 : context.getNowMillis());
  }

  /** Creates the listener of a stream that is then passed to {@link SyncEngine#acceptStream}. */
  public static Channel createUnattached(Executor groupExecutor) {
    return new Channel(groupExecutor);
  }

  /**
   * Creates a listener that ignores every event, for a stream that has been answered and closed.
   */
  public static StreamListener createIgnoringListener() {
    return new Channel(Runnable::run);
  }

  /** Opens the stream. {@code openingMessage} is called on any thread. */
  void dial(SyncContext newContext, Endpoint peer, Supplier<SyncMessage> openingMessage) {
    dial(newContext, new Candidate(peer, DialPriority.NORMAL), openingMessage);
  }

  void dial(SyncContext newContext, Candidate peer, Supplier<SyncMessage> openingMessage) {
    GroupId groupId = newContext.state.getGroupId();
    Clock clock = newContext.machine.environment().clock();
    Supplier<SyncMessage> message =
        newContext.isTrusted(peer.endpoint().id())
            ? () -> addWallTime(openingMessage.get(), clock)
            : openingMessage;
    ExchangeTracker tracker = ExchangeTracker.forDial(newContext);
    exchanges = tracker;
    attach(
        newContext,
        newContext
            .machine
            .network()
            .openStream(
                peer.endpoint(),
                peer.priority(),
                () -> OpeningMessage.encode(groupId, tracker.addRequest(message.get())),
                this));
  }

  void attach(SyncContext newContext, PeerStream newStream) {
    context = newContext;
    stream = newStream;
    exchanges = exchanges == null ? new ExchangeTracker(newContext) : exchanges;
    newContext.channels.add(this);
  }

  void setHandler(ChannelHandler newHandler) {
    handler = newHandler;
  }

  @Override
  public PeerStream getStream() {
    return requireNonNull(stream);
  }

  ExchangeTracker getExchanges() {
    return requireNonNull(exchanges);
  }

  MachineId getPeer() {
    return getStream().getPeer();
  }

  boolean isConnected() {
    return connected && !closed;
  }

  boolean hasDialFailed() {
    return dialFailure != null && !connected;
  }

  /** Returns why a dial has not connected. */
  String getDialFailure() {
    return dialFailure == null ? "no response" : dialFailure;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns whether both directions are known to work at present. */
  boolean isBidirectional() {
    return (connected || confirmed) && !suspected;
  }

  /** Returns whether this is the transfer of a join whose other end has stopped answering. */
  boolean isSuspected() {
    return suspected;
  }

  boolean wasClosedByPeer() {
    return closedByPeer;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns a lower bound of the peer's wall time, or null if it has reported none. */
  @Nullable Long findPeerWallMillis() {
    return peerClockOffsetMillis == null
        ? null
        : peerClockOffsetMillis + getContext().getNowMillis();
  }

  /** Returns the refusal, by either side, that ended this channel. */
  @Nullable Refusal getRefusal() {
    return refusal;
  }

  @Override
  public void sendMessage(SyncMessage.Builder message) {
    Clock clock = getContext().machine.environment().clock();
    boolean hasClockJumped =
        Math.abs(clock.getWallMillis() - clock.getMonotonicMillis() - reportedClockOffsetMillis)
            >= MIN_CLOCK_JUMP_MILLIS;
    ByteString bytes =
        (hasClockJumped && getContext().isTrusted(getPeer())
                ? addWallTime(message.build(), clock)
                : message.build())
            .toByteString();
    if (heldMessages.isEmpty() && getContext().state.getLog().isDurable()) {
      getStream().sendMessage(bytes);
      return;
    }
    if (heldMessages.isEmpty()) {
      getContext().channelsWithHeldMessages.add(this);
    }
    heldMessages.add(bytes);
  }

  void releaseHeldMessages() {
    heldMessages.forEach(getStream()::sendMessage);
    heldMessages.clear();
  }

  void refuse(Refusal.Builder reason) {
    refusal = reason.build();
    getStream().sendMessage(SyncMessage.newBuilder().setRefusal(refusal).build().toByteString());
    close();
  }

  void close() {
    if (closed) {
      return;
    }
    abort();
    getContext().channels.remove(this);
    getContext().markTopologyChanged();
    if (handler != null) {
      handler.handleClose();
    }
  }

  /** Closes the stream without notifying the handler. */
  void abort() {
    closed = true;
    getStream().close();
  }

  void dispatchMessage(ByteString bytes) {
    receivedBytes += bytes.size();
    runGuarded(
        () -> {
          SyncMessage message = RefusedInputException.parseInput(SyncMessage.parser(), bytes);
          if (LOG.isTraceEnabled()) {
            LOG.trace(
                "Received millis={} self={} peer={} channel={} kind={} bytes={}",
                getContext().getNowMillis(),
                getContext().self,
                getPeer(),
                hashCode(),
                message.getKindCase(),
                bytes.size());
          }
          if (message.hasWallMillis()) {
            peerClockOffsetMillis = message.getWallMillis() - getContext().getNowMillis();
            getContext().machine.confirmedClock().recordPeerTime(message.getWallMillis());
          }
          getExchanges().handleMessage(message);
          if (message.hasRefusal()) {
            recordRefusal(message.getRefusal());
            close();
          } else {
            requireNonNull(handler).handleMessage(message);
          }
        });
  }

  /** Like {@link #runGuarded}, for an action that another channel's event or a task causes. */
  void runIfOpen(Runnable action) {
    if (!closed) {
      runGuarded(action);
    }
  }

  /** Runs {@code action} in a later task, by {@link #runIfOpen}. */
  void queueTask(Runnable action) {
    groupExecutor.execute(() -> runIfOpen(action));
  }

  /** Runs {@code action}, and limits the effect of bad input or a bad record to this channel. */
  void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RefusedInputException e) {
      LOG.info(
          "Refused input: peer={}, code={}, reason={}", getPeer(), e.getCode(), e.getMessage());
      Refusal.Builder reason =
          Refusal.newBuilder()
              .setCode(e.getCode())
              .setMessage(e.getMessage())
              .setRetryAfterMillis(REFUSAL_RETRY_MILLIS);
      recordRefusal(reason.build());
      refuse(reason);
    } catch (CorruptRecordException e) {
      close();
      getContext().repair.scheduleRepair(e, getContext().getNowMillis());
    }
  }

  @Override
  public void onConnected() {
    queueEvent(
        () -> {
          connected = true;
          getContext().markTopologyChanged();
        });
  }

  @Override
  public void onConfirmed() {
    queueEvent(
        () -> {
          confirmed = true;
          getContext().markTopologyChanged();
        });
  }

  @Override
  public void onDialFailed(String reason) {
    queueEvent(
        () -> {
          dialFailure = reason;
          getContext().markTopologyChanged();
        });
  }

  @Override
  public void onMessage(ByteString message) {
    queueEvent(
        () -> {
          dispatchMessage(message);
          getStream().releaseBytes(message.size());
        });
  }

  @Override
  public void onSuspicionChanged(boolean newSuspected) {
    queueEvent(
        () -> {
          suspected = newSuspected;
          getContext().markTopologyChanged();
          // A join keeps its transfer through an outage, and the joiner asks other donors
          // meanwhile.
          // Any other stream starts anew, because both logs may change before the peer returns.
          boolean joining = getContext().state.getGate().getPhase() == GateRecord.Phase.JOINING;
          if (suspected
              && !(handler instanceof Session session && (joining || session.isServingJoin()))) {
            close();
          }
        });
  }

  @Override
  public void onWritable() {
    // The pass that follows every event resumes the sender.
    queueEvent(() -> {});
  }

  @Override
  public void onClose(String reason) {
    queueEvent(
        () -> {
          closedByPeer = reason.equals(CLOSED_BY_PEER);
          LOG.debug("Stream closed: peer={}, reason={}", getPeer(), reason);
          close();
        });
  }

  private SyncMessage addWallTime(SyncMessage message, Clock clock) {
    long wallMillis = clock.getWallMillis();
    reportedClockOffsetMillis = wallMillis - clock.getMonotonicMillis();
    return message.toBuilder().setWallMillis(wallMillis).build();
  }

  private void recordRefusal(Refusal reason) {
    refusal = reason;
    if (connected || getContext().isTrusted(getPeer())) {
      getContext().lastError = new ReplicaError(reason.getCode(), reason.getMessage());
      getContext()
          .postponeDial(getPeer(), Math.min(reason.getRetryAfterMillis(), MAX_RETRY_MILLIS));
    }
  }

  private void queueEvent(Runnable event) {
    events.addEvent(
        () -> {
          if (context == null || closed) {
            return;
          }
          context.detectPause();
          if (!closed) {
            event.run();
          }
        });
  }

  private SyncContext getContext() {
    return requireNonNull(context);
  }
}
