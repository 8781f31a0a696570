package app.dunhollow.db.transport.recovery;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.wire.Packet;
import app.dunhollow.db.transport.wire.Repair;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the segments of one direction, keeps them until they are delivered, and chooses what the
 * next packet carries: a repair symbol, a lost segment or new ones. When the path would be idle,
 * the undelivered blocks get further symbols, for bursts of loss.
 */
final class SegmentSender {
  /** More data often follows within this time, and then shares the block's repair symbols. */
  private static final long BLOCK_DELAY_MICROS = 8_000;

  private static final class SentSegment {
    final ByteString bytes;
    boolean acknowledged;

    SentSegment(ByteString bytes) {
      this.bytes = bytes;
    }
  }

  /** The repair symbols {@code firstIndex} to {@code endIndex - 1} of one block. */
  private record RepairRange(long blockStart, int segmentCount, int firstIndex, int endIndex) {}

  private final SegmentSource source;
  private final IntFunction<RepairPolicy.Counts> countRepairs;
  private final Deque<RepairRange> deferredRepairs = new ArrayDeque<>(0);
  private final NavigableMap<Long, SentSegment> segments = new TreeMap<>();
  private final NavigableSet<Long> lostNumbers = new TreeSet<>();
  private long deliveredEnd;
  private long nextNumber;

  /** The segments from this number on belong to no block yet. */
  private long openBlockStart;

  private long blockDueMicros = Long.MAX_VALUE;

  /** The block of {@link #repairs}, while some of those symbols are unsent. */
  private @Nullable ErasureCode code;

  private RepairRange repairs = new RepairRange(0, 0, 0, 0);
  private int nextRepairIndex;

  /** {@code countRepairs} maps a block's unacknowledged segments to the symbols that it needs. */
  SegmentSender(SegmentSource source, IntFunction<RepairPolicy.Counts> countRepairs) {
    this.source = source;
    this.countRepairs = countRepairs;
  }

  boolean isDrained() {
    return segments.isEmpty();
  }

  int countUndelivered() {
    return segments.size();
  }

  boolean hasPayload() {
    return code != null || !lostNumbers.isEmpty() || hasNewSegment() || hasDeferredRepair();
  }

  /** Returns when {@link #closeBlockIfDue} has work, or {@link Long#MAX_VALUE}. */
  long getBlockDueMicros() {
    return hasPayload() ? Long.MAX_VALUE : blockDueMicros;
  }

  void closeBlockIfDue(long nowMicros) {
    if (nowMicros >= getBlockDueMicros()) {
      closeBlock();
    }
  }

  /** Adds a payload to {@code packet}. Requires {@link #hasPayload}. */
  void pollPayload(
      Packet.Builder packet, int maxSegmentBytes, int maxSegmentCount, long nowMicros) {
    if (code == null && lostNumbers.isEmpty() && hasDeferredRepair()) {
      startRepairs(deferredRepairs.remove());
    }
    if (code != null) {
      int index = nextRepairIndex++;
      packet
          .setFirstSegment(repairs.blockStart())
          .setRepair(
              Repair.newBuilder()
                  .setSegmentCount(repairs.segmentCount())
                  .setIndex(index)
                  .setSymbol(code.encodeRepair(index)));
      code = nextRepairIndex == repairs.endIndex() ? null : code;
      return;
    }
    Long lostNumber = lostNumbers.pollFirst();
    if (lostNumber != null) {
      packet
          .setFirstSegment(lostNumber)
          .addSegments(requireNonNull(segments.get(lostNumber)).bytes);
      return;
    }
    packet.setFirstSegment(nextNumber);
    do {
      ByteString bytes = source.pollSegment(maxSegmentBytes);
      segments.put(nextNumber++, new SentSegment(bytes));
      packet.addSegments(bytes);
    } while (packet.getSegmentsCount() < maxSegmentCount && hasNewSegment() && !isBlockFull());
    if (isBlockFull()) {
      closeBlock();
    } else if (!hasNewSegment()
        && countRepairs.apply((int) (nextNumber - openBlockStart)).immediate() > 0) {
      blockDueMicros = nowMicros + BLOCK_DELAY_MICROS;
    }
  }

  void markAcknowledged(SentPacket packet) {
    for (int index = 0; index < packet.segmentCount(); index++) {
      SentSegment segment = segments.get(packet.firstSegment() + index);
      if (segment != null) {
        segment.acknowledged = true;
        lostNumbers.remove(packet.firstSegment() + index);
      }
    }
  }

  void markLost(SentPacket packet) {
    for (int index = 0; index < packet.segmentCount(); index++) {
      SentSegment segment = segments.get(packet.firstSegment() + index);
      if (segment != null && !segment.acknowledged) {
        lostNumbers.add(packet.firstSegment() + index);
      }
    }
  }

  /** Forgets the segments below {@code end}, which the peer has received or restored. */
  void markDelivered(long end) throws ProtocolException {
    if (end > nextNumber) {
      throw new ProtocolException(
          "Acknowledged " + end + " segments, but " + nextNumber + " were sent");
    }
    if (end > deliveredEnd) {
      deliveredEnd = end;
      segments.headMap(end).clear();
      lostNumbers.headSet(end).clear();
      deferredRepairs.removeIf(range -> range.blockStart() < end);
    }
    if (end >= openBlockStart) {
      openBlockStart = end;
      code = null;
    }
  }

  private boolean hasNewSegment() {
    return nextNumber - deliveredEnd < SegmentReceiver.WINDOW_SEGMENTS && source.hasSegment();
  }

  private boolean hasDeferredRepair() {
    return !deferredRepairs.isEmpty() && openBlockStart == nextNumber && !source.hasSegment();
  }

  private boolean isBlockFull() {
    return nextNumber - openBlockStart == ErasureCode.MAX_BLOCK_SEGMENTS;
  }

  private void closeBlock() {
    int unacknowledgedCount = 0;
    for (SentSegment segment : segments.tailMap(openBlockStart).values()) {
      unacknowledgedCount += segment.acknowledged ? 0 : 1;
    }
    RepairPolicy.Counts counts = countRepairs.apply(unacknowledgedCount);
    int segmentCount = (int) (nextNumber - openBlockStart);
    if (counts.immediate() > 0) {
      startRepairs(new RepairRange(openBlockStart, segmentCount, 0, counts.immediate()));
    }
    if (counts.total() > counts.immediate()) {
      deferredRepairs.add(
          new RepairRange(openBlockStart, segmentCount, counts.immediate(), counts.total()));
    }
    openBlockStart = nextNumber;
    blockDueMicros = Long.MAX_VALUE;
  }

  private void startRepairs(RepairRange range) {
    List<ByteString> members = new ArrayList<>();
    segments
        .subMap(range.blockStart(), range.blockStart() + range.segmentCount())
        .values()
        .forEach(segment -> members.add(segment.bytes));
    code = new ErasureCode(members);
    repairs = range;
    nextRepairIndex = range.firstIndex();
  }
}
