package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;

/**
 * A total order of records and grants that extends causal order when authors are honest. An author
 * chooses {@code sequence} freely, so this order only breaks ties between equal authorities.
 */
record RecordOrder(long sequence, ByteString id) implements Comparable<RecordOrder> {
  /** The length of the id of a record or a grant: a prefix of a SHA-256 hash. */
  static final int ID_LENGTH = 20;

  static ByteString toId(ByteString hash) {
    return hash.substring(0, Math.min(hash.size(), ID_LENGTH));
  }

  @Override
  public int compareTo(RecordOrder other) {
    int comparison = Long.compare(sequence, other.sequence);
    return comparison != 0 ? comparison : Bytes.ORDER.compare(id, other.id);
  }
}
