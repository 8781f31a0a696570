package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.proto.Refusal;
import app.dunhollow.db.replication.proto.SyncMessage;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The open channels of one group. */
public final class ChannelTable {
  private static final int MAX_RETRY_MILLIS = 300_000;

  /** Receives the events that concern the whole group. */
  public interface Listener {
    /** Runs before each event of a channel, and may close it. */
    default void beforeEvent() {}

    /** {@code peer} has refused the group, because its operator has deleted it. */
    default void onOperatorDeletion(MachineId peer) {}

    /** {@code failure} has ended a channel. */
    void onCorruption(CorruptRecordException failure);
  }

  private final ReplicaState state;
  private final EventLoop loop;
  private final DialBackoff backoff;
  private final LastError lastError;
  private final Listener listener;
  private final Set<Channel> openChannels = new LinkedHashSet<>();
  private final List<Channel> channelsWithHeldMessages = new ArrayList<>();
  private volatile ExchangeRequest exchangeRequest = ExchangeRequest.NONE;
  private long completedExchangeNumber;
  private long uncommittedBytes;
  private boolean paused;
  private @Nullable EarlyStream earlyStream;

  public ChannelTable(
      ReplicaState state,
      EventLoop loop,
      DialBackoff backoff,
      LastError lastError,
      Listener listener) {
    this.state = state;
    this.loop = loop;
    this.backoff = backoff;
    this.lastError = lastError;
    this.listener = listener;
  }

  /** Opens a stream. {@code openingMessage} is called on any thread. */
  public Channel dial(
      ChannelHandler handler, Candidate peer, Supplier<SyncMessage> openingMessage) {
    Channel channel = new Channel(loop);
    channel.setHandler(handler);
    channel.dial(this, peer, openingMessage);
    return channel;
  }

  /** Lets the next dial adopt {@code stream}. */
  public void offerStream(@Nullable EarlyStream stream) {
    earlyStream = stream;
  }

  PeerStream openStream(Candidate peer, Supplier<ByteString> openingMessage, Channel channel) {
    if (!state.isHost() && state.hasFounding() && state.getMembership().isHost(peer.id())) {
      state.getMachine().network().declareHost(peer.id());
    }
    PeerStream adopted =
        earlyStream == null ? null : earlyStream.adoptStream(peer, openingMessage, channel);
    earlyStream = null;
    return adopted != null
        ? adopted
        : state
            .getMachine()
            .network()
            .openStream(peer.endpoint(), peer.priority(), openingMessage, channel);
  }

  public Set<Channel> getOpen() {
    return Collections.unmodifiableSet(openChannels);
  }

  /** Returns the latest number from {@code Replica.requestExchange}. Any thread. */
  public long getExchangeNumber() {
    return exchangeRequest.number();
  }

  public void setExchangeRequest(ExchangeRequest request) {
    exchangeRequest = request;
  }

  /** Returns the latest exchange after which this machine has been caught up. */
  public long getCompletedExchangeNumber() {
    return completedExchangeNumber;
  }

  public void completeExchange(long number) {
    completedExchangeNumber = Math.max(completedExchangeNumber, number);
  }

  /** Returns whether an exchange that needs a majority of the hosts is incomplete. */
  public boolean isAwaitingMajority() {
    return exchangeRequest.majorityNumber() > completedExchangeNumber;
  }

  /** See {@code Replica.setPaused}. */
  public boolean isPaused() {
    return paused;
  }

  public void setPaused(boolean newPaused) {
    paused = newPaused;
  }

  /** Returns the size of the messages since the latest store commit. */
  public long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Sends the messages that waited until the log was durable. */
  public void handleCommit() {
    uncommittedBytes = 0;
    channelsWithHeldMessages.forEach(Channel::releaseHeldMessages);
    channelsWithHeldMessages.clear();
  }

  /** Tells every peer whether this group's executor is {@code blocked}. Any thread. */
  public synchronized void announceBlocked(boolean blocked) {
    ByteString message = SyncMessage.newBuilder().setBlocked(blocked).build().toByteString();
    openChannels.forEach(channel -> channel.getStream().sendMessage(message));
  }

  public void closeAll() {
    List.copyOf(openChannels).forEach(Channel::close);
  }

  /** Closes all streams without notifying their handlers. */
  public void abortAll() {
    openChannels.forEach(Channel::abort);
  }

  ReplicaState getState() {
    return state;
  }

  EventLoop getLoop() {
    return loop;
  }

  Listener getListener() {
    return listener;
  }

  synchronized void add(Channel channel) {
    openChannels.add(channel);
  }

  synchronized void remove(Channel channel) {
    openChannels.remove(channel);
    loop.markTopologyChanged();
  }

  void recordMessage(int byteCount) {
    uncommittedBytes += byteCount;
  }

  void addHeldMessages(Channel channel) {
    channelsWithHeldMessages.add(channel);
  }

  void recordRefusal(MachineId peer, Refusal reason) {
    lastError.set(new ReplicaError(reason.getCode(), reason.getMessage()));
    if (reason.getCode().equals(ReplicaError.DELETED_BY_OPERATOR_CODE)) {
      listener.onOperatorDeletion(peer);
    }
    backoff.postponeDial(peer, Math.min(reason.getRetryAfterMillis(), MAX_RETRY_MILLIS));
  }
}
