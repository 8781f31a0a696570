package app.dunhollow.db.server.host;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import org.rocksdb.AbstractWalFilter;
import org.rocksdb.RocksDBException;
import org.rocksdb.WalProcessingOption;
import org.rocksdb.WriteBatch;

/**
 * Ends the replay of the write-ahead log at a gap in its sequence numbers, or at a file that
 * repeats earlier ones. A backup that is copied over a data directory leaves later log files there,
 * and RocksDB would replay them.
 */
final class WalGapFilter extends AbstractWalFilter {
  private long expectedSequence;
  private long lastLogNumber = -1;
  private boolean gapFound;

  /** With an {@code expectedSequence} of 0, nothing is replayed. */
  WalGapFilter(long expectedSequence) {
    this.expectedSequence = expectedSequence;
  }

  boolean hasFoundGap() {
    return gapFound;
  }

  long getExpectedSequence() {
    return expectedSequence;
  }

  @Override
  public LogRecordFoundResult logRecordFound(
      long logNumber, String logFileName, WriteBatch batch, WriteBatch newBatch) {
    try {
      // A batch starts with its first sequence number.
      long sequence = ByteBuffer.wrap(batch.data()).order(ByteOrder.LITTLE_ENDIAN).getLong();
      if (sequence > expectedSequence
          || (sequence < expectedSequence && logNumber != lastLogNumber)) {
        gapFound = true;
        return new LogRecordFoundResult(WalProcessingOption.STOP_REPLAY, false);
      }
      lastLogNumber = logNumber;
      expectedSequence = Math.max(expectedSequence, sequence + batch.count());
      return LogRecordFoundResult.CONTINUE_UNCHANGED;
    } catch (RocksDBException e) {
      return new LogRecordFoundResult(WalProcessingOption.CORRUPTED_RECORD, false);
    }
  }

  @Override
  public void columnFamilyLogNumberMap(
      Map<Integer, Long> logNumbers, Map<String, Integer> familyIds) {}

  @Override
  public String name() {
    return getClass().getSimpleName();
  }
}
