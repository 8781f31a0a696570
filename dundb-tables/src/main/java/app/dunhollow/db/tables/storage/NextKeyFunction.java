package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.runtime.Environment;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The SQL function that assigns integer keys: the second in the high 31 bits, plus a random 32-bit
 * offset, plus a count within that second. See journal/assigned-keys.md.
 */
final class NextKeyFunction extends org.sqlite.Function {
  /** The start of 2020, so that the seconds last until 2088. */
  private static final long EPOCH_SECONDS = 1_577_836_800;

  /** Leaves room for the offset and the count under a clock that is far ahead. */
  private static final long MAX_SECONDS = Integer.MAX_VALUE - 1024;

  private final Environment environment;
  private long offset;
  private long lastKey;
  private @Nullable GeneratedValues<Long> recorded;

  NextKeyFunction(Environment environment) {
    this.environment = environment;
  }

  long getLastKey() {
    return lastKey;
  }

  void setRecordedValues(@Nullable GeneratedValues<Long> values) {
    recorded = values;
  }

  @Override
  protected void xFunc() throws SQLException {
    result(recorded == null ? generateKey() : recorded.takeValue(this::generateKey));
  }

  private long generateKey() {
    if (lastKey == 0) {
      offset = Integer.toUnsignedLong(environment.random().nextInt());
    }
    long seconds = environment.clock().getWallMillis() / 1000 - EPOCH_SECONDS;
    lastKey =
        Math.max(
            lastKey + 1, (Math.max(1, Math.min(seconds, MAX_SECONDS)) << Integer.SIZE) + offset);
    return lastKey;
  }
}
