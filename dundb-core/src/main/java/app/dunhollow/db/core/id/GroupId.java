package app.dunhollow.db.core.id;

import com.google.protobuf.ByteString;

/** Identifies a group: the hash of its founding record. */
public record GroupId(ByteString bytes) {
  public static final int LENGTH = 32;

  public GroupId {
    Bytes.checkLength("Group id", bytes, LENGTH);
  }

  /** Reverses {@link #toString}. */
  public static GroupId parse(String text) {
    return new GroupId(Bytes.decodeText(text));
  }

  @Override
  public String toString() {
    return Bytes.encodeText(bytes);
  }
}
