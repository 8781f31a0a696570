package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.channel.EventLoop;
import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link SnapshotSource#surveyRows} on a background thread, so that local writes continue. */
final class RowSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(RowSurvey.class);

  private final SnapshotSource tables;

  // Guarded by this.
  private boolean inBackground = true;
  private boolean closed;

  /** Takes ownership of {@code tables}. */
  RowSurvey(SnapshotSource tables) {
    this.tables = tables;
  }

  /**
   * {@code listener} runs on {@code loop} with the tables, or with null after a failure, unless
   * this is closed.
   */
  void start(
      ByteString header,
      Scheduler scheduler,
      EventLoop loop,
      Consumer<@Nullable SnapshotSource> listener) {
    scheduler.executeInBackground(
        () -> {
          SnapshotSource surveyed = null;
          try {
            tables.surveyRows(header);
            surveyed = tables;
          } catch (StorageException e) {
            LOG.warn("Cannot compare the tables with a snapshot: cause={}", e.getMessage());
          } finally {
            SnapshotSource result = surveyed;
            leaveBackground();
            loop.execute(() -> finish(listener, result));
          }
        });
  }

  synchronized void close() {
    if (!closed && !inBackground) {
      tables.close();
    }
    closed = true;
  }

  private synchronized void leaveBackground() {
    inBackground = false;
    if (closed) {
      tables.close();
    }
  }

  private synchronized void finish(
      Consumer<@Nullable SnapshotSource> listener, @Nullable SnapshotSource result) {
    try {
      if (!closed) {
        listener.accept(result);
      }
    } finally {
      close();
    }
  }
}
