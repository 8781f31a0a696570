package app.dunhollow.db.server.relay;

import app.dunhollow.db.transport.packet.PacketChannel;
import com.google.protobuf.ByteString;

/** A channel whose machine has proved its key. Thread-safe. */
final class Registration extends RouteEntry {
  /** Enough for a family's commits and a slow join, and too little for a free tunnel. */
  static final int UNAUTHORIZED_BYTES_PER_SECOND = 32_000;

  static final int UNAUTHORIZED_BURST_BYTES = 2_000_000;

  /** The share of all registrations that lack a required authorization. */
  static final Object UNAUTHORIZED_SHARE = "unauthorized";

  /** See {@link Tickets#getNextTicket}. */
  final ByteString nextTicket;

  private volatile Object share;
  private long creditBytes = UNAUTHORIZED_BURST_BYTES;
  private long creditMillis;

  Registration(
      PacketChannel channel, Route route, ByteString nextTicket, Object share, long nowMillis) {
    super(channel, route, nowMillis);
    this.nextTicket = nextTicket;
    this.share = share;
    creditMillis = nowMillis;
  }

  /** Returns the key of the {@link FairQueue} for the packets to and from this machine. */
  Object getShare() {
    return share;
  }

  void setShare(Object newShare) {
    share = newShare;
  }

  boolean isUnauthorized() {
    return UNAUTHORIZED_SHARE.equals(share);
  }

  /** Returns whether the rate limit allows {@code byteCount} bytes to or from this machine. */
  boolean tryCharge(int byteCount, long nowMillis) {
    if (!isUnauthorized()) {
      return true;
    }
    synchronized (this) {
      long earnedBytes =
          Math.max(0, nowMillis - creditMillis) * UNAUTHORIZED_BYTES_PER_SECOND / 1_000;
      creditBytes = Math.min(creditBytes + earnedBytes, UNAUTHORIZED_BURST_BYTES);
      creditMillis = Math.max(creditMillis, nowMillis);
      boolean allowed = creditBytes >= byteCount;
      creditBytes -= allowed ? byteCount : 0;
      return allowed;
    }
  }

  /** A machine must not refill its credit by registering again. */
  synchronized void inheritCredit(Registration predecessor) {
    creditBytes = Math.min(creditBytes, predecessor.creditBytes);
  }
}
