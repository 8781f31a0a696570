package app.dunhollow.db.tables.storage;

import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/** A SQL function that passes on values of any type. */
public abstract class ValueFunction extends Function {

  /** Returns a Long, a Double, a String, a byte array or null. */
  protected final @Nullable Object readArgument(int index) throws SQLException {
    return switch (value_type(index)) {
      case Codes.SQLITE_INTEGER -> value_long(index);
      case Codes.SQLITE_FLOAT -> value_double(index);
      case Codes.SQLITE_TEXT -> value_text(index);
      case Codes.SQLITE_BLOB -> Optional.ofNullable(value_blob(index)).orElse(new byte[0]);
      default -> null;
    };
  }

  /** Sets the function's result to a {@code value} of {@link #readArgument}. */
  protected final void setResult(@Nullable Object value) throws SQLException {
    if (value instanceof Long integer) {
      result(integer.longValue());
    } else if (value instanceof Double real) {
      result(real.doubleValue());
    } else if (value instanceof String text) {
      result(text);
    } else if (value instanceof byte[] bytes) {
      result(bytes);
    }
  }
}
