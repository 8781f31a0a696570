package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.quota.HostQuota;
import app.dunhollow.db.replication.quota.QuotaUsage;
import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.proto.GroupUsage;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link GroupUsage} record per stored group, so that a host can list its groups without
 * reading them. A commit only notes its result in memory, and {@link #flushChanges} writes the
 * notes later. A record names the digest that it describes, so one that a crash or an older release
 * has left behind is recognized and measured again. Thread-safe; all but {@link #recordCommit} may
 * block. See journal/operator-orders.md.
 */
final class UsageIndex {
  private static final Logger LOG = LoggerFactory.getLogger(UsageIndex.class);
  private static final ByteString PREFIX = ByteString.copyFromUtf8("U");
  private static final ByteString END_KEY = ByteString.copyFromUtf8("V");

  /** Commits wait for each write, which takes about a millisecond at this size. */
  private static final int RECORDS_PER_WRITE = 256;

  /** {@code appended} is false if the commit may have left the log unchanged. */
  private record Change(ByteString digest, QuotaUsage usage, long wallMillis, boolean appended) {}

  private final Machine machine;
  private final FleetPolicy policy;
  private final HostStorage storage;
  private final GroupStore store;
  private final Map<GroupId, Change> changes = new ConcurrentHashMap<>();

  UsageIndex(Machine machine, FleetPolicy policy, HostStorage storage) {
    this.machine = machine;
    this.policy = policy;
    this.storage = storage;
    store = storage.getHostStore();
  }

  /** Call after a commit that has left the group with {@code digest}. */
  void recordCommit(GroupId groupId, ByteString digest, QuotaUsage usage, boolean appended) {
    changes.put(groupId, new Change(digest, usage, getWallMillis(), appended));
  }

  synchronized void flushChanges() {
    SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
    for (GroupId groupId : List.copyOf(changes.keySet())) {
      Change change = changes.remove(groupId);
      if (change != null) {
        records.put(createKey(groupId.bytes()), createRecord(groupId, change).toByteString());
      }
      if (records.size() == RECORDS_PER_WRITE) {
        store.commitWithoutSync(records);
        records.clear();
      }
    }
    if (!records.isEmpty()) {
      store.commitWithoutSync(records);
    }
  }

  /**
   * Returns the present usage of a group, or null if it is not stored or is unreadable. It corrects
   * the group's record.
   */
  synchronized @Nullable GroupUsage findUsage(GroupId groupId) {
    ByteString key = createKey(groupId.bytes());
    GroupUsage stored = parseRecord(store.get(key));
    Change change = changes.remove(groupId);
    GroupUsage usage = change == null ? stored : createRecord(groupId, change);
    ByteString digest = storage.findDigest(groupId);
    if (digest == null || usage == null || usage.getDigestHash() != hashDigest(digest)) {
      usage = digest == null ? null : measureGroup(groupId, digest);
    }
    usage = usage == null ? null : addAttachments(groupId, usage.toBuilder());
    if (usage == null ? stored != null : !usage.equals(stored)) {
      SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
      records.put(key, usage == null ? ByteString.EMPTY : usage.toByteString());
      store.commitWithoutSync(records);
    }
    return usage;
  }

  /** Writes the records of groups that were imported and are not in use yet. */
  void addImports(Collection<GroupId> groupIds) {
    SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
    try {
      for (GroupId groupId : groupIds) {
        ByteString digest = storage.findDigest(groupId);
        GroupUsage usage = digest == null ? null : measureGroup(groupId, digest);
        if (usage != null) {
          records.put(createKey(groupId.bytes()), usage.toByteString());
        }
      }
      if (!records.isEmpty()) {
        store.commitWithoutSync(records);
      }
    } catch (StorageException e) {
      LOG.warn("Cannot measure imported groups: cause={}", e.getMessage());
    }
  }

  /**
   * Visits the written records from {@code startBucket}, inclusive, to {@code endBucket},
   * exclusive, of the {@link DigestIndex}. {@code visitor} must not use the storage.
   */
  void scanRecords(int startBucket, int endBucket, BiConsumer<GroupId, GroupUsage> visitor) {
    store.scan(
        createKey(DigestIndex.getBucketStart(startBucket)),
        endBucket == DigestIndex.BUCKET_COUNT
            ? END_KEY
            : createKey(DigestIndex.getBucketStart(endBucket)),
        (key, value) -> {
          GroupUsage usage = parseRecord(value);
          if (usage != null) {
            visitor.accept(new GroupId(key.substring(PREFIX.size())), usage);
          }
          return true;
        });
  }

  /** Combines the frontier's digest and the snapshot's weight. */
  static long hashDigest(ByteString digest) {
    long hash = 0;
    for (ByteBuffer words = digest.asReadOnlyByteBuffer(); words.remaining() >= Long.BYTES; ) {
      hash ^= words.getLong();
    }
    return hash;
  }

  private GroupUsage createRecord(GroupId groupId, Change change) {
    GroupUsage previous =
        change.appended() ? null : parseRecord(store.get(createKey(groupId.bytes())));
    long digestHash = hashDigest(change.digest());
    return addAttachments(
        groupId,
        GroupUsage.newBuilder()
            .setDigestHash(digestHash)
            .setStoredBytes(change.usage().usedBytes())
            .setAuthorizedQuotaBytes(change.usage().authorizedQuotaBytes())
            .setLastActivitySeconds(
                previous != null && previous.getDigestHash() == digestHash
                    ? previous.getLastActivitySeconds()
                    : change.wallMillis() / 1_000));
  }

  private GroupUsage addAttachments(GroupId groupId, GroupUsage.Builder usage) {
    long byteCount = policy.countAttachmentBytes(groupId);
    return usage
        .setStoredBytes(usage.getStoredBytes() - usage.getAttachmentBytes() + byteCount)
        .setAttachmentBytes(byteCount)
        .build();
  }

  /** The time of the last change is unknown, so it counts as now: no group seems idle wrongly. */
  private @Nullable GroupUsage measureGroup(GroupId groupId, ByteString digest) {
    try {
      GroupStore groupStore = new ReadOnlyStore(storage.getStore(groupId));
      GroupHead head = GroupHead.read(groupId, new RecordStore(groupStore), groupStore);
      QuotaUsage usage =
          head != null
              ? head.measureUsage()
              : new HostQuota(new ReplicaState(machine, groupId, groupStore, null), policy)
                  .measureUsage();
      return createRecord(groupId, new Change(digest, usage, getWallMillis(), true));
    } catch (CorruptRecordException e) {
      LOG.debug("Cannot measure a group: groupId={}, cause={}", groupId, e.getMessage());
      return null;
    }
  }

  private static @Nullable GroupUsage parseRecord(@Nullable ByteString value) {
    try {
      return value == null ? null : GroupUsage.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  private static ByteString createKey(ByteString groupId) {
    return PREFIX.concat(groupId);
  }

  private long getWallMillis() {
    return machine.environment().clock().getWallMillis();
  }
}
