package app.dunhollow.db.transport.noise;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import com.southernstorm.noise.protocol.CipherStatePair;
import com.southernstorm.noise.protocol.HandshakeState;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import javax.crypto.ShortBufferException;

/** The keys and nonces of one connection after its handshake. Single-threaded. */
public final class FrameCipher {
  private final CipherStatePair ciphers;

  /** Takes the keys of a completed {@code handshake}, and erases its other secrets. */
  FrameCipher(HandshakeState handshake) {
    ciphers = handshake.split();
    handshake.destroy();
  }

  public ByteString encryptFrame(ByteString frame) {
    byte[] packet = new byte[frame.size() + AesGcmCipher.TAG_BYTES];
    try {
      ciphers.getSender().encryptWithAd(null, frame.toByteArray(), 0, packet, 0, frame.size());
    } catch (ShortBufferException e) {
      throw new IllegalStateException("Ciphertext exceeds " + packet.length + " bytes", e);
    }
    return Bytes.wrap(packet);
  }

  /** Throws unless {@code packet} is the unaltered next packet of the peer. */
  public ByteString decryptFrame(ByteString packet) throws ProtocolException {
    byte[] frame = new byte[Math.max(0, packet.size() - AesGcmCipher.TAG_BYTES)];
    try {
      ciphers.getReceiver().decryptWithAd(null, packet.toByteArray(), 0, frame, 0, packet.size());
    } catch (GeneralSecurityException e) {
      throw new ProtocolException("A packet of " + packet.size() + " bytes failed authentication");
    }
    return Bytes.wrap(frame);
  }
}
