package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.wire.DialPurpose;
import java.util.function.IntConsumer;

/** Sheds handshakes before their key agreement, over UDP, TCP and relays alike. Thread-safe. */
public interface HandshakeAdmission {
  /**
   * Calls exactly one of {@code start} and {@code refuse}, now or later, on any thread. Neither
   * blocks. The caller is a network thread that has received a complete first flight.
   *
   * @param refuse takes the milliseconds after which the dialer should retry
   * @return whether one of them has already run
   */
  boolean submitHandshake(DialPurpose purpose, Runnable start, IntConsumer refuse);
}
