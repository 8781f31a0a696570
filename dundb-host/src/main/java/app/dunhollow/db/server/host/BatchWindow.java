package app.dunhollow.db.server.host;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The congestion window of a refill: how many batches may be validated at once, and how many groups
 * each requests. It halves when devices get slow answers, and otherwise grows. Slow answers have
 * many causes, so half of the cores are guaranteed. See journal/host-reconciliation.md.
 */
final class BatchWindow {
  /** Each batch is validated on one core. */
  static final int MAX_BATCH_COUNT = 16;

  static final int MIN_BATCH_SIZE = 16;

  private final int minBatchCount;

  /**
   * Further batches may be read by their sources or be on the network, which takes no core here.
   */
  private final int prefetchCount;

  /** The fetched batches that wait for a core. */
  private final Queue<Runnable> waitingValidations = new ArrayDeque<>();

  private int validatingCount;
  private int runningCount;
  private double batchLimit;
  private int batchSize = MIN_BATCH_SIZE;
  private long startedCount;

  /** The batches up to this number started under a larger limit, and do not halve it again. */
  private long lastNumberBeforeDecrease;

  BatchWindow(int coreCount) {
    prefetchCount = Math.min(MAX_BATCH_COUNT, coreCount - 1);
    minBatchCount = Math.max(1, Math.min(MAX_BATCH_COUNT, coreCount / 2));
    batchLimit = minBatchCount;
  }

  boolean hasFreeSlot() {
    return runningCount < (int) batchLimit + prefetchCount;
  }

  int getBatchSize() {
    return batchSize;
  }

  /** Returns the number of the new batch. */
  long acquireSlot() {
    runningCount++;
    return ++startedCount;
  }

  /** Runs {@code validation} once the limit allows it. It must lead to {@link #releaseSlot}. */
  void queueValidation(Runnable validation) {
    waitingValidations.add(validation);
    startValidations();
  }

  void releaseSlot() {
    runningCount--;
    validatingCount--;
    startValidations();
  }

  private void startValidations() {
    // Without prefetches, the slots already bound the validations.
    while (!waitingValidations.isEmpty()
        && (prefetchCount == 0 || validatingCount < (int) batchLimit)) {
      validatingCount++;
      waitingValidations.remove().run();
    }
  }

  /** Returns to the smallest window, from which it opens quickly. */
  void resetLimits() {
    batchLimit = minBatchCount;
    batchSize = MIN_BATCH_SIZE;
    lastNumberBeforeDecrease = 0;
  }

  /** {@code copyCount} is below the requested number if the groups are large. */
  void recordBatch(long batchNumber, int copyCount, boolean underLoad) {
    int targetSize = underLoad && batchLimit < 2 ? copyCount / 2 : copyCount * 5 / 4 + 1;
    batchSize = Math.max(MIN_BATCH_SIZE, Math.min(GroupCopier.MAX_GROUP_COUNT, targetSize));
    if (!underLoad) {
      // Doubles per round until the first decrease, and then adds one per round.
      double increase = lastNumberBeforeDecrease == 0 ? 1 : 1 / batchLimit;
      batchLimit = Math.min(MAX_BATCH_COUNT, batchLimit + increase);
    } else if (batchNumber > lastNumberBeforeDecrease) {
      batchLimit = Math.max(minBatchCount, batchLimit / 2);
      lastNumberBeforeDecrease = startedCount;
    }
  }
}
