package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.transport.packet.PacketChannel;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the IP address at which each initiator was last validated, like the tokens of RFC 9000,
 * section 8.1.3. After an outage, a small probe from that address then gets a full first flight.
 * Each entry serves once, so a replayed probe cannot repeat that. Thread-safe.
 */
public final class ValidatedAddresses {
  /** A session renews its entry at most this often. */
  public static final long RENEWAL_INTERVAL_MICROS = 60_000_000;

  private static final long LIFETIME_MICROS = 3_600_000_000L;

  /** What a padded flight allows. */
  private static final int ALLOWANCE_BYTES = 48_000;

  /** After an outage, all sessions of a host return at once. */
  private static final int MAX_ENTRY_COUNT = 250_000;

  private record Entry(Object remoteHost, long expiryMicros) {}

  private final Map<MachineId, Entry> entries = new LinkedHashMap<>();

  /**
   * Records the address of {@code path} and returns true, if it is active, direct and validated.
   */
  public boolean recordPath(MachineId peer, NetworkPath path, long nowMicros) {
    if (!path.active || !path.validated || !isDirect(path)) {
      return false;
    }
    synchronized (this) {
      entries.remove(peer);
      entries.put(peer, new Entry(path.getChannel().getRemoteHost(), nowMicros + LIFETIME_MICROS));
      if (entries.size() > MAX_ENTRY_COUNT) {
        entries.remove(entries.keySet().iterator().next());
      }
    }
    return true;
  }

  /**
   * Spends the entry of {@code peer} on {@code path}, if that is unvalidated and has its address.
   */
  public synchronized void grantAllowance(MachineId peer, NetworkPath path, long nowMicros) {
    Entry entry = entries.get(peer);
    if (entry != null
        && nowMicros < entry.expiryMicros()
        && !path.validated
        && isDirect(path)
        && entry.remoteHost().equals(path.getChannel().getRemoteHost())) {
      entries.remove(peer);
      path.addAllowance(ALLOWANCE_BYTES);
    }
  }

  /** The remote host of a relayed channel is the relay. */
  private static boolean isDirect(NetworkPath path) {
    return path.getChannel().getCost() < PacketChannel.RELAY_COST;
  }
}
