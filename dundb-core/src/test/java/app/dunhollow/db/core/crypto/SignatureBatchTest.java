package app.dunhollow.db.core.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SignatureBatchTest {
  private static final int SIGNATURE_COUNT = 50;

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 15, 16, 47, 49})
  void findsOneInvalidSignatureWithAndWithoutFreeThreads(int invalidIndex) {
    try (ThreadPoolScheduler threads = new ThreadPoolScheduler(8)) {
      assertThat(verifyBatch(threads, invalidIndex)).isEqualTo(invalidIndex < 0);
    }
    assertThat(verifyBatch(new VirtualScheduler(), invalidIndex)).isEqualTo(invalidIndex < 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 16, 47, 48, 49})
  void prefixIsValidOnlyBeforeTheInvalidSignature(int invalidIndex) {
    SignatureBatch batch = createBatch(new VirtualScheduler(), invalidIndex);

    assertThat(batch.getSignatureCount()).isEqualTo(SIGNATURE_COUNT);
    assertThat(batch.verifyFirst(invalidIndex / 16 * 16)).isTrue();
    for (int count = invalidIndex + 1; count <= SIGNATURE_COUNT; count++) {
      assertThat(batch.verifyFirst(count)).isFalse();
    }
    assertThat(createBatch(new VirtualScheduler(), -1).verifyFirst(invalidIndex + 1)).isTrue();
  }

  private static boolean verifyBatch(Scheduler scheduler, int invalidIndex) {
    return createBatch(scheduler, invalidIndex).verifyAll();
  }

  private static SignatureBatch createBatch(Scheduler scheduler, int invalidIndex) {
    Identity signer = Identity.generate(new Random(1));
    SignatureBatch batch = new SignatureBatch(scheduler);
    for (int index = 0; index < SIGNATURE_COUNT; index++) {
      ByteString hash = Hashes.computeHash("test/" + index);
      ByteString signedHash = index == invalidIndex ? Hashes.computeHash("other") : hash;
      batch.acceptSignature(signer.getId(), hash, signer.signHash(signedHash));
    }
    return batch;
  }
}
