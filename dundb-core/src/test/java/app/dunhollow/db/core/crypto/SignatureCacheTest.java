package app.dunhollow.db.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SignatureCacheTest {
  private final Identity signer = Identity.generate(new Random(1));
  private final ByteString hash = Hashes.computeHash("test");
  private final ByteString signature = signer.signHash(hash);

  @AfterEach
  void turnCacheOff() {
    SignatureCache.setSlotCount(0);
  }

  @Test
  void acceptsOnlyTheSameSignerHashAndSignatureWithoutVerification() {
    SignatureCache.setSlotCount(1);
    ByteString otherHash = Hashes.computeHash("other");
    MachineId otherSigner = Identity.generate(new Random(2)).getId();
    assertThat(Identity.verifySignature(signer.getId(), hash, signature)).isTrue();

    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(Identity.verifySignature(otherSigner, hash, signature)).isFalse();
      assertThat(Identity.verifySignature(signer.getId(), otherHash, signature)).isFalse();
      assertThat(Identity.verifySignature(signer.getId(), hash, signer.signHash(otherHash)))
          .isFalse();
    }
    assertThat(SignatureCache.verifyOnce(signer.getId(), hash, signature, () -> false)).isTrue();
  }
}
