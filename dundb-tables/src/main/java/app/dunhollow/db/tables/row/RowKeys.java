package app.dunhollow.db.tables.row;

import app.dunhollow.db.core.id.Bytes;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Encodes a primary key as bytes that sort like the key does in SQLite. */
public final class RowKeys {
  private static final int INTEGER = 1;
  private static final int TEXT = 2;
  private static final int BLOB = 3;

  /** Follows a zero byte inside a value. Any other byte after a zero starts the next value. */
  private static final byte ESCAPE = -1;

  private RowKeys() {}

  /** Encodes values that are each a {@link Long}, a {@link String} or a {@link ByteString}. */
  public static ByteString encodeKey(List<Object> values) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(48);
    for (Object value : values) {
      if (value instanceof Long number) {
        output.write(
            ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) INTEGER)
                .putLong(number ^ Long.MIN_VALUE)
                .array(),
            0,
            1 + Long.BYTES);
        continue;
      }
      output.write(value instanceof String ? TEXT : BLOB);
      byte[] bytes =
          value instanceof String text
              ? text.getBytes(StandardCharsets.UTF_8)
              : ((ByteString) value).toByteArray();
      int start = 0;
      for (int index = 0; index < bytes.length; index++) {
        if (bytes[index] == 0) {
          output.write(bytes, start, index + 1 - start);
          output.write(ESCAPE);
          start = index + 1;
        }
      }
      output.write(bytes, start, bytes.length - start);
      output.write(0);
    }
    return Bytes.wrap(output.toByteArray());
  }

  /** Reverses {@link #encodeKey}, and refuses any other input. */
  public static List<Object> decodeKey(ByteString key) {
    List<Object> values = new ArrayList<>(1);
    ByteBuffer input = ByteBuffer.wrap(key.toByteArray());
    while (input.hasRemaining()) {
      int type = input.get();
      if (type == INTEGER && input.remaining() >= Long.BYTES) {
        values.add(input.getLong() ^ Long.MIN_VALUE);
        continue;
      }
      ByteString bytes = readTerminated(input);
      MalformedDataException.checkData(
          type == BLOB || (type == TEXT && bytes.isValidUtf8()), "invalid primary key");
      values.add(type == TEXT ? bytes.toStringUtf8() : bytes);
    }
    return values;
  }

  private static ByteString readTerminated(ByteBuffer input) {
    byte[] bytes = new byte[input.remaining()];
    for (int length = 0; input.hasRemaining(); length++) {
      bytes[length] = input.get();
      if (bytes[length] == 0) {
        if (!input.hasRemaining() || input.get(input.position()) != ESCAPE) {
          return ByteString.copyFrom(bytes, 0, length);
        }
        input.get();
      }
    }
    throw new MalformedDataException("unterminated primary key");
  }
}
