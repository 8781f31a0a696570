package app.dunhollow.db.transport.stream;

import app.dunhollow.db.core.net.PeerStream;
import app.dunhollow.db.core.net.StreamListener;
import app.dunhollow.db.transport.recovery.SegmentSource;
import app.dunhollow.db.transport.wire.Segment;
import app.dunhollow.db.transport.wire.StreamFrame;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The streams of one session. Those with data take turns, one frame at a time. */
public final class StreamMultiplexer implements SegmentSource {
  private static final int MAX_STREAM_COUNT = 100_000;
  private static final int MAX_UNSENT_REFUSAL_COUNT = 1_024;
  private static final int BULK_SHARE_DIVISOR = 16;

  /** The tag and length of a frame within a segment. */
  private static final int FRAME_HEADER_BYTES = 3;

  /** Fits any frame without data. */
  private static final int MIN_FRAME_BYTES = 32;

  private final PeerContext peer;
  private final UnauthorizedQuota quota;
  private final Runnable onSegment;
  private final Map<Long, MultiplexedStream> streams = new LinkedHashMap<>(4);

  /** In the order of their turns, each with its part of {@link #readyBytes}. */
  private final Map<MultiplexedStream, Long> readyStreams = new LinkedHashMap<>(4);

  private final Queue<Long> closedStreamIds = new ArrayDeque<>(0);
  private HandshakeObserver handshakeObserver = HandshakeObserver.NONE;

  /** The sender reads it for most packets, and a session between hosts can have 20,000 streams. */
  private long readyBytes;

  private long nextStreamId;
  private int deferredFrameCount;
  private long lookaheadBytes;
  private @Nullable Object publicAddressKey;
  private long roundTripMicros;
  private boolean confirmed;
  private long outOfOrderBytes;
  private boolean congested;
  private boolean resumable;
  private boolean stalled;
  private boolean suspected;

  /**
   * Creates the multiplexer of a new session.
   *
   * @param firstStreamId odd for the initiator, which has no quota; even for the responder
   * @param unauthorizedBytes what all unauthorized sessions of this machine occupy
   * @param onSegment runs, under the lock, when {@link #hasSegment} may have become true
   */
  public StreamMultiplexer(
      PeerContext peer, long firstStreamId, AtomicLong unauthorizedBytes, Runnable onSegment) {
    this.peer = peer;
    this.onSegment = onSegment;
    nextStreamId = firstStreamId;
    quota = new UnauthorizedQuota(unauthorizedBytes);
    if (firstStreamId % 2 == 1) {
      confirmed = true;
      quota.lift();
    }
  }

  public boolean isEmpty() {
    return streams.isEmpty();
  }

  /** Opens a pending stream on this session. */
  public void openStream(MultiplexedStream stream) {
    ByteString opening = stream.createOpeningMessage();
    if (opening.size() > PeerStream.MAX_UNAUTHORIZED_MESSAGE_BYTES) {
      stream.abort(
          "Opening message has "
              + opening.size()
              + " bytes, limit "
              + PeerStream.MAX_UNAUTHORIZED_MESSAGE_BYTES);
      return;
    }
    // This machine has chosen the peer, as if it had dialed it.
    quota.lift();
    streams.put(nextStreamId, stream);
    stream.bind(this, nextStreamId, opening);
    nextStreamId += 2;
  }

  /** Binds a pending stream that the handshake has opened as {@code streamId}. */
  public void adoptStream(MultiplexedStream stream, long streamId) {
    streams.put(streamId, stream);
    stream.bind(this, streamId, null);
  }

  /** Tells the peer that the stream {@code streamId} does not exist here. */
  public void sendClose(long streamId) {
    closedStreamIds.add(streamId);
    onSegment.run();
  }

  /** Returns whether the quota for unauthorized peers allows {@code byteCount} more bytes. */
  public boolean tryCharge(int byteCount) {
    return quota.tryCharge(byteCount);
  }

  /** Returns whether the quota for unauthorized peers has ended. */
  public boolean isAuthorized() {
    return quota.isLifted();
  }

  /** {@code listener} runs under the lock at the first authorization, or else at the close. */
  public void setQuotaEndListener(Runnable listener) {
    quota.setLiftListener(listener);
  }

  /** Call it on an accepted session, before its first segment. */
  public void setHandshakeObserver(HandshakeObserver observer) {
    handshakeObserver = observer;
  }

  /** Counts a packet that waits for an earlier one, so that its streams are not known yet. */
  public void recordOutOfOrderPacket(int byteCount) {
    outOfOrderBytes += byteCount;
  }

  /** Lets each stream queue {@code byteCount} bytes more. */
  public void setLookaheadBytes(long byteCount) {
    lookaheadBytes = byteCount;
  }

  /** Reports the initiator's first packet to the streams of its handshake. */
  public void markConfirmed() {
    confirmed = true;
    handshakeObserver.onConfirmed();
    handshakeObserver = HandshakeObserver.NONE;
    streams.values().forEach(stream -> stream.notifyListener(StreamListener::onConfirmed));
  }

  /** See {@link PeerStream#isResumable}. */
  public void setResumable(boolean newResumable) {
    resumable = newResumable;
  }

  public boolean isResumable() {
    return resumable;
  }

  public void setStalled(boolean newStalled) {
    if (stalled != newStalled) {
      stalled = newStalled;
      streams
          .values()
          .forEach(
              stream -> stream.notifyListener(listener -> listener.onStallChanged(newStalled)));
    }
  }

  public void setSuspected(boolean newSuspected) {
    if (suspected != newSuspected) {
      suspected = newSuspected;
      for (MultiplexedStream stream : streams.values()) {
        stream.notifyListener(listener -> listener.onSuspicionChanged(newSuspected));
      }
    }
  }

  @Override
  public boolean hasSegment() {
    return !readyStreams.isEmpty() || !closedStreamIds.isEmpty();
  }

  @Override
  public ByteString pollSegment(int maxBytes) {
    Segment.Builder segment = Segment.newBuilder();
    int remainingBytes = maxBytes;
    while (hasSegment() && remainingBytes >= FRAME_HEADER_BYTES + MIN_FRAME_BYTES) {
      StreamFrame frame = pollFrame(remainingBytes - FRAME_HEADER_BYTES);
      segment.addFrames(frame);
      remainingBytes -= FRAME_HEADER_BYTES + frame.getSerializedSize();
    }
    return segment.build().toByteString();
  }

  @Override
  public long countQueuedBytes() {
    return readyBytes;
  }

  public void receiveSegment(Segment segment) throws ProtocolException {
    for (StreamFrame frame : segment.getFramesList()) {
      receiveFrame(frame);
    }
  }

  /** Ends every stream. */
  public void close(String reason) {
    handshakeObserver.onClose();
    quota.lift();
    streams.values().forEach(stream -> stream.abort(reason));
    streams.clear();
    readyStreams.clear();
    readyBytes = 0;
  }

  long getOutOfOrderBytes() {
    return outOfOrderBytes;
  }

  public void setRoundTripMicros(long micros) {
    roundTripMicros = micros;
  }

  /** See {@link MultiplexedStream#getPublicAddressKey}. */
  public void setPublicAddressKey(@Nullable Object key) {
    if (!Objects.equals(publicAddressKey, key)) {
      publicAddressKey = key;
    }
  }

  @Nullable Object getPublicAddressKey() {
    return publicAddressKey;
  }

  long getRoundTripMicros() {
    return roundTripMicros;
  }

  public void setCongested(boolean newCongested) {
    congested = newCongested;
  }

  boolean isCongested() {
    return congested;
  }

  long getLookaheadBytes() {
    return lookaheadBytes;
  }

  void markAuthorized() {
    handshakeObserver.onAuthorized();
    quota.lift();
  }

  void reportSessionState(MultiplexedStream stream) {
    if (confirmed) {
      stream.notifyListener(StreamListener::onConfirmed);
    }
    if (suspected) {
      stream.notifyListener(listener -> listener.onSuspicionChanged(true));
    }
  }

  /** The queued messages of a closed stream would be stale by the time that the peer returns. */
  void discardIfSuspected(MultiplexedStream stream) {
    if (suspected && stream.equals(streams.get(stream.getId()))) {
      abortStream(stream.getId(), "Closed locally");
      sendClose(stream.getId());
    }
  }

  void requestSend(MultiplexedStream stream) {
    if (markReady(stream)) {
      onSegment.run();
    }
  }

  /** Returns false if {@code stream} was ready before. It then keeps its turn. */
  private boolean markReady(MultiplexedStream stream) {
    Long previousBytes = readyStreams.put(stream, stream.getQueuedBytes());
    readyBytes += stream.getQueuedBytes() - (previousBytes == null ? 0 : previousBytes);
    return previousBytes == null;
  }

  private void removeReady(MultiplexedStream stream) {
    Long byteCount = readyStreams.remove(stream);
    readyBytes -= byteCount == null ? 0 : byteCount;
  }

  private StreamFrame pollFrame(int maxBytes) {
    Long closedId = closedStreamIds.poll();
    if (closedId != null) {
      return StreamFrame.newBuilder().setStreamId(closedId).setClose(true).build();
    }
    MultiplexedStream stream = selectStream();
    removeReady(stream);
    StreamFrame frame = stream.pollFrame(maxBytes);
    if (frame.getClose()) {
      streams.remove(stream.getId());
    } else if (stream.hasFrame()) {
      markReady(stream);
    }
    return frame;
  }

  /** Bulk streams get one frame in {@link #BULK_SHARE_DIVISOR} while another stream has data. */
  private MultiplexedStream selectStream() {
    MultiplexedStream first = readyStreams.keySet().iterator().next();
    if (first.isBulk() && ++deferredFrameCount % BULK_SHARE_DIVISOR != 0) {
      for (MultiplexedStream stream : readyStreams.keySet()) {
        if (!stream.isBulk()) {
          return stream;
        }
      }
    }
    return first;
  }

  private void receiveFrame(StreamFrame frame) throws ProtocolException {
    long streamId = frame.getStreamId();
    if (frame.getOpen()) {
      receiveOpen(streamId);
    }
    MultiplexedStream stream = streams.get(streamId);
    if (stream == null) {
      return; // The frame was in flight when this end closed the stream.
    }
    if (!quota.tryCharge(frame.getData().size())) {
      refuseStream(streamId);
      return;
    }
    stream.receiveFrame(frame);
    if (frame.getClose()) {
      abortStream(streamId, StreamListener.CLOSED_BY_PEER);
    }
  }

  private void receiveOpen(long streamId) throws ProtocolException {
    if (streams.containsKey(streamId) || (streamId & 1) == (nextStreamId & 1)) {
      throw new ProtocolException("The peer cannot open this stream: streamId=" + streamId);
    }
    if (streams.size() >= MAX_STREAM_COUNT || !quota.tryCharge(UnauthorizedQuota.STREAM_BYTES)) {
      refuseStream(streamId);
    } else {
      streams.put(streamId, new MultiplexedStream(peer, streamId, this));
    }
  }

  private void refuseStream(long streamId) throws ProtocolException {
    String reason = "Stream count or quota for unauthorized peers exceeded";
    abortStream(streamId, reason);
    // Without a stream nothing can lift the quota, and unread refusals must not accumulate.
    if (streams.isEmpty() || closedStreamIds.size() >= MAX_UNSENT_REFUSAL_COUNT) {
      throw new ProtocolException(reason);
    }
    sendClose(streamId);
  }

  private void abortStream(long streamId, String reason) {
    MultiplexedStream stream = streams.remove(streamId);
    if (stream != null) {
      removeReady(stream);
      stream.abort(reason);
    }
  }
}
