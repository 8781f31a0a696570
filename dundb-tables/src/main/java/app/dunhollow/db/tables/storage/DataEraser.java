package app.dunhollow.db.tables.storage;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.tables.sql.Names;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Deletes the tables of a group, and then rewrites the file so that no free page keeps a row. */
public final class DataEraser {
  private static final String ERASURE_PROPERTY = "erasure pending";

  /** Up to this many pages in use, a rewrite delays the writes by a fraction of a second. */
  private static final long MAX_QUICK_PAGE_COUNT = 8_192;

  private final TableStore store;
  private final SqlConnection connection;
  private boolean erasurePending;

  /** Null unless {@link #requestRewrite} awaits its commit. */
  private @Nullable Boolean rewritesAlways;

  /** The overwrite count when the WAL was last emptied. A crash can have left values in it. */
  private long erasedOverwriteCount = -1;

  public DataEraser(TableStore store) {
    this.store = store;
    connection = store.getConnection();
  }

  /**
   * Deletes all but the local objects, with their metadata in the open transaction, and the
   * properties whose names match {@code deletesProperty}.
   */
  public void clearTables(Predicate<String> deletesProperty) {
    store.dropReplicatedObjects();
    List.of("visible", "hidden", "losses", "row_losses", "equal_writes", "schema", "ids")
        .forEach(table -> connection.execute("DELETE FROM " + Names.INTERNAL_PREFIX + table));
    connection.queryRows("SELECT name FROM _dundb_properties").stream()
        .map(row -> (String) row.get(0))
        .filter(deletesProperty)
        .forEach(store::deleteProperty);
    store.reload();
    store.getChecksums().clearSums();
    store.writeProperty(ERASURE_PROPERTY, 1L);
    erasurePending = true;
  }

  /** Deletes the properties that {@link #clearTables} has kept. */
  public void deleteProperties(String prefix) {
    connection.execute("DELETE FROM _dundb_properties WHERE instr(name, ?) = 1", prefix);
  }

  /**
   * Returns whether old frames of the WAL can hold values that SQLite has zeroed in their pages.
   */
  public boolean isWalErasureDue() {
    return erasedOverwriteCount != store.getOverwriteCount();
  }

  /** Records the deletion of values outside the app's tables. */
  public void requestWalErasure() {
    erasedOverwriteCount = -1;
  }

  /** Has no effect while a reader uses the WAL. Nothing may be uncommitted. */
  public void eraseWal() {
    if (connection.tryTruncateWal()) {
      erasedOverwriteCount = store.getOverwriteCount();
    }
  }

  /**
   * Lets the next commit, which deletes records of the log, empty the WAL and return the free
   * pages. SQLite zeroes what it deletes, but can leave a copy in a page from which it had moved
   * the record. Only a rewrite removes that; a large file gets one if {@code always}, or if a
   * quarter of it is free.
   */
  public void requestRewrite(boolean always) {
    connection.getWriteTracker().stop();
    rewritesAlways = always;
    if (always) {
      store.writeProperty(ERASURE_PROPERTY, 1L);
    }
    requestWalErasure();
  }

  public boolean isRewriteRequested() {
    return rewritesAlways != null;
  }

  public boolean isErasurePending() {
    return erasurePending;
  }

  /** Call after each commit. Rewrites the file if the commit included {@link #clearTables}. */
  public void handleCommit() {
    if (erasurePending) {
      erasurePending = false;
      eraseClearedData();
    }
    if (rewritesAlways != null) {
      long freeCount = (Long) requireNonNull(connection.queryValue("PRAGMA freelist_count"));
      long usedCount =
          (Long) requireNonNull(connection.queryValue("PRAGMA page_count")) - freeCount;
      if (rewritesAlways || usedCount <= Math.max(MAX_QUICK_PAGE_COUNT, 3 * freeCount)) {
        rewriteFile();
      }
      rewritesAlways = null;
      eraseWal();
    }
  }

  /**
   * Removes what {@link #clearTables} has deleted from the disk; after a failure, at the next open.
   */
  public void eraseClearedData() {
    if (store.readProperty(ERASURE_PROPERTY) != null) {
      rewriteFile();
    }
  }

  private void rewriteFile() {
    if (connection.tryRewriteFile()) {
      store.deleteProperty(ERASURE_PROPERTY);
      SchemaRecovery.saveLocalRoots(store);
      connection.commit();
    }
  }
}
