package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A host's disk on the heap. */
final class MemoryHostStorage implements HostStorage {
  private final NavigableMap<ByteString, GroupStore> stores = new TreeMap<>(Bytes.ORDER);
  private final GroupStore hostStore = new MemoryGroupStore();
  private Consumer<GroupId> digestListener = groupId -> {};

  /** The number of summaries that were listed. */
  long listedCount;

  final Set<GroupId> unflushedGroupIds = new HashSet<>();
  int flushCount;
  int syncCount;
  boolean full;
  boolean flushFailing;

  /** Fails the next listing of a single group, as the scrubber requests it. */
  boolean listingFailing;

  boolean allListingsFailing;

  /** Counts down with each read of a digest. The read that takes it to 0 fails. */
  int digestReadsUntilFailure;

  @Override
  public GroupStore getStore(GroupId groupId) {
    return stores.computeIfAbsent(groupId.bytes(), id -> new FillableStore(groupId));
  }

  @Override
  public GroupStore getHostStore() {
    return hostStore;
  }

  @Override
  public long getGroupCount() {
    return stores.values().stream().filter(store -> store.get(DIGEST_KEY) != null).count();
  }

  @Override
  public List<GroupSummary> listSummaries(ByteString afterGroupId, int limit) {
    if (allListingsFailing || (listingFailing && limit == 1)) {
      listingFailing = false;
      throw StorageException.forFailure("The test disk fails a read", null);
    }
    List<GroupSummary> summaries =
        stores.tailMap(afterGroupId, false).entrySet().stream()
            .filter(entry -> entry.getValue().get(DIGEST_KEY) != null)
            .limit(limit)
            .map(
                entry ->
                    GroupSummary.newBuilder()
                        .setGroupId(entry.getKey())
                        .setDigest(entry.getValue().get(DIGEST_KEY))
                        .build())
            .toList();
    listedCount += summaries.size();
    return summaries;
  }

  @Override
  public ByteString findDigest(GroupId groupId) {
    if (--digestReadsUntilFailure == 0) {
      throw StorageException.forFailure("The test disk fails a read", null);
    }
    return HostStorage.super.findDigest(groupId);
  }

  @Override
  public void commitBatch(List<Write> writes, boolean sync) {
    HostStorage.super.commitBatch(writes, sync);
    syncCount += sync ? 1 : 0;
  }

  @Override
  public void eraseGroup(GroupId groupId) {
    stores.remove(groupId.bytes());
    digestListener.accept(groupId);
  }

  @Override
  public void setDigestListener(Consumer<GroupId> listener) {
    digestListener = listener;
  }

  @Override
  public void importGroups(Map<GroupId, SortedMap<ByteString, ByteString>> records) {
    HostStorage.super.importGroups(records);
    unflushedGroupIds.addAll(records.keySet());
  }

  @Override
  public void flushImports() {
    if (flushFailing) {
      throw StorageException.forFullDisk("The test disk is full", null);
    }
    unflushedGroupIds.clear();
    flushCount++;
  }

  @Override
  public void close() {}

  /** Discards the imports that a crash would lose. */
  void discardUnflushed() {
    unflushedGroupIds.forEach(this::eraseGroup);
    unflushedGroupIds.clear();
  }

  private final class FillableStore implements GroupStore {
    private final GroupStore records = new MemoryGroupStore();
    private final GroupId groupId;

    FillableStore(GroupId groupId) {
      this.groupId = groupId;
    }

    @Override
    public ByteString get(ByteString key) {
      return records.get(key);
    }

    @Override
    public void scan(
        ByteString startKey, ByteString endKey, BiPredicate<ByteString, ByteString> visitor) {
      records.scan(startKey, endKey, visitor);
    }

    @Override
    public void commit(SortedMap<ByteString, ByteString> changes) {
      if (full) {
        throw StorageException.forFullDisk("The test disk is full", null);
      }
      records.commit(changes);
      if (changes.containsKey(DIGEST_KEY)) {
        digestListener.accept(groupId);
      }
    }
  }
}
