package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/** The challenges that a machine signs to register. Thread-safe. */
final class Tickets {
  private static final int TICKET_BYTES = 16;
  private static final int MAX_TICKET_COUNT = 500_000;

  private final ByteString secret;
  private final Set<ByteString> unusedTickets = new LinkedHashSet<>();

  /** How often each datagram address has registered, so that no proof is valid twice. */
  private final Map<PacketChannel, Long> useCounts = new LinkedHashMap<>();

  Tickets(Random random) {
    secret = Bytes.generateRandom(random, Hashes.LENGTH);
  }

  /** Returns a ticket that is valid on {@code channel} only, and so proves its address. */
  ByteString getChannelTicket(PacketChannel channel) {
    return deriveTicket("dundb.relay.channel-ticket", channel);
  }

  /** Returns the ticket that the machine on the registered {@code channel} presents next. */
  ByteString getNextTicket(PacketChannel channel) {
    return channel.isSourceValidated()
        ? deriveTicket("dundb.relay.next-ticket", channel)
        : getChannelTicket(channel);
  }

  /**
   * Retires the ticket with which {@code channel} has registered. The next ticket of a connection
   * is valid once on any other, which then registers in one flight. A forgotten ticket costs its
   * holder one more round trip.
   */
  synchronized void storeNextTicket(PacketChannel channel) {
    if (!channel.isSourceValidated()) {
      useCounts.merge(channel, 1L, Long::sum);
      if (useCounts.size() > MAX_TICKET_COUNT) {
        useCounts.remove(useCounts.keySet().iterator().next());
      }
    } else if (unusedTickets.add(getNextTicket(channel))
        && unusedTickets.size() > MAX_TICKET_COUNT) {
      unusedTickets.remove(unusedTickets.iterator().next());
    }
  }

  synchronized boolean redeemTicket(PacketChannel channel, ByteString ticket) {
    return ticket.equals(getChannelTicket(channel))
        || (channel.isSourceValidated() && unusedTickets.remove(ticket));
  }

  private ByteString deriveTicket(String domain, PacketChannel channel) {
    return Hashes.computeHash(
            domain, secret, ByteString.copyFromUtf8(getUseCount(channel) + " " + channel.getName()))
        .substring(0, TICKET_BYTES);
  }

  private synchronized long getUseCount(PacketChannel channel) {
    return useCounts.getOrDefault(channel, 0L);
  }
}
