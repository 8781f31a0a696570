package app.dunhollow.db.server.host;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.log.EntryItem;
import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.store.CorruptRecordException;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.server.proto.LogTail;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last entries of a stored log by which it exceeds another copy, of which only the digest
 * is known. That digest is the XOR of the tips, so each entry's part of it can be undone. The
 * group's replica may be committing meanwhile.
 */
final class LogTails {
  static final int MAX_ENTRY_COUNT = 64;

  private static final int MAX_BYTES = 64 * 1024;

  private LogTails() {}

  /**
   * Returns the entries that the copy with {@code otherDigest} lacks, and the frontier after them.
   * Returns null unless that copy equals this log without its last entries, at most {@code
   * maxEntryCount}.
   */
  static @Nullable LogTail findTail(
      GroupId groupId, GroupStore store, ByteString otherDigest, int maxEntryCount) {
    try {
      EntryLog log = new EntryLog(new RecordStore(store));
      byte[] digest = log.getAncestry().computeFrontierDigest().toByteArray();
      Deque<ByteString> entries = new ArrayDeque<>();
      long byteCount = 0;
      while (!otherDigest.startsWith(ByteString.copyFrom(digest))) {
        EntryItem item = log.findIntactEntry(log.getEnd() - entries.size());
        if (item == null
            || item.isStaged()
            || item.getPartBytes() > 0
            || entries.size() == maxEntryCount
            || byteCount > MAX_BYTES) {
          return null;
        }
        toggleTip(digest, item.getHash());
        item.parseEntry(groupId).getParents().forEach(parent -> toggleTip(digest, parent.hash()));
        entries.addFirst(item.getEntry());
        byteCount += item.getEntry().size();
      }
      return LogTail.newBuilder()
          .addAllEntries(entries)
          .setFrontierHash(log.getAncestry().computeFrontierHash(List.of()))
          .build();
    } catch (CorruptRecordException | RefusedInputException | StorageException e) {
      return null;
    }
  }

  private static void toggleTip(byte[] digest, ByteString hash) {
    for (int index = 0; index < digest.length; index++) {
      digest[index] ^= hash.byteAt(index);
    }
  }
}
