package app.dunhollow.db.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.jooq.SQLDialect;
import org.jooq.impl.DSL;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys and value types that Hibernate and jOOQ derive by themselves. */
class MappedValuesTest {
  @TempDir Path directory;
  private Device device;
  private Group group;

  @Entity(name = "notes")
  static class SequenceEntity {
    @Id @GeneratedValue Long id;
  }

  @Entity(name = "tags")
  static class TableEntity {
    @Id
    @GeneratedValue(strategy = GenerationType.TABLE)
    Long id;
  }

  @Entity(name = "meetings")
  static class Meeting {
    @Id Long id = 1L;
    LocalDateTime start = LocalDateTime.of(2027, 3, 1, 9, 0);
  }

  @BeforeEach
  void openGroup() {
    device = Device.builder(directory).open();
    group = device.createGroup("Home", List.of());
  }

  @AfterEach
  void closeDevice() {
    device.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT size FROM boxes ORDER BY id",
        "SELECT id FROM boxes WHERE id = 1 UNION ALL SELECT 2.5"
      })
  void plainQueryReadsAFractionInAColumnThatIsDeclaredAsAnInteger(String sql) {
    group.execute("CREATE TABLE boxes (id INTEGER PRIMARY KEY, size INTEGER)");
    group.execute("INSERT INTO boxes VALUES (1, 1), (2, 2.5)");
    assertThat(DSL.using(group.getDataSource(), SQLDialect.SQLITE).fetch(sql).getValues(0))
        .hasToString("[1, 2.5]");
  }

  @Test
  void hibernateCannotAllocateIdsThatAnotherDeviceWouldAllocateToo() {
    for (Object entity : List.of(new SequenceEntity(), new TableEntity())) {
      try (SessionFactory sessions = configureHibernate(entity.getClass()).buildSessionFactory()) {
        assertThatThrownBy(() -> sessions.inTransaction(session -> session.persist(entity)))
            .hasStackTraceContaining("GenerationType.IDENTITY");
      }
    }
    assertThat(group.query("SELECT id FROM notes UNION SELECT id FROM tags").rows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000})
  void plainQueryReadsWholeAndFractionalNumbersOfOneColumn(int wholeNumberCount) {
    group.execute("CREATE TABLE prices (id INTEGER PRIMARY KEY, price NUMERIC)");
    group.execute(
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) INSERT INTO prices SELECT -i, 20.00 FROM n",
        wholeNumberCount);
    group.execute("INSERT INTO prices VALUES (1, 19.90)");
    String sql = "SELECT id, price, price + 0 AS total FROM prices ORDER BY id";

    var records = DSL.using(group.getDataSource(), SQLDialect.SQLITE).fetch(sql);
    assertThat(records).hasSize(wholeNumberCount + 1);
    assertThat(records.field("id").getType()).isEqualTo(Long.class);
    assertThat(records.get(wholeNumberCount).intoArray())
        .extracting(Object::toString)
        .containsExactly("1", "19.9", "19.9");
    try (SessionFactory sessions = configureHibernate(Meeting.class).buildSessionFactory()) {
      List<Object[]> rows =
          sessions.fromTransaction(
              session -> session.createNativeQuery(sql, Object[].class).list());
      assertThat(rows.get(wholeNumberCount))
          .extracting(Object::toString)
          .containsExactly("1", "19.9", "19.9");
    }
  }

  private Configuration configureHibernate(Class<?> entityType) {
    Configuration configuration =
        new Configuration()
            .addAnnotatedClass(entityType)
            .setProperty("hibernate.hbm2ddl.auto", "update");
    configuration
        .getProperties()
        .put("jakarta.persistence.nonJtaDataSource", group.getDataSource());
    return configuration;
  }
}
