package app.dunhollow.db.internal.engine;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.SerialExecutor;
import app.dunhollow.db.error.InvalidRequestException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the app's threads ownership of a group's executor. A nested acquisition, which would
 * deadlock, and one after the close are errors.
 */
public final class GroupLock {
  private final GroupId groupId;
  private final SerialExecutor executor;
  private volatile @Nullable Thread owner;
  private volatile boolean closed;

  GroupLock(GroupId groupId, SerialExecutor executor) {
    this.groupId = groupId;
    this.executor = executor;
  }

  public InvalidRequestException createClosedException() {
    return new InvalidRequestException(
        "The device was closed, or the group was forgotten: groupId=" + groupId);
  }

  /** Throws if the calling thread has an open transaction. */
  public void checkNotOwner() {
    if (Thread.currentThread().equals(owner)) {
      throw new InvalidRequestException(
          "This thread has an open transaction; use it or end it first: groupId=" + groupId);
    }
  }

  void checkOpen() {
    if (closed) {
      throw createClosedException();
    }
  }

  void markClosed() {
    closed = true;
  }

  boolean acquireIfOpen() {
    checkNotOwner();
    // After the close, the threads that would pass the ownership on may be gone.
    if (closed) {
      return false;
    }
    executor.acquire();
    if (closed) {
      executor.release();
      return false;
    }
    owner = Thread.currentThread();
    return true;
  }

  void acquire() {
    if (!acquireIfOpen()) {
      throw createClosedException();
    }
  }

  void release() {
    owner = null;
    executor.release();
  }

  void runExclusively(Runnable action) {
    acquire();
    try {
      action.run();
    } finally {
      release();
    }
  }

  <T> T callExclusively(Supplier<T> action) {
    acquire();
    try {
      return action.get();
    } finally {
      release();
    }
  }

  /** Like {@link #callExclusively}, and also allowed within the caller's own transaction. */
  <T> T readExclusively(Supplier<T> action) {
    return Thread.currentThread().equals(owner) ? action.get() : callExclusively(action);
  }
}
