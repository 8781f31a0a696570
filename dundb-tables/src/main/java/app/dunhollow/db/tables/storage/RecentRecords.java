package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.BinaryReader;
import app.dunhollow.db.tables.row.BinaryWriter;
import app.dunhollow.db.tables.row.MalformedDataException;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A buffer of key-value records, in memory and in {@code _dundb_recent}. That table is a ring of
 * slots that each fill one page and are overwritten in place, so an append neither splits nor
 * allocates a page.
 *
 * <p>A slot holds a generation, then keys and values, then zeros. The valid slots are those from
 * slot 0 on that have its generation, so one write empties the buffer.
 */
final class RecentRecords {
  private static final int SLOT_BYTES = 4_000;
  private static final int SLOT_COUNT = 16;

  /** At least the size of a generation, two lengths and a terminating zero. */
  private static final int FRAMING_BYTES = 16;

  private final SqlConnection connection;
  private final Map<ByteString, ByteString> records = new HashMap<>();
  private final BinaryWriter slot = new BinaryWriter();
  private @Nullable NavigableMap<ByteString, ByteString> sortedRecords;
  private long slotIndex;
  private long generation;
  private boolean hasUnwrittenRecords;

  RecentRecords(SqlConnection connection) {
    this.connection = connection;
    startSlot(0);
    for (List<Object> row :
        connection.queryRows("SELECT slot, content FROM _dundb_recent ORDER BY slot")) {
      long index = (Long) row.get(0);
      BinaryReader reader = new BinaryReader((ByteString) row.get(1));
      long slotGeneration = reader.readNumber();
      if (index > 0 && slotGeneration != generation) {
        break;
      }
      generation = slotGeneration;
      startSlot(index);
      readRecords(reader, this::addRecord);
    }
  }

  /** Returns whether a row with {@code rowid} and {@code content} can be a slot. */
  static boolean isSlot(long rowid, ByteString content) {
    return rowid >= 0 && rowid <= 2 * SLOT_COUNT && content.size() == SLOT_BYTES;
  }

  /** Visits the records of the latest generation among {@code slots}, which may be damaged. */
  static void scanSlots(Collection<ByteString> slots, BiConsumer<ByteString, ByteString> visitor) {
    NavigableMap<Long, Map<ByteString, ByteString>> generations = new TreeMap<>();
    for (ByteString content : slots) {
      try {
        BinaryReader reader = new BinaryReader(content);
        readRecords(
            reader,
            generations.computeIfAbsent(reader.readNumber(), unused -> new HashMap<>())::put);
      } catch (MalformedDataException e) {
        // The records before the malformed one are kept.
      }
    }
    if (!generations.isEmpty()) {
      generations.lastEntry().getValue().forEach(visitor);
    }
  }

  private static void readRecords(BinaryReader reader, BiConsumer<ByteString, ByteString> visitor) {
    for (ByteString key = reader.readBytes(); !key.isEmpty(); key = reader.readBytes()) {
      visitor.accept(key, reader.readBytes());
    }
  }

  @Nullable ByteString findValue(ByteString key) {
    return records.get(key);
  }

  NavigableMap<ByteString, ByteString> getRecords() {
    if (sortedRecords == null) {
      sortedRecords = new TreeMap<>(Bytes.ORDER);
      sortedRecords.putAll(records);
    }
    return sortedRecords;
  }

  /** Appends all of {@code changes}, or none if one is a deletion or they do not fit. */
  boolean tryAppend(Map<ByteString, ByteString> changes) {
    if (!fits(changes)) {
      return false;
    }
    changes.forEach(
        (key, value) -> {
          if (slot.getSize() + measureRecord(key, value) > SLOT_BYTES) {
            writeSlot();
            startSlot(slotIndex + 1);
          }
          addRecord(key, value);
          hasUnwrittenRecords = true;
        });
    writeSlot();
    return true;
  }

  /** Empties the buffer. With {@code erasesSlots}, no copy of its records stays in the table. */
  void clearRecords(boolean erasesSlots) {
    if (erasesSlots) {
      connection.execute("DELETE FROM _dundb_recent");
    } else if (records.isEmpty()) {
      return;
    }
    records.clear();
    sortedRecords = null;
    generation++;
    startSlot(0);
    hasUnwrittenRecords = true;
    writeSlot();
  }

  private boolean fits(Map<ByteString, ByteString> changes) {
    long byteCount = slotIndex * SLOT_BYTES + slot.getSize();
    for (Map.Entry<ByteString, ByteString> change : changes.entrySet()) {
      int size = measureRecord(change.getKey(), change.getValue());
      if (change.getKey().isEmpty()
          || change.getValue().isEmpty()
          || size + FRAMING_BYTES > SLOT_BYTES) {
        return false;
      }
      byteCount += size;
    }
    return byteCount <= SLOT_COUNT * SLOT_BYTES;
  }

  private void startSlot(long index) {
    slotIndex = index;
    slot.truncate(0);
    slot.writeNumber(generation);
  }

  private void addRecord(ByteString key, ByteString value) {
    records.put(key, value);
    sortedRecords = null;
    slot.writeBytes(key);
    slot.writeBytes(value);
  }

  private void writeSlot() {
    if (hasUnwrittenRecords) {
      hasUnwrittenRecords = false;

      connection.execute(
          "INSERT INTO _dundb_recent VALUES (?, ?) ON CONFLICT DO UPDATE SET content = excluded.content",
          slotIndex,
          slot.toPaddedArray(SLOT_BYTES));
    }
  }

  private static int measureRecord(ByteString key, ByteString value) {
    return key.size() + value.size() + FRAMING_BYTES;
  }
}
