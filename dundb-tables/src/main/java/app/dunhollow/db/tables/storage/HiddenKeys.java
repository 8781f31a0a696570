package app.dunhollow.db.tables.storage;

import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.tables.row.RowKeys;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys in {@code _dundb_hidden}. A key that is one UUID text takes 17 bytes there instead of
 * 38, because most of a tombstone is its key. Packed keys sort after all others.
 */
final class HiddenKeys {
  private static final int LOWER_CASE_TAG = 4;
  private static final int UPPER_CASE_TAG = 5;
  private static final int PACKED_LENGTH = 17;

  /** A UUID as {@link RowKeys} encodes it, with x for each digit. */
  private static final String PATTERN = "\u0002xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx\u0000";

  /** An expression for the unpacked form of the column {@code key}. */
  static final String UNPACKED_SQL =
      "iif(key < x'04', key, unhex('02' || hex(iif(key < x'05', lower(%1$s), %1$s)) || '00'))"
          .replace(
              "%1$s",
              "format('%s-%s-%s-%s-%s', hex(substr(key, 2, 4)), hex(substr(key, 6, 2)), hex(substr(key, 8, 2)), hex(substr(key, 10, 2)), hex(substr(key, 12)))");

  private static final byte[] PATTERN_BYTES = PATTERN.getBytes(StandardCharsets.US_ASCII);

  /** For each tag from {@link #LOWER_CASE_TAG} on, the value of each byte as a digit, or -1. */
  private static final byte[][] DIGIT_VALUES = {
    listDigitValues(LOWER_CASE_TAG), listDigitValues(UPPER_CASE_TAG)
  };

  private HiddenKeys() {}

  static ByteString packKey(ByteString key) {

    ByteString packed = tryPackKey(key, LOWER_CASE_TAG);
    packed = packed != null ? packed : tryPackKey(key, UPPER_CASE_TAG);
    return packed != null ? packed : key;
  }

  /** Reverses {@link #packKey}. */
  static ByteString unpackKey(ByteString stored) {
    int tag = stored.size() == PACKED_LENGTH ? stored.byteAt(0) : 0;
    if (tag != LOWER_CASE_TAG && tag != UPPER_CASE_TAG) {
      return stored;
    }
    String digits = getDigits(tag);
    byte[] key = new byte[PATTERN.length()];
    int digitIndex = 0;
    for (int index = 0; index < key.length; index++) {
      char character = PATTERN.charAt(index);
      if (character == 'x') {
        character =
            digits.charAt((stored.byteAt(1 + digitIndex / 2) >> getShift(digitIndex)) & 0xF);
        digitIndex++;
      }
      key[index] = (byte) character;
    }
    return Bytes.wrap(key);
  }

  /** Returns false only if the table has no hidden state from {@code first} to {@code last}. */
  static boolean mayHaveKeyBetween(
      SqlConnection connection, long tableNumber, ByteString first, ByteString last) {
    String sql = "SELECT 1 FROM _dundb_hidden WHERE table_number = ? AND key BETWEEN ? AND ?";
    if (connection.queryValue(sql, tableNumber, first, last) != null) {
      return true;
    }
    for (int tag = LOWER_CASE_TAG; tag <= UPPER_CASE_TAG; tag++) {
      // A bound that is no UUID of this case leaves its end of the packed range open.
      ByteString lowest = tryPackKey(first, tag);
      ByteString highest = tryPackKey(last, tag);
      if (connection.queryValue(
              sql,
              tableNumber,
              lowest != null ? lowest : Bytes.wrap(new byte[] {(byte) tag}),
              highest != null ? highest : Bytes.wrap(new byte[] {(byte) (tag + 1)}))
          != null) {
        return true;
      }
    }
    return false;
  }

  /** Packs the keys of a file of an earlier format version. */
  static void packStoredKeys(SqlConnection connection) {
    for (int tag : List.of(LOWER_CASE_TAG, UPPER_CASE_TAG)) {
      connection.execute(
          "UPDATE _dundb_hidden SET key = unhex(? || CAST(substr(key, 2, 36) AS TEXT), '-') WHERE length(key) = 38 AND substr(key, 38) = x'00' AND CAST(substr(key, 1, 37) AS TEXT) GLOB ?",
          "0" + tag,
          PATTERN
              .substring(0, PATTERN.length() - 1)
              .replace("x", tag == LOWER_CASE_TAG ? "[0-9a-f]" : "[0-9A-F]"));
    }
  }

  private static @Nullable ByteString tryPackKey(ByteString key, int tag) {
    if (key.size() != PATTERN.length()) {
      return null;
    }
    byte[] digitValues = DIGIT_VALUES[tag - LOWER_CASE_TAG];
    byte[] text = key.toByteArray();
    byte[] packed = new byte[PACKED_LENGTH];
    packed[0] = (byte) tag;
    int byteIndex = 1;
    for (int index = 0; index < text.length; index++) {
      if (PATTERN_BYTES[index] == 'x') {
        // Each group has an even number of digits.
        int value = digitValues[text[index] & 0xFF] << 4 | digitValues[text[++index] & 0xFF];
        if (value < 0) {
          return null;
        }
        packed[byteIndex++] = (byte) value;
      } else if (text[index] != PATTERN_BYTES[index]) {
        return null;
      }
    }
    return Bytes.wrap(packed);
  }

  private static byte[] listDigitValues(int tag) {
    byte[] values = new byte[1 << Byte.SIZE];
    for (int index = 0; index < values.length; index++) {
      values[index] = (byte) getDigits(tag).indexOf(index);
    }
    return values;
  }

  private static String getDigits(int tag) {
    return tag == LOWER_CASE_TAG ? "0123456789abcdef" : "0123456789ABCDEF";
  }

  private static int getShift(int digitIndex) {
    return digitIndex % 2 == 0 ? 4 : 0;
  }
}
