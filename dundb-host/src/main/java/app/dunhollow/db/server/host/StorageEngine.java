package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;

/** The stores of all groups on one host. Thread-safe; failures are {@link StorageException}s. */
public interface StorageEngine extends AutoCloseable {
  /**
   * Returns the store of {@code groupId} without I/O. It holds no resource, and the group takes no
   * disk space before its first commit. Concurrent commits of different groups share fsyncs.
   */
  GroupStore getStore(GroupId groupId);

  /** Returns the number of groups that have committed at least once, without I/O. */
  long getGroupCount();

  /** Waits for running calls; later calls fail. */
  @Override
  void close();
}
