package app.dunhollow.db.replication.progress;

import app.dunhollow.db.replication.state.ReplicaState;
import app.dunhollow.db.replication.store.CorruptRecordException;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.HashMap;
import java.util.Map;

/**
 * Buffers the records of {@link PeerCursors} and {@link Durability}, so that they add no fsync to a
 * commit. A lost advance only causes a resend, or delays {@code replicated}. A withdrawn
 * confirmation must not return after a restart, so its writer calls {@link #saveRecords} at once.
 */
public final class ProgressRecords {
  private final ReplicaState state;
  private final Map<ByteString, MessageLite> unsavedRecords = new HashMap<>();

  public ProgressRecords(ReplicaState state) {
    this.state = state;
  }

  public boolean hasUnsavedRecords() {
    return !unsavedRecords.isEmpty();
  }

  /** Adds the buffered records to the store's next commit. */
  public void saveRecords() {
    unsavedRecords.forEach(state.getStore()::putMessage);
    unsavedRecords.clear();
  }

  void putRecord(ByteString key, MessageLite record) {
    unsavedRecords.put(key, record);
  }

  /** Returns {@code emptyRecord} if the record at {@code key} is absent or corrupt. */
  <T> T loadRecord(ByteString key, Parser<T> parser, T emptyRecord) {
    try {
      return state.getStore().getMessageOrEmpty(key, parser);
    } catch (CorruptRecordException e) {
      return emptyRecord;
    }
  }
}
