package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.LinkedHashMap;
import java.util.Map;

/** Remembers the peers toward which full-sized datagrams were lost. Thread-safe. */
final class DatagramLimits {
  /** With the headers of IPv4, UDP and a relay, this fits an MTU of 576. */
  static final int SMALL_DATAGRAM_BYTES = 531;

  private static final long LIFETIME_MICROS = 3_600_000_000L;
  private static final int MAX_ENTRY_COUNT = 32_768;

  private final Map<MachineId, Long> expiryMicros = new LinkedHashMap<>();

  synchronized void recordBlackHole(MachineId peer, long nowMicros) {
    expiryMicros.remove(peer);
    expiryMicros.put(peer, nowMicros + LIFETIME_MICROS);
    if (expiryMicros.size() > MAX_ENTRY_COUNT) {
      expiryMicros.remove(expiryMicros.keySet().iterator().next());
    }
  }

  synchronized void removeLimit(MachineId peer) {
    expiryMicros.remove(peer);
  }

  synchronized int getMaxDatagramBytes(MachineId peer, long nowMicros) {
    return nowMicros < expiryMicros.getOrDefault(peer, Long.MIN_VALUE)
        ? SMALL_DATAGRAM_BYTES
        : PacketChannel.MAX_DATAGRAM_BYTES;
  }
}
