package app.dunhollow.db.replication.channel;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.replication.feature.Feature;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.Batch;
import app.dunhollow.db.replication.proto.GateRecord;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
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
public final class Channel implements StreamListener {
  private static final Logger LOG = LoggerFactory.getLogger(Channel.class);
  public static final int REFUSAL_RETRY_MILLIS = 5_000;

  private final Executor groupExecutor;
  private final EventQueue events;
  private @Nullable PeerStream stream;
  private @Nullable ChannelTable table;
  private @Nullable ChannelHandler handler;
  private final List<ByteString> heldMessages = new ArrayList<>();
  private @Nullable Refusal refusal;
  private @Nullable ExchangeTracker exchanges;
  private boolean connected;
  private @Nullable String dialFailure;
  private boolean closed;
  private boolean closedByPeer;
  private boolean stalled;
  private boolean suspected;
  private boolean peerBlocked;
  private boolean confirmed;
  private long receivedBytes;
  private long sentBytes;
  private @Nullable Long peerClockOffsetMillis;
  private boolean peerTimePending;
  private @Nullable MachineId peerActingId;
  private FeatureSet peerFeatures = FeatureSet.NONE;
  private boolean featuresAnnounced;
  private @Nullable BatchPacking packing;
  private boolean skipsNextState;

  private final ClockReport clockReport = new ClockReport();

  Channel(Executor groupExecutor) {
    this.groupExecutor = groupExecutor;
    events =
        new EventQueue(
            groupExecutor, () -> table == null ? () -> false : table.getLoop().startSlice());
  }

  /** Creates the listener of a stream that is then passed to {@link #attach}. */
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
  void dial(ChannelTable newTable, Candidate peer, Supplier<SyncMessage> openingMessage) {
    GroupId groupId = newTable.getState().getGroupId();
    Clock clock = newTable.getState().getMachine().environment().clock();
    Supplier<SyncMessage> message =
        newTable.getState().isTrusted(peer.endpoint().id())
            ? () -> clockReport.addWallTime(openingMessage.get().toBuilder(), clock).build()
            : openingMessage;
    ExchangeTracker tracker = ExchangeTracker.forDial(newTable);
    exchanges = tracker;
    long features = newTable.getState().getMachine().features().bits();
    featuresAnnounced = true;
    attach(
        newTable,
        newTable.openStream(
            peer,
            () ->
                OpeningMessage.encode(
                    groupId,
                    tracker.addRequest(message.get().toBuilder().setFeatures(features).build())),
            this));
  }

  public void attach(ChannelTable newTable, PeerStream newStream) {
    table = newTable;
    stream = newStream;
    exchanges = exchanges == null ? new ExchangeTracker(newTable) : exchanges;
    newTable.add(this);
  }

  public void setHandler(ChannelHandler newHandler) {
    handler = newHandler;
  }

  public PeerStream getStream() {
    return requireNonNull(stream);
  }

  public ExchangeTracker getExchanges() {
    return requireNonNull(exchanges);
  }

  public MachineId getPeer() {
    return getStream().getPeer();
  }

  /** Returns what the peer has announced in its first message; nothing before that message. */
  public FeatureSet getPeerFeatures() {
    return peerFeatures;
  }

  /** Returns whether both ends announce {@code feature}; false before the peer's first message. */
  public boolean hasFeature(Feature feature) {
    return peerFeatures.contains(feature) && getState().getMachine().features().contains(feature);
  }

  public boolean isConnected() {
    return connected && !closed;
  }

  public boolean hasDialFailed() {
    return dialFailure != null && !connected;
  }

  /** Returns why a dial has not connected. */
  /**
   * Returns whether a host has refused an attempt of the dial, and expected the same of the other
   * hosts.
   */
  public boolean isFleetOverloaded() {
    return getDialFailure().contains(FLEET_OVERLOADED);
  }

  public String getDialFailure() {
    return dialFailure == null ? "no response" : dialFailure;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Returns whether both directions are known to work at present. */
  public boolean isBidirectional() {
    return (connected || confirmed) && !suspected && !peerBlocked;
  }

  /** Returns whether the peer's {@link ExecutorWatchdog} reports that it processes no message. */
  public boolean isPeerBlocked() {
    return peerBlocked;
  }

  /**
   * Returns whether the other end has stopped answering; see {@link ChannelHandler#outlastsOutage}.
   */
  public boolean isSuspected() {
    return suspected;
  }

  /** See {@link StreamListener#onStallChanged}. */
  public boolean isStalled() {
    return stalled;
  }

  public boolean wasClosedByPeer() {
    return closedByPeer;
  }

  /** Includes the messages that are still queued. */
  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns a lower bound of the peer's wall time, or null if it has reported none. */
  public @Nullable Long findPeerWallMillis() {
    return peerClockOffsetMillis == null ? null : peerClockOffsetMillis + getNowMillis();
  }

  /** Returns the refusal, by either side, that ended this channel. */
  public @Nullable Refusal getRefusal() {
    return refusal;
  }

  /**
   * Returns the id whose role attests the peer's commits. A removed copy of a device can answer
   * under the original's key.
   */
  public MachineId getForwarder() {
    return peerActingId != null && getState().getMembership().isRemoved(peerActingId)
        ? peerActingId
        : getPeer();
  }

  /** Omits the next state, which would repeat the answer that the peer already has. */
  public void skipNextState() {
    skipsNextState = true;
  }

  /** Returns true once after {@link #skipNextState}. */
  public boolean takeStateSkip() {
    boolean skips = skipsNextState;
    skipsNextState = false;
    return skips;
  }

  public void sendMessage(SyncMessage.Builder message) {

    if (!featuresAnnounced && !message.hasProofRequest()) {
      featuresAnnounced = true;
      message.setFeatures(getState().getMachine().features().bits());
    }
    packEntries(message);
    if (message.hasState() && !connected && !getState().getMachine().keys().isEmpty()) {
      message.setActingDeviceId(getState().getSelf().bytes());
    }
    Clock clock = getState().getMachine().environment().clock();
    if (clockReport.isDue(clock) && getState().isTrusted(getPeer())) {
      clockReport.addWallTime(message, clock);
    }
    ByteString bytes = message.build().toByteString();
    sentBytes += bytes.size();
    if (heldMessages.isEmpty() && getState().getLog().isDurable()) {
      getStream().sendMessage(bytes);
      return;
    }
    if (heldMessages.isEmpty()) {
      getTable().addHeldMessages(this);
    }
    heldMessages.add(bytes);
  }

  void releaseHeldMessages() {
    heldMessages.forEach(getStream()::sendMessage);
    heldMessages.clear();
  }

  public void refuse(Refusal.Builder reason) {
    refusal = reason.build();
    getStream().sendMessage(SyncMessage.newBuilder().setRefusal(refusal).build().toByteString());
    close();
  }

  public void close() {
    if (closed) {
      return;
    }
    abort();
    getTable().remove(this);
    if (handler != null) {
      handler.handleClose();
    }
  }

  /** Returns whether this is an accepted stream that works, and has no event queued. */
  public boolean canDetach() {
    return !connected && !suspected && !peerBlocked && peerActingId == null && events.isEmpty();
  }

  /** Applies the events that the stream had before it was attached, ahead of the next pass. */
  public void restoreLiveness(boolean wasConfirmed, boolean wasStalled) {
    confirmed = wasConfirmed;
    stalled = wasStalled;
  }

  /** Gives the open stream back to its owner, without notifying the handler. */
  public void detach() {
    closed = true;
    getTable().remove(this);
  }

  /** Closes the stream without notifying the handler. */
  public void abort() {
    closed = true;
    getStream().close();
  }

  public void dispatchMessage(ByteString bytes) {
    receivedBytes += bytes.size();
    getTable().recordMessage(bytes.size());
    runGuarded(
        () -> {
          SyncMessage message = RefusedInputException.parseInput(SyncMessage.parser(), bytes);
          if (LOG.isTraceEnabled()) {
            LOG.trace(
                "Received millis={} self={} peer={} channel={} kind={} bytes={}",
                getNowMillis(),
                getState().getSelf(),
                getPeer(),
                hashCode(),
                message.getKindCase(),
                bytes.size());
          }
          if (message.hasBlocked()) {
            peerBlocked = message.getBlocked();
            getTable().getLoop().markTopologyChanged();
            return;
          }
          if (message.getFeatures() != 0) {
            peerFeatures = new FeatureSet(message.getFeatures());
          }
          if (message.hasWallMillis()) {
            peerClockOffsetMillis = message.getWallMillis() - getNowMillis();
            peerTimePending = true;
          }
          if (message.getActingDeviceId().size() == MachineId.LENGTH) {
            peerActingId = new MachineId(message.getActingDeviceId());
          }
          recordPeerTime();
          getExchanges().handleMessage(message);
          if (message.hasRefusal()) {
            recordRefusal(message.getRefusal());
            close();
          } else {
            requireNonNull(handler).handleMessage(unpackEntries(message));
          }
        });
  }

  /** Like {@link #runGuarded}, for an action that another channel's event or a task causes. */
  public void runIfOpen(Runnable action) {
    if (!closed) {
      runGuarded(action);
    }
  }

  /** Runs {@code action} in a later task, by {@link #runIfOpen}. */
  public void queueTask(Runnable action) {
    groupExecutor.execute(() -> runIfOpen(action));
  }

  /** Runs {@code action}, and limits the effect of bad input or a bad record to this channel. */
  public void runGuarded(Runnable action) {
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
      getTable().getListener().onCorruption(e);
    }
  }

  @Override
  public void onConnected() {
    queueEvent(
        () -> {
          connected = true;
          getTable().getLoop().markTopologyChanged();
        });
  }

  @Override
  public void onConfirmed() {
    queueEvent(
        () -> {
          confirmed = true;
          getTable().getLoop().markTopologyChanged();
        });
  }

  @Override
  public void onDialFailed(String reason) {
    queueEvent(
        () -> {
          dialFailure = reason;
          getTable().getLoop().markTopologyChanged();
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
  public void onStallChanged(boolean newStalled) {
    queueEvent(
        () -> {
          stalled = newStalled;
          getTable().getLoop().markTopologyChanged();
        });
  }

  @Override
  public void onSuspicionChanged(boolean newSuspected) {
    queueEvent(
        () -> {
          suspected = newSuspected;
          getTable().getLoop().markTopologyChanged();
          if (suspected && !requireNonNull(handler).outlastsOutage()) {
            close();
          } else {
            requireNonNull(handler).handleSuspicionChange();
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

  private void packEntries(SyncMessage.Builder message) {
    if (message.hasSnapshotOffer() && packing != null) {
      packing.endSeries();
    } else if (message.hasBatch()
        && hasFeature(Feature.PACKED_ENTRIES)
        && getState().getLog().getControlBytes() >= BatchPacking.MIN_LOG_CONTROL_BYTES
        && !getState().getMembership().hasBeenHost(getPeer())) {
      message.setBatch(
          getPacking().packBatch(message.getBatch(), getState().getLog().getControlBytes()));
    }
    if (message.getBatch().getEntriesCount() > 0
        && hasFeature(Feature.PACKED_ENTRIES)
        && !getState().isHost()
        && getState().getMembership().getRole(getPeer()) != null) {
      message.setBatch(
          getPacking().shortenCommits(message.getBatch()).toBuilder().setUsesSlots(true));
    }
  }

  private SyncMessage unpackEntries(SyncMessage message) {
    Batch batch = message.getBatch();
    if (!message.hasBatch() || (packing == null && !batch.hasPacked() && !batch.getUsesSlots())) {
      return message;
    }
    RefusedInputException.checkInput(featuresAnnounced, "Packed entries precede the handshake");
    Batch restored = batch.getUsesSlots() ? getPacking().restoreCommits(batch) : batch;
    return message.toBuilder().setBatch(getPacking().unpackBatch(restored)).build();
  }

  private BatchPacking getPacking() {
    packing = packing == null ? new BatchPacking(getState().getGroupId()) : packing;
    return packing;
  }

  /** A peer reports its time once, which can be before it has proved its membership. */
  private void recordPeerTime() {
    // A joiner does not yet know its donor as a member or host.
    if (peerTimePending
        && (getState().isTrusted(getPeer())
            || getState().getGate().getPhase() == GateRecord.Phase.JOINING)) {
      peerTimePending = false;
      getState().getMachine().confirmedClock().recordPeerTime(requireNonNull(findPeerWallMillis()));
    }
  }

  private void recordRefusal(Refusal reason) {
    refusal = reason;
    if (connected || getState().isTrusted(getPeer())) {
      getTable().recordRefusal(getPeer(), reason);
    }
  }

  /** Runs {@code event} after the queued messages, in the same time slice if that has not ended. */
  public void queueEvent(Runnable event) {
    events.addEvent(
        () -> {
          if (table == null || closed) {
            return;
          }
          table.getListener().beforeEvent();
          if (!closed) {
            event.run();
          }
        });
  }

  private long getNowMillis() {
    return getState().getMachine().environment().clock().getMonotonicMillis();
  }

  public EventLoop getLoop() {
    return getTable().getLoop();
  }

  private ReplicaState getState() {
    return getTable().getState();
  }

  private ChannelTable getTable() {
    return requireNonNull(table);
  }
}
