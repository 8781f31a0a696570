package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.state.SnapshotCheck;
import app.dunhollow.db.tables.storage.TableStore;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the snapshot that a group's file merges, through commits and rollbacks. */
public final class SnapshotInstallation {
  private @Nullable SnapshotMerger merger;
  private volatile Set<String> completeTableNames = Set.of();

  /** Counts the events that take rows back, which makes an earlier comparison unusable. */
  private long resetCount;

  /** Starts the verification of the snapshot whose first chunk is {@code headerChunk}. */
  public SnapshotCheck beginCheck(
      TableStore store,
      ByteString headerChunk,
      BigInteger commitCount,
      SnapshotComparison.Staging staging) {
    long initialResetCount = resetCount;
    return new SnapshotComparison(
        store, headerChunk, commitCount, () -> resetCount == initialResetCount, staging);
  }

  /** Returns {@code newMerger}. */
  public SnapshotMerger startMerge(SnapshotMerger newMerger) {
    merger = newMerger;
    return newMerger;
  }

  /** Returns whether a further chunk can change a table. */
  public boolean isMerging() {
    return merger != null && !merger.hasEnded();
  }

  /** Returns the tables whose rows were all merged at the latest commit. Thread-safe. */
  public Set<String> getCompleteTableNames() {
    return completeTableNames;
  }

  /** Returns whether the commit has ended a merge. */
  public boolean handleCommit() {
    if (merger == null) {
      return false;
    }
    completeTableNames = merger.listCompleteTableNames();
    merger = merger.hasEnded() ? null : merger;
    return merger == null;
  }

  public void handleRollback() {
    resetCount++;
    merger = null;
  }

  public void handleClearedTables() {
    resetCount++;
    merger = null;
    completeTableNames = Set.of();
  }
}
