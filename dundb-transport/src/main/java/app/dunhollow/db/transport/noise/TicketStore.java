package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An initiator's latest ticket from each responder. Thread-safe. */
public final class TicketStore {
  /** A device has a session with one host for each of up to 200 groups. */
  private static final int MAX_TICKET_COUNT = 256;

  /** An expired ticket would cost a round trip, so the last hour of a lifetime is not used. */
  private static final long EXPIRY_MARGIN_MILLIS = 3_600_000;

  private final Clock clock;
  private final Runnable onChange;

  /** Oldest first. */
  private final Map<ByteString, Ticket> ticketsByIssuer = new LinkedHashMap<>(2);

  /** {@code onChange} must not block. */
  public TicketStore(Clock clock, List<Ticket> storedTickets, Runnable onChange) {
    this.clock = clock;
    this.onChange = onChange;
    for (Ticket ticket : storedTickets) {
      ticketsByIssuer.put(ticket.getIssuerId(), ticket);
    }
  }

  public synchronized List<Ticket> listTickets() {
    return new ArrayList<>(ticketsByIssuer.values());
  }

  synchronized @Nullable Ticket findLatestTicket() {
    return ticketsByIssuer.values().stream().reduce((earlier, later) -> later).orElse(null);
  }

  /** The ticket stays until its responder answers, so that an outage does not use it up. */
  synchronized @Nullable Ticket findTicket(MachineId peer) {
    Ticket ticket = ticketsByIssuer.get(peer.bytes());
    return ticket != null && clock.getWallMillis() < ticket.getExpiryMillis() - EXPIRY_MARGIN_MILLIS
        ? ticket
        : null;
  }

  /**
   * Stores {@code issued}. It expires no later than {@code predecessor}, whatever its issuer says.
   */
  void addTicket(MachineId peer, Ticket issued, @Nullable Ticket predecessor) {
    if (issued.getSecret().size() != SymmetricKey.LENGTH
        || issued.getSealed().size() > NoiseHandshaker.MAX_TICKET_BYTES) {
      return;
    }
    long expiryMillis =
        clock.getWallMillis()
            + Math.min(1_000L * issued.getLifetimeSeconds(), TicketIssuer.LIFETIME_MILLIS);
    Ticket ticket =
        Ticket.newBuilder()
            .setSealed(issued.getSealed())
            .setSecret(issued.getSecret())
            .setIssuerId(peer.bytes())
            .setRoundTripMillis(issued.getRoundTripMillis())
            .setOverTcp(issued.getOverTcp())
            .setExpiryMillis(
                predecessor == null
                    ? expiryMillis
                    : Math.min(expiryMillis, predecessor.getExpiryMillis()))
            .build();
    synchronized (this) {
      ticketsByIssuer.remove(peer.bytes());
      ticketsByIssuer.put(peer.bytes(), ticket);
      if (ticketsByIssuer.size() > MAX_TICKET_COUNT) {
        ticketsByIssuer.remove(ticketsByIssuer.keySet().iterator().next());
      }
    }
    onChange.run();
  }

  void removeTicket(Ticket ticket) {
    synchronized (this) {
      ticketsByIssuer.remove(ticket.getIssuerId(), ticket);
    }
    onChange.run();
  }
}
