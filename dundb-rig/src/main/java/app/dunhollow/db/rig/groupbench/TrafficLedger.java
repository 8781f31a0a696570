package app.dunhollow.db.rig.groupbench;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/** The bytes that the devices of a virtual group have sent, by purpose. */
final class TrafficLedger {
  enum Purpose {
    /** The first copy of an entry that a device has received. */
    USEFUL,
    DUPLICATE,
    /** The chunks of snapshots. */
    OBJECT,
    /** Tips in summaries, offers, requests and assumptions. */
    FRONTIER,
    /** All other content of sync messages. */
    STATUS,
    RETRANSMISSION,
    REPAIR,
    PING,
    ACK,
    /** The headers of packets with new data, and the data of streams that closed first. */
    HEADER,
    /** First flights, with their padding and opening messages, and resets. */
    DIAL;

    String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The IPv4 and UDP headers. */
  static final int PACKET_OVERHEAD_BYTES = 28;

  private final Map<Purpose, Long> byteCounts = new EnumMap<>(Purpose.class);

  void addBytes(Purpose purpose, long byteCount) {
    byteCounts.merge(purpose, byteCount, Long::sum);
  }

  /** Reclassifies {@code byteCount} bytes of a data packet, once their message has arrived. */
  void addMessageBytes(Purpose purpose, long byteCount) {
    addBytes(purpose, byteCount);
    addBytes(Purpose.HEADER, -byteCount);
  }

  /**
   * Returns and resets the counts.
   *
   * @param wireBytes the size of all packets since the previous call; what no session has sent
   *     counts as {@link Purpose#DIAL}
   */
  Map<Purpose, Long> drainCounts(long wireBytes) {
    Map<Purpose, Long> counts = new EnumMap<>(byteCounts);
    counts.put(Purpose.DIAL, wireBytes - counts.values().stream().mapToLong(count -> count).sum());
    byteCounts.clear();
    return counts;
  }
}
