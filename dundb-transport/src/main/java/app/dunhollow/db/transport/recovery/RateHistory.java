package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.core.id.MachineId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the rate that was last measured toward each peer at its address. A transfer after an
 * outage or an idle time starts at half of it, as in Careful Resume, until its own train is
 * reported. Thread-safe.
 */
final class RateHistory {
  private static final long LIFETIME_MICROS = 3_600_000_000L;
  private static final long SLOW_LIFETIME_MICROS = 30_000_000;
  private static final int MAX_ENTRY_COUNT = 32_768;

  private record Entry(Object remoteHost, double bytesPerSecond, long expiryMicros) {}

  private record SlowRate(double bytesPerSecond, long expiryMicros) {}

  private final Map<MachineId, SlowRate> slowRates = new LinkedHashMap<>();
  private final Map<MachineId, Entry> entries = new LinkedHashMap<>();

  synchronized void recordRate(
      MachineId peer, Object remoteHost, double bytesPerSecond, long nowMicros) {
    entries.remove(peer);
    entries.put(peer, new Entry(remoteHost, bytesPerSecond, nowMicros + LIFETIME_MICROS));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.keySet().iterator().next());
    }
  }

  /** Returns 0 if {@code peer} has no recent measurement at {@code remoteHost}. */
  synchronized double getStartBytesPerSecond(MachineId peer, Object remoteHost, long nowMicros) {
    Entry entry = entries.get(peer);
    return entry != null
            && nowMicros < entry.expiryMicros()
            && entry.remoteHost().equals(remoteHost)
        ? entry.bytesPerSecond() / 2
        : 0;
  }

  /** Records that the path to {@code peer} is too slow for a train. */
  synchronized void recordSlowRate(MachineId peer, double bytesPerSecond, long nowMicros) {
    slowRates.values().removeIf(rate -> nowMicros >= rate.expiryMicros());
    slowRates.put(peer, new SlowRate(bytesPerSecond, nowMicros + SLOW_LIFETIME_MICROS));
  }

  synchronized void removeSlowRate(MachineId peer) {
    slowRates.remove(peer);
  }

  /** Returns 0 unless the path to {@code peer} has recently been too slow for a train. */
  synchronized double getSlowBytesPerSecond(MachineId peer, long nowMicros) {
    SlowRate rate = slowRates.get(peer);
    return rate != null && nowMicros < rate.expiryMicros() ? rate.bytesPerSecond() : 0;
  }

  synchronized void clear() {
    slowRates.clear();
    entries.clear();
  }
}
