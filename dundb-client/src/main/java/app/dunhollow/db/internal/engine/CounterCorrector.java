package app.dunhollow.db.internal.engine;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the increments that a clone of this process's memory has displaced. Confined to the
 * group's executor.
 */
final class CounterCorrector {
  private static final Logger LOG = LoggerFactory.getLogger(CounterCorrector.class);
  private static final long RETRY_DELAY_MILLIS = 10_000;

  private final GroupEngine engine;
  private boolean queued;

  CounterCorrector(GroupEngine engine) {
    this.engine = engine;
  }

  void queueCorrection() {
    if (!queued) {
      queued = true;
      engine.getLock().executeIfOpen(this::commitCorrection);
    }
  }

  private void commitCorrection() {
    queued = false;
    try (EngineTransaction transaction = engine.createTransaction(() -> {})) {
      transaction.correctCounters();
      transaction.commit();
    } catch (DunDbException e) {
      LOG.warn("Cannot correct counters: groupId={}, code={}", engine.getGroupId(), e.getCode());
      if (e instanceof StorageException) {
        engine.getReplica().getExecutor().schedule(RETRY_DELAY_MILLIS, this::queueCorrection);
      }
    }
  }
}
