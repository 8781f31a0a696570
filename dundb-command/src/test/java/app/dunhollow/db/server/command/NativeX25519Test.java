package app.dunhollow.db.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.transport.noise.X25519Agreement;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NativeX25519Test {
  private final X25519Agreement agreement = new NativeX25519();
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
