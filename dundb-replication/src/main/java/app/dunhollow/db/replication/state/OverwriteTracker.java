package app.dunhollow.db.replication.state;

import app.dunhollow.db.replication.log.EntryLog;
import app.dunhollow.db.replication.proto.OverwriteRecord;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the prefix of a device's log whose commits can contain deleted or overwritten values. A
 * series of overwrites marks the record as outdated once. If a crash precedes the next {@link
 * #saveRecord}, the prefix is the whole log.
 */
public final class OverwriteTracker {
  private static final ByteString KEY = RecordType.OVERWRITE.createKey();

  private final RecordStore store;
  private final EntryLog log;
  private final LongSupplier overwriteCounter;
  private @Nullable OverwriteRecord savedRecord;
  private long overwriteCount;
  private long position;

  OverwriteTracker(RecordStore store, EntryLog log, LongSupplier overwriteCounter) {
    this.store = store;
    this.log = log;
    this.overwriteCounter = overwriteCounter;
    overwriteCount = overwriteCounter.getAsLong();
    savedRecord = store.isReadable(KEY) ? store.getMessage(KEY, OverwriteRecord.parser()) : null;
    position =
        savedRecord == null || savedRecord.getOutdated() ? log.getEnd() : savedRecord.getPosition();
  }

  /** Returns the end of the prefix. The log must hold every commit that the tables hold. */
  public long updatePosition() {
    if (overwriteCount != overwriteCounter.getAsLong()) {
      overwriteCount = overwriteCounter.getAsLong();
      extendToLogEnd();
    }
    return position;
  }

  /** Call it last before a store commit, so that an overwrite is never durable without a record. */
  public void prepareCommit() {
    if (overwriteCount != overwriteCounter.getAsLong()) {
      putRecord(OverwriteRecord.newBuilder().setOutdated(true).build());
    } else if (savedRecord == null || !savedRecord.getOutdated()) {
      saveRecord();
    }
  }

  /** Buffers the prefix, unless the tables have changed since {@link #updatePosition}. */
  public void saveRecord() {
    if (log.getEnd() > 0 && overwriteCount == overwriteCounter.getAsLong()) {
      putRecord(OverwriteRecord.newBuilder().setPosition(position).build());
    }
  }

  /**
   * Buffers the prefix after a {@link TableReplayer}, which can be the first to apply an overwrite.
   * The prefix never shrinks, because a salvaged log can receive its lost items again.
   */
  void saveAfterRebuild() {
    if (overwriteCount != overwriteCounter.getAsLong()) {
      long previousPosition = position;
      position = Math.max(previousPosition, updatePosition());
      saveRecord();
    }
  }

  private void putRecord(OverwriteRecord record) {
    if (!record.equals(savedRecord)) {
      savedRecord = record;
      store.putMessage(KEY, record);
    }
  }

  void extendToLogEnd() {
    position = log.getEnd();
  }
}
