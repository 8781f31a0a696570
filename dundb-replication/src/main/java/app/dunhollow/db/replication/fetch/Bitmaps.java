package app.dunhollow.db.replication.fetch;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.util.BitSet;

/** Sets of object indexes. On the wire, index 0 is the lowest bit of the first byte. */
public final class Bitmaps {
  private Bitmaps() {}

  public static ByteString encode(BitSet indexes) {
    return Bytes.wrap(indexes.toByteArray());
  }

  /** Ignores the indexes from {@code objectCount} on. */
  public static BitSet decode(ByteString bytes, int objectCount) {
    return BitSet.valueOf(bytes.asReadOnlyByteBuffer()).get(0, objectCount);
  }

  static BitSet subtract(BitSet minuend, BitSet subtrahend) {
    BitSet difference = (BitSet) minuend.clone();
    difference.andNot(subtrahend);
    return difference;
  }
}
