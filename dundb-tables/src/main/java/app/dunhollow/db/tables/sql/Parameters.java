package app.dunhollow.db.tables.sql;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.row.Values;
import org.jspecify.annotations.Nullable;

/** Converts the values that an application binds to placeholders. */
public final class Parameters {
  private Parameters() {}

  /**
   * Returns {@code parameter} as one of the types of {@link app.dunhollow.db.tables.row.Values}.
   */
  public static @Nullable Object toValue(@Nullable Object parameter) {
    if (parameter instanceof String text) {
      if (!isValidText(text)) {
        throw new InvalidRequestException(
            "A text parameter has an unpaired surrogate, which UTF-8 cannot encode");
      }
      return text;
    }
    if (parameter == null || parameter instanceof Long || parameter instanceof byte[]) {
      return Values.fromJdbc(parameter);
    }
    if (parameter instanceof Integer || parameter instanceof Short || parameter instanceof Byte) {
      return ((Number) parameter).longValue();
    }
    if (parameter instanceof Double || parameter instanceof Float) {
      return ((Number) parameter).doubleValue();
    }
    if (parameter instanceof Boolean flag) {
      return flag ? 1L : 0L;
    }
    throw new InvalidRequestException(
        "Unsupported parameter type "
            + parameter.getClass().getName()
            + ", expected null, String, byte[], Boolean, or a boxed integer or floating-point number");
  }

  static boolean isValidText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index++))) {
        return false;
      }
    }
    return true;
  }
}
