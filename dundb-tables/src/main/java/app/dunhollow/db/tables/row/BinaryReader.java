package app.dunhollow.db.tables.row;

import static app.dunhollow.db.tables.row.MalformedDataException.checkData;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reverses {@link BinaryWriter}, and throws {@link MalformedDataException} on other input. */
public final class BinaryReader {
  private final ByteString input;
  private int offset;

  public BinaryReader(ByteString input) {
    this.input = input;
  }

  public boolean hasRemaining() {
    return offset < input.size();
  }

  public long readNumber() {
    long number = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      long next = readFixed(1);
      number |= (next & 0x7F) << shift;
      if (next < 0x80) {
        return number;
      }
    }
    throw new MalformedDataException("integer is too long");
  }

  /** Reads a number that must be below {@code limit}. */
  public int readIndex(int limit) {
    long index = readNumber();
    checkData(index >= 0 && index < limit, "index or length is out of range");
    return (int) index;
  }

  /** Reads the length of a list whose elements each take at least one byte. */
  public int readCount() {
    return readIndex(input.size() - offset);
  }

  public long readFixed(int byteCount) {
    checkData(byteCount <= input.size() - offset, "input is truncated");
    long number = 0;
    for (int index = 0; index < byteCount; index++) {
      number |= (input.byteAt(offset++) & 0xFFL) << (Byte.SIZE * index);
    }
    return number;
  }

  public ByteString readBytes() {
    int length = readCount();
    checkData(length <= input.size() - offset, "input is truncated");
    offset += length;
    return input.substring(offset - length, offset);
  }

  /** Like {@link #readBytes}, but the result does not keep the whole input on the heap. */
  public ByteString copyBytes() {
    return Bytes.wrap(readBytes().toByteArray());
  }

  public ByteString readRemainder() {
    ByteString remainder = input.substring(offset);
    offset = input.size();
    return remainder;
  }

  public String readText() {
    ByteString bytes = readBytes();
    checkData(bytes.isValidUtf8(), "text is not UTF-8");
    return bytes.toStringUtf8();
  }

  public @Nullable Object readValue() {
    return switch (readIndex(BinaryWriter.BLOB + 1)) {
      case BinaryWriter.TEXT -> readText();
      case BinaryWriter.INTEGER -> CodedInputStream.decodeZigZag64(readNumber());
      case BinaryWriter.REAL -> {
        double number = Double.longBitsToDouble(readFixed(Long.BYTES));
        checkData(!Double.isNaN(number), "SQLite has no NaN");
        yield number;
      }
      case BinaryWriter.BLOB -> readBytes();
      default -> null;
    };
  }

  public Map<String, @Nullable Object> readValues() {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int remaining = readCount(); remaining > 0; remaining--) {
      values.put(readText(), readValue());
    }
    return values;
  }

  /** Reads an author as bytes, and its version. */
  public Version readVersionWithAuthor() {
    ByteString author = copyBytes();
    checkData(author.size() == MachineId.LENGTH, "invalid author");
    return readVersion(new MachineId(author));
  }

  public Version readVersion(MachineId author) {
    long timestamp = readNumber();
    checkData(timestamp >= 0, "timestamp is negative");
    BigInteger overflow =
        timestamp == Long.MAX_VALUE
            ? new BigInteger(1, readBytes().toByteArray())
            : BigInteger.ZERO;
    return new Version(timestamp, overflow, author, readNumber());
  }
}
