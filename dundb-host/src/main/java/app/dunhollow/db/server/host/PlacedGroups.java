package app.dunhollow.db.server.host;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.proto.GroupSummary;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link DigestIndex} under one host list. Single-threaded, except where noted.
 */
final class PlacedGroups {
  /** A host's index in the list, plus one, fits this many bits. */
  private static final int OWNER_BITS = 10;

  // The longs of a group: the first 16 bytes of its id, its hash, and its packed owners.
  private static final int ROW_LENGTH = 4;
  private static final int HASH_OFFSET = 2;
  private static final int OWNERS_OFFSET = 3;

  /** A group's hash and its packed owners. */
  record Row(GroupId groupId, long hash, int owners) {}

  /** The groups that this host and one other both own. */
  private static final class SharedGroups {
    final long[] sums = new long[DigestIndex.BUCKET_COUNT];
    int groupCount;
  }

  final HostList hostList;

  private final MachineId self;
  private final Map<MachineId, Integer> hostNumbers = new HashMap<>();
  private final Map<MachineId, SharedGroups> sharedGroups = new HashMap<>();
  private final Map<Integer, Integer> groupCountsByOwners = new ConcurrentHashMap<>();
  private final Set<GroupId> foreignGroupIds = new LinkedHashSet<>();

  /** The rows of each bucket, in the order of their ids. */
  private final long[][] buckets = new long[DigestIndex.BUCKET_COUNT][];

  private final int[] rowCounts = new int[DigestIndex.BUCKET_COUNT];

  PlacedGroups(HostList hostList, MachineId self) {
    this.hostList = hostList;
    this.self = self;
    hostList
        .getHosts()
        .forEach(host -> hostNumbers.put(host.endpoint().id(), hostNumbers.size() + 1));
    Arrays.fill(buckets, new long[0]);
  }

  /** Does the costly part of adding a group. Any thread. */
  Row computeRow(GroupId groupId, ByteString digest) {
    return new Row(groupId, computeHash(groupId, digest), computeOwners(groupId));
  }

  void putRow(Row row) {
    int bucket = DigestIndex.computeBucket(row.groupId());
    int rowIndex = findRow(bucket, row.groupId());
    if (rowIndex < 0) {
      rowIndex = -rowIndex - 1;
      insertRow(bucket, rowIndex, row.groupId(), row.owners());
    }
    setHash(bucket, rowIndex, row.hash());
  }

  /** {@code digest} is null if the group is not stored. */
  void putGroup(GroupId groupId, @Nullable ByteString digest) {
    int bucket = DigestIndex.computeBucket(groupId);
    int rowIndex = findRow(bucket, groupId);
    if (rowIndex >= 0) {
      setHash(bucket, rowIndex, digest == null ? 0 : computeHash(groupId, digest));
    } else if (digest != null) {
      putRow(computeRow(groupId, digest));
    }
    if (rowIndex >= 0 && digest == null) {
      long[] rows = buckets[bucket];
      int offset = rowIndex * ROW_LENGTH;
      countGroup((int) rows[offset + OWNERS_OFFSET], -1);
      foreignGroupIds.remove(groupId);
      int end = rowCounts[bucket]-- * ROW_LENGTH;
      System.arraycopy(rows, offset + ROW_LENGTH, rows, offset, end - offset - ROW_LENGTH);
    }
  }

  /** Returns whether the group is stored with the digest of {@code summary}. */
  boolean containsSummary(GroupSummary summary) {
    GroupId groupId = new GroupId(summary.getGroupId());
    int bucket = DigestIndex.computeBucket(groupId);
    int rowIndex = findRow(bucket, groupId);
    return rowIndex >= 0
        && buckets[bucket][rowIndex * ROW_LENGTH + HASH_OFFSET]
            == computeHash(groupId, summary.getDigest());
  }

  /** Like {@link HostList#selectHostIds} in any order, but ranks only a group that is missing. */
  List<MachineId> listOwners(GroupId groupId) {
    int bucket = DigestIndex.computeBucket(groupId);
    int rowIndex = findRow(bucket, groupId);
    return rowIndex < 0
        ? hostList.selectHostIds(groupId)
        : unpackOwners((int) buckets[bucket][rowIndex * ROW_LENGTH + OWNERS_OFFSET]);
  }

  /** Returns the stored groups that this host does not own. */
  List<GroupId> listForeignGroups() {
    return List.copyOf(foreignGroupIds);
  }

  int countGroups(int bucket) {
    return rowCounts[bucket];
  }

  int countSharedGroups(MachineId peer) {
    SharedGroups shared = sharedGroups.get(peer);
    return shared == null ? 0 : shared.groupCount;
  }

  /** Any thread. */
  int countGroupsWithOwner(Predicate<MachineId> condition) {
    return groupCountsByOwners.entrySet().stream()
        .filter(entry -> unpackOwners(entry.getKey()).stream().anyMatch(condition))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  /**
   * Returns the sums of the groups that are shared with {@code peer}, for {@code rangeCount} equal
   * ranges of buckets. That must divide {@link DigestIndex#BUCKET_COUNT}.
   */
  long[] computeRangeDigests(MachineId peer, int rangeCount) {
    long[] digests = new long[rangeCount];
    SharedGroups shared = sharedGroups.get(peer);
    for (int bucket = 0; shared != null && bucket < DigestIndex.BUCKET_COUNT; bucket++) {
      digests[bucket * rangeCount / DigestIndex.BUCKET_COUNT] += shared.sums[bucket];
    }
    return digests;
  }

  /** Returns the index of the group's row, or like {@link Arrays#binarySearch} if it has none. */
  private int findRow(int bucket, GroupId groupId) {
    ByteBuffer id = groupId.bytes().asReadOnlyByteBuffer();
    long high = id.getLong();
    long low = id.getLong();
    long[] rows = buckets[bucket];
    int start = 0;
    int end = rowCounts[bucket];
    while (start < end) {
      int middle = (start + end) >>> 1;
      int order = Long.compareUnsigned(rows[middle * ROW_LENGTH], high);
      order = order != 0 ? order : Long.compareUnsigned(rows[middle * ROW_LENGTH + 1], low);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return -start - 1;
  }

  private void insertRow(int bucket, int rowIndex, GroupId groupId, int owners) {
    int rowCount = rowCounts[bucket]++;
    if (buckets[bucket].length == rowCount * ROW_LENGTH) {
      buckets[bucket] = Arrays.copyOf(buckets[bucket], (rowCount + 1 + rowCount / 8) * ROW_LENGTH);
    }
    long[] rows = buckets[bucket];
    int offset = rowIndex * ROW_LENGTH;
    System.arraycopy(rows, offset, rows, offset + ROW_LENGTH, rowCount * ROW_LENGTH - offset);
    ByteBuffer id = groupId.bytes().asReadOnlyByteBuffer();
    rows[offset] = id.getLong();
    rows[offset + 1] = id.getLong();
    rows[offset + HASH_OFFSET] = 0;
    rows[offset + OWNERS_OFFSET] = owners;
    countGroup(owners, 1);
    if (!unpackOwners(owners).contains(self)) {
      foreignGroupIds.add(groupId);
    }
  }

  private void setHash(int bucket, int rowIndex, long hash) {
    long[] rows = buckets[bucket];
    int offset = rowIndex * ROW_LENGTH;
    long difference = hash - rows[offset + HASH_OFFSET];
    rows[offset + HASH_OFFSET] = hash;
    listSharedGroups((int) rows[offset + OWNERS_OFFSET])
        .forEach(shared -> shared.sums[bucket] += difference);
  }

  private int computeOwners(GroupId groupId) {
    int owners = 0;
    for (int number :
        hostList.selectHostIds(groupId).stream()
            .mapToInt(id -> hostNumbers.getOrDefault(id, 0))
            .sorted()
            .toArray()) {
      owners = owners << OWNER_BITS | number;
    }
    return owners;
  }

  private void countGroup(int owners, int change) {
    groupCountsByOwners.merge(owners, change, Integer::sum);
    listSharedGroups(owners).forEach(shared -> shared.groupCount += change);
  }

  private List<SharedGroups> listSharedGroups(int owners) {
    List<MachineId> ownerIds = unpackOwners(owners);
    List<SharedGroups> result = new ArrayList<>(HostList.HOSTS_PER_GROUP);
    if (ownerIds.remove(self)) {
      ownerIds.forEach(
          peer -> result.add(sharedGroups.computeIfAbsent(peer, unused -> new SharedGroups())));
    }
    return result;
  }

  private List<MachineId> unpackOwners(int owners) {
    List<MachineId> ownerIds = new ArrayList<>(HostList.HOSTS_PER_GROUP);
    for (int remaining = owners; remaining != 0; remaining >>>= OWNER_BITS) {
      int number = remaining & ((1 << OWNER_BITS) - 1);
      ownerIds.add(hostList.getHosts().get(number - 1).endpoint().id());
    }
    return ownerIds;
  }

  private static long computeHash(GroupId groupId, ByteString digest) {
    return Hashes.computeHash("dundb/group-summary", groupId.bytes(), digest)
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
