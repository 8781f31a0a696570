package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.storage.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The savepoints that an application has set in one transaction. */
public final class SavepointStack {
  /** An open savepoint. {@code restoreMemory} undoes what is not in SQLite. */
  private record Entry(Object handle, TableStore.Savepoint stored, Runnable restoreMemory) {}

  private static final int MAX_DEPTH = 1_000;

  /** The handle of the savepoint that no release ends. */
  private static final Object REPLAY_START = new Object();

  /** Replaces the handle of a released savepoint, which SQLite keeps until all later ones end. */
  private static final Object RELEASED = new Object();

  private final TableStore store;
  private final Supplier<Runnable> markMemory;
  private final List<Entry> entries = new ArrayList<>();

  /** Takes each later call, as an action that repeats it. Null without a {@link #REPLAY_START}. */
  private @Nullable Consumer<Runnable> callRecorder;

  SavepointStack(TableStore store, Supplier<Runnable> markMemory) {
    this.store = store;
    this.markMemory = markMemory;
  }

  /** Sets a savepoint that {@code handle} identifies. */
  public void addSavepoint(Object handle) {
    Limits.checkLimit("Open savepoint count", entries.size() + 1L, MAX_DEPTH);
    addEntry(handle);
    recordCall(() -> addEntry(handle));
  }

  /**
   * Sets the savepoint of {@link #rollBackToReplayStart}, and passes later calls to {@code
   * recorder}.
   */
  void addReplayStart(Consumer<Runnable> recorder) {
    addEntry(REPLAY_START);
    callRecorder = recorder;
  }

  /** A rollback to an earlier savepoint also ends the start of a replay. */
  boolean hasReplayStart() {
    return callRecorder != null;
  }

  void rollBackToReplayStart() {
    rollBackToIndex(findIndex(REPLAY_START));
  }

  /** Keeps the later savepoints. */
  void releaseReplayStart() {
    callRecorder = null;
    markReleased(findIndex(REPLAY_START));
    releaseFrom(entries.size());
  }

  /**
   * Undoes all changes since the savepoint {@code handle}, which stays open, and ends later ones.
   */
  public void rollBackTo(Object handle) {
    int index = findIndex(handle);
    rollBackToIndex(index);
    recordCall(() -> rollBackToIndex(index));
  }

  private void rollBackToIndex(int index) {
    if (hasReplayStart() && index < findIndex(REPLAY_START)) {
      callRecorder = null;
    }
    entries.subList(index + 1, entries.size()).clear();
    entries.get(index).stored().undoChanges();
    entries.get(index).restoreMemory().run();
  }

  /** Ends the savepoint {@code handle} and all later ones, and keeps their changes. */
  public void releaseSavepoint(Object handle) {
    int index = findIndex(handle);
    releaseFrom(index);
    recordCall(() -> releaseFrom(index));
  }

  /**
   * Runs the atomic {@code action}. Its failure gets the index of the statement that ends the
   * shortest prefix of {@code statements} with the same failure.
   */
  void runLocatingFailure(List<String> statements, Consumer<List<String>> action) {
    try {
      action.accept(statements);
    } catch (DunDbException e) {
      if (e instanceof StorageException
          || statements.isEmpty()
          || store.getConnection().isAborted()) {
        throw e;
      }
      int low = 0;
      for (int high = statements.size() - 1; low < high; ) {
        int middle = (low + high) / 2;
        if (failsWith(e.getMessage(), () -> action.accept(statements.subList(0, middle + 1)))) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      throw e.initStatementIndex(low);
    }
  }

  private boolean failsWith(String message, Runnable trial) {
    addSavepoint(trial);
    try {
      trial.run();
      return false;
    } catch (DunDbException e) {
      return e.getMessage().equals(message);
    } finally {
      rollBackTo(trial);
      releaseSavepoint(trial);
    }
  }

  /** Undoes {@code action} in SQLite and in the transaction if it throws. */
  void runAtomically(Runnable action) {
    addSavepoint(action);
    try {
      action.run();
    } catch (RuntimeException e) {
      rollBackTo(action);
      throw e;
    } finally {
      if (!store.getConnection().isAborted()) {
        releaseSavepoint(action);
      }
    }
  }

  void releaseAll() {
    if (hasReplayStart()) {
      releaseReplayStart();
    }
    releaseFrom(0);
  }

  private void addEntry(Object handle) {
    entries.add(new Entry(handle, store.createSavepoint("app" + entries.size()), markMemory.get()));
  }

  private void recordCall(Runnable call) {
    if (callRecorder != null) {
      callRecorder.accept(call);
    }
  }

  private void releaseFrom(int firstIndex) {
    for (int index = firstIndex; index < entries.size(); index++) {
      if (!entries.get(index).handle().equals(REPLAY_START)) {
        markReleased(index);
      }
    }
    int keptCount = entries.size();
    while (keptCount > 0 && entries.get(keptCount - 1).handle().equals(RELEASED)) {
      keptCount--;
    }
    if (keptCount < entries.size()) {
      entries.get(keptCount).stored().release();
      entries.subList(keptCount, entries.size()).clear();
    }
  }

  private void markReleased(int index) {
    Entry entry = entries.get(index);
    entries.set(index, new Entry(RELEASED, entry.stored(), entry.restoreMemory()));
  }

  private int findIndex(Object handle) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).handle().equals(handle)) {
        return index;
      }
    }
    throw new InvalidRequestException("The savepoint has ended, or belongs to another transaction");
  }
}
