package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.getFirstColumn;
import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidRequestException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jdbi.v3.core.Handle;
import org.jdbi.v3.core.Jdbi;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java types that JDBC and the Java API bind and read, in several default time zones. */
class BoundValueTest {
  private static final List<String> ZONES =
      List.of("America/New_York", "Pacific/Kiritimati", "Pacific/Pago_Pago", "Asia/Kolkata", "UTC");

  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);
  private final TimeZone originalZone = TimeZone.getDefault();
  private Group group;

  @BeforeEach
  void foundGroup() {
    group = devices.foundGroup();
    group.execute("CREATE TABLE samples (id INTEGER PRIMARY KEY, value NUMERIC, digits TEXT)");
  }

  @AfterEach
  void restoreZone() {
    TimeZone.setDefault(originalZone);
  }

  /** Returns ascending values of each type, as an app in the default zone creates them. */
  private static List<List<?>> createSamples() {
    return List.of(
        parseAll(
            text -> Instant.parse("2027-01-08T10:00:" + text + "Z"),
            "00",
            "00.123",
            "00.123456",
            "00.123456789"),
        parseAll(
            OffsetDateTime::parse,
            "2027-01-08T12:00+05:00",
            "2027-01-08T08:00Z",
            "2027-01-08T08:00:01Z",
            "2027-01-08T04:00-05:00"),
        parseAll(
            ZonedDateTime::parse,
            "2027-11-07T01:30-04:00[America/New_York]",
            "2027-11-07T01:10-05:00[America/New_York]"),
        parseAll(OffsetTime::parse, "12:00+05:00", "08:00Z", "08:00:00.5Z"),
        parseAll(
            LocalDateTime::parse, "2027-03-14T02:30", "2027-03-14T02:30:00.1", "2027-03-14T02:31"),
        parseAll(LocalDate::parse, "0999-01-01", "1969-12-31", "2027-01-08"),
        parseAll(LocalTime::parse, "08:00", "08:00:00.000001", "23:59:59"),
        parseAll(YearMonth::parse, "0999-12", "2027-01"),
        parseAll(Year::parse, "0999", "2027"),
        parseAll(
            text -> Timestamp.from(Instant.parse(text)),
            "1969-12-31T23:59:59.999Z",
            "2027-11-07T05:30:00Z",
            "2027-11-07T06:10:00.123Z"),
        parseAll(Date::valueOf, "1500-06-01", "1969-12-31", "2027-01-08", "2027-01-09"),
        parseAll(Time::valueOf, "00:00:00", "08:00:00", "23:59:59"),
        parseAll(BigDecimal::new, "-1.5", "9.99", "10", "1234567890123.45", "2E+23"),
        parseAll(BigInteger::new, "9", "10", "9223372036854775807"),
        parseAll(UUID::fromString, "1-1-1-1-1", "a-1-1-1-1"),
        List.of('a', 'é'),
        List.of(Float.NEGATIVE_INFINITY, 0.1f, Float.POSITIVE_INFINITY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyTypeRoundTripsSortsAndComparesInAnotherZone(boolean usesJdbc) throws SQLException {
    for (int zoneIndex = 0; zoneIndex < ZONES.size(); zoneIndex++) {
      for (int typeIndex = 0; typeIndex < createSamples().size(); typeIndex++) {
        setZone(ZONES.get(zoneIndex));
        group.execute("DELETE FROM samples");
        for (Object value : createSamples().get(typeIndex)) {
          String insert = "INSERT INTO samples (id, value) VALUES (random(), ?) RETURNING id";
          runStatement(usesJdbc, Long.class, insert, value);
        }
        setZone(ZONES.get((zoneIndex + 1) % ZONES.size()));
        checkSamples(usesJdbc, createSamples().get(typeIndex));
      }
    }
  }

  private void checkSamples(boolean usesJdbc, List<?> expected) throws SQLException {
    Class<?> type = expected.get(0).getClass();
    assertThat(runStatement(usesJdbc, type, "SELECT value FROM samples ORDER BY value"))
        .map(BoundValueTest::removeOffset)
        .as("%s in %s", type, ZoneId.systemDefault())
        .isEqualTo(expected.stream().map(BoundValueTest::removeOffset).toList());
    String count = "SELECT sum(value < ?1) || ' below, ' || sum(value = ?1) FROM samples";
    for (int index = 0; index < expected.size(); index++) {
      assertThat(runStatement(usesJdbc, String.class, count, expected.get(index)))
          .as("%s in %s", expected.get(index), ZoneId.systemDefault())
          .containsExactly(index + " below, 1");
    }
  }

  @Test
  void timestampsOfSqliteAreUtc() throws SQLException {
    Instant expected = Instant.ofEpochSecond(1_800_000_000);
    String query = "SELECT datetime(1800000000, 'unixepoch')";
    for (String zone : ZONES) {
      setZone(zone);
      assertThat(runStatement(true, Timestamp.class, query))
          .containsExactly(Timestamp.from(expected));
      assertThat(runStatement(true, Instant.class, query)).containsExactly(expected);
      assertThat(runStatement(true, Long.class, "SELECT unixepoch(?)", expected))
          .containsExactly(expected.getEpochSecond());
    }
  }

  @Test
  void calendarArgumentReplacesTheDefaultZone() throws SQLException {
    setZone("America/New_York");
    Calendar tokyo = Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo"));
    Date date = new Date(Instant.parse("2027-01-07T15:00:00Z").toEpochMilli());
    Time time = new Time(123);
    Timestamp timestamp = new Timestamp(1_800_000_000_123L);
    try (Connection connection = group.getDataSource().getConnection()) {
      PreparedStatement statement = connection.prepareStatement("SELECT ?, ?, ?");
      statement.setDate(1, date, tokyo);
      statement.setTime(2, time, tokyo);
      statement.setTimestamp(3, timestamp, tokyo);
      ResultSet result = statement.executeQuery();
      assertThat(result.next()).isTrue();
      assertThat(result.getObject(1, LocalDate.class)).isEqualTo("2027-01-08");
      assertThat(result.getString(2)).isEqualTo("09:00:00.123");
      assertThat(result.getDate(1, tokyo)).isEqualTo(date);
      assertThat(result.getTime(2, tokyo)).isEqualTo(time);
      assertThat(result.getTimestamp(3, tokyo)).isEqualTo(timestamp);
    }
  }

  @Test
  void decimalComparesAsANumberAndKeepsItsDigitsInText() throws SQLException {
    BigDecimal price = new BigDecimal("19.90");
    BigDecimal precise = new BigDecimal("3.333333333333333333333333333333");
    String insert = "INSERT INTO samples VALUES (1, ?1, ?1), (2, ?2, NULL) RETURNING id";
    runStatement(true, Long.class, insert, price, precise);
    String update = "UPDATE samples SET digits = coalesce(digits, ?) RETURNING id";
    runStatement(true, Long.class, update, precise);

    assertThat(runStatement(true, BigDecimal.class, "SELECT digits FROM samples ORDER BY id"))
        .containsExactly(price, precise);
    for (String condition :
        List.of(
            "value * 2 > ?",
            "? < value * 2",
            "abs(value) = (?)",
            "abs(value) IS ?",
            "abs(value) IN (0, ?)",
            "value * 2 BETWEEN :low AND :low * 3",
            "value * 2 > coalesce(?, 0)",
            "max(value * 2, ?) > 20",
            "CASE abs(value) WHEN ? THEN 1 END",
            "value * 2 > (SELECT ?)",
            "digits = ?",
            "digits IN (?)",
            "digits >= ?")) {
      assertThat(runStatement(true, Long.class, "SELECT id FROM samples WHERE " + condition, price))
          .as(condition)
          .containsExactly(1L);
    }
    assertThat(getFirstColumn(group.query("SELECT id FROM samples WHERE value / 2 > ?", precise)))
        .containsExactly(1L);
    String findDigits = "SELECT id FROM samples WHERE digits = ?";
    assertThat(getFirstColumn(group.query(findDigits, precise))).containsExactly(2L);
    assertThat(group.query(findDigits, precise.add(precise.ulp())).rows()).isEmpty();
  }

  @Test
  void jdbiReadsTheDatesThatItBinds() {
    try (Handle handle = Jdbi.open(group.getDataSource())) {
      for (String zone : ZONES) {
        setZone(zone);
        for (Object value :
            List.of(
                LocalDate.of(2027, 1, 8),
                LocalTime.of(8, 0),
                LocalDateTime.of(2027, 1, 8, 8, 0),
                Instant.ofEpochMilli(1_800_000_000_123L))) {
          assertThat((Object) handle.select("SELECT ?", value).mapTo(value.getClass()).one())
              .as(zone)
              .isEqualTo(value);
        }
      }
    }
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void valuesOfTheFirstVersionReadAndMatchAfterTheUpgradeStep() throws Exception {
    List<String> changelog = Files.readAllLines(Path.of("../CHANGELOG.md"));
    for (String zone : ZONES) {
      setZone(zone);
      for (Object value :
          List.of(
              Date.valueOf("2027-01-08"),
              Time.valueOf("08:00:00"),
              Instant.parse("2027-01-08T10:00:00Z"),
              Instant.parse("2027-01-08T10:00:59.999999Z"),
              OffsetDateTime.parse("2027-01-08T10:00+05:30"),
              OffsetDateTime.parse("2027-01-08T10:00:00.123-05:00"))) {
        Object stored = value instanceof java.util.Date date ? date.getTime() : value.toString();
        group.execute("REPLACE INTO samples (id, value) VALUES (1, ?)", stored);
        assertThat(runStatement(true, value.getClass(), "SELECT value FROM samples"))
            .containsExactly(value);

        String type = "`" + value.getClass().getSimpleName() + "`";
        String expression =
            changelog.stream()
                .filter(line -> line.strip().startsWith("|") && line.contains(type))
                .findFirst()
                .orElseThrow()
                .replaceAll(".*\\| `(.*)` \\|", "$1")
                .replaceAll("\\bc\\b", "value");
        long offsetMillis =
            stored instanceof Long millis ? TimeZone.getDefault().getOffset(millis) : 0;
        group.execute(
            "UPDATE samples SET value = "
                + expression.replace("UTC_OFFSET", Long.toString(offsetMillis / 1000)));
        assertThat(runStatement(true, Long.class, "SELECT value = ? FROM samples", value))
            .as("%s in %s", value, zone)
            .containsExactly(1L);
      }
    }
  }

  @Test
  void refusesValuesThatSqliteWouldLoseOrMisorder() {
    for (Object value : List.of(Double.NaN, Instant.MAX, LocalDate.MAX, LocalDateTime.MIN)) {
      assertThatThrownBy(() -> group.execute("INSERT INTO samples VALUES (1, ?, NULL)", value))
          .isInstanceOf(InvalidRequestException.class);
    }
    assertThat(queryColumn(group, "SELECT id FROM samples")).isEmpty();
  }

  @Test
  void getterRefusesANumberBeyondTheRangeOfItsType() {
    Row row = group.query("SELECT 1e300 AS large, '1e999' AS digits").rows().get(0);
    assertThatThrownBy(() -> row.getValue("large", Float.class))
        .isInstanceOf(InvalidRequestException.class);
    assertThatThrownBy(() -> row.getValue("digits", Double.class))
        .isInstanceOf(InvalidRequestException.class);
  }

  @Test
  void timestampWithTheStoredFormOfADateReadsAsThatDate() throws SQLException {
    setZone("Pacific/Kiritimati");
    Timestamp timestamp = Timestamp.valueOf("2027-01-08 00:30:00");
    Date date = Date.valueOf("2027-01-07");
    assertThat(runStatement(true, String.class, "SELECT quote(?)", timestamp))
        .isEqualTo(runStatement(true, String.class, "SELECT quote(?)", date));
    assertThat(runStatement(true, Date.class, "VALUES (?), (?)", timestamp, date))
        .containsExactly(date, date);
    assertThat(runStatement(true, Timestamp.class, "SELECT ?", timestamp))
        .containsExactly(timestamp);
  }

  @Test
  void timestampAndOffsetHaveTheirDocumentedStoredForms() throws SQLException {
    OffsetDateTime value = OffsetDateTime.parse("2027-01-15T13:00:00.123456789+05:00");
    assertThat(
            runStatement(
                true,
                String.class,
                "VALUES (quote(?)), (?)",
                Timestamp.from(value.toInstant()),
                value))
        .containsExactly("1800000000123", "2027-01-15T08:00:00.123456789Z");
  }

  /** Returns the first result column of {@code sql} as instances of {@code type}. */
  private List<Object> runStatement(
      boolean usesJdbc, Class<?> type, String sql, Object... parameters) throws SQLException {
    List<Object> values = new ArrayList<>();
    if (!usesJdbc) {
      group.runTransaction(
          transaction -> {
            QueryResult result = transaction.execute(sql, parameters);
            result.rows().forEach(row -> values.add(row.getValue(result.columns().get(0), type)));
          });
      return values;
    }
    try (Connection connection = group.getDataSource().getConnection()) {
      PreparedStatement statement = connection.prepareStatement(sql);
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      for (ResultSet result = statement.executeQuery(); result.next(); ) {
        values.add(result.getObject(1, type));
      }
    }
    return values;
  }

  /** A value with an offset is stored in UTC. */
  private static Object removeOffset(Object value) {
    if (value instanceof OffsetTime time) {
      return time.atDate(LocalDate.EPOCH).toInstant();
    } else if (value instanceof ZonedDateTime dateTime) {
      return dateTime.toInstant();
    }
    return value instanceof OffsetDateTime dateTime ? dateTime.toInstant() : value;
  }

  private static List<?> parseAll(Function<String, ?> parser, String... texts) {
    return Stream.of(texts).map(parser).toList();
  }

  private static void setZone(String zone) {
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneId.of(zone)));
  }
}
