package app.dunhollow.db.replication.link;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Connection;
import app.dunhollow.db.core.net.ConnectionListener;
import app.dunhollow.db.replication.link.wire.LinkFrame;
import app.dunhollow.db.replication.link.wire.LinkSegment;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection or attempt, and the streams bound to it. Its {@link PeerLink} is the lock. */
final class MultiplexedConnection implements ConnectionListener {
  /**
   * The life cycle. Every state can also change to {@code CLOSED}.
   *
   * <pre>
   * DIALING -> CONFIRMED: the peer completed the handshake
   * ACCEPTED -> UNCONFIRMED: the first frame arrived
   * UNCONFIRMED -> CONFIRMED: the second frame arrived
   * </pre>
   */
  private enum State {
    DIALING,
    ACCEPTED,
    /** May be a replay, an abandoned attempt, or one whose replies are lost. */
    UNCONFIRMED,
    /** Has worked in both directions. */
    CONFIRMED,
    CLOSED
  }

  /** An attempt takes 3.6 s at 900 ms of delay; the rest is for relays and a busy peer. */
  private static final long DIAL_TIMEOUT_MILLIS = 10_000;

  /** One round trip at 900 ms, and the same tolerance for silence as afterward. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 4_250;

  private static final long CONFIRMATION_SUSPICION_MILLIS = 2_000;

  /** With a longer round trip, dials that start only after a timeout can miss the 10 seconds. */
  private static final long SLOW_ROUND_TRIP_MILLIS = 1_250;

  private static final long IDLE_TIMEOUT_MILLIS = 15_000;
  private static final int MAX_STREAM_COUNT = 100_000;
  private static final int MAX_REASON_LENGTH = 200;

  /** Both ends compute the same order, so a redundant connection becomes idle and closes. */
  static final Comparator<MultiplexedConnection> PREFERENCE =
      Comparator.comparing(MultiplexedConnection::isRelayed)
          .thenComparingInt(connection -> connection.rank);

  private final PeerLink link;
  private final LinkTimer timer;
  private final LivenessMonitor liveness;
  private final UnauthorizedQuota quota;
  private final Map<Long, MultiplexedStream> streams = new LinkedHashMap<>();

  /** Until confirmation: the segments of the first frame (dialer), or its duplicates (acceptor). */
  private final Map<Long, LinkSegment> firstSegments = new LinkedHashMap<>();

  private @Nullable FrameWriter writer;
  private @Nullable Address dialedAddress;
  private State state = State.ACCEPTED;
  private boolean relayed;
  private long roundTripMillis;

  /** The tick time since which the peer reports silence. */
  private long peerSilenceMillis = Long.MAX_VALUE;

  private boolean suspected;
  private int rank;
  private final long dialMillis;
  private long stateStartMillis;
  private long lastUsedMillis;

  MultiplexedConnection(PeerLink link) {
    this.link = link;
    timer = link.getContext().timer();
    liveness = new LivenessMonitor(timer, link.getContext().environment().clock());
    quota = new UnauthorizedQuota(link.getContext().unauthorizedBytes());
    stateStartMillis = timer.getTickTimeMillis();
    dialMillis = stateStartMillis;
  }

  void accept(Connection connection) {
    writer = new FrameWriter(connection, liveness, this::removeStream);
  }

  /** Starts an attempt. {@code openingSegments} is called without the lock. */
  void dial(Address address, Supplier<List<LinkSegment>> openingSegments) {
    state = State.DIALING;
    dialedAddress = address;
    relayed = address.isRelayed();
    rank = link.getContext().environment().random().nextInt();
    quota.lift();
    accept(
        link.getContext()
            .transport()
            .dial(link.getPeer(), address, () -> createFirstFrame(openingSegments.get()), this));
  }

  private ByteString createFirstFrame(List<LinkSegment> segments) {
    synchronized (link) {
      segments.removeIf(segment -> !isDialing() || !link.isStreamPending(segment.getStreamId()));
      segments.forEach(segment -> firstSegments.put(segment.getStreamId(), segment));
      LinkFrame.Builder frame =
          LinkFrame.newBuilder().addAllSegments(segments).setRelayed(relayed).setRank(rank);
      liveness.stampFrame(frame);
      return FrameCodec.encodeFrame(frame.build());
    }
  }

  @Override
  public void onOpen() {
    synchronized (link) {
      if (state != State.DIALING) {
        return;
      }
      markConfirmed();
      LinkFrame.Builder confirmation = LinkFrame.newBuilder();
      for (long streamId : firstSegments.keySet()) {
        if (!link.isStreamPending(streamId)) {
          confirmation.addWithdrawnStreamIds(streamId);
        }
      }
      getWriter().sendFrame(confirmation);
      link.useConnection(this);
      firstSegments.clear();
    }
  }

  @Override
  public void onFrame(ByteString bytes) {
    synchronized (link) {
      try {
        if (state != State.CLOSED) {
          receiveFrame(FrameCodec.decodeFrame(bytes), bytes.size());
        }
      } catch (ProtocolException e) {
        close("Protocol violation: " + e.getMessage());
      }
    }
  }

  @Override
  public void onWritable() {
    synchronized (link) {
      getWriter().sendSegments();
    }
  }

  @Override
  public void onClose(String reason) {
    synchronized (link) {
      if (state == State.DIALING) {
        link.recordRefusal(requireNonNull(dialedAddress), reason);
      }
      abort(reason);
    }
  }

  boolean isRelayed() {
    return relayed;
  }

  boolean isDialing() {
    return state == State.DIALING;
  }

  /** Returns the tick time at which this connection was dialed or accepted. */
  long getDialMillis() {
    return dialMillis;
  }

  /** Returns whether {@code other} is an earlier, unanswered attempt at the same address. */
  boolean hasOvertaken(MultiplexedConnection other) {
    return other.isDialing()
        && other.dialMillis < dialMillis
        && Objects.equals(other.dialedAddress, dialedAddress);
  }

  /** Returns whether new streams may be bound to this connection. */
  boolean isUsable() {
    return state == State.CONFIRMED && !liveness.isSuspect() && !suspected;
  }

  long getStateDurationMillis() {
    return timer.getTickTimeMillis() - stateStartMillis;
  }

  boolean hasStream(long streamId) {
    return streams.containsKey(streamId);
  }

  void markAuthorized() {
    quota.lift();
  }

  void bindStream(MultiplexedStream stream) {
    streams.put(stream.getId(), stream);
    stream.bindConnection(this, firstSegments.containsKey(stream.getId()));
  }

  boolean hasUnsentData() {
    return writer != null && writer.hasUnsentData();
  }

  void requestSend(MultiplexedStream stream) {
    getWriter().addReadyStream(stream);
    getWriter().sendSegments();
  }

  void removeStream(MultiplexedStream stream) {
    streams.remove(stream.getId());
    getWriter().removeStream(stream);
    lastUsedMillis = timer.getTickTimeMillis();
  }

  void abortStream(long streamId, String reason) {
    MultiplexedStream stream = streams.get(streamId);
    if (stream != null) {
      removeStream(stream);
      stream.abort(reason);
    }
  }

  void closeLocallyOpenedStreams(String reason) {
    for (MultiplexedStream stream : new ArrayList<>(streams.values())) {
      if (stream.isOpenedLocally()) {
        stream.closeAndNotify(reason);
      }
    }
  }

  /** Sends a heartbeat if one is due, and enforces the timeouts. */
  void handleTick() {
    boolean silenceStarted =
        canSend()
            && liveness.setReportingSilence(
                state == State.CONFIRMED ? liveness.isSuspect() : isSuspect());
    updateSuspicion();
    if (canSend() && (silenceStarted || liveness.isHeartbeatDue()) && getWriter().isWritable()) {
      getWriter().sendFrame(LinkFrame.newBuilder());
    }
    if (state != State.CONFIRMED) {
      long timeoutMillis = isDialing() ? DIAL_TIMEOUT_MILLIS : CONFIRMATION_TIMEOUT_MILLIS;
      if (getStateDurationMillis() > timeoutMillis) {
        close("Connection not confirmed within " + timeoutMillis + " ms");
      }
    } else if (liveness.isTimedOut()) {
      link.setInitialSlackMillis(liveness.getSuccessorSlackMillis());
      close("No frame received for " + liveness.getSilenceMillis() + " ms");
    } else if (streams.isEmpty()
        && timer.getTickTimeMillis() - lastUsedMillis > IDLE_TIMEOUT_MILLIS) {
      close("No stream for " + IDLE_TIMEOUT_MILLIS + " ms");
    }
  }

  /** Closes the connection. The peer gets {@code reason}, which also reveals a one-way cut. */
  void close(String reason) {
    if (state != State.DIALING && state != State.CLOSED) {
      getWriter().sendFrame(LinkFrame.newBuilder().setCloseReason(reason));
    }
    abort(reason);
  }

  private void abort(String reason) {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    getWriter().close();
    quota.lift();
    streams.values().forEach(stream -> stream.abort(reason));
    streams.clear();
    link.removeConnection(this);
  }

  private void receiveFrame(LinkFrame frame, int byteCount) throws ProtocolException {
    String reason = frame.getCloseReason();
    if (!reason.isEmpty()) {
      String excerpt = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
      abort("Connection closed by the peer: " + excerpt.replaceAll("\\p{Cntrl}", " "));
      return;
    }
    if (state == State.ACCEPTED) {
      state = State.UNCONFIRMED;
      relayed = frame.getRelayed();
      rank = frame.getRank();
    } else if (state == State.UNCONFIRMED) {
      receiveConfirmation(frame);
    } else if (!relayed && frame.getSegmentsCount() == 0) {
      liveness.measureHeartbeatPhase();
    }
    liveness.recordReceivedFrame(frame, byteCount);
    peerSilenceMillis =
        frame.getReportsSilence()
            ? Math.min(peerSilenceMillis, timer.getTickTimeMillis())
            : Long.MAX_VALUE;
    updateSuspicion();
    for (LinkSegment segment : frame.getSegmentsList()) {
      if (state == State.UNCONFIRMED && !link.recordFirstFrameStream(segment.getStreamId())) {
        firstSegments.put(segment.getStreamId(), segment);
      } else {
        receiveSegment(segment);
      }
    }
    if (state == State.CONFIRMED && !suspected && !link.expectsEarlierAnswer(roundTripMillis)) {
      link.useConnection(this);
    }
  }

  private void receiveConfirmation(LinkFrame frame) throws ProtocolException {
    markConfirmed();
    for (long streamId : frame.getWithdrawnStreamIdsList()) {
      firstSegments.remove(streamId);
      abortStream(streamId, "Stream withdrawn by the peer");
    }
    for (LinkSegment duplicate : firstSegments.values()) {
      receiveSegment(duplicate);
    }
    firstSegments.clear();
  }

  private void receiveSegment(LinkSegment segment) throws ProtocolException {
    long streamId = segment.getStreamId();
    if (segment.getOpen()) {
      receiveOpen(streamId);
    }
    MultiplexedStream stream = streams.get(streamId);
    if (stream == null) {
      return; // The segment was in flight when this end closed the stream.
    }
    if (!stream.isOpenedLocally() && !quota.tryCharge(segment.getData().size())) {
      refuseStream(streamId);
      return;
    }
    stream.receiveSegment(segment);
    if (segment.getClose()) {
      abortStream(streamId, StreamListener.CLOSED_BY_PEER);
    }
  }

  private void receiveOpen(long streamId) throws ProtocolException {
    if (hasStream(streamId)) {
      throw new ProtocolException("Stream is already open: streamId=" + streamId);
    }
    if (streams.size() >= MAX_STREAM_COUNT || !quota.tryCharge(UnauthorizedQuota.STREAM_BYTES)) {
      refuseStream(streamId);
      return;
    }
    link.abortSupersededStream(streamId);
    streams.put(streamId, new MultiplexedStream(link, streamId, this));
  }

  private void refuseStream(long streamId) throws ProtocolException {
    String reason = "Stream count or quota for unauthorized peers exceeded";
    abortStream(streamId, reason);
    // Without a stream nothing can lift the quota, and unread refusals must not accumulate.
    if (streams.isEmpty() || !getWriter().isWritable()) {
      throw new ProtocolException(reason);
    }
    LinkSegment.Builder refusal = LinkSegment.newBuilder().setStreamId(streamId).setClose(true);
    getWriter().sendFrame(LinkFrame.newBuilder().addSegments(refusal));
  }

  private boolean isSuspect() {
    if (state != State.CONFIRMED) {
      return state == State.UNCONFIRMED && getStateDurationMillis() > CONFIRMATION_SUSPICION_MILLIS;
    }
    long peerSilentForMillis = timer.getTickTimeMillis() - peerSilenceMillis;
    return roundTripMillis >= SLOW_ROUND_TRIP_MILLIS
        ? liveness.isSuspect() || peerSilentForMillis >= 0
        : liveness.isOverdue() || peerSilentForMillis > LivenessMonitor.SUSPICION_MILLIS;
  }

  private void updateSuspicion() {
    boolean suspect = isSuspect();
    if (suspect != suspected) {
      suspected = suspect;
      streams
          .values()
          .forEach(
              stream -> stream.notifyListener(listener -> listener.onSuspicionChanged(suspect)));
    }
  }

  private void markConfirmed() {
    roundTripMillis = getStateDurationMillis() / (isDialing() ? 2 : 1);
    state = State.CONFIRMED;
    stateStartMillis = timer.getTickTimeMillis();
    lastUsedMillis = stateStartMillis;
    liveness.start(link.takeInitialSlackMillis());
  }

  private boolean canSend() {
    return state == State.UNCONFIRMED || state == State.CONFIRMED;
  }

  private FrameWriter getWriter() {
    return requireNonNull(writer);
  }
}
