package app.dunhollow.db.tables.snapshot.column;

import java.io.ByteArrayOutputStream;

/** Packs bit fields into bytes, least significant bit first. */
final class BitWriter {
  /** The width of a field that holds a bit length, from 0 to 64. */
  static final int LENGTH_BITS = 7;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private long pendingBits;
  private int pendingBitCount;

  /** Returns the number of significant bits of the unsigned {@code value}. */
  static int getBitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Writes the low {@code bitCount} bits of {@code value}; {@code bitCount} is 0 to 64. */
  void writeBits(long value, int bitCount) {
    if (bitCount > Integer.SIZE) {
      writeBits(value, Integer.SIZE);
      writeBits(value >>> Integer.SIZE, bitCount - Integer.SIZE);
      return;
    }
    pendingBits |= (value & ((1L << bitCount) - 1)) << pendingBitCount;
    for (pendingBitCount += bitCount; pendingBitCount >= Byte.SIZE; pendingBitCount -= Byte.SIZE) {
      bytes.write((int) pendingBits);
      pendingBits >>>= Byte.SIZE;
    }
  }

  /** Writes the bit length of the unsigned {@code value}, then its significant bits. */
  void writeNumber(long value) {
    writeBits(getBitLength(value), LENGTH_BITS);
    writeBits(value, getBitLength(value));
  }

  /** Pads the last byte with zero bits, and returns all bytes. */
  byte[] finish() {
    writeBits(0, (Byte.SIZE - pendingBitCount) % Byte.SIZE);
    return bytes.toByteArray();
  }
}
