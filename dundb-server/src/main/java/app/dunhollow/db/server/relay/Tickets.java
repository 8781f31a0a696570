package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;

/**
 * The single-use challenges that registered machines hold for their next registration, which then
 * takes one flight. A forgotten ticket costs its holder one more round trip. Thread-safe.
 */
final class Tickets {
  private static final int TICKET_BYTES = 16;
  private static final int MAX_TICKET_COUNT = 500_000;

  private final Random random = new SecureRandom();
  private final Set<ByteString> unusedTickets = new LinkedHashSet<>();

  ByteString generateTicket() {
    return Bytes.generateRandom(random, TICKET_BYTES);
  }

  /** Makes {@code ticket} valid on any socket, and forgets the oldest one above the limit. */
  synchronized void storeTicket(ByteString ticket) {
    unusedTickets.add(ticket);
    if (unusedTickets.size() > MAX_TICKET_COUNT) {
      unusedTickets.remove(unusedTickets.iterator().next());
    }
  }

  /** Returns true at most once for each stored ticket. */
  synchronized boolean redeemTicket(ByteString ticket) {
    return unusedTickets.remove(ticket);
  }
}
