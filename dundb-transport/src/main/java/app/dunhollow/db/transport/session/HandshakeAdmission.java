package app.dunhollow.db.transport.session;

import app.dunhollow.db.transport.packet.PacketChannel;

/** Sheds handshakes before their key agreement, over UDP, TCP and relays alike. Thread-safe. */
public interface HandshakeAdmission {
  /**
   * Returns whether to compute the handshake of a complete first flight; otherwise the dialer gets
   * a refusal. It runs on a network thread, for each packet that completes a flight, until it has
   * admitted one. Nothing about {@code channel} is authenticated yet.
   *
   * @param queueDelayMillis how long the oldest admitted handshake has waited
   */
  boolean admitHandshake(PacketChannel channel, long queueDelayMillis);
}
