package app.dunhollow.db.transport.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.wire.InitiatorPayload;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.ResponderPayload;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import com.southernstorm.noise.protocol.CipherStatePair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HandshakerTest {
  private static final ByteString FRAME = ByteString.copyFromUtf8("hello");

  private final Identity initiatorIdentity = Identity.generate(createConstantRandom(1));
  private final Identity responderIdentity = Identity.generate(createConstantRandom(2));
  private final Handshaker initiator = new Handshaker(initiatorIdentity, createConstantRandom(3));
  private final Handshaker responder = new Handshaker(responderIdentity, createConstantRandom(4));

  @Test
  void matchesTheDocumentedTestVector() throws Exception {
    ByteString request = startHandshake().getRequest().toByteString();
    Handshaker.Acceptance acceptance = responder.acceptHandshake(request);
    Register proof =
        RegistrationProofs.createProof(
            responderIdentity,
            Address.parse("relay+tcp://localhost:7400"),
            Bytes.generateRandom(createConstantRandom(5), 16));

    String expected =
        formatValue("request", request)
            + formatValue("response", acceptance.response().toByteString())
            + formatValue("frame", acceptance.cipher().encryptFrame(FRAME))
            + formatValue("signature", proof.getSignature());
    String document =
        Files.readString(Path.of("../docs/format-transport.md")).replaceAll("\\s", "");
    assertThat(document.substring(document.lastIndexOf("request="))).isEqualTo(expected + "```");
  }

  @Test
  void interoperatesWithANewerVersionOnTheUnmodifiedLibrary() throws Exception {
    ReferenceInitiator reference =
        new ReferenceInitiator(initiatorIdentity, responderIdentity.getId());
    Handshaker.Acceptance acceptance =
        responder.acceptHandshake(
            reference.createRequest(createPayload(initiatorIdentity.getId(), 7)));
    byte[] response = acceptance.response().getHandshake().toByteArray();
    byte[] buffer = new byte[100];
    int payloadLength = reference.handshake.readMessage(response, 0, response.length, buffer, 0);

    assertThat(
            ResponderPayload.parseFrom(ByteString.copyFrom(buffer, 0, payloadLength)).getVersion())
        .isEqualTo(1);
    assertThat(acceptance.peer()).isEqualTo(initiatorIdentity.getId());
    assertThat(acceptance.firstFrame()).isEqualTo(FRAME);
    CipherStatePair ciphers = reference.handshake.split();
    for (int index = 0; index < 300; index++) {
      int length =
          ciphers.getSender().encryptWithAd(null, FRAME.toByteArray(), 0, buffer, 0, FRAME.size());
      assertThat(acceptance.cipher().decryptFrame(ByteString.copyFrom(buffer, 0, length)))
          .isEqualTo(FRAME);
      byte[] packet = acceptance.cipher().encryptFrame(FRAME).toByteArray();
      length = ciphers.getReceiver().decryptWithAd(null, packet, 0, buffer, 0, packet.length);
      assertThat(ByteString.copyFrom(buffer, 0, length)).isEqualTo(FRAME);
    }
  }

  @Test
  void refusesAnInitiatorThatClaimsAnotherMachineId() throws Exception {
    MachineId victim = Identity.generate(new Random(1)).getId();
    ByteString request =
        new ReferenceInitiator(initiatorIdentity, responderIdentity.getId())
            .createRequest(createPayload(victim, 1));

    assertThatThrownBy(() -> responder.acceptHandshake(request))
        .hasMessageContaining("does not match its static key");
  }

  @Test
  void refusesAnUnknownVersion() throws Exception {
    ByteString request =
        startHandshake().getRequest().toBuilder().setVersion(2).build().toByteString();

    assertThatThrownBy(() -> responder.acceptHandshake(request))
        .hasMessage("Unsupported transport version 2, expected 1");
  }

  @Test
  void refusesToEncryptToAKeyOfSmallOrder() {
    MachineId smallOrderKey = new MachineId(Bytes.wrap(new byte[MachineId.LENGTH]));

    assertThatThrownBy(() -> initiator.initiateHandshake(smallOrderKey, FRAME))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("small order");
  }

  @Test
  void refusesEveryAlteredOrTruncatedRequest() throws Exception {
    ByteString request = startHandshake().getRequest().toByteString();
    for (int index = 0; index < request.size(); index++) {
      byte[] altered = request.toByteArray();
      altered[index] ^= 1;
      for (ByteString damaged : List.of(Bytes.wrap(altered), request.substring(0, index))) {
        assertThatThrownBy(() -> responder.acceptHandshake(damaged))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void refusesAReplayedFrame() throws Exception {
    Handshaker.Initiation initiation = startHandshake();
    Handshaker.Acceptance acceptance =
        responder.acceptHandshake(initiation.getRequest().toByteString());
    ByteString packet =
        initiation.completeHandshake(acceptance.response().toByteString()).encryptFrame(FRAME);

    assertThat(acceptance.cipher().decryptFrame(packet)).isEqualTo(FRAME);
    assertThatThrownBy(() -> acceptance.cipher().decryptFrame(packet))
        .hasMessageContaining("failed authentication");
  }

  @Test
  void removesControlCharactersFromARefusal() {
    ByteString refusal = Response.newBuilder().setRefusal("busy\nERROR").build().toByteString();

    assertThatThrownBy(() -> startHandshake().completeHandshake(refusal))
        .hasMessage("Refused: busy?ERROR");
  }

  private Handshaker.Initiation startHandshake() throws IOException {
    return initiator.initiateHandshake(responderIdentity.getId(), FRAME);
  }

  private static byte[] createPayload(MachineId claimedId, int maxVersion) {
    return InitiatorPayload.newBuilder()
        .setMaxVersion(maxVersion)
        .setMachineId(claimedId.bytes())
        .setFirstFrame(FRAME)
        .build()
        .toByteArray();
  }

  private static String formatValue(String name, ByteString value) {
    return name + "=" + HexFormat.of().formatHex(value.toByteArray());
  }

  private static Random createConstantRandom(int value) {
    return new Random() {
      @Override
      public void nextBytes(byte[] bytes) {
        Arrays.fill(bytes, (byte) value);
      }
    };
  }
}
