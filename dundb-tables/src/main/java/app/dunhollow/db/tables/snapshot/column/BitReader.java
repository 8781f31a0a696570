package app.dunhollow.db.tables.snapshot.column;

import static app.dunhollow.db.tables.row.MalformedDataException.checkRange;

import app.dunhollow.db.tables.row.MalformedDataException;

/** Reverses {@link BitWriter}. Throws {@link MalformedDataException} on malformed input. */
final class BitReader {
  private final byte[] bytes;
  private int offset;
  private long pendingBits;
  private int pendingBitCount;

  BitReader(byte[] bytes) {
    this.bytes = bytes;
  }

  long readBits(int bitCount) {
    if (bitCount > Integer.SIZE) {
      return readBits(Integer.SIZE) | (readBits(bitCount - Integer.SIZE) << Integer.SIZE);
    }
    for (; pendingBitCount < bitCount; pendingBitCount += Byte.SIZE) {
      if (offset == bytes.length) {
        throw new MalformedDataException("Bit stream ends after " + offset + " bytes");
      }
      pendingBits |= (bytes[offset++] & 0xffL) << pendingBitCount;
    }
    long value = pendingBits & ((1L << bitCount) - 1);
    pendingBits >>>= bitCount;
    pendingBitCount -= bitCount;
    return value;
  }

  int readBitLength() {
    return checkRange("Bit length", readBits(BitWriter.LENGTH_BITS), Long.SIZE);
  }

  long readNumber() {
    return readBits(readBitLength());
  }
}
