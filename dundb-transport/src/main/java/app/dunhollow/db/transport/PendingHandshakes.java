package app.dunhollow.db.transport;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The first flights of one transport that await their response. Dialers overlap their attempts, so
 * on a long path several sockets connect before the first handshake has ended. A later one would
 * cost both ends a key exchange for nothing, unless the earlier one is overdue. Thread-safe.
 */
final class PendingHandshakes {
  private static final long MARGIN_MILLIS = 100;
  private static final long MAX_RESPONSE_MILLIS = 2_500;

  record Target(MachineId peer, Address address) {}

  private record Pending(Object owner, long overdueMillis) {}

  private final Map<Target, Pending> handshakes = new ConcurrentHashMap<>();

  /**
   * Returns how many milliseconds {@code owner} should hold its first flight. Its socket, dialed at
   * {@code dialMillis}, has connected at {@code nowMillis}; that estimates the round-trip time.
   */
  long beginHandshake(Target target, Object owner, long dialMillis, long nowMillis) {
    long responseMillis = Math.min(nowMillis - dialMillis + MARGIN_MILLIS, MAX_RESPONSE_MILLIS);
    Pending own = new Pending(owner, nowMillis + responseMillis);
    Pending first =
        handshakes.merge(
            target, own, (earlier, later) -> earlier.overdueMillis() > nowMillis ? earlier : later);
    return own.equals(first) ? 0 : first.overdueMillis() - nowMillis;
  }

  void endHandshake(Target target, Object owner) {
    handshakes.computeIfPresent(
        target, (key, pending) -> pending.owner().equals(owner) ? null : pending);
  }
}
