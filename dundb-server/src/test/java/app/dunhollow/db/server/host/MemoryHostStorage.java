package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A host's disk on the heap. */
final class MemoryHostStorage implements HostStorage {
  private final NavigableMap<ByteString, GroupStore> stores = new TreeMap<>(Bytes.ORDER);

  final Set<GroupId> unflushedGroupIds = new HashSet<>();
  int flushCount;

  @Override
  public GroupStore getStore(GroupId groupId) {
    return stores.computeIfAbsent(groupId.bytes(), id -> new MemoryGroupStore());
  }

  @Override
  public long getGroupCount() {
    return listSummaries(ByteString.EMPTY, Integer.MAX_VALUE).size();
  }

  @Override
  public List<GroupSummary> listSummaries(ByteString afterGroupId, int limit) {
    return stores.tailMap(afterGroupId, false).entrySet().stream()
        .filter(entry -> entry.getValue().get(DIGEST_KEY) != null)
        .limit(limit)
        .map(
            entry ->
                GroupSummary.newBuilder()
                    .setGroupId(entry.getKey())
                    .setDigest(entry.getValue().get(DIGEST_KEY))
                    .build())
        .toList();
  }

  @Override
  public void eraseGroup(GroupId groupId) {
    stores.remove(groupId.bytes());
  }

  @Override
  public void importGroups(Map<GroupId, SortedMap<ByteString, ByteString>> records) {
    HostStorage.super.importGroups(records);
    unflushedGroupIds.addAll(records.keySet());
  }

  @Override
  public void flushImports() {
    unflushedGroupIds.clear();
    flushCount++;
  }

  @Override
  public void close() {}
}
