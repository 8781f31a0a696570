package app.dunhollow.db.transport.recovery;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.path.NetworkPath;
import app.dunhollow.db.transport.wire.Ack;
import app.dunhollow.db.transport.wire.Packet;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sending half of a session: what may leave when, and what acknowledgements change. */
public final class ReliableSender {
  /** After this time without data, the path is measured again. */
  private static final long RATE_LIFETIME_MICROS = 10_000_000;

  /** A train can overflow a queue and so cost a round trip. A long path keeps its rate longer. */
  private static final int RATE_LIFETIME_ROUND_TRIPS = 32;

  /** Enough for the end of a train, and little if the peer has only paused. */
  private static final int MAX_TIMEOUT_RETRANSMISSIONS = 16;

  /** A larger packet has less overhead, but is useless until all of it has arrived. */
  private static final int SEGMENTS_PER_RELIABLE_PACKET = 4;

  /** So few bytes need no choice of connection, and are worth repeating before TCP does. */
  private static final int SMALL_TRANSFER_BYTES = 16_000;

  /** A new connection sends less than this in the time that others need to open. */
  private static final int BULK_BYTES = 64_000;

  /** Such a path could carry several blocks in the time of one retransmission. */
  private static final int LARGE_WINDOW_BYTES = 400_000;

  /** Fewer consecutive losses may be random. Any greater number counts as one event. */
  private static final int MIN_OUTAGE_LOSS_COUNT = 6;

  private final MachineId peer;
  private final SegmentSource source;
  private final RttEstimator rtt;
  private final SharedBottlenecks bottlenecks;
  private final SegmentSender segments;
  private final LossDetector losses;
  private final RepairPolicy repairPolicy = new RepairPolicy();
  private final OutageDetector outages = new OutageDetector();
  private final BlackHoleDetector blackHoles;
  private final RepairBudget.Share repairShare;

  private CongestionController congestion;
  private ConnectionPacer pacer;
  private @Nullable NetworkPath dataPath;
  private AddressQueue.@Nullable Transfer transfer;

  /** When the queue of the remote address allows the next packet, if that has refused one. */
  private long queueEndMicros = Long.MIN_VALUE;

  private long maxRepairRoundTripMicros = Long.MAX_VALUE;
  private boolean hostBusy;
  private long lastDataMicros;
  private long lastDeliveryMicros = Long.MIN_VALUE;
  private long delayedEnd;
  private long repeatedEnd;
  private long acknowledgedBytes;

  public ReliableSender(
      MachineId peer,
      SegmentSource source,
      RttEstimator rtt,
      SharedBottlenecks bottlenecks,
      long nowMicros) {
    this.peer = peer;
    this.source = source;
    this.rtt = rtt;
    this.bottlenecks = bottlenecks;
    segments = new SegmentSender(source, this::countRepairs);
    losses = new LossDetector(rtt);
    repairShare = new RepairBudget.Share(nowMicros);
    blackHoles = new BlackHoleDetector(peer, bottlenecks, rtt, nowMicros);
    congestion = new CongestionController(peer, rtt, bottlenecks, nowMicros);
    pacer = new ConnectionPacer(rtt);
    lastDataMicros = nowMicros;
  }

  public long getRoundTripMicros() {
    return rtt.getSmoothedMicros();
  }

  /**
   * Sends at most the repair symbols that a path with {@code roundTripMicros} needs. A new session
   * assumes the longest path, and the queues of an overloaded host would add packets to its load.
   */
  public void limitRepairs(long roundTripMicros) {
    maxRepairRoundTripMicros = Math.min(maxRepairRoundTripMicros, roundTripMicros);
  }

  /**
   * The losses at a busy host are congestion, to which repair symbols would add. If {@code queued},
   * a long round trip is that of its queue, and no stall.
   */
  public void setHostBusy(boolean busy, boolean queued) {
    losses.setQueued(queued);
    hostBusy = busy;
  }

  public int getMaxDatagramBytes() {
    return blackHoles.getMaxDatagramBytes();
  }

  /** Returns whether a full-sized ping should precede the next payload on {@code path}. */
  public boolean pollSizeProbe(NetworkPath path, long nowMicros) {
    return !path.isReliable() && blackHoles.pollProbe(nowMicros);
  }

  /** Returns whether the path loses all large segments. The next session sends smaller ones. */
  public boolean hasBlackHole() {
    return blackHoles.isBlackHole();
  }

  public boolean hasPayload() {
    return segments.hasPayload();
  }

  /** Returns whether the peer has confirmed every segment that was sent. */
  public boolean isDrained() {
    return segments.isDrained();
  }

  public long countSentSegments() {
    return segments.countSent();
  }

  public int countUndeliveredSegments() {
    return segments.countUndelivered();
  }

  /** Returns whether the queued data needs more than one connection's initial window. */
  public boolean needsAllPaths() {
    return source.countQueuedBytes() > SMALL_TRANSFER_BYTES || pacer.isPacing();
  }

  /** Records that the peer sends a transfer too, which delays its acknowledgements unevenly. */
  public void recordReverseTransfer() {
    pacer.disablePacing();
  }

  /** Returns how many bytes leave per round trip, or 0 if that is unknown or TCP decides it. */
  public long getWindowBytes() {
    return isOnDatagrams() && !congestion.isMeasuring() ? (long) congestion.getWindowBytes() : 0;
  }

  /** Returns when the awaited acknowledgement is overdue, or {@link Long#MAX_VALUE}. */
  public long getOverdueMicros() {
    return losses.getOverdueMicros();
  }

  /** Returns when {@link #runDueWork} has work, or {@link Long#MAX_VALUE}. */
  public long getDueMicros() {
    return Math.min(losses.getLossDueMicros(), segments.getBlockDueMicros());
  }

  /** After {@link #canSend} has refused: returns when to ask again, or {@link Long#MAX_VALUE}. */
  public long getSendMicros() {
    return isOnDatagrams()
        ? (queueEndMicros != Long.MIN_VALUE
            ? queueEndMicros
            : congestion.getSendMicros(losses.getBytesInFlight()))
        : pacer.getSendMicros();
  }

  public void runDueWork(long nowMicros) {
    if (nowMicros >= losses.getLossDueMicros()) {
      detectLosses(false, nowMicros);
    }
    if (nowMicros >= segments.getBlockDueMicros()) {
      segments.closeDueBlock(
          byteCount -> bottlenecks.tryChargeRepairs(repairShare, byteCount, nowMicros), nowMicros);
    }
  }

  /** Returns whether the rate of {@code path} allows a payload now. */
  public boolean canSend(NetworkPath path, long nowMicros) {
    boolean moved = dataPath != null && !path.isSameRoute(dataPath);
    if (moved
        || congestion.hasOutdatedRoundTrip(source.countQueuedBytes(), nowMicros)
        || nowMicros - lastDataMicros
            > Math.max(RATE_LIFETIME_MICROS, RATE_LIFETIME_ROUND_TRIPS * rtt.getMinMicros())) {
      restart(nowMicros);
    }
    dataPath = path;

    if (path.isReliable()) {
      return !path.hasWindow() || pacer.canSend(nowMicros);
    }
    if (transfer == null && bottlenecks.hasMeasuredQueue(path.getChannel().getRemoteHost())) {
      // Retransmissions and repair symbols would overload such a link too.
      transfer = bottlenecks.addTransfer(path.getChannel().getRemoteHost());
    }
    long sendMicros =
        transfer == null ? nowMicros : transfer.getSendMicros(lastDataMicros, nowMicros);
    queueEndMicros = sendMicros > nowMicros ? sendMicros : Long.MIN_VALUE;
    return sendMicros <= nowMicros
        && congestion.canSend(
            path.getChannel().getRemoteHost(), losses.getBytesInFlight(), nowMicros);
  }

  /**
   * Returns the next packet for {@code path}. Requires {@link #hasPayload}.
   *
   * @param followsPayload whether it leaves directly after another one from this method
   */
  public Packet.Builder pollPayload(
      NetworkPath path, int maxSegmentBytes, boolean followsPayload, long nowMicros) {
    Packet.Builder packet = Packet.newBuilder();
    segments.pollPayload(packet, maxSegmentBytes, countPacketSegments(path), nowMicros);
    if (path.isReliable()) {
      segments.cancelRepairs();
    }
    lastDataMicros = nowMicros;
    boolean more = source.hasSegment();
    if (!more && !segments.hasLostSegment()) {
      endTransfer();
    } else if (transfer == null) {
      transfer = bottlenecks.addTransfer(path.getChannel().getRemoteHost());
    }
    return packet
        .setMore(more)
        .setBulk(needsParallelPaths(path))
        .setTrain(followsPayload && !path.isReliable() && congestion.isMeasuring());
  }

  /** Records a packet that has a payload or a ping. */
  public void recordSent(
      long number, Packet packet, int byteCount, NetworkPath path, long nowMicros) {
    boolean controlled = !path.isReliable() && !packet.getPing();
    boolean paced = controlled && !congestion.isMeasuring();
    losses.addPacket(
        new SentPacket(
            number,
            nowMicros,
            byteCount,
            path,
            packet.getFirstSegment(),
            packet.getSegmentsCount(),
            packet.hasRepair(),
            acknowledgedBytes,
            paced,
            packet.getTrain()));
    if (controlled) {
      congestion.recordSent(packet, byteCount);
      if (transfer != null) {
        transfer.recordSent(byteCount, nowMicros);
      } else {
        bottlenecks.recordSent(path.getChannel().getRemoteHost(), byteCount, nowMicros);
      }
    } else if (path.hasWindow() && packet.getSegmentsCount() > 0) {
      pacer.recordSent(byteCount, !path.awaitsParallelPaths(), nowMicros);
    }
  }

  /**
   * Returns whether {@code ack} is the first to acknowledge a segment, or a packet below {@code
   * sentCount}.
   */
  public boolean receiveAck(Ack ack, long sentCount, long nowMicros) throws ProtocolException {
    List<SentPacket> acknowledged = losses.removeAcknowledged(ack, sentCount, nowMicros);
    int undeliveredCount = segments.countUndelivered();
    segments.markDelivered(ack.getNextSegment());
    if (segments.countUndelivered() < undeliveredCount) {
      blackHoles.recordDelivery();
      lastDeliveryMicros = nowMicros;
    }
    // On a very slow link, a segment arrives long after its packet was declared lost.
    if (acknowledged.isEmpty() && segments.countUndelivered() == undeliveredCount) {
      return false;
    }
    for (SentPacket packet : acknowledged) {
      segments.markAcknowledged(packet);
      acknowledgedBytes += packet.byteCount();
      if (!packet.path().isReliable()) {
        bottlenecks.recordDelivery(peer, packet.byteCount(), rtt.getQueueDelayMicros(), nowMicros);
      }
      outages.recordAcknowledged(packet);
      blackHoles.recordAcknowledged(packet);
      if (isRateSample(packet)) {
        congestion.recordAcknowledged(packet, acknowledgedBytes, nowMicros);
      }
      bottlenecks.recordOutcome(packet, false, nowMicros);
      if (isRateSample(packet) || isLossSample(packet)) {
        repairPolicy.recordPacket(false);
      }
    }
    if (isOnDatagrams()
        && congestion.isMeasuring()
        && source.countQueuedBytes() < CongestionController.TRAIN_BYTES) {
      congestion.recordIdleAck(nowMicros);
    }
    pacer.recordAck(acknowledged, nowMicros - ack.getDelayMicros());
    if (dataPath != null && ack.getTrainGapCount() > 0) {
      congestion.recordTrainReport(ack, dataPath.getChannel().getRemoteHost(), nowMicros);
    }
    detectLosses(false, nowMicros);
    losses.restartWait(nowMicros);
    if (!hasPayload()) {
      endTransfer();
    }
    return true;
  }

  /** Sends the oldest unacknowledged segments again, without taking that as congestion. */
  public void retransmitOverdue(long nowMicros) {
    for (SentPacket packet : losses.removeOverdue(MAX_TIMEOUT_RETRANSMISSIONS, nowMicros)) {
      segments.markLost(packet);
      blackHoles.recordLost(packet, nowMicros);
    }
  }

  /**
   * Once all data has left, repeats on other connections what a slow one is still holding back.
   * Returns when to call again, or {@link Long#MAX_VALUE}.
   */
  public long repeatDelayedPackets(long nowMicros) {
    if (segments.hasNewSegment()) {
      return Long.MAX_VALUE;
    }
    long delayMicros = rtt.getSmoothedMicros() * 5 / 4 + 2 * AckTracker.MAX_DELAY_MICROS;
    long markMicros = markDelayedPaths(delayMicros, nowMicros);
    if (losses.countBytesFrom(repeatedEnd) > SMALL_TRANSFER_BYTES) {
      // TCP's fast retransmission has most of these acknowledged after two round trips.
      delayMicros =
          Math.max(delayMicros, rtt.getMinMicros() * 9 / 4 + 2 * AckTracker.MAX_DELAY_MICROS);
    }
    // Behind a queue that other transfers fill, late packets are still on their way. A repetition
    // would lengthen that queue, so it waits until the delivery in order stops.
    boolean queued =
        rtt.isCongested()
            || (dataPath != null && bottlenecks.isShared(dataPath.getChannel().getRemoteHost()));
    long earliestMicros = queued ? lastDeliveryMicros : Long.MIN_VALUE;
    for (SentPacket packet = losses.findPacketFrom(repeatedEnd);
        packet != null;
        packet = losses.findPacketFrom(repeatedEnd)) {
      long dueMicros = Math.max(packet.sentMicros(), earliestMicros) + delayMicros;
      if (dueMicros > nowMicros) {
        return Math.min(dueMicros, markMicros);
      }
      segments.markLost(packet);
      repeatedEnd = packet.number() + 1;
    }
    return markMicros;
  }

  /**
   * Marks the connections of the packets that are {@code delayMicros} old; returns the next time.
   */
  private long markDelayedPaths(long delayMicros, long nowMicros) {
    for (SentPacket packet = losses.findPacketFrom(delayedEnd);
        packet != null;
        packet = losses.findPacketFrom(delayedEnd)) {
      if (packet.sentMicros() + delayMicros > nowMicros) {
        return packet.sentMicros() + delayMicros;
      }
      packet.path().getWindow().markDelayed();
      delayedEnd = packet.number() + 1;
    }
    return Long.MAX_VALUE;
  }

  /** Schedules the retransmission of what was sent on paths that are no longer active. */
  public void handlePathChange(long nowMicros) {
    detectLosses(true, nowMicros);
  }

  /** Forgets the rate and the delay, as after an outage. */
  public void restart(long nowMicros) {
    rtt.restart();
    losses.resetReordering();
    congestion = new CongestionController(peer, rtt, bottlenecks, nowMicros);
    pacer = new ConnectionPacer(rtt);
    lastDataMicros = nowMicros;
    endTransfer();
  }

  /** Stops counting this session among the transfers to its remote address. */
  public void endTransfer() {
    if (transfer != null) {
      bottlenecks.removeTransfer(transfer);
      transfer = null;
    }
  }

  private boolean needsParallelPaths(NetworkPath path) {
    return path.allowsParallelPaths()
        && (source.countQueuedBytes() > BULK_BYTES || (path.awaitsParallelPaths() && hasPayload()));
  }

  private int countPacketSegments(NetworkPath path) {
    if (!path.isReliable() || (path.hasWindow() && !pacer.allowsLargePackets())) {
      return 1;
    }
    long freeCount = 1 + path.getWindow().getFreeBytes() / PacketChannel.MAX_DATAGRAM_BYTES;
    return (int)
        Math.min(path.hasWindow() ? freeCount : Long.MAX_VALUE, SEGMENTS_PER_RELIABLE_PACKET);
  }

  private void detectLosses(boolean checkAll, long nowMicros) {
    for (SentPacket packet : losses.removeLost(checkAll, nowMicros)) {
      segments.markLost(packet);
      if (isRateSample(packet)) {
        recordLoss(packet, nowMicros);
      } else if (isLossSample(packet) && outages.recordLost(packet) < MIN_OUTAGE_LOSS_COUNT) {
        repairPolicy.recordPacket(true);
      }
      // A later detection follows an outage, whose losses say nothing about the rate.
      if (nowMicros - packet.sentMicros() < 3 * rtt.getTimeoutMicros()
          && packet.path().isActive()) {
        bottlenecks.recordOutcome(packet, true, nowMicros);
      }
      blackHoles.recordLost(packet, nowMicros);
    }
  }

  private void recordLoss(SentPacket packet, long nowMicros) {
    int outageLossCount = outages.recordLost(packet);
    if (outageLossCount < MIN_OUTAGE_LOSS_COUNT) {
      congestion.recordLost(packet, nowMicros);

      repairPolicy.recordPacket(!congestion.hasHeavyLoss());
    } else if (outageLossCount == MIN_OUTAGE_LOSS_COUNT) {
      congestion.recordOutage();
    }
  }

  private boolean isRateSample(SentPacket packet) {
    return packet.paced() && packet.path().isActive() && !congestion.isMeasuring();
  }

  /** Small messages and pings are not paced, but they too show the random loss of their path. */
  private boolean isLossSample(SentPacket packet) {
    return !packet.paced()
        && !packet.inTrain()
        && packet.path().isActive()
        && !packet.path().isReliable();
  }

  private boolean isOnDatagrams() {
    return dataPath != null && !dataPath.isReliable();
  }

  /** A block needs no repair if its retransmissions will arrive before the queued data has. */
  private RepairPolicy.Counts countRepairs(int segmentCount) {
    double windowBytes = congestion.getWindowBytes();
    if (!isOnDatagrams()
        || hostBusy
        || rtt.isCongested()
        || source.countQueuedBytes() >= 1.5 * windowBytes
        || bottlenecks.isBacklogged(requireNonNull(dataPath).getChannel().getRemoteHost())) {
      return RepairPolicy.Counts.NONE;
    }
    boolean hasSpareCapacity =
        windowBytes >= LARGE_WINDOW_BYTES
            && !bottlenecks.isShared(requireNonNull(dataPath).getChannel().getRemoteHost());
    return repairPolicy.countRepairs(
        segmentCount,
        Math.min(rtt.getSmoothedMicros(), maxRepairRoundTripMicros),
        hasSpareCapacity);
  }
}
