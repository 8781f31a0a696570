package app.dunhollow.db.transport.noise;

import java.net.ProtocolException;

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
}
