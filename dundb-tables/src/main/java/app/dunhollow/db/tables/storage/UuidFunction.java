package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.Uuids;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The SQL function {@code uuid()}, which returns a random UUID of version 4. */
final class UuidFunction extends org.sqlite.Function {
  private final Random random;
  private long callCount;
  private @Nullable GeneratedValues<String> recorded;

  UuidFunction(Random random) {
    this.random = random;
  }

  long getCallCount() {
    return callCount;
  }

  void setRecordedValues(@Nullable GeneratedValues<String> values) {
    recorded = values;
  }

  @Override
  protected void xFunc() throws SQLException {
    callCount++;
    result(recorded == null ? generateUuid() : recorded.takeValue(this::generateUuid));
  }

  private String generateUuid() {
    ByteBuffer bits = Bytes.generateRandom(random, 2 * Long.BYTES).asReadOnlyByteBuffer();
    return Uuids.formatVersion4(bits.getLong(), bits.getLong());
  }
}
