package app.dunhollow.db.transport.recovery;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.wire.Packet;
import app.dunhollow.db.transport.wire.Repair;
import com.google.protobuf.ByteString;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the segments of one direction, keeps them until they are delivered, and chooses what the
 * next packet carries: a repair symbol, a lost segment or new ones. When the path would be idle,
 * the undelivered blocks get further symbols, for bursts of loss and in place of lost ones.
 */
final class SegmentSender {
  /** More data often follows within this time, and then shares the block's repair symbols. */
  private static final long BLOCK_DELAY_MICROS = 8_000;

  /** From this size on, the symbols add little to a block, and need no budget. */
  private static final int MIN_LARGE_BLOCK_BYTES = 24_000;

  /** One symbol for this many segments restores most losses of a steady flow, for few bytes. */
  private static final int SPARSE_BLOCK_SEGMENTS = 12;

  private static final long BUDGET_RETRY_MICROS = 200_000;

  /** The headers of a packet with a symbol, from IP on. */
  private static final int SYMBOL_OVERHEAD_BYTES = 80;

  private static final class SentSegment {
    final ByteString bytes;
    boolean acknowledged;

    SentSegment(ByteString bytes) {
      this.bytes = bytes;
    }
  }

  /** Consecutive segments that share repair symbols. */
  private static final class Block {
    final long start;
    final List<ByteString> members = new ArrayList<>();
    int nextRepairIndex;

    Block(long start) {
      this.start = start;
    }
  }

  private final SegmentSource source;
  private final IntFunction<RepairPolicy.Counts> countRepairs;
  private final NavigableMap<Long, Block> blocksByStart = new TreeMap<>();
  private final NavigableMap<Long, Integer> deferredCountsByStart = new TreeMap<>();
  private final NavigableMap<Long, SentSegment> segments = new TreeMap<>();
  private final NavigableSet<Long> lostNumbers = new TreeSet<>();
  private long deliveredEnd;
  private long nextNumber;

  /** The segments from this number on belong to no block yet. */
  private long openBlockStart;

  private long blockDueMicros = Long.MAX_VALUE;

  /** The code of the block at {@link #codeStart}, while {@link #dueRepairCount} is positive. */
  private @Nullable ErasureCode code;

  private long codeStart;
  private int dueRepairCount;

  /** {@code countRepairs} maps a block's unacknowledged segments to the symbols that it needs. */
  SegmentSender(SegmentSource source, IntFunction<RepairPolicy.Counts> countRepairs) {
    this.source = source;
    this.countRepairs = countRepairs;
  }

  boolean isDrained() {
    return segments.isEmpty();
  }

  long countSent() {
    return nextNumber;
  }

  int countUndelivered() {
    return segments.size();
  }

  boolean hasPayload() {
    return code != null || !lostNumbers.isEmpty() || hasNewSegment() || hasDeferredRepair();
  }

  /** Returns when {@link #closeDueBlock} has work, or {@link Long#MAX_VALUE}. */
  long getBlockDueMicros() {
    return hasPayload() ? Long.MAX_VALUE : blockDueMicros;
  }

  /**
   * {@code tryCharge} gets the size of a small block's repair symbols. If it refuses, the block
   * stays open, and later segments share its symbols; at {@link #SPARSE_BLOCK_SEGMENTS} it gets
   * one.
   */
  void closeDueBlock(LongPredicate tryCharge, long nowMicros) {
    IntSummaryStatistics sizes =
        segments.tailMap(openBlockStart).values().stream()
            .mapToInt(segment -> segment.bytes.size())
            .summaryStatistics();
    long repairCount = countRepairs.apply((int) sizes.getCount()).total();
    if (repairCount == 0
        || sizes.getSum() >= MIN_LARGE_BLOCK_BYTES
        || tryCharge.test(repairCount * (sizes.getMax() + SYMBOL_OVERHEAD_BYTES))) {
      closeBlock(ErasureCode.MAX_REPAIR_COUNT);
    } else if (sizes.getCount() >= SPARSE_BLOCK_SEGMENTS) {
      closeBlock(1);
    } else {
      blockDueMicros = nowMicros + BUDGET_RETRY_MICROS;
    }
  }

  /** Adds a payload to {@code packet}. Requires {@link #hasPayload}. */
  void pollPayload(
      Packet.Builder packet, int maxSegmentBytes, int maxSegmentCount, long nowMicros) {
    if (code == null && lostNumbers.isEmpty() && hasDeferredRepair()) {
      Map.Entry<Long, Integer> deferred = requireNonNull(deferredCountsByStart.pollFirstEntry());
      startRepairs(getBlock(deferred.getKey()), deferred.getValue());
    }
    if (code != null) {
      Block block = getBlock(codeStart);
      int index = block.nextRepairIndex++ % ErasureCode.MAX_REPAIR_COUNT;
      packet
          .setFirstSegment(block.start)
          .setRepair(
              Repair.newBuilder()
                  .setSegmentCount(block.members.size())
                  .setIndex(index)
                  .setSymbol(code.encodeRepair(index)));
      code = --dueRepairCount == 0 ? null : code;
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
      closeBlock(ErasureCode.MAX_REPAIR_COUNT);
    } else if (!hasNewSegment()
        && countRepairs.apply((int) (nextNumber - openBlockStart)).immediate() > 0) {
      blockDueMicros = nowMicros + BLOCK_DELAY_MICROS;
    }
  }

  /** Discards the unsent repair symbols, which a reliable path does not need. */
  void cancelRepairs() {
    code = null;
    deferredCountsByStart.clear();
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
    // After an outage, the block's retransmissions would otherwise have no protection.
    if (packet.repair() && blocksByStart.containsKey(packet.firstSegment())) {
      deferRepairs(getBlock(packet.firstSegment()), 1);
    }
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
      removeDeliveredBlocks();
    }
    if (end >= openBlockStart) {
      openBlockStart = end;
    }
  }

  private void removeDeliveredBlocks() {
    Map.Entry<Long, Block> latest = blocksByStart.lowerEntry(deliveredEnd);
    boolean partlyDelivered =
        latest != null && latest.getKey() + latest.getValue().members.size() > deliveredEnd;
    long end = latest != null && partlyDelivered ? latest.getKey() : deliveredEnd;
    blocksByStart.headMap(end).clear();
    deferredCountsByStart.headMap(end).clear();
    code = codeStart < end ? null : code;
  }

  boolean hasLostSegment() {
    return !lostNumbers.isEmpty();
  }

  boolean hasNewSegment() {
    return nextNumber - deliveredEnd < SegmentReceiver.WINDOW_SEGMENTS && source.hasSegment();
  }

  private boolean hasDeferredRepair() {
    return !deferredCountsByStart.isEmpty() && openBlockStart == nextNumber && !source.hasSegment();
  }

  private boolean isBlockFull() {
    return nextNumber - openBlockStart == ErasureCode.MAX_BLOCK_SEGMENTS;
  }

  private void closeBlock(int maxRepairCount) {
    Block block = new Block(openBlockStart);
    int unacknowledgedCount = 0;
    for (SentSegment segment : segments.tailMap(openBlockStart).values()) {
      block.members.add(segment.bytes);
      unacknowledgedCount += segment.acknowledged ? 0 : 1;
    }
    RepairPolicy.Counts counts = countRepairs.apply(unacknowledgedCount);
    if (counts.total() > 0) {
      blocksByStart.put(block.start, block);
      int immediateCount = Math.min(counts.immediate(), maxRepairCount);
      startRepairs(block, immediateCount);
      deferRepairs(block, Math.min(counts.total(), maxRepairCount) - immediateCount);
    }
    openBlockStart = nextNumber;
    blockDueMicros = Long.MAX_VALUE;
  }

  private void startRepairs(Block block, int repairCount) {
    code = repairCount == 0 ? null : new ErasureCode(block.members);
    codeStart = block.start;
    dueRepairCount = repairCount;
  }

  private void deferRepairs(Block block, int repairCount) {
    if (repairCount > 0) {
      deferredCountsByStart.merge(block.start, repairCount, Integer::sum);
    }
  }

  private Block getBlock(long start) {
    return requireNonNull(blocksByStart.get(start));
  }
}
