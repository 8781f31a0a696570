package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.runtime.Environment;
import java.sql.SQLException;
import java.util.stream.LongStream;

/**
 * The SQL function that assigns integer keys: the second in the high 31 bits, plus a random 32-bit
 * offset, plus a count within that second. See journal/assigned-keys.md. An argument is the key
 * that the row has in the source of a copy.
 */
final class NextKeyFunction extends org.sqlite.Function {
  /** The start of 2020, so that the seconds last until 2088. */
  private static final long EPOCH_SECONDS = 1_577_836_800;

  /** Leaves room for the offset and the count under a clock that is far ahead. */
  private static final long MAX_SECONDS = Integer.MAX_VALUE - 1024;

  private final Environment environment;
  private long offset;
  private long lastKey;

  /** Each new key, and then its argument. */
  private LongStream.Builder keyPairs = LongStream.builder();

  NextKeyFunction(Environment environment) {
    this.environment = environment;
  }

  long getLastKey() {
    return lastKey;
  }

  long[] takeKeyPairs() {
    long[] pairs = keyPairs.build().toArray();
    keyPairs = LongStream.builder();
    return pairs;
  }

  @Override
  protected void xFunc() throws SQLException {
    if (lastKey == 0) {
      offset = Integer.toUnsignedLong(environment.random().nextInt());
    }
    long seconds = environment.clock().getWallMillis() / 1000 - EPOCH_SECONDS;
    lastKey =
        Math.max(
            lastKey + 1, (Math.max(1, Math.min(seconds, MAX_SECONDS)) << Integer.SIZE) + offset);
    if (args() == 1) {
      keyPairs.add(lastKey).add(value_long(0));
    }
    result(lastKey);
  }
}
