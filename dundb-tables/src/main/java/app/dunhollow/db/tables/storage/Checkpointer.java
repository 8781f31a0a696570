package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.StorageException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the WAL into the database on a background thread after a large write. SQLite would do so
 * within COMMIT, which about doubles that commit's time although it is already durable. Other
 * commits keep SQLite's own checkpoints, because a WAL that is reused syncs faster than one that
 * grows.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** SQLite's default. */
  private static final long CHECKPOINT_PAGES = 1_000;

  /** Bounds the WAL if writes outrun the background thread. */
  private static final long MAX_WAL_PAGES = 32_000;

  private final SqlConnection writer;
  private final Path file;
  private final Environment environment;
  private final AtomicBoolean scheduled = new AtomicBoolean();

  public Checkpointer(SqlConnection writer, Path file, Environment environment) {
    this.writer = writer;
    this.file = file;
    this.environment = environment;
  }

  /** Commits without a checkpoint. Follow it with {@link #scheduleIfDue}. */
  public void commitWithoutCheckpoint() {
    writer.setPragma("wal_autocheckpoint", MAX_WAL_PAGES);
    try {
      writer.commit();
    } finally {
      writer.setPragma("wal_autocheckpoint", CHECKPOINT_PAGES);
    }
  }

  public void scheduleIfDue() {
    if (writer.countWalPages() >= CHECKPOINT_PAGES && !scheduled.getAndSet(true)) {
      environment.scheduler().executeInBackground(this::runCheckpoint);
    }
  }

  /** Waits for a running checkpoint, and cancels a scheduled one. */
  public synchronized void cancelCheckpoint() {
    scheduled.set(false);
  }

  private synchronized void runCheckpoint() {
    try {
      if (scheduled.get()) {
        // A writing connection runs a checkpoint when it opens.
        new SqlConnection(file, false, environment).close();
      }
    } catch (StorageException e) {
      LOG.warn("Cannot checkpoint the group's file", e);
    } finally {
      scheduled.set(false);
    }
  }
}
