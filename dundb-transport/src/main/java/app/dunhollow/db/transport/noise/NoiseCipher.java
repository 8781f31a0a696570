package app.dunhollow.db.transport.noise;

import app.dunhollow.db.transport.wire.Ticket;
import com.southernstorm.noise.protocol.CipherStatePair;
import com.southernstorm.noise.protocol.HandshakeState;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.crypto.BadPaddingException;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The two keys of a completed Noise handshake. */
final class NoiseCipher implements PacketCipher {
  private final SecretKeySpec sendKey;
  private final SecretKeySpec receiveKey;
  private @Nullable Supplier<Ticket> ticketSource;
  private @Nullable Consumer<Ticket> ticketSink;

  /** Takes the keys of a completed {@code handshake}, and erases its other secrets. */
  NoiseCipher(HandshakeState handshake) {
    CipherStatePair ciphers = handshake.split();
    sendKey = ((AesGcmCipher) ciphers.getSender()).getKey();
    receiveKey = ((AesGcmCipher) ciphers.getReceiver()).getKey();
    handshake.destroy();
  }

  void setTicketSource(Supplier<Ticket> source) {
    ticketSource = source;
  }

  void setTicketSink(Consumer<Ticket> sink) {
    ticketSink = sink;
  }

  @Override
  public @Nullable Ticket pollTicket() {
    Supplier<Ticket> source = ticketSource;
    if (source == null) {
      return null;
    }
    ticketSource = null;
    return source.get();
  }

  @Override
  public void storeTicket(Ticket ticket) {
    if (ticketSink != null) {
      ticketSink.accept(ticket);
      ticketSink = null;
    }
  }

  @Override
  public void encryptPacket(long number, byte[] packet, int offset) {
    try {
      AesGcm.getCurrent()
          .startEncryption(sendKey, number)
          .doFinal(packet, offset, packet.length - offset - TAG_BYTES, packet, offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot encrypt a packet of " + packet.length + " bytes", e);
    }
  }

  @Override
  public byte[] decryptPacket(long number, byte[] packet, int offset) throws ProtocolException {
    try {
      if (packet.length - offset >= TAG_BYTES) {
        byte[] plaintext = new byte[packet.length - offset - TAG_BYTES];
        AesGcm.getCurrent()
            .startDecryption(receiveKey, number)
            .doFinal(packet, offset, packet.length - offset, plaintext, 0);
        return plaintext;
      }
    } catch (BadPaddingException e) {
      // Reported below.
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot decrypt a packet of " + packet.length + " bytes", e);
    }
    throw new ProtocolException("A packet of " + packet.length + " bytes failed authentication");
  }
}
