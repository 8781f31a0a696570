package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchWindowTest {
  private final BatchWindow window = new BatchWindow(8);
  private int validationCount;

  @Test
  void loadedHostValidatesOnHalfOfItsCoresWhileMoreBatchesAreFetched() {
    int batchCount = 0;
    for (; window.hasFreeSlot(); batchCount++) {
      window.recordBatch(window.acquireSlot(), 100, /* underLoad= */ true);
      window.queueValidation(() -> validationCount++);
    }
    assertThat(batchCount).isEqualTo(11);
    assertThat(validationCount).isEqualTo(4);

    window.releaseSlot();
    assertThat(validationCount).isEqualTo(5);
    assertThat(window.hasFreeSlot()).isTrue();

    for (int count = 1; count < batchCount; count++) {
      window.releaseSlot();
    }
    assertThat(validationCount).isEqualTo(batchCount);
  }
}
