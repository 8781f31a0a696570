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

/** An initiator's latest ticket from each responder, and its latest path to a host. Thread-safe. */
public final class TicketStore {
  /** A device has a session with one host for each of up to 200 groups. */
  private static final int MAX_TICKET_COUNT = 256;

  /** An expired ticket would cost a round trip, so the last hour of a lifetime is not used. */
  private static final long EXPIRY_MARGIN_MILLIS = 3_600_000;

  private static final int MIN_PATH_CHANGE_MILLIS = 20;

  private final Clock clock;
  private final Runnable onChange;

  /** Oldest first. */
  private final Map<ByteString, Ticket> ticketsByIssuer = new LinkedHashMap<>(2);

  /** An entry with only the fields of a path, which outlasts the use of every ticket. */
  private @Nullable Ticket path;

  /** {@code onChange} must not block. */
  public TicketStore(Clock clock, List<Ticket> storedTickets, Runnable onChange) {
    this.clock = clock;
    this.onChange = onChange;
    for (Ticket ticket : storedTickets) {
      if (ticket.getIssuerId().isEmpty()) {
        path = ticket;
      } else {
        ticketsByIssuer.put(ticket.getIssuerId(), ticket);
      }
    }
  }

  public synchronized List<Ticket> listTickets() {
    return new ArrayList<>(ticketsByIssuer.values());
  }

  /** Returns an entry with only the fields that {@link #storePath} sets. */
  public synchronized @Nullable Ticket findPath() {
    return path;
  }

  /** Keeps the latest path to a host for the next process. A small change causes no write. */
  public void storePath(int roundTripMillis, boolean overTcp) {
    synchronized (this) {
      if (path != null
          && path.getOverTcp() == overTcp
          && Math.abs(path.getRoundTripMillis() - roundTripMillis)
              <= MIN_PATH_CHANGE_MILLIS + roundTripMillis / 4) {
        return;
      }
      path = Ticket.newBuilder().setRoundTripMillis(roundTripMillis).setOverTcp(overTcp).build();
    }
    onChange.run();
  }

  public synchronized boolean hasTicket(MachineId peer) {
    return ticketsByIssuer.containsKey(peer.bytes());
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
