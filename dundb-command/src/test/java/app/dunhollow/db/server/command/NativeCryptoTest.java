package app.dunhollow.db.server.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.crypto.AgreementKeys;
import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.noise.AesGcm;
import app.dunhollow.db.transport.noise.Handshaker;
import app.dunhollow.db.transport.noise.NoiseHandshaker;
import app.dunhollow.db.transport.noise.PacketCipher;
import app.dunhollow.db.transport.noise.X25519Agreement;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.api.Test;

class NativeCryptoTest {
  private final X25519Agreement agreement = new NativeCrypto();
  private final Random random = new Random(1);

  @Test
  void equalsThePortableImplementation() {
    for (int index = 0; index < 200; index++) {
      byte[] privateKey = generateKey();
      byte[] publicKey = generateKey();

      assertThat(agreement.computeSecret(privateKey, publicKey))
          .hasSize(32)
          .isEqualTo(X25519Agreement.PORTABLE.computeSecret(privateKey, publicKey));
    }
  }

  @Test
  void generatesValidAndDistinctKeyPairs() {
    byte[][] keys = new byte[4][32];

    agreement.generateKeyPair(random, keys[0], keys[1]);
    agreement.generateKeyPair(random, keys[2], keys[3]);

    assertThat(keys[1]).isEqualTo(AgreementKeys.computePublicKey(keys[0])).isNotEqualTo(keys[3]);
  }

  @Test
  void packetsOfThePlatformsCipherAndOfTheNativeOneAreInterchangeable() throws Exception {
    Identity responder = Identity.generate(random);
    Handshaker.Initiation initiation =
        new NoiseHandshaker(Identity.generate(random), random)
            .initiateHandshake(responder.getId(), Bytes.wrap(generateKey()));
    Handshaker.Acceptance acceptance =
        new NoiseHandshaker(responder, random).acceptHandshake(initiation.getMessage());
    PacketCipher sender = initiation.completeHandshake(acceptance.createResponse(0)).cipher();
    PacketCipher receiver = acceptance.createCipher();
    byte[] plaintext = generateKey();
    byte[] platformPacket = Arrays.copyOf(plaintext, plaintext.length + PacketCipher.TAG_BYTES);
    byte[] nativePacket = platformPacket.clone();
    sender.encryptPacket(7, platformPacket, 1);

    AesGcm.installProvider(Conscrypt.newProvider());
    sender.encryptPacket(7, nativePacket, 1);

    assertThat(nativePacket).isEqualTo(platformPacket);
    assertThatThrownBy(() -> receiver.decryptPacket(8, platformPacket, 1))
        .isInstanceOf(ProtocolException.class);
    assertThat(receiver.decryptPacket(7, platformPacket, 1))
        .isEqualTo(Arrays.copyOfRange(plaintext, 1, plaintext.length));
  }

  private byte[] generateKey() {
    return Bytes.generateRandom(random, 32).toByteArray();
  }

  @Test
  void refusesKeysOfSmallOrder() {
    for (String hex :
        List.of(
            "00".repeat(32),
            "01" + "00".repeat(31),
            "ec" + "ff".repeat(30) + "7f",
            "ed" + "ff".repeat(30) + "7f")) {
      byte[] publicKey = HexFormat.of().parseHex(hex);

      assertThat(agreement.computeSecret(generateKey(), publicKey)).isNull();
      assertThat(X25519Agreement.PORTABLE.computeSecret(generateKey(), publicKey)).isNull();
    }
  }
}
