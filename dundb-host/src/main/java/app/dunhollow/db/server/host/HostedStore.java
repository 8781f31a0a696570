package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store of a {@link HostedGroup}. It commits through the {@link GroupCommitter}, writes the
 * digest atomically with the records that change it, and can serve a load from few scans.
 */
final class HostedStore implements GroupStore {
  private static final int MAX_PREFETCH_COUNT = 128;
  private static final ByteString DELETION_KEY = RecordType.DELETION.createKey();
  private static final ByteString CHECKPOINTS_KEY = RecordType.CHECKPOINTS.createKey();

  private final GroupStore store;
  private final GroupCommitter committer;
  private final Supplier<@Nullable ByteString> findDigest;
  private final Runnable onFailure;
  private final Runnable onCheckpointsChanged;
  private ByteString storedDigest = ByteString.EMPTY;

  /** A copy of all records from {@code startKey}, inclusive, to {@code endKey}, exclusive. */
  private record Prefetch(
      ByteString startKey, ByteString endKey, SortedMap<ByteString, ByteString> records) {
    boolean containsKey(ByteString key) {
      return Bytes.ORDER.compare(startKey, key) <= 0 && Bytes.ORDER.compare(key, endKey) < 0;
    }
  }

  private final List<Prefetch> prefetches = new ArrayList<>(0);
  private boolean urgent;
  private boolean changed;

  /**
   * @param findDigest returns the digest after the next commit, or null if that changes no entry
   * @param onFailure runs on any thread after a failed commit
   * @param onCheckpointsChanged runs on any thread after a commit of the {@code CheckpointState}
   */
  HostedStore(
      GroupStore store,
      GroupCommitter committer,
      Supplier<@Nullable ByteString> findDigest,
      Runnable onFailure,
      Runnable onCheckpointsChanged) {
    this.onCheckpointsChanged = onCheckpointsChanged;
    this.store = store;
    this.committer = committer;
    this.findDigest = findDigest;
    this.onFailure = onFailure;
  }

  /**
   * Reads the first records from {@code startType}, inclusive, to {@code endType}, exclusive, in
   * one scan, and keeps them until {@link #discardPrefetches} or a commit.
   */
  void prefetchRecords(RecordType startType, RecordType endType) {
    SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
    try {
      store.scan(
          startType.createKey(),
          endType.createKey(),
          (key, value) -> {
            records.put(key, value);
            return records.size() < MAX_PREFETCH_COUNT;
          });
    } catch (StorageException e) {
      // The read that needs the record reports the failure.
      return;
    }
    ByteString endKey =
        records.size() < MAX_PREFETCH_COUNT ? endType.createKey() : records.lastKey();
    prefetches.add(new Prefetch(startType.createKey(), endKey, records));
  }

  /** Sets whether the following commits are urgent for the {@link GroupCommitter}. */
  void setUrgent(boolean newUrgent) {
    urgent = newUrgent;
  }

  /**
   * Returns the stored digest if more than expendable records have changed since the previous call;
   * else null.
   */
  @Nullable ByteString takeChangedDigest() {
    boolean wasChanged = changed;
    changed = false;
    return wasChanged && !storedDigest.isEmpty() ? storedDigest : null;
  }

  void discardPrefetches() {
    prefetches.clear();
  }

  @Override
  public @Nullable ByteString get(ByteString key) {
    Prefetch prefetch = findPrefetch(key);
    return prefetch == null ? store.get(key) : prefetch.records().get(key);
  }

  @Override
  public void scan(
      ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
    Prefetch prefetch = findPrefetch(startKey);
    if (prefetch == null) {
      store.scan(startKey, endKey, visitor);
      return;
    }
    boolean covered = Bytes.ORDER.compare(endKey, prefetch.endKey()) <= 0;
    for (Map.Entry<ByteString, ByteString> record :
        prefetch.records().subMap(startKey, covered ? endKey : prefetch.endKey()).entrySet()) {
      if (!visitor.test(record.getKey(), record.getValue())) {
        return;
      }
    }
    if (!covered) {
      store.scan(prefetch.endKey(), endKey, visitor);
    }
  }

  @Override
  public void commit(SortedMap<ByteString, ByteString> changes) {
    try {
      if (needsSync(changes)) {
        store.commit(prepareChanges(changes));
      } else {
        store.commitWithoutSync(prepareChanges(changes));
      }
      reportCheckpoints(changes);
    } catch (StorageException e) {
      recordFailure();
      throw e;
    }
  }

  @Override
  public long getFilesErasedAtMillis() {
    return store.getFilesErasedAtMillis();
  }

  @Override
  public long getFreeBytes() {
    return store.getFreeBytes();
  }

  @Override
  public boolean commitsAsynchronously() {
    return true;
  }

  @Override
  public void beginCommit(
      SortedMap<ByteString, ByteString> changes, Consumer<@Nullable RuntimeException> callback) {
    committer.submitCommit(
        new HostStorage.Write(store, prepareChanges(changes)),
        needsSync(changes),
        urgent,
        failure -> {
          if (failure != null) {
            recordFailure();
          } else {
            reportCheckpoints(changes);
          }
          callback.accept(failure);
        });
  }

  private @Nullable Prefetch findPrefetch(ByteString key) {
    for (Prefetch prefetch : prefetches) {
      if (prefetch.containsKey(key)) {
        return prefetch;
      }
    }
    return null;
  }

  private static boolean needsSync(SortedMap<ByteString, ByteString> changes) {
    for (ByteString key : changes.keySet()) {
      if (!RecordType.isExpendable(key)) {
        return true;
      }
    }
    return false;
  }

  private SortedMap<ByteString, ByteString> prepareChanges(
      SortedMap<ByteString, ByteString> changes) {
    ByteString digest = findDigest.get();
    changed |= needsSync(changes);
    discardPrefetches();
    SortedMap<ByteString, ByteString> allChanges = new TreeMap<>(changes);
    if (digest != null && !digest.equals(storedDigest)) {
      allChanges.put(HostStorage.DIGEST_KEY, digest);
      storedDigest = digest;
    }
    for (ByteString key : changes.keySet()) {
      // The head record's own test of its validity misses a truncation or a download.
      if (!isWrittenByAppends(key)) {
        allChanges.put(RecordType.HEAD.createKey(), ByteString.EMPTY);
        break;
      }
    }
    return allChanges;
  }

  private static boolean isWrittenByAppends(ByteString key) {
    return RecordType.LOG.matchesKey(key)
        || RecordType.INDEX.matchesKey(key)
        || RecordType.BRANCH.matchesKey(key)
        || RecordType.CONTROL.matchesKey(key)
        || RecordType.isExpendable(key);
  }

  private void reportCheckpoints(SortedMap<ByteString, ByteString> changes) {
    if (changes.containsKey(CHECKPOINTS_KEY) || changes.containsKey(DELETION_KEY)) {
      onCheckpointsChanged.run();
    }
  }

  private void recordFailure() {
    storedDigest = ByteString.EMPTY;
    onFailure.run();
  }
}
