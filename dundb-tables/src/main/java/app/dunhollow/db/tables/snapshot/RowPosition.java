package app.dunhollow.db.tables.snapshot;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.KeyedRow;
import com.google.protobuf.ByteString;

/**
 * A point in the order of a {@link RangeList}: the timestamp of a row's base, and then its key.
 *
 * @param key an encoded key; in the start of a range, a prefix of one
 */
record RowPosition(long timestamp, ByteString key) implements Comparable<RowPosition> {
  static final RowPosition FIRST = new RowPosition(-1, ByteString.EMPTY);

  static RowPosition of(KeyedRow row) {
    return new RowPosition(row.state().base().version().timestamp(), row.key());
  }

  /**
   * Returns the shortest position that is after {@code previous}, or equal to this, and not after
   * this.
   */
  RowPosition shortenAfter(RowPosition previous) {
    if (timestamp != previous.timestamp || previous.key.isEmpty()) {
      return new RowPosition(timestamp, ByteString.EMPTY);
    }
    int length = 0;
    while (length < Math.min(key.size(), previous.key.size())
        && key.byteAt(length) == previous.key.byteAt(length)) {
      length++;
    }
    return new RowPosition(timestamp, key.substring(0, Math.min(key.size(), length + 1)));
  }

  @Override
  public int compareTo(RowPosition other) {
    int order = Long.compare(timestamp, other.timestamp);
    return order != 0 ? order : Bytes.ORDER.compare(key, other.key);
  }
}
