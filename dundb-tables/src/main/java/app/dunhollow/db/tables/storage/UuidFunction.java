package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.Uuids;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Random;

/** The SQL function {@code uuid()}, which returns a random UUID of version 4. */
final class UuidFunction extends org.sqlite.Function {
  private final Random random;
  private long callCount;

  UuidFunction(Random random) {
    this.random = random;
  }

  long getCallCount() {
    return callCount;
  }

  @Override
  protected void xFunc() throws SQLException {
    callCount++;
    ByteBuffer bits = Bytes.generateRandom(random, 2 * Long.BYTES).asReadOnlyByteBuffer();
    result(Uuids.formatVersion4(bits.getLong(), bits.getLong()));
  }
}
