package app.dunhollow.db.transport.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.transport.wire.InitiatorPayload;
import app.dunhollow.db.transport.wire.Ticket;
import com.google.protobuf.ByteString;
import com.southernstorm.noise.protocol.HandshakeState;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ResumedHandshakeTest {
  private final Random random = new Random(1);
  private final VirtualScheduler clock = new VirtualScheduler();
  private final Identity host = Identity.generate(random);
  private final MachineId device = Identity.generate(random).getId();
  private final TicketIssuer issuer = new TicketIssuer(host, clock, random);
  private final Ticket ticket = issuer.issueTicket(device, issuer.computeExpiryMillis());
  private final HandshakeState initiator =
      new HandshakeState("NoisePSK_NN_25519_AESGCM_SHA256", HandshakeState.INITIATOR);
  private final ByteString message;

  /** The initiator is the unmodified library, as docs/format-transport.md describes it. */
  ResumedHandshakeTest() throws GeneralSecurityException {
    byte[] prologue =
        ByteString.copyFromUtf8("dundb-transport-2").concat(host.getId().bytes()).toByteArray();
    initiator.setPrologue(prologue, 0, prologue.length);
    initiator.setPreSharedKey(ticket.getSecret().toByteArray(), 0, 32);
    initiator.start();
    byte[] payload =
        InitiatorPayload.newBuilder()
            .setMaxVersion(2)
            .setEarlyKey(Bytes.generateRandom(random, 32))
            .build()
            .toByteArray();
    byte[] output = new byte[200];
    message =
        ByteString.copyFrom(
            output, 0, initiator.writeMessage(output, 0, payload, 0, payload.length));
  }

  @Test
  void replayYieldsKeysThatTheInitiatorDoesNotHave() throws Exception {
    Handshaker.Acceptance original = accept(host, ticket.getSealed(), message);
    Handshaker.Acceptance replay = accept(host, ticket.getSealed(), message);
    byte[] response = original.createResponse(1).toByteArray();
    replay.createResponse(1);
    initiator.readMessage(response, 0, response.length, new byte[100], 0);
    byte[] packet = new byte[1 + PacketCipher.TAG_BYTES];
    initiator.split().getSender().encryptWithAd(null, new byte[] {7}, 0, packet, 0, 1);

    assertThat(original.getPeer()).isEqualTo(device);
    assertThat(original.createCipher().decryptPacket(0, packet, 0)).containsExactly(7);
    assertThatThrownBy(() -> replay.createCipher().decryptPacket(0, packet, 0))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void refusesEachAlteredOrTruncatedFlightAndTheTicketOfAnotherHost() {
    for (int index = 0; index < ticket.getSealed().size(); index++) {
      assertRefused(host, flipBit(ticket.getSealed(), index), message);
      assertRefused(host, ticket.getSealed().substring(0, index), message);
    }
    for (int index = 0; index < message.size(); index++) {
      assertRefused(host, ticket.getSealed(), flipBit(message, index));
      assertRefused(host, ticket.getSealed(), message.substring(0, index));
    }
    assertRefused(Identity.generate(random), ticket.getSealed(), message);
  }

  private void assertRefused(Identity responder, ByteString sealed, ByteString request) {
    assertThatThrownBy(() -> accept(responder, sealed, request))
        .isInstanceOf(ProtocolException.class);
  }

  private Handshaker.Acceptance accept(Identity responder, ByteString sealed, ByteString request)
      throws IOException {
    NoiseHandshaker handshaker = new NoiseHandshaker(responder, random);
    handshaker.issueTickets(clock);
    return handshaker.acceptResumption(sealed, request);
  }

  private static ByteString flipBit(ByteString bytes, int index) {
    byte[] altered = bytes.toByteArray();
    altered[index] ^= 1;
    return Bytes.wrap(altered);
  }
}
