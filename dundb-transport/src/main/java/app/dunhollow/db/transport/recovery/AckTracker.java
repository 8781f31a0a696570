package app.dunhollow.db.transport.recovery;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.transport.wire.Ack;
import app.dunhollow.db.transport.wire.Packet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Records which packets have arrived, and decides when and how to acknowledge them. */
public final class AckTracker {
  /** Each number of a range takes at most 4 bytes. */
  public static final int MAX_ACK_BYTES = 432;

  static final long MAX_DELAY_MICROS = 10_000;

  private static final int PACKETS_PER_ACK = 16;

  /** Within a paced transfer. Each acknowledgement wakes the sender; see journal/host-cpu.md. */
  static final long PACED_DELAY_MICROS = 18_000;

  private static final int PACED_PACKETS_PER_ACK = 48;

  /** The sender waits for the train's rate, so several acknowledgements carry it. */
  private static final int TRAIN_PACKETS_PER_ACK = 8;

  /** A range is left out once this many acknowledgements have carried it unchanged. */
  private static final int MAX_REPORT_COUNT = 6;

  private static final int MAX_REPORTED_RANGES = 48;
  private static final int MAX_RANGES = 1_024;
  private static final int MAX_IDLE_RANGES = 4;

  private static final class Range {
    long end;
    int reportCount;
  }

  private final NavigableMap<Long, Range> rangesByStart = new TreeMap<>();
  private final TrainMeter trainMeter = new TrainMeter();

  /** Packets below this number count as duplicates. */
  private long floor;

  private long timedPacket;
  private long timedMicros;
  private int pendingCount;
  private boolean peerDrained = true;
  private long dueMicros = Long.MAX_VALUE;

  public boolean isDuplicate(long number) {
    Map.Entry<Long, Range> entry = rangesByStart.floorEntry(number);
    return number < floor || (entry != null && number < entry.getValue().end);
  }

  /** Returns whether {@code number} exceeds that of every recorded packet. */
  public boolean isNewest(long number) {
    return rangesByStart.higherKey(number) == null;
  }

  /** Records a packet that is not a duplicate; {@code overUdp} unless a TCP leg has carried it. */
  public void recordPacket(
      long number, Packet packet, int packetBytes, boolean overUdp, long nowMicros) {
    peerDrained = isNewest(number) ? packet.getDrained() : peerDrained;
    addNumber(number);
    // Parallel connections overtake each other, and a packet below the oldest range is discarded.
    limitRanges(peerDrained && overUdp ? MAX_IDLE_RANGES : MAX_RANGES);
    trainMeter.recordPacket(number, packet.getTrain(), packetBytes, nowMicros);
    if (packet.getPing() || packet.getSegmentsCount() > 0 || packet.hasRepair()) {
      timedPacket = number;
      timedMicros = nowMicros;
      boolean paced = overUdp && packet.getMore() && !packet.getTrain();
      int unpacedCount = packet.getTrain() ? TRAIN_PACKETS_PER_ACK : PACKETS_PER_ACK;
      boolean due = ++pendingCount >= (paced ? PACED_PACKETS_PER_ACK : unpacedCount);
      long delayMicros = paced ? PACED_DELAY_MICROS : MAX_DELAY_MICROS;
      dueMicros = Math.min(dueMicros, due ? nowMicros : nowMicros + delayMicros);
    }
  }

  /** Forgets all but the newest {@code maxCount} ranges; older packets count as duplicates. */
  public void limitRanges(int maxCount) {
    while (rangesByStart.size() > maxCount) {
      floor = requireNonNull(rangesByStart.pollFirstEntry()).getValue().end;
    }
  }

  /** Puts every range into the next acknowledgement, unless the peer awaits none. */
  public void repeatRanges() {
    if (!peerDrained) {
      rangesByStart.values().forEach(range -> range.reportCount = 0);
      pendingCount++;
    }
  }

  public boolean isAckPending() {
    return pendingCount > 0;
  }

  /** Returns when an acknowledgement must leave, or {@link Long#MAX_VALUE}. */
  public long getDueMicros() {
    return dueMicros;
  }

  /** Returns an acknowledgement that the caller sends at once. */
  public Ack createAck(long nextSegment, long nowMicros) {
    pendingCount = 0;
    dueMicros = Long.MAX_VALUE;
    Ack.Builder ack =
        Ack.newBuilder()
            .setTimedPacket(timedPacket)
            .setDelayMicros((int) Math.min(nowMicros - timedMicros, Integer.MAX_VALUE))
            .setNextSegment(nextSegment);
    long position = 0;
    for (Map.Entry<Long, Range> entry : rangesByStart.entrySet()) {
      Range range = entry.getValue();
      if (range.reportCount < MAX_REPORT_COUNT && ack.getRangesCount() < 2 * MAX_REPORTED_RANGES) {
        range.reportCount++;
        ack.addRanges(entry.getKey() - position).addRanges(range.end - entry.getKey());
        position = range.end;
      } else if (range.reportCount == 0) {
        pendingCount = 1;
        dueMicros = nowMicros + MAX_DELAY_MICROS;
      }
    }
    trainMeter.addReport(ack);
    return ack.build();
  }

  private void addNumber(long number) {
    Map.Entry<Long, Range> previous = rangesByStart.floorEntry(number);
    Range range =
        previous != null && previous.getValue().end == number
            ? previous.getValue()
            : rangesByStart.computeIfAbsent(number, start -> new Range());
    Range next = rangesByStart.remove(number + 1);
    range.end = next == null ? number + 1 : next.end;
    range.reportCount = 0;
  }
}
