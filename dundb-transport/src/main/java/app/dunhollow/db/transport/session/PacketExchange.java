package app.dunhollow.db.transport.session;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.path.PathSet;
import app.dunhollow.db.transport.recovery.AckTracker;
import app.dunhollow.db.transport.recovery.ReliableSender;
import app.dunhollow.db.transport.recovery.SegmentReceiver;
import app.dunhollow.db.transport.stream.StreamMultiplexer;
import app.dunhollow.db.transport.wire.Packet;
import app.dunhollow.db.transport.wire.Segment;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the outgoing packets of one session, and distributes the content of incoming ones. */
final class PacketExchange {
  private static final Logger LOG = LoggerFactory.getLogger(PacketExchange.class);

  /** The fields of a {@link Packet} with a repair symbol, besides the largest segment. */
  private static final int PAYLOAD_OVERHEAD_BYTES = 42;

  /** The other fields of a {@link Packet} with padding. */
  private static final int PROBE_OVERHEAD_BYTES = 24;

  /** What a session keeps outside of the quota for unauthorized peers, in each direction. */
  private static final int UNAUTHORIZED_SEGMENT_COUNT = 16;

  private static final int UNAUTHORIZED_RANGE_COUNT = 64;

  private final PacketCodec codec;
  private final PathSet paths;
  private final StreamMultiplexer streams;
  private final ReliableSender sender;
  private final Liveness liveness;
  private final AckTracker acks = new AckTracker();
  private final SegmentReceiver receiver = new SegmentReceiver();
  private final BacklogBarrier barrier = new BacklogBarrier();
  private boolean pingFollows;

  PacketExchange(
      PacketCodec codec,
      PathSet paths,
      StreamMultiplexer streams,
      ReliableSender sender,
      Liveness liveness) {
    this.codec = codec;
    this.paths = paths;
    this.streams = streams;
    this.sender = sender;
    this.liveness = liveness;
  }

  /** Returns null for a duplicate, and for a packet that fails authentication. */
  PacketCodec.@Nullable Decoded decodePacket(byte[] encoded) {
    PacketCodec.Decoded decoded = codec.decodePacket(encoded);
    return decoded == null || acks.isDuplicate(decoded.number()) ? null : decoded;
  }

  BacklogBarrier getBarrier() {
    return barrier;
  }

  /** While {@code follows}, a challenge gets no answer of its own, because a ping will echo it. */
  void setPingFollows(boolean follows) {
    pingFollows = follows;
  }

  boolean hasGap() {
    return receiver.hasGap();
  }

  /** Throws {@link IOException} if the peer has violated the protocol. */
  void receivePacket(
      PacketChannel channel, PacketCodec.Decoded decoded, int byteCount, long nowMicros)
      throws IOException {
    Packet packet = decoded.packet();
    tracePacket("Received", channel, decoded.number(), packet, nowMicros);
    NetworkPath path = paths.getPath(channel);
    // The answer to a segment occupies memory too, for as long as the peer does not acknowledge it.
    boolean buffered =
        receiver.needsBuffering(packet)
            || (packet.getSegmentsCount() > 0
                && sender.countUndeliveredSegments() > UNAUTHORIZED_SEGMENT_COUNT);
    if (buffered && !streams.tryCharge(byteCount)) {
      return; // Like a lost packet.
    }
    boolean newest = acks.isNewest(decoded.number());
    acks.recordPacket(
        decoded.number(),
        packet,
        byteCount,
        !channel.isSourceValidated(),
        nowMicros - channel.getQueueMicros());
    long previousToken = path.isActive() ? path.getToken() : 0;
    paths.recordPacket(channel, decoded.number(), packet, byteCount);
    boolean acknowledges =
        packet.hasAck() && sender.receiveAck(packet.getAck(), codec.getSentCount(), nowMicros);
    boolean validates = previousToken != 0 && path.getToken() == 0;
    liveness.recordPacket(packet, newest, acknowledges || validates, nowMicros);
    if (packet.getBulk()) {
      sender.recordReverseTransfer();
    }
    if (newest && packet.getDrained()) {
      receiver.releaseSegments();
    }
    if (packet.getFirstSegment() > receiver.getNextSegment()) {
      streams.recordOutOfOrderPacket(byteCount);
    }
    receiver.addPacket(packet);
    for (ByteString bytes = receiver.pollSegment(); bytes != null; bytes = receiver.pollSegment()) {
      streams.receiveSegment(Segment.parseFrom(bytes));
    }
    if (!streams.isAuthorized()) {
      acks.limitRanges(UNAUTHORIZED_RANGE_COUNT);
      receiver.limitDeliveredSegments(UNAUTHORIZED_SEGMENT_COUNT);
    }
    barrier.recordPacket(packet, receiver.getNextSegment());
    boolean challenged = !pingFollows && path.getToken() != 0 && path.getToken() != previousToken;
    if (packet.hasTicket()) {
      codec.getCipher().storeTicket(packet.getTicket());
    }
    if (packet.getPing() || challenged) {
      Packet.Builder answer = addBacklogEnd(createControlPacket(nowMicros));
      // This host, too, must learn that it is heard before it sends its backlog.
      answer.setPing(packet.getResuming() && liveness.isSuspected());
      Ticket ticket = path.getToken() == 0 ? codec.getCipher().pollTicket() : null;
      if (ticket != null) {
        answer.setTicket(ticket);
      }
      path.sendPacket(encodePacket(path, answer, answer.getPing() && path.isActive(), nowMicros));
    }
  }

  /**
   * Sends the payloads that may leave now, and returns when more may, or {@link Long#MAX_VALUE}.
   */
  long sendPayloads(Runnable onWritable, long nowMicros) {
    if (!sender.hasPayload() && paths.getActivePaths().size() <= 1) {
      return Long.MAX_VALUE;
    }
    // A burst is encrypted first, so that a slow processor does not look like a slow network.
    Map<NetworkPath, List<byte[]>> bursts = new LinkedHashMap<>(2);
    long dueMicros = encodePayloads(bursts, onWritable, nowMicros);
    bursts.forEach((path, packets) -> path.getChannel().sendPackets(packets));
    return dueMicros;
  }

  private long encodePayloads(
      Map<NetworkPath, List<byte[]>> bursts, Runnable onWritable, long nowMicros) {
    long dueMicros =
        paths.getActivePaths().size() > 1 ? sender.repeatDelayedPackets(nowMicros) : Long.MAX_VALUE;
    boolean followsPayload = false;
    while (sender.hasPayload()) {
      NetworkPath path =
          paths.findWritablePath(
              paths.getActivePaths().size() > 1 && sender.needsAllPaths(), onWritable);
      if (path == null) {
        if (!paths.isReliable()) {
          sender.endTransfer(); // It uses no bandwidth until the peer validates its address.
        }
        break;
      }
      if (!sender.canSend(path, nowMicros)) {
        return sender.getSendMicros();
      }
      if (sender.pollSizeProbe(path, nowMicros)) {
        sendSizeProbe(path, nowMicros);
      }
      streams.setLookaheadBytes(2 * sender.getWindowBytes());
      int maxSegmentBytes =
          codec.getMaxPlaintextBytes()
              - PAYLOAD_OVERHEAD_BYTES
              - (PacketChannel.MAX_DATAGRAM_BYTES - sender.getMaxDatagramBytes());
      Packet.Builder packet = sender.pollPayload(path, maxSegmentBytes, followsPayload, nowMicros);
      if (acks.isAckPending()
          && packet.getSegmentsCount() == 1
          && packet.getSegments(0).size() < maxSegmentBytes - AckTracker.MAX_ACK_BYTES) {
        addAck(packet, nowMicros);
      }
      byte[] encoded = encodePacket(path, packet, true, nowMicros);
      if (path.isReliable() && !path.hasWindow()) {
        path.sendPacket(encoded);
      } else if (path.chargeBytes(encoded.length)) {
        bursts.computeIfAbsent(path, key -> new ArrayList<>()).add(encoded);
      }
      followsPayload = true;
    }
    return dueMicros;
  }

  /** Sends an acknowledgement if one is due, and returns when the next is. */
  long sendDueAck(Runnable onWritable, long nowMicros) {
    if (paths.getActivePaths().isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowMicros >= acks.getDueMicros()) {
      // A transfer needs many, and the fastest connection delivers what they repeat.
      NetworkPath path = paths.findControlPath(liveness.expectsData(), onWritable);
      if (path == null) {
        return Long.MAX_VALUE;
      }
      sendAck(path, nowMicros);
    }
    return acks.getDueMicros();
  }

  /** Tells a resuming device where its backlog ends, once all of that has left. */
  void sendDueBacklogEnd(long nowMicros) {
    if (!paths.getActivePaths().isEmpty() && barrier.isAnswerOwed() && !streams.hasSegment()) {
      NetworkPath path = paths.getActivePaths().get(0);
      path.sendPacket(
          encodePacket(path, addBacklogEnd(createControlPacket(nowMicros)), false, nowMicros));
    }
  }

  /** Sends a packet that needs no answer. */
  void sendAck(NetworkPath path, long nowMicros) {
    path.sendPacket(encodePacket(path, createControlPacket(nowMicros), false, nowMicros));
  }

  /** The silence of a path that is not active says nothing about the session. */
  void sendPing(NetworkPath path, long nowMicros) {
    if (path.allowsParallelPaths()) {
      // No timeout frees a connection's window if its acknowledgements were lost on another path.
      acks.repeatRanges();
    }
    path.sendPacket(
        encodePacket(
            path,
            createControlPacket(nowMicros)
                .setPing(true)
                .setResuming(barrier.needsAnswer())
                .setParallel(paths.announcesParallelPaths(path)),
            path.isActive(),
            nowMicros));
  }

  /** The payloads that follow show its loss, so that it causes no timeout. */
  private void sendSizeProbe(NetworkPath path, long nowMicros) {
    ByteString padding = Bytes.wrap(new byte[codec.getMaxPlaintextBytes() - PROBE_OVERHEAD_BYTES]);
    path.sendPacket(
        encodePacket(
            path,
            Packet.newBuilder().setPing(true).setMore(true).setPadding(padding),
            true,
            nowMicros));
  }

  private Packet.Builder createControlPacket(long nowMicros) {
    Packet.Builder packet =
        Packet.newBuilder().setDrained(sender.isDrained()).setMore(streams.hasSegment());
    return acks.isAckPending() ? addAck(packet, nowMicros) : packet;
  }

  private Packet.Builder addBacklogEnd(Packet.Builder packet) {
    if (barrier.isAnswerOwed() && !streams.hasSegment()) {
      barrier.markAnswered();
      packet.setBacklogEnd(1 + sender.countSentSegments());
    }
    return packet;
  }

  private Packet.Builder addAck(Packet.Builder packet, long nowMicros) {
    return packet.setAck(acks.createAck(receiver.getNextSegment(), nowMicros));
  }

  private byte[] encodePacket(
      NetworkPath path, Packet.Builder builder, boolean needsAnswer, long nowMicros) {
    liveness.stampPacket(builder, needsAnswer, nowMicros);
    Packet packet = builder.setRound(paths.getRound(path)).setPathToken(path.getToken()).build();
    long number = codec.getSentCount();
    byte[] encoded = codec.encodePacket(packet);
    if (needsAnswer) {
      sender.recordSent(number, packet, encoded.length, path, nowMicros);
    }
    tracePacket("Sent", path.getChannel(), number, packet, nowMicros);
    return encoded;
  }

  /** Logs the fields that control the session, and none of its data. */
  private void tracePacket(
      String event, PacketChannel channel, long number, Packet packet, long nowMicros) {
    if (LOG.isTraceEnabled()) {
      LOG.trace(
          "{} micros={} session={} channel=[{}] number={} round={} segments={}+{} repair={} ping={} overdue={} delivered={} trainRate={} trainGaps={} window={}",
          event,
          nowMicros,
          codec.getSessionId() & 0xffff,
          channel.getName(),
          number,
          packet.getRound(),
          packet.getFirstSegment(),
          packet.getSegmentsCount(),
          packet.hasRepair(),
          packet.getPing(),
          packet.getOverdue(),
          packet.getAck().getNextSegment(),
          packet.getAck().getTrainBytesPerSecond(),
          packet.getAck().getTrainGapCount(),
          sender.getWindowBytes());
    }
  }
}
