package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the primitives of the payload and row formats; see docs/format-tables.md. */
public final class BinaryWriter {
  static final int NULL = 0;
  static final int INTEGER = 1;
  static final int REAL = 2;
  static final int TEXT = 3;
  static final int BLOB = 4;

  /** The platform's encoder allocates three bytes per character, so long text is sliced. */
  private static final int TEXT_SLICE_CHARACTERS = 64 * 1024;

  private byte[] buffer = new byte[64];
  private int size;

  public int getSize() {
    return size;
  }

  /** Removes the bytes after the first {@code newSize}. */
  public void truncate(int newSize) {
    size = newSize;
  }

  /** Writes an unsigned base-128 integer. */
  public void writeNumber(long number) {
    reserve(10);
    long rest = number;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
  }

  /** Writes the lowest {@code byteCount} bytes of {@code number}, least significant first. */
  public void writeFixed(long number, int byteCount) {
    reserve(byteCount);
    for (int index = 0; index < byteCount; index++) {
      buffer[size++] = (byte) (number >>> (Byte.SIZE * index));
    }
  }

  public void writeBytes(ByteString bytes) {
    writeNumber(bytes.size());
    reserve(bytes.size());
    bytes.copyTo(buffer, size);
    size += bytes.size();
  }

  public void writeText(String text) {
    ByteString encoded = ByteString.EMPTY;
    int start = 0;
    while (text.length() - start > TEXT_SLICE_CHARACTERS) {
      int end = start + TEXT_SLICE_CHARACTERS;
      end -= Character.isHighSurrogate(text.charAt(end - 1)) ? 1 : 0;
      encoded = encoded.concat(ByteString.copyFromUtf8(text.substring(start, end)));
      start = end;
    }
    writeBytes(encoded.concat(ByteString.copyFromUtf8(text.substring(start))));
  }

  public void writeValue(@Nullable Object value) {
    if (value instanceof String text) {
      writeNumber(TEXT);
      writeText(text);
    } else if (value instanceof Long number) {
      writeNumber(INTEGER);
      writeNumber(CodedOutputStream.encodeZigZag64(number));
    } else if (value instanceof Double number) {
      writeNumber(REAL);
      writeFixed(Double.doubleToLongBits(number), Long.BYTES);
    } else if (value instanceof ByteString bytes) {
      writeNumber(BLOB);
      writeBytes(bytes);
    } else {
      writeNumber(NULL);
    }
  }

  public void writeValues(Map<String, @Nullable Object> values) {
    writeNumber(values.size());
    for (Map.Entry<String, @Nullable Object> entry : values.entrySet()) {
      writeText(entry.getKey());
      writeValue(entry.getValue());
    }
  }

  /** Writes {@code version} without its author. */
  public void writeVersion(Version version) {
    writeNumber(version.timestamp());
    if (version.timestamp() == Long.MAX_VALUE) {
      writeBytes(Bytes.wrap(version.overflow().toByteArray()));
    }
    writeNumber(version.salt());
  }

  /** Passes the written bytes to {@code digest}, and empties this writer. */
  public void drainTo(MessageDigest digest) {
    digest.update(buffer, 0, size);
    size = 0;
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(buffer, 0, size);
  }

  /** Returns the content, followed by zeros up to {@code length}. */
  public byte[] toPaddedArray(int length) {
    byte[] array = new byte[length];
    System.arraycopy(buffer, 0, array, 0, size);
    return array;
  }

  /** Returns the content without a copy, and leaves this writer empty. */
  public ByteString takeBytes() {
    ByteString bytes = Bytes.wrap(buffer).substring(0, size);
    buffer = new byte[0];
    size = 0;
    return bytes;
  }

  private void reserve(int byteCount) {
    if (size + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(size + byteCount, buffer.length + buffer.length / 2));
    }
  }
}
