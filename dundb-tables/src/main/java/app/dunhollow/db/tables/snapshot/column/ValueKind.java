package app.dunhollow.db.tables.snapshot.column;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The representations of a value in a column. Their order is part of the snapshot format. */
enum ValueKind {
  NULL,
  INTEGER,
  /** A real that equals an integer divided by {@link #DECIMAL_SCALE}, bit for bit. */
  DECIMAL,
  REAL,
  TEXT,
  LOWER_CASE_UUID,
  UPPER_CASE_UUID,
  BLOB;

  static final List<ValueKind> BY_TAG = List.of(values());

  /** Seven digits cover prices and coordinates; {@link IntegerCodec} removes the unused ones. */
  static final double DECIMAL_SCALE = 1e7;

  private static final int UUID_LENGTH = 36;
  private static final Pattern LOWER_CASE_UUID_PATTERN =
      Pattern.compile("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern UPPER_CASE_UUID_PATTERN =
      Pattern.compile(LOWER_CASE_UUID_PATTERN.pattern().toUpperCase(Locale.ROOT));

  static ValueKind classifyValue(@Nullable Object value) {
    if (value == null) {
      return NULL;
    }
    if (value instanceof Long) {
      return INTEGER;
    }
    if (value instanceof Double real) {
      return real.equals(fromDecimal(toDecimal(real))) ? DECIMAL : REAL;
    }
    if (!(value instanceof String text)) {
      return BLOB;
    }
    if (text.length() != UUID_LENGTH) {
      return TEXT;
    }
    if (LOWER_CASE_UUID_PATTERN.matcher(text).matches()) {
      return LOWER_CASE_UUID;
    }
    return UPPER_CASE_UUID_PATTERN.matcher(text).matches() ? UPPER_CASE_UUID : TEXT;
  }

  static long toDecimal(double real) {
    return Math.round(real * DECIMAL_SCALE);
  }

  static double fromDecimal(long decimal) {
    return decimal / DECIMAL_SCALE;
  }
}
