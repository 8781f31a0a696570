package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write-through cache of the head record and the branches of recently used groups, whose scan
 * would seek in every level of the database. Each group is one array, which costs the garbage
 * collector far less than a loaded group. See journal/host-head-cache.md. Thread-safe.
 */
final class HeadRangeCache {
  static final ByteString START_KEY = RecordType.HEAD.createKey();
  static final ByteString END_KEY = RecordType.CONTROL.createKey();

  /** Each commit copies its group's array. Larger groups are busy, and stay loaded. */
  static final int MAX_GROUP_BYTES = 16 * 1024;

  /** The map's node, the group id and the object headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 180;

  /** Without {@code records}, it reserves its group for one scan or write that is running. */
  private static final class Slot {
    final byte @Nullable [] records;

    Slot(byte @Nullable [] records) {
      this.records = records;
    }

    int countBytes() {
      return ENTRY_OVERHEAD_BYTES + (records == null ? 0 : records.length);
    }
  }

  /** A running write. Until its end, every scan of its group reads the database. */
  final class Update {
    private final GroupId groupId;
    private final Slot reservation = new Slot(null);
    private final @Nullable Slot previous;

    private Update(GroupId groupId) {
      this.groupId = groupId;
      previous = replaceSlot(groupId, reservation);
    }

    /** {@code changes} is null unless exactly those have been stored. */
    void finish(@Nullable SortedMap<ByteString, ByteString> changes) {
      byte[] merged = null;
      if (changes != null && previous != null && previous.records != null) {
        SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
        visitRecords(previous.records, (key, value) -> records.put(key, value) == null);
        records.putAll(changes);
        records
            .entrySet()
            .removeIf(each -> each.getValue().isEmpty() || !containsKey(each.getKey()));
        merged = packRecords(records);
      }
      endReservation(groupId, reservation, merged);
    }
  }

  private final long capacityBytes;

  /** From the least recently used group on. */
  private final Map<GroupId, Slot> slots = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private long usedBytes;

  HeadRangeCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Visits the records from {@link #START_KEY} to {@link #END_KEY}. {@code scanDatabase} does the
   * same without this cache.
   */
  void scanRecords(
      GroupId groupId,
      BiPredicate<ByteString, ByteString> visitor,
      Consumer<BiPredicate<ByteString, ByteString>> scanDatabase) {
    Slot reservation = new Slot(null);
    Slot slot = findOrReserve(groupId, reservation);
    if (slot != null && slot.records != null) {
      visitRecords(slot.records, visitor);
    } else if (slot != null) {
      scanDatabase.accept(visitor);
    } else {
      SortedMap<ByteString, ByteString> records = new TreeMap<>(Bytes.ORDER);
      boolean[] complete = {true};
      byte[] packed = null;
      try {
        scanDatabase.accept(
            (key, value) -> {
              records.put(key, value);
              complete[0] = visitor.test(key, value);
              return complete[0];
            });
        packed = complete[0] ? packRecords(records) : null;
      } finally {
        endReservation(groupId, reservation, packed);
      }
    }
  }

  static boolean isChangedBy(SortedMap<ByteString, ByteString> changes) {
    return changes.keySet().stream().anyMatch(HeadRangeCache::containsKey);
  }

  /** Call it before each write that may change the range, and finish the result after it. */
  Update beginUpdate(GroupId groupId) {
    return new Update(groupId);
  }

  private synchronized @Nullable Slot findOrReserve(GroupId groupId, Slot reservation) {
    Slot slot = slots.get(groupId);
    return slot != null ? slot : replaceSlot(groupId, reservation);
  }

  /** If another call has replaced {@code reservation}, the two overlap, and neither is cached. */
  private synchronized void endReservation(
      GroupId groupId, Slot reservation, byte @Nullable [] records) {
    boolean valid = records != null && reservation.equals(slots.get(groupId));
    replaceSlot(groupId, valid ? new Slot(records) : null);
  }

  private synchronized @Nullable Slot replaceSlot(GroupId groupId, @Nullable Slot slot) {
    Slot previous = slot == null ? slots.remove(groupId) : slots.put(groupId, slot);
    usedBytes +=
        (slot == null ? 0 : slot.countBytes()) - (previous == null ? 0 : previous.countBytes());
    for (Iterator<Slot> oldest = slots.values().iterator(); usedBytes > capacityBytes; ) {
      usedBytes -= oldest.next().countBytes();
      oldest.remove();
    }
    return previous;
  }

  private static boolean containsKey(ByteString key) {
    return RecordType.HEAD.matchesKey(key) || RecordType.BRANCH.matchesKey(key);
  }

  /** Returns null if there is no record, as for a stranger's group id, or if they are too large. */
  private static byte @Nullable [] packRecords(SortedMap<ByteString, ByteString> records) {
    long byteCount = 0;
    for (Map.Entry<ByteString, ByteString> record : records.entrySet()) {
      byteCount += 2 * Short.BYTES + record.getKey().size() + record.getValue().size();
    }
    if (byteCount == 0 || byteCount > MAX_GROUP_BYTES) {
      return null;
    }
    ByteBuffer packed = ByteBuffer.allocate((int) byteCount);
    records.forEach(
        (key, value) -> {
          key.copyTo(packed.putShort((short) key.size()));
          value.copyTo(packed.putShort((short) value.size()));
        });
    return packed.array();
  }

  private static void visitRecords(byte[] packed, BiPredicate<ByteString, ByteString> visitor) {
    ByteBuffer input = ByteBuffer.wrap(packed);
    for (boolean more = true; more && input.hasRemaining(); ) {
      ByteString key = ByteString.copyFrom(input, input.getShort());
      more = visitor.test(key, ByteString.copyFrom(input, input.getShort()));
    }
  }
}
