package app.dunhollow.db.core.id;

import com.google.protobuf.ByteString;

/** Identifies a device or a host: its Ed25519 public key. */
public record MachineId(ByteString bytes) implements Comparable<MachineId> {
  public static final int LENGTH = 32;

  public MachineId {
    Bytes.checkLength("Machine id", bytes, LENGTH);
  }

  /** Reverses {@link #toString}. */
  public static MachineId parse(String text) {
    return new MachineId(Bytes.decodeText(text));
  }

  @Override
  public int compareTo(MachineId other) {
    return Bytes.ORDER.compare(bytes, other.bytes);
  }

  @Override
  public String toString() {
    return Bytes.encodeText(bytes);
  }
}
