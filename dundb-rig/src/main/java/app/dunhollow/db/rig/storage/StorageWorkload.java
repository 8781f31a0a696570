package app.dunhollow.db.rig.storage;

import app.dunhollow.db.core.crypto.Hashes;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.server.host.StorageEngine;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The storage accesses of a host. A group is a snapshot chunk, a log and a head record. Values are
 * incompressible and derived from their keys, so every read is checked.
 */
final class StorageWorkload {
  /** The snapshot of a median group, which has 500 rows. */
  private static final int CHUNK_BYTES = 28 * 1024;

  private static final int ENTRY_BYTES = 350;
  private static final int HEAD_BYTES = 150;
  private static final int INITIAL_ENTRY_COUNT = 40;
  private static final int JOIN_ENTRY_COUNT = 30;
  private static final int RECONNECT_ENTRY_COUNT = 3;
  private static final int CHUNK_POSITION = 0;
  private static final int HEAD_POSITION = 1;
  private static final int FIRST_ENTRY_POSITION = 2;

  private final int groupIndex;
  private final GroupId groupId;
  private int endPosition = FIRST_ENTRY_POSITION;

  StorageWorkload(int groupIndex) {
    this.groupIndex = groupIndex;
    groupId = new GroupId(Hashes.computeHash("group " + groupIndex));
  }

  synchronized void createGroup(StorageEngine engine) {
    SortedMap<ByteString, ByteString> changes = generateEntries(INITIAL_ENTRY_COUNT);
    changes.put(encodeKey(CHUNK_POSITION), generateValue(CHUNK_POSITION, CHUNK_BYTES));
    engine.getStore(groupId).commit(changes);
  }

  synchronized void appendEntry(StorageEngine engine) {
    engine.getStore(groupId).commit(generateEntries(1));
  }

  synchronized void serveJoin(StorageEngine engine) {
    GroupStore store = engine.getStore(groupId);
    checkValue(store.get(encodeKey(CHUNK_POSITION)), CHUNK_POSITION, CHUNK_BYTES);
    readLastEntries(store, JOIN_ENTRY_COUNT);
  }

  synchronized void serveReconnect(StorageEngine engine) {
    readLastEntries(engine.getStore(groupId), RECONNECT_ENTRY_COUNT);
  }

  private SortedMap<ByteString, ByteString> generateEntries(int entryCount) {
    SortedMap<ByteString, ByteString> changes = new TreeMap<>(Bytes.ORDER);
    for (int index = 0; index < entryCount; index++, endPosition++) {
      changes.put(encodeKey(endPosition), generateValue(endPosition, ENTRY_BYTES));
    }
    changes.put(encodeKey(HEAD_POSITION), generateValue(endPosition, HEAD_BYTES));
    return changes;
  }

  private void readLastEntries(GroupStore store, int entryCount) {
    checkValue(store.get(encodeKey(HEAD_POSITION)), endPosition, HEAD_BYTES);
    Queue<ByteString> entries = new ArrayDeque<>();
    int startPosition = endPosition - entryCount;
    store.scan(
        encodeKey(startPosition), encodeKey(Integer.MAX_VALUE), (key, value) -> entries.add(value));
    for (int position = startPosition; position < endPosition; position++) {
      checkValue(entries.poll(), position, ENTRY_BYTES);
    }
  }

  private void checkValue(@Nullable ByteString actual, int position, int byteCount) {
    if (!generateValue(position, byteCount).equals(actual)) {
      throw new IllegalStateException(
          "Wrong value: groupIndex=" + groupIndex + ", position=" + position);
    }
  }

  private ByteString generateValue(int position, int byteCount) {
    byte[] value = new byte[byteCount];
    new SplittableRandom(((long) groupIndex << Integer.SIZE) + position).nextBytes(value);
    return Bytes.wrap(value);
  }

  private static ByteString encodeKey(int position) {
    return Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
  }
}
