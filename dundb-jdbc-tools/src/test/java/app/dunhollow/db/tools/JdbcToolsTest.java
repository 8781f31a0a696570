package app.dunhollow.db.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.cash.sqldelight.TransacterImpl;
import app.cash.sqldelight.db.SqlDriver;
import app.cash.sqldelight.driver.jdbc.JdbcDrivers;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.Subscription;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import kotlin.Unit;
import liquibase.Contexts;
import liquibase.Liquibase;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.DirectoryResourceAccessor;
import org.flywaydb.core.Flyway;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.jooq.DSLContext;
import org.jooq.SQLDialect;
import org.jooq.codegen.GenerationTool;
import org.jooq.impl.DSL;
import org.jooq.meta.jaxb.Database;
import org.jooq.meta.jaxb.Generator;
import org.jooq.meta.jaxb.Logging;
import org.jooq.meta.jaxb.OnError;
import org.jooq.meta.jaxb.Target;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.sqlite.SQLiteDataSource;

/** Runs each unmodified tool on two devices of one group. */
class JdbcToolsTest {
  private static final long TIMEOUT_SECONDS = 60;
  private static final String CREATE_TASKS =
      "CREATE TABLE tasks (id INTEGER PRIMARY KEY AUTOINCREMENT, title VARCHAR(80) NOT NULL UNIQUE)";
  private static final String ADD_DONE_COLUMN =
      "addColumn: {tableName: notes, columns: [column: {name: done, type: int}]}";

  @TempDir Path directory;
  private final List<Device> devices = new ArrayList<>();
  private Group founder;
  private Group joiner;

  @Entity(name = "tasks")
  static class Task {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String title;
    boolean done;
  }

  @BeforeEach
  void openGroups() throws Exception {
    // For a run without Maven, which sets the equivalent environment variable.
    System.setProperty("liquibase.analytics.enabled", "false");
    for (String name : List.of("founder", "joiner")) {
      devices.add(Device.builder(directory.resolve(name)).listen("127.0.0.1:0").open());
    }
    founder = devices.get(0).createGroup("Tasks", List.of());
    joiner = devices.get(1).joinGroup(founder.createInvitation().text());
    joiner.whenWritable().get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(Device::close);
  }

  @Test
  void liquibaseRemovesTheSameConstraintsAsOnPlainSqlite() throws Exception {
    SQLiteDataSource plainSource = new SQLiteDataSource();
    plainSource.setUrl("jdbc:sqlite:" + directory.resolve("plain.db"));
    for (DataSource source : List.of(plainSource, founder.getDataSource())) {
      DSLContext context = DSL.using(source, SQLDialect.SQLITE);
      context.execute(
          "CREATE TABLE notes (id INTEGER PRIMARY KEY, title TEXT UNIQUE CHECK (title > '') COLLATE NOCASE, label TEXT AS (upper(title)))");
      context.execute(
          "CREATE TRIGGER notes_guard BEFORE INSERT ON notes BEGIN SELECT RAISE(ABORT, 'Refused'); END");

      updateWithLiquibase(source, createChangelog(ADD_DONE_COLUMN));

      context.execute("INSERT INTO notes (title) VALUES (''), ('a'), ('a'), ('A')");
      assertThat(
              context
                  .fetchSingle(
                      "SELECT count(*), sum(title = 'a'), count(label), count(done) FROM notes")
                  .into(Integer[].class))
          .containsExactly(4, 2, 0, 0);
    }
  }

  @Test
  void liquibaseKeepsTheColumnsOfAPartialIndex() throws Exception {
    founder.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, title TEXT, rank INTEGER)");
    founder.execute("CREATE UNIQUE INDEX notes_title ON notes (title) WHERE rank > 0");

    updateWithLiquibase(founder, createChangelog(ADD_DONE_COLUMN));

    founder.execute("INSERT INTO notes (title, rank) VALUES ('Cook', 1), ('Sweep', 2)");
    assertThatThrownBy(() -> founder.execute("INSERT INTO notes (title, rank) VALUES ('Cook', 3)"))
        .hasMessageContaining("UNIQUE");
  }

  @Test
  void liquibaseSqlChangeKeepsGeneratedColumnsAndConstraints() throws Exception {
    founder.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, title TEXT UNIQUE CHECK (title > ''), label TEXT AS (upper(title)))");
    updateWithLiquibase(founder, createChangelog("sql: {sql: ALTER TABLE notes ADD done INT}"));
    assertThat(founder.getSchema())
        .filteredOn(sql -> sql.contains("notes"))
        .singleElement()
        .asString()
        .contains("done", "UNIQUE", "CHECK", "upper(");
  }

  @Test
  void flywayWithALocalHistoryTableMigratesTheLocalTablesOfEachDevice() throws Exception {
    Path scripts = Files.createDirectory(directory.resolve("scripts"));
    Files.writeString(
        scripts.resolve("V1__create.sql"),
        "CREATE LOCAL TABLE drafts (id TEXT PRIMARY KEY, text TEXT);");
    Files.writeString(scripts.resolve("V2__rename.sql"), "ALTER TABLE drafts RENAME text TO body;");
    founder.execute(CREATE_TASKS);
    for (Group group : List.of(founder, joiner)) {
      group.execute(
          """
          CREATE LOCAL TABLE IF NOT EXISTS local_history (installed_rank INT PRIMARY KEY, version TEXT, description, type,
            script, checksum, installed_by, installed_on DEFAULT CURRENT_TIMESTAMP, execution_time, success)
          """);
      var configuration =
          Flyway.configure()
              .dataSource(group.getDataSource())
              .table("local_history")
              .locations("filesystem:" + scripts);
      configuration.target("1").load().migrate();
      group.execute("INSERT INTO drafts VALUES ('letter', 'Dear Tom')");
      configuration.target("2").load().migrate();
      waitForRow(group, "drafts", "body = 'Dear Tom'");
      founder.execute("INSERT OR IGNORE INTO tasks (title) VALUES ('Cook')");
      waitForRow(joiner, "tasks", "title = 'Cook'");
    }
  }

  @Test
  void liquibaseKeepsTheDefaultsOfAChangedTable() throws Exception {
    founder.execute(
        """
        CREATE TABLE notes (id TEXT PRIMARY KEY DEFAULT (uuid()), title TEXT DEFAULT 'it''s',
          created TEXT DEFAULT CURRENT_TIMESTAMP, day DATE DEFAULT CURRENT_DATE,
          seconds INTEGER DEFAULT (unixepoch()), content BLOB DEFAULT x'01', rank INTEGER DEFAULT -1,
          total INTEGER DEFAULT (1 + 2), memo TEXT DEFAULT NULL, code TEXT DEFAULT '007', tag TEXT DEFAULT '')
        """);
    updateWithLiquibase(
        founder,
        createChangelog(
            "addColumn: {tableName: notes, columns: [column: {name: done, type: int}]}",
            "dropColumn: {tableName: notes, columnName: done}"));
    founder.execute("INSERT INTO notes DEFAULT VALUES");
    assertThat(
            founder
                .query(
                    "SELECT length(id), title, length(created), length(day), seconds > 0, quote(content), rank, total, memo, code, tag FROM notes")
                .rows()
                .get(0)
                .getValues())
        .containsExactly(36L, "it's", 19L, 10L, 1L, "X'01'", -1L, 3L, null, "007", "");
    assertThat(founder.getSchema()).anyMatch(sql -> sql.contains("DEFAULT (uuid())"));
  }

  @Test
  void flywayContinuesTheHistoryOfAnotherDevice() throws Exception {
    Path scripts = Files.createDirectory(directory.resolve("scripts"));
    Files.writeString(
        scripts.resolve("V1__create.sql"),
        CREATE_TASKS + ";\nINSERT INTO tasks (title) VALUES ('Cook');");
    assertThat(migrateWithFlyway(founder, scripts)).isEqualTo(1);
    waitForRow(joiner, "flyway_schema_history", "version = '1'");

    Files.writeString(
        scripts.resolve("V2__add.sql"),
        "ALTER TABLE tasks ADD COLUMN done INTEGER;\nUPDATE tasks SET done = 1;");
    assertThat(migrateWithFlyway(joiner, scripts)).isEqualTo(1);

    waitForRow(founder, "flyway_schema_history", "version = '2'");
    waitForRow(founder, "tasks", "title = 'Cook' AND done");
    assertThat(migrateWithFlyway(founder, scripts)).isZero();
  }

  @Test
  void liquibaseContinuesTheChangelogOfAnotherDevice() throws Exception {
    String changelog =
        """
        databaseChangeLog:
        - changeSet:
            id: create
            author: test
            changes:
            - createTable:
                tableName: tasks
                columns:
                - column: {name: id, type: integer, autoIncrement: true, constraints: {primaryKey: true}}
                - column: {name: title, type: varchar(80), constraints: {nullable: false}}
            - insert: {tableName: tasks, columns: [column: {name: title, value: Cook}]}
        """;
    updateWithLiquibase(founder, changelog);
    waitForRow(joiner, "DATABASECHANGELOG", "id = 'create'");
    waitForRow(joiner, "DATABASECHANGELOGLOCK", "NOT locked");

    updateWithLiquibase(
        joiner,
        changelog
            + """
        - changeSet:
            id: add
            author: test
            changes:
            - addColumn: {tableName: tasks, columns: [column: {name: done, type: int}]}
            - addColumn: {tableName: tasks, columns: [column: {name: due, type: date}]}
            - renameColumn: {tableName: tasks, oldColumnName: title, newColumnName: name}
            - dropColumn: {tableName: tasks, columnName: due, columns: [column: {name: due}]}
            - update: {tableName: tasks, columns: [column: {name: done, valueNumeric: 1}]}
        """);

    waitForRow(founder, "DATABASECHANGELOG", "id = 'add'");
    waitForRow(founder, "tasks", "name = 'Cook' AND done");
    assertThat(founder.query("SELECT * FROM tasks").columns())
        .containsExactly("id", "name", "done");
  }

  @Test
  void liquibaseUsesTheGroupNamesAfterASkippedVersion() throws Exception {
    String rename = "renameTable: {oldTableName: tasks, newTableName: todos}";
    String addition = "addColumn: {tableName: todos, columns: [column: {name: done, type: int}]}";
    declareTasksOnFounder();
    updateWithLiquibase(joiner, createChangelog(rename));
    waitForRow(founder, "DATABASECHANGELOG", "id = 'change0'");
    waitForRow(founder, "DATABASECHANGELOGLOCK", "NOT locked");
    // The running app has declared its names, so Liquibase finds no column of todos.
    assertThatThrownBy(() -> updateWithLiquibase(founder, createChangelog(rename, addition)))
        .hasStackTraceContaining("two meanings");
    restartFounder();
    updateWithLiquibase(founder, createChangelog(rename, addition));
    waitForRow(joiner, "DATABASECHANGELOG", "id = 'change1'");
    waitForRow(joiner, "todos", "title = 'Cook' AND done ISNULL");
  }

  @Test
  void flywayUsesTheGroupNamesAfterASkippedVersion() throws Exception {
    Path scripts = Files.createDirectory(directory.resolve("scripts"));
    migrateWithFlyway(founder, scripts);
    declareTasksOnFounder();
    Files.writeString(
        scripts.resolve("V1__replace.sql"),
        "ALTER TABLE tasks RENAME title TO name;\nALTER TABLE tasks ADD title INTEGER DEFAULT 5;");
    migrateWithFlyway(joiner, scripts);
    waitForRow(founder, "flyway_schema_history", "version = '1'");
    restartFounder();
    Files.writeString(scripts.resolve("V2__double.sql"), "UPDATE tasks SET title = title * 2;");
    assertThat(migrateWithFlyway(founder, scripts)).isEqualTo(1);
    waitForRow(joiner, "tasks", "name = 'Cook' AND title = 10");
  }

  @Test
  void liquibaseChangesATableWithASearchAndLocalObjects() throws Exception {
    founder.execute("CREATE TABLE notes (id UUID PRIMARY KEY, title TEXT)");
    founder.execute("INSERT INTO notes VALUES ('a', 'Cook')");
    founder.execute("CREATE VIRTUAL TABLE search USING fts5(title, content='notes')");
    founder.execute("CREATE LOCAL INDEX by_title ON notes (title)");
    founder.execute("CREATE LOCAL VIEW titles AS SELECT title FROM notes INDEXED BY by_title");
    updateWithLiquibase(
        founder,
        createChangelog(
            "addColumn: {tableName: notes, columns: [column: {name: done, type: int}]}"));
    assertThat(
            founder
                .query(
                    "SELECT done FROM search('cook') JOIN titles USING (title) JOIN notes USING (title)")
                .rows())
        .hasSize(1);
  }

  @Test
  void hibernateValidatesTheSchemaAndSharesEntities() throws Exception {
    founder.execute(CREATE_TASKS);
    assertThatThrownBy(() -> createSessionFactory(founder))
        .hasStackTraceContaining("missing column [done]");
    founder.execute("ALTER TABLE tasks ADD COLUMN done BOOLEAN NOT NULL DEFAULT 0");
    Task task = new Task();
    task.title = "Cook";
    try (SessionFactory sessions = createSessionFactory(founder)) {
      sessions.inTransaction(session -> session.persist(task));
    }
    waitForRow(joiner, "tasks", "id = " + task.id);

    try (SessionFactory sessions = createSessionFactory(joiner)) {
      sessions.inTransaction(session -> session.find(Task.class, task.id).done = true);
    }

    waitForRow(founder, "tasks", "title = 'Cook' AND done");
  }

  @Test
  void jooqGeneratesEqualCodeOnBothDevices() throws Exception {
    founder.execute(CREATE_TASKS);
    founder.execute("CREATE TABLE notes (id TEXT PRIMARY KEY, task INTEGER REFERENCES tasks)");
    founder.execute("CREATE INDEX by_task ON notes (task)");
    founder.execute("INSERT INTO tasks (title) VALUES ('Cook')");
    waitForRow(joiner, "tasks", "title = 'Cook'");

    Path expected = generateCode(founder, "founder-code");
    Path actual = generateCode(joiner, "joiner-code");

    assertThat(actual.resolve("tables").toFile().list())
        .containsExactlyInAnyOrder("Notes.java", "Tasks.java", "records");
    assertThat(actual.resolve("tables/Tasks.java"))
        .content()
        .contains("VARCHAR(80).nullable(false)", "TableField<TasksRecord, Long> ID");
    assertThat(actual.resolve("Keys.java"))
        .content()
        .contains("createForeignKey(Notes.NOTES", "Tasks.TASKS.TITLE");
    assertThat(actual.resolve("Indexes.java")).content().contains("by_task");
    for (String file : List.of("tables/Tasks.java", "tables/Notes.java", "Keys.java")) {
      assertThat(actual.resolve(file)).hasSameTextualContentAs(expected.resolve(file));
    }
  }

  @Test
  void sqlDelightCommitsAndRollsBack() throws Exception {
    SqlDriver driver = JdbcDrivers.fromDataSource(founder.getDataSource());
    driver.execute(null, CREATE_TASKS, 0, null);
    TransacterImpl transacter = new TransacterImpl(driver) {};
    for (String title : List.of("Undone", "Cook")) {
      transacter.transaction(
          false,
          transaction -> {
            driver.execute(
                null,
                "INSERT INTO tasks (title) VALUES (?)",
                1,
                statement -> {
                  statement.bindString(0, title);
                  return Unit.INSTANCE;
                });
            if (title.equals("Undone")) {
              transaction.rollback();
            }
            return Unit.INSTANCE;
          });
    }
    waitForRow(joiner, "tasks", "title = 'Cook'");

    List<String> titles = new ArrayList<>();
    JdbcDrivers.fromDataSource(joiner.getDataSource())
        .executeQuery(
            null,
            "SELECT group_concat(title) FROM tasks",
            cursor -> {
              var hasRow = cursor.next();
              titles.add(cursor.getString(0));
              return hasRow;
            },
            0,
            null);
    assertThat(titles).containsExactly("Cook");
  }

  private static int migrateWithFlyway(Group group, Path scripts) {
    return Flyway.configure()
        .dataSource(group.getDataSource())
        .locations("filesystem:" + scripts)
        .load()
        .migrate()
        .migrationsExecuted;
  }

  @SuppressWarnings("deprecation")
  private void updateWithLiquibase(Group group, String changelog) throws Exception {
    updateWithLiquibase(group.getDataSource(), changelog);
  }

  private void updateWithLiquibase(DataSource source, String changelog) throws Exception {
    Path scripts = Files.createTempDirectory(directory, "scripts");
    Files.writeString(scripts.resolve("changelog.yaml"), changelog);
    try (Liquibase liquibase =
        new Liquibase(
            "changelog.yaml",
            new DirectoryResourceAccessor(scripts),
            new JdbcConnection(source.getConnection()))) {
      liquibase.update(new Contexts());
    }
  }

  private static SessionFactory createSessionFactory(Group group) {
    Configuration configuration =
        new Configuration()
            .addAnnotatedClass(Task.class)
            .setProperty("hibernate.hbm2ddl.auto", "validate");
    configuration
        .getProperties()
        .put("jakarta.persistence.nonJtaDataSource", group.getDataSource());
    return configuration.buildSessionFactory();
  }

  private Path generateCode(Group group, String directoryName) throws Exception {
    Path outputDirectory = directory.resolve(directoryName);
    try (Connection connection = group.getDataSource().getConnection()) {
      GenerationTool tool = new GenerationTool();
      tool.setConnection(connection);
      // jOOQ maps INTEGER to 32 bits, and an assigned key has more.
      Database database =
          new Database()
              .withName("org.jooq.meta.sqlite.SQLiteDatabase")
              .withForcedTypes(
                  new org.jooq.meta.jaxb.ForcedType()
                      .withName("BIGINT")
                      .withIncludeTypes("(?i)integer"));
      tool.run(
          new org.jooq.meta.jaxb.Configuration()
              .withLogging(Logging.WARN)
              .withOnError(OnError.FAIL)
              .withGenerator(
                  new Generator()
                      .withDatabase(database)
                      .withTarget(
                          new Target()
                              .withPackageName("generated")
                              .withDirectory(outputDirectory.toString()))));
    }
    return outputDirectory.resolve("generated");
  }

  /** Waits until exactly one row of {@code table} satisfies {@code condition}. */
  private static void waitForRow(Group group, String table, String condition)
      throws InterruptedException {
    Semaphore changes = new Semaphore(0);
    String sql = "SELECT 1 FROM " + table + " WHERE " + condition;
    try (Subscription subscription = group.watchChanges(event -> changes.release())) {
      while (!group.getTableNames().contains(table) || group.query(sql).rows().size() != 1) {
        assertThat(changes.tryAcquire(TIMEOUT_SECONDS, TimeUnit.SECONDS)).as(sql).isTrue();
      }
    }
  }

  private void declareTasksOnFounder() throws Exception {
    founder.ensureSchema(List.of(CREATE_TASKS));
    founder.execute("INSERT INTO tasks (title) VALUES ('Cook')");

    waitForRow(joiner, "tasks", "title = 'Cook'");
  }

  private void restartFounder() {
    String address = devices.get(0).getAddresses().get(0);
    devices.get(0).close();
    devices.set(0, Device.builder(directory.resolve("founder")).listen(address).open());
    founder = devices.get(0).getGroups().get(0);
  }

  private static String createChangelog(String... changes) {
    StringBuilder changelog = new StringBuilder("databaseChangeLog:\n");
    for (int index = 0; index < changes.length; index++) {
      changelog.append(
          String.format(
              "- changeSet: {id: change%d, author: test, changes: [{%s}]}%n",
              index, changes[index]));
    }
    return changelog.toString();
  }
}
