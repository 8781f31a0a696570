package app.dunhollow.db.tables.snapshot.column;

import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Packs UUID texts as four integer sequences. The version digit has its own, and is free when it is
 * constant. The first is small as differences when the UUIDs are sorted or begin with a timestamp.
 */
final class UuidCodec {
  private static final int[] FIELD_DIGIT_COUNTS = {12, 1, 3, 16};
  private static final byte[] TEMPLATE =
      "00000000-0000-0000-0000-000000000000".getBytes(StandardCharsets.US_ASCII);
  private static final int RADIX = 16;
  private static final int DIGIT_BITS = 4;

  private UuidCodec() {}

  static void writeUuids(BitWriter output, List<Object> uuids) {
    long[][] fields = new long[FIELD_DIGIT_COUNTS.length][uuids.size()];
    for (int index = 0; index < uuids.size(); index++) {
      String digits = ((String) uuids.get(index)).replace("-", "");
      int start = 0;
      for (int field = 0; field < fields.length; field++) {
        int end = start + FIELD_DIGIT_COUNTS[field];
        fields[field][index] = Long.parseUnsignedLong(digits.substring(start, end), RADIX);
        start = end;
      }
    }
    for (long[] field : fields) {
      IntegerCodec.writeIntegers(output, field);
    }
  }

  static Object[] readUuids(BitReader input, int count, boolean upperCase) {
    long[][] fields = new long[FIELD_DIGIT_COUNTS.length][];
    for (int field = 0; field < fields.length; field++) {
      fields[field] = IntegerCodec.readIntegers(input, count);
    }
    byte[] digits =
        (upperCase ? "0123456789ABCDEF" : "0123456789abcdef").getBytes(StandardCharsets.US_ASCII);
    Object[] uuids = new Object[count];
    for (int index = 0; index < count; index++) {
      uuids[index] = formatUuid(fields, index, digits);
    }
    return uuids;
  }

  private static String formatUuid(long[][] fields, int index, byte[] digits) {
    byte[] text = TEMPLATE.clone();
    int offset = 0;
    for (int field = 0; field < fields.length; field++) {
      long value = fields[field][index];
      for (int digitIndex = FIELD_DIGIT_COUNTS[field] - 1; digitIndex >= 0; digitIndex--) {
        if (text[offset] == '-') {
          offset++;
        }
        text[offset++] = digits[(int) (value >>> (digitIndex * DIGIT_BITS)) & (RADIX - 1)];
      }
    }
    return new String(text, StandardCharsets.US_ASCII);
  }
}
