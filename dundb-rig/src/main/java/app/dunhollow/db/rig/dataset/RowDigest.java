package app.dunhollow.db.rig.dataset;

import app.dunhollow.db.core.crypto.Hashes;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An order-independent digest of a multiset of rows: the sum of their 128-bit hashes. */
public final class RowDigest {
  private long rowCount;
  private long highSum;
  private long lowSum;

  /**
   * Adds one row of {@link DatasetTable#getSelectSql}. Numbers are compared by value, so that rows
   * read through JSON and through the Java API have the same digest.
   */
  public void addRow(String tableName, List<? extends @Nullable Object> values) {
    StringBuilder text = new StringBuilder();
    for (Object value : values) {
      if (value instanceof String string) {
        text.append('s').append(string.length()).append(':').append(string);
      } else if (value instanceof Number number
          && number.doubleValue() == (double) number.longValue()) {
        text.append(number.longValue());
      } else {
        text.append(value);
      }
      text.append(',');
    }
    ByteBuffer hash =
        Hashes.computeHash(tableName, ByteString.copyFromUtf8(text.toString()))
            .asReadOnlyByteBuffer();
    highSum += hash.getLong();
    lowSum += hash.getLong();
    rowCount++;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the digest as 32 hexadecimal digits. */
  public String toHex() {
    return String.format("%016x%016x", highSum, lowSum);
  }
}
