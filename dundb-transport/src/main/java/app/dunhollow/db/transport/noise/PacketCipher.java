package app.dunhollow.db.transport.noise;

import app.dunhollow.db.transport.wire.Ticket;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** The keys of one session after its handshake. A packet's number is its nonce. Single-threaded. */
public interface PacketCipher {
  int TAG_BYTES = AesGcm.TAG_BYTES;

  /**
   * Encrypts the bytes from {@code offset} on in place; the last {@link #TAG_BYTES} become the tag.
   * The caller must never repeat a {@code number}.
   */
  void encryptPacket(long number, byte[] packet, int offset);

  /**
   * Throws unless the bytes from {@code offset} on are the peer's unaltered packet {@code number}.
   */
  byte[] decryptPacket(long number, byte[] packet, int offset) throws ProtocolException;

  /**
   * For the responder, once the initiator has confirmed the session: returns a ticket at most once.
   */
  default @Nullable Ticket pollTicket() {
    return null;
  }

  /** For the initiator: keeps the responder's {@code ticket} for the next handshake. */
  default void storeTicket(Ticket ticket) {}
}
