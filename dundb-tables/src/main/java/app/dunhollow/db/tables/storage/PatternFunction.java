package app.dunhollow.db.tables.storage;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/**
 * Returns its argument, a computed pattern of a definition. A search takes time in proportion to
 * the product of two sizes, so a limit on the pattern allows a larger one on all other values.
 */
public final class PatternFunction extends Function {
  static final String FAILURE = "Size of a computed pattern exceeds the limit ";

  private final IntSupplier lengthLimit;
  private long maxSizeProduct = Long.MAX_VALUE;

  PatternFunction(IntSupplier lengthLimit) {
    this.lengthLimit = lengthLimit;
  }

  /** During {@code action}, no search costs more than one with two values of {@code valueBytes}. */
  public <T> T callWithLimit(int valueBytes, Supplier<T> action) {
    maxSizeProduct = (long) valueBytes * valueBytes;
    try {
      return action.get();
    } finally {
      maxSizeProduct = Long.MAX_VALUE;
    }
  }

  @Override
  protected void xFunc() throws SQLException {
    switch (value_type(0)) {
      case Codes.SQLITE_INTEGER -> result(value_long(0));
      case Codes.SQLITE_FLOAT -> result(value_double(0));
      case Codes.SQLITE_NULL -> result();
      default -> returnPattern(value_type(0) == Codes.SQLITE_TEXT);
    }
  }

  private void returnPattern(boolean isText) throws SQLException {
    byte[] value = value_blob(0);
    byte[] bytes = value == null ? new byte[0] : value;
    long maxBytes = maxSizeProduct / Math.max(1, lengthLimit.getAsInt());
    if (bytes.length > maxBytes) {
      error(FAILURE + maxBytes + " bytes for the large values of this statement");
    } else if (isText) {
      result(new String(bytes, StandardCharsets.UTF_8));
    } else {
      result(bytes);
    }
  }
}
