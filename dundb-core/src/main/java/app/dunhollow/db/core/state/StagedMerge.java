package app.dunhollow.db.core.state;

/**
 * The merge of a snapshot into a copy of the tables, in short steps. Between two steps the tables
 * serve queries, local writes and commits, and show no row of the snapshot. Requires ownership of
 * the group's executor.
 */
public interface StagedMerge {
  /** What the caller does next. */
  enum Status {
    /** Call {@link #runStep}. */
    RUNNING,
    /** Call {@link #tryFinish}, which has little work left. */
    READY,
    /** The copy is deleted, because it failed or could not follow a change of the tables. */
    DISCARDED
  }

  Status getStatus();

  /** Runs {@code onEnd} on any thread when the step has ended. */
  void runStep(Runnable onEnd);

  /**
   * Replaces the tables by the copy, as a part of the store's next commit. Returns false, and
   * leaves the tables unchanged, if the copy is discarded.
   */
  boolean tryFinish();

  /** Deletes the copy, unless {@link #tryFinish} has succeeded. Idempotent. */
  void discard();
}
