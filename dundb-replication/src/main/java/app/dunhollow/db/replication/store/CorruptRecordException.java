package app.dunhollow.db.replication.store;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;

/** A stored record is missing or fails its checksum. */
public final class CorruptRecordException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ByteString key;

  public CorruptRecordException(ByteString key) {
    super(
        "Stored record is corrupt: type="
            + (char) key.byteAt(0)
            + ", key="
            + Bytes.encodeText(key));
    this.key = key;
  }

  public ByteString getKey() {
    return key;
  }
}
