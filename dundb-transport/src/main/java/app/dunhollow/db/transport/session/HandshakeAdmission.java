package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.stream.HandshakeObserver;
import app.dunhollow.db.transport.wire.DialPurpose;

/** Sheds handshakes before their key agreement, over UDP, TCP and relays alike. Thread-safe. */
public interface HandshakeAdmission {
  /** Tells a dialer that it is refused. */
  interface Refuser {
    /** With {@code fleetWide}, the dialer should not try another host at once. */
    void refuse(int retryAfterMillis, boolean fleetWide);
  }

  /**
   * Calls exactly one of {@code start} and {@code refuser}, now or later, on any thread. Neither
   * blocks. The caller is a network thread that has received a complete first flight.
   *
   * @return whether one of them has already run
   */
  boolean submitHandshake(DialPurpose purpose, Runnable start, Refuser refuser);

  /** Called once for each computed handshake, before its response is sent. */
  default HandshakeObserver observeHandshake() {
    return HandshakeObserver.NONE;
  }

  /** Returns whether this machine is overloaded, so that its packets are probably late too. */
  default boolean isBusy() {
    return false;
  }

  /** Like the other overload, for a join that claims one of the {@link GroupBuckets}. */
  default boolean submitHandshake(
      DialPurpose purpose, int groupBucket, Runnable start, Refuser refuser) {
    return submitHandshake(purpose, start, refuser);
  }
}
