package app.dunhollow.db.transport.stream;

/**
 * Receives the outcome of one accepted handshake. Its methods run under the lock of the session, in
 * any order, and possibly more than once.
 */
public interface HandshakeObserver {
  HandshakeObserver NONE = new HandshakeObserver() {};

  /** A stream of the session has been authorized, so its initiator is not a stranger. */
  default void onAuthorized() {}

  /** The initiator has shown that it has received the response. The last event. */
  default void onConfirmed() {}

  /** The session has ended without a confirmation. */
  default void onClose() {}
}
