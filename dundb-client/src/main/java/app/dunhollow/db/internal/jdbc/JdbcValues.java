package app.dunhollow.db.internal.jdbc;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Date;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.temporal.Temporal;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Java types and SQLite's four value types. The {@code java.sql} date types are
 * stored as milliseconds since 1970, and the {@code java.time} types as ISO 8601 text.
 */
final class JdbcValues {
  private static final Map<Class<?>, Function<Object, ?>> CONVERTERS = new HashMap<>();

  static {
    CONVERTERS.put(String.class, JdbcValues::toText);
    CONVERTERS.put(byte[].class, value -> toText(value).getBytes(StandardCharsets.UTF_8));
    CONVERTERS.put(BigDecimal.class, JdbcValues::toDecimal);
    CONVERTERS.put(Boolean.class, value -> toDecimal(value).signum() != 0);
    CONVERTERS.put(Byte.class, value -> toDecimal(value).byteValueExact());
    CONVERTERS.put(Short.class, value -> toDecimal(value).shortValueExact());
    CONVERTERS.put(Integer.class, value -> toDecimal(value).intValueExact());
    CONVERTERS.put(Long.class, value -> toDecimal(value).longValueExact());
    CONVERTERS.put(Float.class, value -> toDecimal(value).floatValue());
    CONVERTERS.put(Double.class, value -> toDecimal(value).doubleValue());
    CONVERTERS.put(Date.class, value -> toDateTime(value, Date::new, Date::valueOf));
    CONVERTERS.put(Time.class, value -> toDateTime(value, Time::new, Time::valueOf));
    CONVERTERS.put(Timestamp.class, value -> toDateTime(value, Timestamp::new, Timestamp::valueOf));
    CONVERTERS.put(UUID.class, value -> UUID.fromString(toText(value)));
    CONVERTERS.put(Instant.class, value -> Instant.parse(toText(value)));
    CONVERTERS.put(LocalDate.class, value -> LocalDate.parse(toText(value)));
    CONVERTERS.put(LocalTime.class, value -> LocalTime.parse(toText(value)));
    CONVERTERS.put(LocalDateTime.class, value -> LocalDateTime.parse(toText(value)));
    CONVERTERS.put(OffsetDateTime.class, value -> OffsetDateTime.parse(toText(value)));
  }

  private JdbcValues() {}

  static @Nullable Object toSqlValue(@Nullable Object value) {
    if (value instanceof Timestamp timestamp) {
      return timestamp.getTime();
    } else if (value instanceof Date date) {
      return date.getTime();
    } else if (value instanceof Time time) {
      return time.getTime();
    } else if (value instanceof byte[] bytes) {
      // The caller may reuse its array before a batch runs.
      return bytes.clone();
    } else if (value instanceof BigDecimal
        || value instanceof Character
        || value instanceof UUID
        || value instanceof Temporal) {
      return value.toString();
    }
    return value;
  }

  /** Converts {@code value}; throws instead of truncating it to fit an integer type. */
  static <T> @Nullable T convertValue(@Nullable Object value, Class<T> type) throws SQLException {
    if (value == null || type.isInstance(value)) {
      return type.cast(value);
    }
    Function<Object, ?> converter = CONVERTERS.get(type);
    if (converter == null) {
      throw createConversionError(value, type);
    }
    try {
      return type.cast(converter.apply(value));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      // The cause is left out because its message quotes the row value.
      throw createConversionError(value, type);
    }
  }

  private static SQLException createConversionError(Object value, Class<?> type) {
    return new SQLDataException(
        "Cannot convert this " + value.getClass().getSimpleName() + " to " + type.getSimpleName(),
        "22018");
  }

  private static String toText(Object value) {
    return value instanceof byte[] bytes
        ? new String(bytes, StandardCharsets.UTF_8)
        : value.toString();
  }

  private static BigDecimal toDecimal(Object value) {
    return value instanceof Long number
        ? BigDecimal.valueOf(number)
        : new BigDecimal(toText(value));
  }

  private static <T> T toDateTime(
      Object value, Function<Long, T> fromMillis, Function<String, T> fromText) {
    return value instanceof Long millis ? fromMillis.apply(millis) : fromText.apply(toText(value));
  }
}
