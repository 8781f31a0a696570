package app.dunhollow.db.replication.store;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.core.runtime.SpeculativeTask;
import app.dunhollow.db.core.storage.GroupStore;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Adds a write buffer and a checksum per record to a {@link GroupStore}. */
public final class RecordStore {
  private final GroupStore store;
  private SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
  private boolean hasChanges;
  private boolean deriving;

  public RecordStore(GroupStore store) {
    this.store = store;
  }

  /** Returns the value of {@code key}, including a buffered one. */
  public @Nullable ByteString findBytes(ByteString key) {
    ByteString stored = changes.get(key);
    if (stored == null) {
      if (deriving) {
        throw new IllegalStateException("The store cannot be read during its commit");
      }
      stored = store.get(key);
    }
    return stored == null || stored.isEmpty() ? null : verifyChecksum(key, stored);
  }

  /** Returns whether {@code key} has a value that matches its checksum. */
  public boolean isReadable(ByteString key) {
    try {
      return findBytes(key) != null;
    } catch (CorruptRecordException e) {
      return false;
    }
  }

  /** Returns the value of a {@code key} that must exist. */
  public ByteString getBytes(ByteString key) {
    ByteString value = findBytes(key);
    if (value == null) {
      throw new CorruptRecordException(key);
    }
    return value;
  }

  /** Returns the message at a {@code key} that must exist. */
  public <T> T getMessage(ByteString key, Parser<T> parser) {
    return parseMessage(key, getBytes(key), parser);
  }

  /** Returns the message at {@code key}, or an empty message if there is none. */
  public <T> T getMessageOrEmpty(ByteString key, Parser<T> parser) {
    ByteString value = findBytes(key);
    return parseMessage(key, value == null ? ByteString.EMPTY : value, parser);
  }

  /** Visits the committed records of {@code type} from {@code startNumber} on. */
  public void scanBytes(
      RecordType type, long startNumber, BiPredicate<ByteString, ByteString> visitor) {
    store.scan(
        type.createKey(startNumber),
        type.createEndKey(),
        (key, stored) -> visitor.test(key, verifyChecksum(key, stored)));
  }

  /** Returns committed messages from {@code startNumber} on, until they exceed {@code maxBytes}. */
  public <T> List<T> readMessages(
      RecordType type, long startNumber, long maxBytes, Parser<T> parser) {
    return readMessages(type.createKey(startNumber), type.createEndKey(), maxBytes, parser);
  }

  /** Like the other form, from {@code startKey}, inclusive, to {@code endKey}, exclusive. */
  public <T> List<T> readMessages(
      ByteString startKey, ByteString endKey, long maxBytes, Parser<T> parser) {
    List<T> messages = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    store.scan(
        startKey,
        endKey,
        (key, stored) -> {
          ByteString value = verifyChecksum(key, stored);
          messages.add(parseMessage(key, value, parser));
          return byteCount.addAndGet(value.size()) < maxBytes;
        });
    return messages;
  }

  /** Returns all committed messages of {@code type}; {@code readCopy} replaces a corrupt one. */
  public <T> List<T> readAllMessages(
      RecordType type, Parser<T> parser, Function<ByteString, T> readCopy) {
    List<Map.Entry<ByteString, ByteString>> records = new ArrayList<>();
    store.scan(
        type.createKey(),
        type.createEndKey(),
        (key, stored) -> records.add(Map.entry(key, stored)));
    List<T> messages = new ArrayList<>(records.size());
    for (Map.Entry<ByteString, ByteString> record : records) {
      try {
        messages.add(
            parseMessage(
                record.getKey(), verifyChecksum(record.getKey(), record.getValue()), parser));
      } catch (CorruptRecordException e) {
        messages.add(readCopy.apply(record.getKey()));
      }
    }
    return messages;
  }

  public void putBytes(ByteString key, ByteString value) {
    bufferChange(key, addChecksum(key, value));
  }

  /** Returns {@code value} as the underlying store holds it. */
  public static ByteString addChecksum(ByteString key, ByteString value) {
    byte[] stored = new byte[value.size() + Integer.BYTES];
    value.copyTo(stored, 0);
    ByteBuffer.wrap(stored).putInt(value.size(), computeChecksum(key, value));
    return Bytes.wrap(stored);
  }

  public void putMessage(ByteString key, MessageLite message) {
    putBytes(key, message.toByteString());
  }

  public void deleteRecord(ByteString key) {
    bufferChange(key, ByteString.EMPTY);
  }

  /** Deletes every record of {@code type}, corrupt ones included. */
  public void deleteRecords(RecordType type) {
    deleteRange(type.createKey(), type.createEndKey());
  }

  /** Deletes the records from {@code startKey}, inclusive, to {@code endKey}, exclusive. */
  public void deleteRange(ByteString startKey, ByteString endKey) {
    deleteMatching(startKey, endKey, key -> true);
  }

  /** Like {@link #deleteRange}, for the keys that match {@code filter}. */
  public void deleteMatching(ByteString startKey, ByteString endKey, Predicate<ByteString> filter) {
    changes.subMap(startKey, endKey).keySet().removeIf(filter);
    store.scan(
        startKey,
        endKey,
        (key, stored) -> {
          if (filter.test(key)) {
            deleteRecord(key);
          }
          return true;
        });
  }

  /** Writes every committed record of {@code type} in {@code source}. */
  public void copyRecords(RecordType type, RecordStore source) {
    source.store.scan(
        type.createKey(),
        type.createEndKey(),
        (key, stored) -> {
          bufferChange(key, stored);
          return true;
        });
  }

  /** Returns whether {@code stored}, a value of the underlying store, matches its checksum. */
  public static boolean hasValidChecksum(ByteString key, ByteString stored) {
    int length = stored.size() - Integer.BYTES;
    return length >= 0
        && stored.substring(length).asReadOnlyByteBuffer().getInt()
            == computeChecksum(key, stored.substring(0, length));
  }

  /** See {@link GroupStore#getFreeBytes}. */
  public long getFreeBytes() {
    return store.getFreeBytes();
  }

  /** See {@link GroupStore#getFilesErasedAtMillis}. */
  public long getFilesErasedAtMillis() {
    return store.getFilesErasedAtMillis();
  }

  /** Returns whether a buffered change is lost without a commit. */
  public boolean hasChanges() {
    return hasChanges;
  }

  /** Makes the buffered changes durable, together with the open row changes of a device. */
  public void commit() {
    store.commit(changes);
    changes = new TreeMap<>(Bytes.ORDER);
    hasChanges = false;
  }

  /** Like {@link #commit}, by {@link GroupStore#beginCommit}. A failure voids this object. */
  public void beginCommit(Consumer<@Nullable RuntimeException> callback) {
    SortedMap<ByteString, ByteString> committed = changes;
    changes = new TreeMap<>(Bytes.ORDER);
    hasChanges = false;
    store.beginCommit(committed, callback);
  }

  /**
   * Like {@link #commit}, while {@code deriveRecords} runs, possibly on another thread. It must not
   * read, and may write only records that a restart derives again. Those stay buffered until a
   * later commit. After a failure, this object must be discarded.
   */
  public void commitWhileDeriving(Scheduler scheduler, Runnable deriveRecords) {
    SortedMap<ByteString, ByteString> committed = changes;
    changes = new TreeMap<>(Bytes.ORDER);
    deriving = true;
    SpeculativeTask<Boolean> task =
        SpeculativeTask.submit(
            scheduler,
            () -> {
              deriveRecords.run();
              return true;
            });
    try {
      store.commit(committed);
    } finally {
      task.getResult();
      deriving = false;
    }
    markChangesDerived();
  }

  /** Declares that a restart derives all buffered changes again, so that they need no commit. */
  public void markChangesDerived() {
    hasChanges = false;
  }

  private void bufferChange(ByteString key, ByteString stored) {
    changes.put(key, stored);
    hasChanges = true;
  }

  private static <T> T parseMessage(ByteString key, ByteString value, Parser<T> parser) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptRecordException(key);
    }
  }

  private static ByteString verifyChecksum(ByteString key, ByteString stored) {
    if (!hasValidChecksum(key, stored)) {
      throw new CorruptRecordException(key);
    }
    return stored.substring(0, stored.size() - Integer.BYTES);
  }

  private static int computeChecksum(ByteString key, ByteString value) {
    CRC32 checksum = new CRC32();
    checksum.update(key.toByteArray(), 0, key.size());
    checksum.update(value.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
