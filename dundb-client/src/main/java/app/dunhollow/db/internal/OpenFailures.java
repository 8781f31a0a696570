package app.dunhollow.db.internal;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.ErrorCode;
import app.dunhollow.db.error.StorageException;
import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest failure to open one group, and its retry. A failed read can also look like damage, so
 * each failure is retried. Changes need the monitor of the group's {@link EngineHolder}.
 */
final class OpenFailures {
  private static final Logger LOG = LoggerFactory.getLogger(OpenFailures.class);
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /** An open can include a long rebuild, so the delay grows with the duration of the attempt. */
  private static final int RETRY_DELAY_FACTOR = 10;

  private final EngineHolder.Context context;
  private final GroupId groupId;
  private final Runnable retry;
  private volatile @Nullable DunDbException latest;
  private Cancellable retryTimer = () -> {};
  private long retryDelayMillis = RETRY_DELAY_MILLIS;

  OpenFailures(EngineHolder.Context context, GroupId groupId, Runnable retry) {
    this.context = context;
    this.groupId = groupId;
    this.retry = retry;
  }

  @Nullable DunDbException findLatest() {
    return latest;
  }

  boolean isTemporary() {
    DunDbException failure = latest;
    Throwable cause = failure;
    while (cause instanceof StorageException storageFailure && !storageFailure.isDamage()) {
      cause = cause.getCause();
    }
    return cause instanceof IOException
        || cause instanceof SQLException
        || (failure != null && failure.getCode() == ErrorCode.STORAGE_FULL);
  }

  /** Runs {@code open}, and records its failure instead of throwing it. */
  void runAttempt(Runnable open) {
    Environment environment = context.machine().environment();
    long startMillis = environment.clock().getMonotonicMillis();
    cancelRetry();
    try {
      open.run();
      latest = null;
    } catch (DunDbException e) {
      recordFailure(e);
      retryDelayMillis = isTemporary() ? RETRY_DELAY_MILLIS : 2 * retryDelayMillis;
      long attemptMillis = environment.clock().getMonotonicMillis() - startMillis;
      retryTimer =
          environment
              .scheduler()
              .schedule(
                  retryDelayMillis + RETRY_DELAY_FACTOR * attemptMillis,
                  () -> context.openGroups().queueOpen(retry));
    }
  }

  void cancelRetry() {
    retryTimer.cancel();
  }

  private void recordFailure(DunDbException cause) {
    String message =
        "Cannot open " + context.files().getDatabaseFile(groupId) + ": " + cause.getMessage();
    if (latest == null) {
      LOG.error(message);
    }
    latest =
        cause.getCode() == ErrorCode.STORAGE_FULL
            ? StorageException.forFullDisk(message, cause)
            : StorageException.forFailure(message, cause);
  }
}
