package app.dunhollow.db.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.junit.jupiter.api.Test;

class CryptographyTest {
  private final Random random = new Random(1);

  @Test
  void agreementKeyOfAnIdMatchesItsPrivateKey() {
    for (int index = 0; index < 100; index++) {
      Identity identity = Identity.generate(random);
      byte[] expected = new byte[X25519.POINT_SIZE];
      X25519.generatePublicKey(AgreementKeys.derivePrivateKey(identity), 0, expected, 0);

      assertThat(AgreementKeys.derivePublicKey(identity.getId())).isEqualTo(expected);
    }
  }

  @Test
  void hashDependsOnTheBoundariesOfItsParts() {
    assertThat(Hashes.computeHash("a", ByteString.copyFromUtf8("bc")))
        .isNotEqualTo(Hashes.computeHash("ab", ByteString.copyFromUtf8("c")));
  }

  @Test
  void decryptionRequiresTheSameKeyAndAssociatedData() {
    SymmetricKey key = new SymmetricKey(Bytes.generateRandom(random, SymmetricKey.LENGTH));
    ByteString plaintext = ByteString.copyFromUtf8("row");
    ByteString sealed = key.encrypt(plaintext, ByteString.EMPTY, random);

    assertThat(key.decrypt(sealed, ByteString.EMPTY)).isEqualTo(plaintext);
    assertThat(key.encrypt(plaintext, ByteString.EMPTY, random)).isNotEqualTo(sealed);
    assertThat(key.decrypt(sealed, plaintext)).isNull();
    assertThat(key.decrypt(sealed.substring(0, 20), ByteString.EMPTY)).isNull();
    assertThat(
            new SymmetricKey(Bytes.generateRandom(random, SymmetricKey.LENGTH))
                .decrypt(sealed, ByteString.EMPTY))
        .isNull();
  }
}
