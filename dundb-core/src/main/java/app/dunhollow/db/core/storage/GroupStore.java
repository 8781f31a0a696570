package app.dunhollow.db.core.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.error.StorageException;
import com.google.protobuf.ByteString;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The injected storage of one group: a durable map, ordered by {@link Bytes#ORDER}. One thread
 * calls it at a time. Every method may block, and reports failure as a {@link StorageException}.
 *
 * <p>Keys have at most 64 bytes. Most values have 50 bytes to 128 KiB; a commit can have 32 MiB.
 */
public interface GroupStore {
  /** Follows the key of every record, whose first byte is a letter. */
  ByteString END_KEY = Bytes.wrap(new byte[] {(byte) 0xFF});

  @Nullable ByteString get(ByteString key);

  /**
   * Visits the keys from {@code startKey}, inclusive, to {@code endKey}, exclusive, in order, until
   * {@code visitor} returns false. The visitor must not call this store.
   */
  void scan(ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor);

  /**
   * Applies {@code changes} atomically and returns after fsync. An empty value deletes its key. On
   * a device, the same transaction holds every row change since the previous commit.
   */
  void commit(SortedMap<ByteString, ByteString> changes);

  /**
   * Like {@link #commit}, but a power failure before the next commit may undo all of {@code
   * changes}.
   */
  default void commitWithoutSync(SortedMap<ByteString, ByteString> changes) {
    commit(changes);
  }

  /** Returns whether {@link #beginCommit} returns before its write. */
  default boolean commitsAsynchronously() {
    return false;
  }

  /**
   * Like {@link #commit}, but passes its failure or null to {@code callback}, on any thread. No
   * other method may be called until then.
   */
  default void beginCommit(
      SortedMap<ByteString, ByteString> changes, Consumer<@Nullable RuntimeException> callback) {
    commit(changes);
    callback.accept(null);
  }

  /** Returns whether there are row changes that only a {@link #commit} makes durable. */
  default boolean hasUncommittedRows() {
    return false;
  }

  /**
   * Returns the free space of the store's disk beyond its reserve, or Long.MAX_VALUE if that is
   * unknown.
   */
  default long getFreeBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the wall time before which no deleted record is left in the store's files. */
  default long getFilesErasedAtMillis() {
    return Long.MAX_VALUE;
  }

  /** Discards the row changes since the previous commit. A store without rows has none. */
  default void rollback() {}
}
