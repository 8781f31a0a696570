package app.dunhollow.db.tools;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.OptimisticLockException;
import jakarta.persistence.Version;
import java.nio.file.Path;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.Function;
import javax.sql.DataSource;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.JdbcTypeCode;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.sqlite.SQLiteDataSource;

/** Hibernate's {@code java.time} values, on DunDB and on a plain SQLite file. */
class HibernateTimeTest {
  private static final Map<String, String> DIRECT_BINDING =
      Map.of("hibernate.type.java_time_use_direct_jdbc", "true");

  private record Outcome(int hourInBerlin, String year, long futureCount, boolean mergesVersion) {}

  @Entity(name = "meetings")
  static class Meeting {
    @Id Long id = 1L;
    LocalDateTime start = LocalDateTime.of(2027, 3, 1, 9, 0);
    LocalDate due = LocalDate.of(2999, 1, 1);

    @JdbcTypeCode(Types.TIME)
    LocalTime alarm = LocalTime.of(8, 0);

    @Version Instant version;
  }

  @Entity(name = "notes")
  static class Note {
    @Id Long id = 1L;

    @Version
    @Column(secondPrecision = 3)
    Instant version;
  }

  @TempDir Path directory;
  private final TimeZone originalZone = TimeZone.getDefault();
  private Device device;
  private DataSource dataSource;

  @BeforeEach
  void openGroup() {
    device = Device.builder(directory.resolve("device")).open();
    dataSource = device.createGroup("Home", List.of()).getDataSource();
  }

  @AfterEach
  void closeDevice() {
    TimeZone.setDefault(originalZone);
    device.close();
  }

  @Test
  void defaultSettingsKeepALocalDateTimeInAnotherZone() {
    assertThat(measureOutcome(dataSource, Map.of())).isEqualTo(new Outcome(9, "null", 0, false));
    assertThat(device.getGroups().get(0).getStatus().featureLevel()).isEqualTo(2);
  }

  @Test
  void defaultSettingsFindALocalDateTimeThatTheReadersZoneSkips() {
    Meeting meeting = new Meeting();
    meeting.start = LocalDateTime.of(2027, 3, 28, 2, 30);
    try (SessionFactory sessions = buildSessionFactory(dataSource, Map.of())) {
      TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
      sessions.inTransaction(session -> session.persist(meeting));
      TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));

      assertThat(queryValue(sessions, "from meetings", Meeting.class).start)
          .isEqualTo(meeting.start);
      assertThat(countMeetingsAt(sessions, meeting.start)).containsExactly(1L, 1L);
    }
  }

  @Test
  void groupOfTheFormerLevelKeepsTheFormOfPlainSqlite() {
    SQLiteDataSource sqlite = new SQLiteDataSource();
    sqlite.setUrl("jdbc:sqlite:" + directory.resolve("plain.db"));

    assertThat(measureOutcome(foundGroupAtLevelOne().getDataSource(), Map.of()))
        .isEqualTo(measureOutcome(sqlite, Map.of()))
        .isEqualTo(new Outcome(15, "null", 0, false));
  }

  @Test
  @ExpectedToFail("The stored instants do not say in which zone they were written")
  void groupOfTheFormerLevelKeepsALocalDateTimeInAnotherZone() {
    assertThat(measureOutcome(foundGroupAtLevelOne().getDataSource(), Map.of()).hourInBerlin())
        .isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedValueKeepsItsFormInAnUpgradeAndAnImport(boolean isFoundedAtLevelOne) {
    Group group = isFoundedAtLevelOne ? foundGroupAtLevelOne() : device.getGroups().get(0);
    try (SessionFactory sessions = buildSessionFactory(group.getDataSource(), Map.of())) {
      sessions.inTransaction(session -> session.persist(new Meeting()));
    }
    group.exportDatabase(directory.resolve("export.db"));
    device.close();
    device = Device.builder(directory.resolve(isFoundedAtLevelOne ? "capped" : "device")).open();
    device.getGroups().get(0).requireFeatureLevel(2);
    device.importGroup("Copy", directory.resolve("export.db"));

    assertThat(device.getGroups())
        .hasSize(2)
        .allSatisfy(
            each -> {
              try (SessionFactory sessions = buildSessionFactory(each.getDataSource(), Map.of())) {
                assertThat(countMeetingsAt(sessions, new Meeting().start)).containsExactly(1L, 1L);
              }
            });
  }

  @Test
  void directBindingRemovesTheLimitsOfLocalValues() {
    assertThat(measureOutcome(dataSource, DIRECT_BINDING))
        .isEqualTo(new Outcome(9, "2999", 1, false));
  }

  @Test
  void storedDatesCompareWithDirectParametersAfterTheirConversion() {
    try (SessionFactory sessions = buildSessionFactory(dataSource, Map.of())) {
      sessions.inTransaction(session -> session.persist(new Meeting()));
    }
    try (SessionFactory sessions = buildSessionFactory(dataSource, DIRECT_BINDING)) {
      Function<Session, Long> countOverdue =
          session ->
              session
                  .createQuery("select count(*) from meetings where due < :day", Long.class)
                  .setParameter("day", LocalDate.of(2020, 1, 1))
                  .getSingleResult();
      assertThat(sessions.fromTransaction(countOverdue)).isOne();
      device.getGroups().get(0).execute("UPDATE meetings SET due = date(due / 1000, 'unixepoch')");
      assertThat(sessions.fromTransaction(countOverdue)).isZero();
    }
  }

  @Test
  void directBindingNeedsTextParametersInNativeQueries() {
    try (SessionFactory sessions = buildSessionFactory(dataSource, DIRECT_BINDING)) {
      sessions.inTransaction(session -> session.persist(new Meeting()));
      Function<Object, Long> countLater =
          day ->
              sessions.fromTransaction(
                  session ->
                      session
                          .createNativeQuery(
                              "select count(*) from meetings where due > :day", Long.class)
                          .setParameter("day", day)
                          .getSingleResult());
      LocalDate laterDay = LocalDate.of(3000, 1, 1);

      assertThat(countLater.apply(laterDay)).isOne();
      assertThat(countLater.apply(laterDay.toString())).isZero();
    }
  }

  @Test
  void localTimeWithAJdbcTypeEqualsItsParameter() {
    try (SessionFactory sessions = buildSessionFactory(dataSource, DIRECT_BINDING)) {
      sessions.inTransaction(session -> session.persist(new Meeting()));
      long count =
          sessions.fromTransaction(
              session ->
                  session
                      .createQuery("select count(*) from meetings where alarm = :time", Long.class)
                      .setParameter("time", LocalTime.of(8, 0))
                      .getSingleResult());
      assertThat(count).isOne();
    }
  }

  @Test
  void versionInMillisecondsMergesWithDefaultSettings() {
    try (SessionFactory sessions = buildSessionFactory(dataSource, Map.of())) {
      assertThat(persistAndMerge(sessions, new Note())).isTrue();
    }
  }

  private Group foundGroupAtLevelOne() {
    device.close();
    device = Device.builder(directory.resolve("capped")).maxFeatureLevel(1).open();
    return device.createGroup("Home", List.of());
  }

  /** Returns the results of an HQL query and of a native one. */
  private static List<Long> countMeetingsAt(SessionFactory sessions, LocalDateTime start) {
    String sql = "select count(*) from meetings where start = :start";
    return sessions.fromTransaction(
        session ->
            List.of(
                session.createQuery(sql, Long.class).setParameter("start", start).getSingleResult(),
                session
                    .createNativeQuery(sql, Long.class)
                    .setParameter("start", start)
                    .getSingleResult()));
  }

  private static Outcome measureOutcome(DataSource source, Map<String, String> settings) {
    try (SessionFactory sessions = buildSessionFactory(source, settings)) {
      TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
      Meeting meeting;
      boolean mergesVersion;
      int attemptCount = 0;
      // One generated version in 1,000 has no digits below a millisecond.
      do {
        sessions.inTransaction(
            session -> session.createMutationQuery("delete from meetings").executeUpdate());
        meeting = new Meeting();
        mergesVersion = persistAndMerge(sessions, meeting);
      } while (meeting.version.equals(Instant.ofEpochMilli(meeting.version.toEpochMilli()))
          && ++attemptCount < 10);
      TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
      return new Outcome(
          queryValue(sessions, "from meetings", Meeting.class).start.getHour(),
          String.valueOf(queryValue(sessions, "select year(due) from meetings", Integer.class)),
          queryValue(
              sessions, "select count(*) from meetings where due > current_date", Long.class),
          mergesVersion);
    }
  }

  private static boolean persistAndMerge(SessionFactory sessions, Object entity) {
    sessions.inTransaction(session -> session.persist(entity));
    try {
      sessions.inTransaction(session -> session.merge(entity));
      return true;
    } catch (OptimisticLockException e) {
      return false;
    }
  }

  private static <T> T queryValue(SessionFactory sessions, String query, Class<T> type) {
    return sessions.fromTransaction(session -> session.createQuery(query, type).getSingleResult());
  }

  private static SessionFactory buildSessionFactory(
      DataSource source, Map<String, String> settings) {
    Configuration configuration =
        new Configuration()
            .addAnnotatedClass(Meeting.class)
            .addAnnotatedClass(Note.class)
            .setProperty("hibernate.hbm2ddl.auto", "update");
    configuration.getProperties().putAll(settings);
    configuration.getProperties().put("jakarta.persistence.nonJtaDataSource", source);
    return configuration.buildSessionFactory();
  }
}
