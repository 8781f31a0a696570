package app.dunhollow.db.internal;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.tables.sql.TimeValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.TimeZone;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Converts SQLite's four value types to the Java types that a statement accepts as parameters. */
public final class ValueConverter {
  /** The decimal digits that a REAL always preserves. */
  private static final MathContext REAL_PRECISION = new MathContext(15);

  private static final Map<Class<?>, BiFunction<Object, TimeZone, ?>> CONVERTERS = new HashMap<>();

  static {
    addConverter(String.class, ValueConverter::toText);
    addConverter(Character.class, ValueConverter::toCharacter);
    addConverter(byte[].class, value -> toText(value).getBytes(StandardCharsets.UTF_8));
    addConverter(BigDecimal.class, ValueConverter::toDecimal);
    addConverter(BigInteger.class, ValueConverter::toInteger);
    addConverter(Boolean.class, value -> toDecimal(value).signum() != 0);
    addConverter(Byte.class, value -> toDecimal(value).byteValueExact());
    addConverter(Short.class, value -> toDecimal(value).shortValueExact());
    addConverter(Integer.class, value -> toDecimal(value).intValueExact());
    addConverter(Long.class, value -> toDecimal(value).longValueExact());
    addConverter(Float.class, value -> (float) toReal(value, Number::floatValue));
    addConverter(Double.class, value -> toReal(value, Number::doubleValue));
    addConverter(UUID.class, value -> UUID.fromString(toText(value)));
    addConverter(Instant.class, value -> toDateTime(value).toInstant());
    addConverter(OffsetDateTime.class, value -> toDateTime(value).toOffsetDateTime());
    addConverter(OffsetTime.class, value -> toDateTime(value).toOffsetDateTime().toOffsetTime());
    addConverter(ZonedDateTime.class, ValueConverter::toDateTime);
    addConverter(Year.class, value -> Year.of(toDecimal(value).intValueExact()));
    addConverter(YearMonth.class, value -> YearMonth.parse(toText(value)));
    CONVERTERS.put(LocalDate.class, TimeValues::decodeDay);
    CONVERTERS.put(LocalDateTime.class, TimeValues::decodeFields);
    CONVERTERS.put(
        LocalTime.class, (value, zone) -> TimeValues.decodeFields(value, zone).toLocalTime());
    CONVERTERS.put(Date.class, TimeValues::decodeDate);
    CONVERTERS.put(Time.class, TimeValues::decodeTime);
    CONVERTERS.put(Timestamp.class, ValueConverter::toTimestamp);
  }

  private ValueConverter() {}

  /**
   * Converts {@code value}; throws {@link InvalidRequestException} instead of truncating it to fit
   * an integer type.
   *
   * @param zone relates instants to days and times of day
   */
  public static <T> @Nullable T convertValue(@Nullable Object value, Class<T> type, TimeZone zone) {
    if (value == null || type.isInstance(value)) {
      return type.cast(value);
    }
    BiFunction<Object, TimeZone, ?> converter = CONVERTERS.get(type);
    if (converter == null) {
      throw createConversionError(value, type);
    }
    try {
      return type.cast(converter.apply(value, zone));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      // The cause is left out because its message quotes the row value.
      throw createConversionError(value, type);
    }
  }

  private static <T> void addConverter(Class<T> type, Function<Object, T> converter) {
    CONVERTERS.put(type, (value, zone) -> converter.apply(value));
  }

  private static InvalidRequestException createConversionError(Object value, Class<?> type) {
    return new InvalidRequestException(
        "Cannot convert this " + value.getClass().getSimpleName() + " to " + type.getSimpleName());
  }

  private static String toText(Object value) {
    return value instanceof byte[] bytes
        ? new String(bytes, StandardCharsets.UTF_8)
        : value.toString();
  }

  private static char toCharacter(Object value) {
    String text = toText(value);
    if (text.length() != 1) {
      throw createConversionError(value, Character.class);
    }
    return text.charAt(0);
  }

  /** Text may not have an exponent, with which a short value could expand to gigabytes. */
  private static BigInteger toInteger(Object value) {
    return value instanceof Number
        ? toDecimal(value).toBigIntegerExact()
        : new BigInteger(toText(value));
  }

  private static BigDecimal toDecimal(Object value) {
    if (value instanceof Long number) {
      return BigDecimal.valueOf(number);
    }
    BigDecimal decimal = new BigDecimal(toText(value));
    // Before Java 19, Double.toString can print more digits than identify the value.
    return value instanceof Double real
            && decimal.precision() > REAL_PRECISION.getPrecision()
            && decimal.round(REAL_PRECISION).doubleValue() == real
        ? decimal.round(REAL_PRECISION).stripTrailingZeros()
        : decimal;
  }

  private static double toReal(Object value, ToDoubleFunction<Number> conversion) {
    double real =
        conversion.applyAsDouble(value instanceof Number number ? number : toDecimal(value));
    if (Double.isInfinite(real) && !value.equals(real)) {
      throw new ArithmeticException("The value exceeds the range of its type");
    }
    return real;
  }

  private static ZonedDateTime toDateTime(Object value) {
    return TimeValues.decodeDateTime(value, ZoneOffset.UTC);
  }

  /** SQLite separates date and time by a space, and means UTC. Other text is a local value. */
  private static Timestamp toTimestamp(Object value, TimeZone zone) {
    boolean isUtc = value instanceof Long || toText(value).contains(" ");
    Instant instant =
        TimeValues.decodeDateTime(value, isUtc ? ZoneOffset.UTC : zone.toZoneId()).toInstant();
    Timestamp timestamp = new Timestamp(Math.multiplyExact(instant.getEpochSecond(), 1000L));
    timestamp.setNanos(instant.getNano());
    return timestamp;
  }
}
