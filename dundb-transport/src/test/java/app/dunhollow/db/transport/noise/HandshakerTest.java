package app.dunhollow.db.transport.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.crypto.SymmetricKey;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.relay.RegistrationProofs;
import app.dunhollow.db.transport.wire.InitiatorPayload;
import app.dunhollow.db.transport.wire.Register;
import app.dunhollow.db.transport.wire.Request;
import app.dunhollow.db.transport.wire.ResponderPayload;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import com.southernstorm.noise.protocol.CipherStatePair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HandshakerTest {
  private static final ByteString FRAME = ByteString.copyFromUtf8("hello");

  private static final ByteString EARLY_KEY =
      Bytes.generateRandom(createConstantRandom(6), SymmetricKey.LENGTH);

  private final Identity initiatorIdentity = Identity.generate(createConstantRandom(1));
  private final Identity responderIdentity = Identity.generate(createConstantRandom(2));
  private final Handshaker initiator =
      new NoiseHandshaker(initiatorIdentity, createConstantRandom(3));
  private final Handshaker responder =
      new NoiseHandshaker(responderIdentity, createConstantRandom(4));

  @Test
  void matchesTheDocumentedTestVector() throws Exception {
    ByteString request = startHandshake().getMessage();
    Handshaker.Acceptance acceptance = responder.acceptHandshake(request);
    Register proof =
        RegistrationProofs.createProof(
            responderIdentity,
            Address.parse("relay+tcp://localhost:7400"),
            Bytes.generateRandom(createConstantRandom(5), 16),
            7);

    String expected =
        formatValue("request", request)
            + formatValue("response", acceptance.createResponse(1))
            + formatValue("ciphertext", Bytes.wrap(encryptFrame(acceptance.createCipher(), 0)))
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
    byte[] response = acceptance.createResponse(0).toByteArray();
    byte[] buffer = new byte[100];
    int payloadLength = reference.handshake.readMessage(response, 0, response.length, buffer, 0);

    assertThat(
            ResponderPayload.parseFrom(ByteString.copyFrom(buffer, 0, payloadLength)).getVersion())
        .isEqualTo(2);
    assertThat(acceptance.getPeer()).isEqualTo(initiatorIdentity.getId());
    assertThat(acceptance.getEarlyKey().getSecret()).isEqualTo(EARLY_KEY);
    PacketCipher cipher = acceptance.createCipher();
    CipherStatePair ciphers = reference.handshake.split();
    for (int index = 0; index < 300; index++) {
      int length =
          ciphers.getSender().encryptWithAd(null, FRAME.toByteArray(), 0, buffer, 0, FRAME.size());
      assertThat(Bytes.wrap(cipher.decryptPacket(index, Arrays.copyOf(buffer, length), 0)))
          .isEqualTo(FRAME);
      byte[] packet = encryptFrame(cipher, index);
      length = ciphers.getReceiver().decryptWithAd(null, packet, 0, buffer, 0, packet.length);
      assertThat(ByteString.copyFrom(buffer, 0, length)).isEqualTo(FRAME);
    }
  }

  @Test
  void refusesAnInitiatorThatClaimsAnotherMachineId() throws Exception {
    MachineId victim = Identity.generate(new Random(1)).getId();
    ByteString request =
        new ReferenceInitiator(initiatorIdentity, responderIdentity.getId())
            .createRequest(createPayload(victim, 2));

    assertThatThrownBy(() -> responder.acceptHandshake(request))
        .hasMessageContaining("does not match its static key");
  }

  @Test
  void refusesAnUnknownVersion() throws Exception {
    byte[] request = Request.newBuilder().setVersion(1).build().toByteArray();

    assertThatThrownBy(() -> Requests.parseRequest(request))
        .hasMessageStartingWith("Unsupported transport version 1, expected 2; upgrade");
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
    ByteString request = startHandshake().getMessage();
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
  void refusesAPacketUnderAnotherNumber() throws Exception {
    Handshaker.Initiation initiation = startHandshake();
    Handshaker.Acceptance acceptance = responder.acceptHandshake(initiation.getMessage());
    byte[] packet =
        encryptFrame(initiation.completeHandshake(acceptance.createResponse(0)).cipher(), 5);
    PacketCipher cipher = acceptance.createCipher();

    assertThat(Bytes.wrap(cipher.decryptPacket(5, packet, 0))).isEqualTo(FRAME);
    assertThatThrownBy(() -> cipher.decryptPacket(6, packet, 0))
        .hasMessageContaining("failed authentication");
  }

  @Test
  void removesControlCharactersFromARefusal() {
    ByteString refusal = Response.newBuilder().setRefusal("busy\nERROR").build().toByteString();

    assertThat(Requests.parseRefusal(refusal.toByteArray())).isEqualTo("Refused: busy?ERROR");
  }

  @Test
  void cachedSecretsBelongToTheirPeers() throws IOException {
    NoiseHandshaker host = new NoiseHandshaker(responderIdentity, new Random(1));
    host.cacheStaticSecrets(1);
    List<Identity> peers =
        List.of(Identity.generate(new Random(2)), Identity.generate(new Random(3)));
    AtomicInteger agreementCount = new AtomicInteger();
    List<Integer> counts = new ArrayList<>();
    X25519Agreement.installAgreement(
        (privateKey, publicKey) -> {
          agreementCount.incrementAndGet();
          return X25519Agreement.PORTABLE.computeSecret(privateKey, publicKey);
        });
    try {
      for (int index : new int[] {0, 0, 1, 1, 0}) {
        Handshaker.Initiation initiation =
            new NoiseHandshaker(peers.get(index), new Random(counts.size()))
                .initiateHandshake(responderIdentity.getId(), EARLY_KEY);
        agreementCount.set(0);
        Handshaker.Acceptance acceptance = host.acceptHandshake(initiation.getMessage());
        ByteString response = acceptance.createResponse(0);
        counts.add(agreementCount.get());
        initiation.completeHandshake(response);
        assertThat(acceptance.getPeer()).isEqualTo(peers.get(index).getId());
      }
    } finally {
      X25519Agreement.installAgreement(X25519Agreement.PORTABLE);
    }

    assertThat(counts).containsExactly(4, 3, 4, 3, 4);
  }

  private Handshaker.Initiation startHandshake() throws IOException {
    return initiator.initiateHandshake(responderIdentity.getId(), EARLY_KEY);
  }

  private static byte[] encryptFrame(PacketCipher cipher, long number) {
    byte[] packet = new byte[FRAME.size() + PacketCipher.TAG_BYTES];
    FRAME.copyTo(packet, 0);
    cipher.encryptPacket(number, packet, 0);
    return packet;
  }

  private static byte[] createPayload(MachineId claimedId, int maxVersion) {
    return InitiatorPayload.newBuilder()
        .setMaxVersion(maxVersion)
        .setMachineId(claimedId.bytes())
        .setEarlyKey(EARLY_KEY)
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
