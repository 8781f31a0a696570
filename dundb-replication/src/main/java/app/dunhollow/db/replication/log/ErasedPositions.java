package app.dunhollow.db.replication.log;

import app.dunhollow.db.replication.proto.ErasedRanges;
import app.dunhollow.db.replication.proto.LogRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The maximal ranges of erased positions. Each keeps the running hash and the sums of its last
 * item. They are read on first use, and only for a position that can be erased.
 */
final class ErasedPositions {
  private static final List<ByteString> KEYS =
      List.of(RecordType.ERASED_RANGES.createKey(0), RecordType.ERASED_RANGES.createKey(1));

  private final RecordStore store;
  private final Ancestry ancestry;
  private @Nullable NavigableMap<Long, LogRecord> rangesByEnd;

  ErasedPositions(RecordStore store, Ancestry ancestry) {
    this.store = store;
    this.ancestry = ancestry;
  }

  /** Returns the stored ranges of a log whose branches may be lost. */
  static List<LogRecord> readRanges(RecordStore store) {
    ByteString key = store.isReadable(KEYS.get(0)) ? KEYS.get(0) : KEYS.get(1);
    return store.getMessage(key, ErasedRanges.parser()).getRangesList();
  }

  /** Returns the whole range that contains or follows {@code position}, or null. */
  @Nullable ErasedItem findNextRange(long position) {
    Map.Entry<Long, LogRecord> range =
        position > ancestry.getErasedPosition() ? null : getRanges().ceilingEntry(position);
    return range == null ? null : new ErasedItem(range.getValue());
  }

  /** Returns the whole range that contains {@code position}, or null. */
  @Nullable ErasedItem findRange(long position) {
    ErasedItem range = position < 1 ? null : findNextRange(position);
    return range != null && range.getPosition() <= position ? range : null;
  }

  long countPositions() {
    return getRanges().values().stream().mapToLong(LogRecord::getErasedCount).sum();
  }

  /** Adds the positions of {@code items}, before {@link Ancestry#packIndex} records them. */
  void addItems(List<LogItem> items) {
    NavigableMap<Long, LogRecord> ranges = getRanges();
    for (LogItem item : items) {
      LogRecord previous = ranges.remove(item.getPosition() - 1);
      long erasedCount = 1 + (previous == null ? 0 : previous.getErasedCount());
      Map.Entry<Long, LogRecord> next = ranges.higherEntry(item.getPosition());
      LogRecord last = item.record;
      if (next != null && next.getKey() - next.getValue().getErasedCount() == item.getPosition()) {
        last = next.getValue();
        erasedCount += last.getErasedCount();
      }
      ranges.put(
          last.getPosition().getPosition(),
          LogRecord.newBuilder()
              .setPosition(last.getPosition())
              .setTotalCommitBytes(last.getTotalCommitBytes())
              .setTotalControlBytes(last.getTotalControlBytes())
              .setSnapshotSlot(ErasedItem.SLOT)
              .setSubstituted(true)
              .setErasedCount(erasedCount)
              .build());
    }
    ErasedRanges message = ErasedRanges.newBuilder().addAllRanges(ranges.values()).build();
    KEYS.forEach(key -> store.putMessage(key, message));
  }

  void clear() {
    KEYS.forEach(store::deleteRecord);
    rangesByEnd = null;
  }

  private NavigableMap<Long, LogRecord> getRanges() {
    if (rangesByEnd == null) {
      NavigableMap<Long, LogRecord> ranges = new TreeMap<>();
      if (ancestry.getErasedPosition() > 0) {
        readRanges(store).forEach(range -> ranges.put(range.getPosition().getPosition(), range));
      }
      rangesByEnd = ranges;
    }
    return rangesByEnd;
  }
}
