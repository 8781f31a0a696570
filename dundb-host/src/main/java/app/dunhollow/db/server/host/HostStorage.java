package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.replication.log.Ancestry;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link StorageEngine} that can also list and erase groups, as background repair requires. */
public interface HostStorage extends StorageEngine {
  /** See {@link #hasManyGroups}. */
  int MANY_GROUP_COUNT = 100;

  /** The key, in a group's store, of the digest that {@link #listSummaries} returns. */
  ByteString DIGEST_KEY = ByteString.EMPTY;

  /**
   * Returns the digest of a group whose snapshot has {@code snapshotWeight}, or 0 if it has none.
   */
  static ByteString createDigest(ByteString frontierDigest, long snapshotWeight) {
    return snapshotWeight == 0
        ? frontierDigest
        : frontierDigest.concat(
            ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(snapshotWeight).array()));
  }

  /** Returns the {@code snapshotWeight} of {@link #createDigest}, or 0 if there is none. */
  static long readWeight(ByteString digest) {
    return digest.size() == Ancestry.DIGEST_LENGTH + Long.BYTES
        ? digest.substring(Ancestry.DIGEST_LENGTH).asReadOnlyByteBuffer().getLong()
        : 0;
  }

  /**
   * Returns up to {@code limit} groups whose ids follow {@code afterGroupId}, which may be empty,
   * in order and without reading their data.
   */
  List<GroupSummary> listSummaries(ByteString afterGroupId, int limit);

  /**
   * Passes a group to {@code listener} whenever its digest may have changed, before the write or
   * erasure returns or fails.
   */
  void setDigestListener(Consumer<GroupId> listener);

  /** The changes of one group. {@code store} is a result of {@link #getStore}. */
  record Write(GroupStore store, SortedMap<ByteString, ByteString> changes) {}

  /**
   * Commits {@code writes}, which belong to different groups, each atomically. With {@code sync} it
   * returns after an fsync. After a failure, any of them may have been stored.
   */
  default void commitBatch(List<Write> writes, boolean sync) {
    for (Write write : writes) {
      if (sync) {
        write.store().commit(write.changes());
      } else {
        write.store().commitWithoutSync(write.changes());
      }
    }
  }

  /** Durably deletes every key of {@code groupId}. Its earlier stores must not be used again. */
  void eraseGroup(GroupId groupId);

  /** Like {@link #eraseGroup}, and soon removes the erased bytes from the files too. */
  default void purgeGroup(GroupId groupId) {
    eraseGroup(groupId);
  }

  /**
   * Returns the store of the records that belong to no group, or outlive it. It is thread-safe. The
   * first byte of a key is {@code O} for the {@link OrderStore}, and {@code U} for the {@link
   * UsageIndex}.
   */
  GroupStore getHostStore();

  /**
   * Stores the records of new groups, each group atomically. None may be used until {@link
   * #flushImports} has returned.
   */
  default void importGroups(Map<GroupId, SortedMap<ByteString, ByteString>> records) {
    records.forEach((groupId, changes) -> getStore(groupId).commit(changes));
  }

  /** Makes all completed imports durable. */
  default void flushImports() {}

  /**
   * While {@code importing}, the engine may defer work that would compete for the disk. It becomes
   * false only when all imports are flushed.
   */
  default void setImporting(boolean importing) {}

  /** Returns whether a write has failed in the last few seconds. Any thread. */
  default boolean hasRecentWriteFailure() {
    return false;
  }

  /** Returns the digest of {@code groupId}, or null if the group is not stored. */
  default @Nullable ByteString findDigest(GroupId groupId) {
    return getStore(groupId).get(DIGEST_KEY);
  }

  /** Returns whether a comparison of digests is quicker than a session for each group in use. */
  default boolean hasManyGroups() {
    return getGroupCount() >= MANY_GROUP_COUNT;
  }
}
