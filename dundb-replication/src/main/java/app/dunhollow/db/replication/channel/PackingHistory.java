package app.dunhollow.db.replication.channel;

import static app.dunhollow.db.replication.log.RefusedInputException.checkInput;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.log.Entry;
import app.dunhollow.db.replication.membership.Membership;
import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * The bytes to which packed entries can refer: each earlier entry, followed by the ids that both
 * sides compute from it. See docs/format-replication.md.
 */
final class PackingHistory {
  static final int MAX_BYTES = 8 * 1024 * 1024;

  private final GroupId groupId;
  private byte[] array = new byte[64 * 1024];
  private int size;

  PackingHistory(GroupId groupId) {
    this.groupId = groupId;
  }

  int getSize() {
    return size;
  }

  /** Returns an array that starts with the history, until the next append. */
  byte[] getArray() {
    return array;
  }

  void appendBytes(ByteString bytes) {
    reserveBytes(bytes.size());
    bytes.copyTo(array, size);
    size += bytes.size();
  }

  /** Repeats {@code length} bytes from {@code distance} bytes before the end, which may overlap. */
  void appendMatch(int length, int distance) {
    checkInput(distance > 0 && distance <= size, "A packed entry refers outside of its history");
    reserveBytes(length);
    for (int end = size + length; size < end; size++) {
      array[size] = array[size - distance];
    }
  }

  void appendDerivedIds(ByteString serializedEntry) {
    Entry entry = Entry.parse(groupId, serializedEntry);
    appendBytes(entry.getId().hash());
    if (entry.isControl()) {
      appendBytes(Membership.deriveAdmittedGrantId(entry.getPayload()));
    }
  }

  private void reserveBytes(int byteCount) {
    checkInput(byteCount >= 0 && byteCount <= MAX_BYTES - size, "Packed entries are too large");
    if (size + byteCount > array.length) {
      array = Arrays.copyOf(array, Math.min(MAX_BYTES, 2 * (size + byteCount)));
    }
  }
}
