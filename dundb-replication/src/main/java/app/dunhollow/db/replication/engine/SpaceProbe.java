package app.dunhollow.db.replication.engine;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.channel.EventLoop;
import app.dunhollow.db.replication.store.RecordStore;
import app.dunhollow.db.replication.store.RecordType;
import com.google.protobuf.ByteString;

/**
 * Suspends a group's sync while the disk cannot store what the peers send. Every attempt would
 * download the same data again.
 */
final class SpaceProbe {
  /** Receiving less again costs little, and the machine can go on sending its own writes. */
  private static final int MIN_DOWNLOAD_BYTES = 64 * 1024;

  private static final int MAX_PROBE_BYTES = 32 * 1024 * 1024;
  private static final long INTERVAL_MILLIS = 1_000;

  private final GroupStore store;
  private final Clock clock;
  private long requiredBytes;
  private long nextProbeMillis;

  SpaceProbe(GroupStore store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Records that a full disk has lost {@code receivedBytes}, and blocks {@code downloadBytes}. */
  void recordFailure(long receivedBytes, long downloadBytes) {
    long byteCount = Math.max(receivedBytes, downloadBytes);
    if (byteCount >= MIN_DOWNLOAD_BYTES) {
      requiredBytes = Math.min(byteCount, MAX_PROBE_BYTES);
      nextProbeMillis = clock.getMonotonicMillis();
    }
  }

  boolean isWaiting() {
    return requiredBytes > 0;
  }

  /** Tests for the space if that is due. The store must have no uncommitted change. */
  boolean isSpaceLacking(EventLoop loop) {
    while (isWaiting() && loop.pollDeadline(nextProbeMillis)) {
      requiredBytes = tryWrite() ? 0 : requiredBytes;
      nextProbeMillis = clock.getMonotonicMillis() + INTERVAL_MILLIS;
    }
    return isWaiting();
  }

  private boolean tryWrite() {
    RecordStore records = new RecordStore(store);
    ByteString filler = Bytes.wrap(new byte[MIN_DOWNLOAD_BYTES]);
    for (long index = 0; index * filler.size() < requiredBytes; index++) {
      records.putBytes(RecordType.SPACE_PROBE.createKey(index), filler);
    }
    try {
      records.commit();
      records.deleteRecords(RecordType.SPACE_PROBE);
      records.commit();
      return true;
    } catch (StorageException e) {
      store.rollback();
      return false;
    }
  }
}
