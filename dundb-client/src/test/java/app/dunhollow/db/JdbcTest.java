package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.INSERT_CHORE;
import static app.dunhollow.db.TestDevices.SELECT_TITLES;
import static app.dunhollow.db.TestDevices.queryColumn;
import static app.dunhollow.db.TestDevices.waitForTitles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLIntegrityConstraintViolationException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jdbi.v3.core.Handle;
import org.jdbi.v3.core.Jdbi;
import org.jooq.DSLContext;
import org.jooq.SQLDialect;
import org.jooq.impl.DSL;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JdbcTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void namedKeysAreSeparateFromTheRowsOfAReturningClause() throws SQLException {
    try (Connection connection = devices.foundGroup().getDataSource().getConnection()) {
      String[] keyColumns = {"id"};
      PreparedStatement insert =
          connection.prepareStatement(
              "INSERT INTO chores (id, title) VALUES ('a', 'Cook') RETURNING title; -- comment",
              keyColumns);
      assertSingleValue(insert.executeQuery(), "title", "Cook");
      assertSingleValue(insert.getGeneratedKeys(), "id", "a");
      assertSingleValue(
          connection.prepareStatement(SELECT_TITLES, keyColumns).executeQuery(), "title", "Cook");
    }
  }

  private static void assertSingleValue(ResultSet rows, String column, String expectedValue)
      throws SQLException {
    assertThat(rows.getMetaData().getColumnCount()).isOne();
    assertThat(rows.next()).isTrue();
    assertThat(rows.getString(column)).isEqualTo(expectedValue);
    assertThat(rows.next()).isFalse();
  }

  @Test
  void everyMetadataMethodAnswers() throws Exception {
    Map<Class<?>, Object> arguments =
        Map.of(int.class, 0, boolean.class, false, String.class, "chores");
    try (Connection connection = devices.foundGroup().getDataSource().getConnection()) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(DatabaseMetaData.class.getDeclaredMethods())
          .allSatisfy(
              method ->
                  method.invoke(
                      metadata,
                      Arrays.stream(method.getParameterTypes()).map(arguments::get).toArray()));
      ResultSet key = metadata.getBestRowIdentifier(null, null, "chores", 0, false);
      assertThat(key.next()).isTrue();
      assertThat(key.getString("COLUMN_NAME")).isEqualTo("id");
    }
  }

  @Test
  void jdbiTransactionsAndBatchesReplicate() throws Exception {
    Group founder = devices.foundGroup();
    Jdbi jdbi =
        Jdbi.create(devices.joinGroup("joiner", founder.createInvitation()).getDataSource());

    jdbi.useTransaction(
        handle -> {
          assertThat(handle.prepareBatch(INSERT_CHORE).add("Cook").add("Sweep").execute())
              .containsExactly(1, 1);
          assertThat(handle.select(SELECT_TITLES).mapTo(String.class).list()).hasSize(2);
        });
    assertThatThrownBy(
            () ->
                jdbi.useTransaction(
                    handle -> {
                      handle.execute("DELETE FROM chores");
                      handle.execute(INSERT_CHORE, (Object) null);
                    }))
        .hasCauseInstanceOf(SQLIntegrityConstraintViolationException.class);
    jdbi.useHandle(handle -> handle.execute(INSERT_CHORE, "Wash"));

    waitForTitles(founder, "Cook", "Sweep", "Wash");
  }

  @Test
  void assignedKeyIsTheGeneratedKeyAndTheLastRowidOfItsConnection() {
    Jdbi jdbi = Jdbi.create(devices.foundGroup().getDataSource());
    String insert = "INSERT INTO notes (body) VALUES ('a')";
    try (Handle handle = jdbi.open()) {
      handle.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT)");
      long id = handle.createUpdate(insert).executeAndReturnGeneratedKeys().mapTo(Long.class).one();
      jdbi.useHandle(other -> other.execute(insert));

      assertThat(handle.select("SELECT min(id) FROM notes").mapTo(Long.class)).containsExactly(id);
      assertThat(handle.select("SELECT last_insert_rowid()").mapTo(Long.class)).containsExactly(id);
    }
  }

  @Test
  void metadataOmitsAHiddenKey() throws SQLException {
    try (Handle handle = Jdbi.open(devices.foundGroup().getDataSource())) {
      handle.execute("CREATE TABLE log (line TEXT)");

      assertThat(handle.getConnection().getMetaData().getPrimaryKeys(null, null, "log").next())
          .isFalse();
    }
  }

  @Test
  void jdbiReadsGeneratedKeysAndEveryValueType() {
    try (Handle handle = Jdbi.open(devices.foundGroup().getDataSource())) {
      String id =
          handle
              .createUpdate(INSERT_CHORE)
              .bind(0, "Cook")
              .executeAndReturnGeneratedKeys("id")
              .mapTo(String.class)
              .one();
      assertThat(handle.select("SELECT * FROM chores").mapToMap().one())
          .isEqualTo(Map.of("id", id, "title", "Cook", "done", 0L));
      List<Object> values =
          List.of(
              Long.MIN_VALUE,
              7,
              0.1,
              true,
              "Füße 🐈",
              new byte[] {0, -1},
              Instant.ofEpochMilli(1_800_000_000_123L),
              LocalDate.of(2027, 1, 8));
      for (Object value : values) {
        assertThat((Object) handle.select("SELECT ?", value).mapTo(value.getClass()).one())
            .isEqualTo(value);
      }
    }
  }

  @Test
  void rollbackToASavepointUndoesRowsAndSchemaOnEveryDevice() throws Exception {
    Group founder = devices.foundGroup();
    Group joiner = devices.joinGroup("joiner", founder.createInvitation());
    Jdbi.create(joiner.getDataSource())
        .useTransaction(
            handle -> {
              handle.execute(INSERT_CHORE, "Cook");
              handle.savepoint("outer");
              handle.execute("UPDATE chores SET title = 'Undone'");
              handle.execute("CREATE TABLE undone (id TEXT PRIMARY KEY)");
              handle.savepoint("inner");
              handle.execute("INSERT INTO undone VALUES ('a')");
              handle.rollbackToSavepoint("outer");
              assertThatThrownBy(() -> handle.releaseSavepoint("inner"))
                  .rootCause()
                  .hasMessageContaining("has ended");
              handle.execute("UPDATE chores SET title = title || 'ed'");
            });
    DSL.using(joiner.getDataSource(), SQLDialect.SQLITE)
        .transaction(
            outer -> {
              outer.dsl().transaction(kept -> kept.dsl().execute(INSERT_CHORE, "Sweep"));
              assertThatThrownBy(
                      () ->
                          outer
                              .dsl()
                              .transaction(
                                  failing -> {
                                    failing.dsl().execute("DELETE FROM chores");
                                    failing
                                        .dsl()
                                        .execute("INSERT INTO chores (title) VALUES (NULL)");
                                  }))
                  .hasMessageContaining("NOT NULL");
            });

    for (Group group : List.of(joiner, founder)) {
      waitForTitles(group, "Cooked", "Sweep");
      assertThat(group.getTableNames()).containsExactly("chores");
    }
  }

  @Test
  void jooqDetectsTheDialectAndRunsItsSql() throws SQLException {
    try (Connection connection = devices.foundGroup().getDataSource().getConnection()) {
      DSLContext sql = DSL.using(connection);
      assertThat(sql.dialect()).isEqualTo(SQLDialect.SQLITE);
      var title = DSL.field("title", String.class);
      sql.transaction(
          scope -> scope.dsl().insertInto(DSL.table("chores")).set(title, "Cook").execute());
      assertThat(sql.select(title).from("chores").fetch(title)).containsExactly("Cook");
      assertThat(sql.fetchOne("SELECT title, done, NULL FROM chores").intoList())
          .containsExactly("Cook", 0L, null);
    }
  }

  @Test
  void jooqInsertReturnsTheRowsThatItWrote() {
    Group group = devices.foundGroup();
    DSLContext sql = DSL.using(group.getDataSource(), SQLDialect.SQLITE);
    var chores = DSL.table(DSL.name("chores"));
    var id = DSL.field(DSL.name("chores", "id"), String.class);
    var title = DSL.field(DSL.name("chores", "title"), String.class);

    String cookId =
        sql.insertInto(chores).set(title, "Cook").returningResult(id).fetchSingle().value1();

    assertThat(queryColumn(group, "SELECT id FROM chores")).containsExactly(cookId);
    var twoRows = sql.insertInto(chores, title).values("Sweep").values("Wash");
    assertThat(twoRows.returningResult(id, title).fetch(title))
        .containsExactlyInAnyOrder("Sweep", "Wash");
    var upsert = sql.insertInto(chores, id, title).values(cookId, "Unused").onConflict(id);
    assertThat(upsert.doUpdate().set(title, "Bake").returningResult(title).fetch(title))
        .containsExactly("Bake");
    var ignored = sql.insertInto(chores, id, title).values(cookId, "Unused").onConflictDoNothing();
    assertThat(ignored.returningResult(id).fetch()).isEmpty();
    assertThat(queryColumn(group, SELECT_TITLES)).containsExactly("Bake", "Sweep", "Wash");
  }

  @Test
  void generatedKeysDefaultToThePrimaryKey() {
    Group group = devices.foundGroup();
    try (Handle handle = Jdbi.open(group.getDataSource())) {
      List<String> ids =
          handle
              .prepareBatch(INSERT_CHORE)
              .add("Cook")
              .add("Sweep")
              .executePreparedBatch()
              .mapTo(String.class)
              .list();
      assertThat(queryColumn(group, "SELECT id FROM chores ORDER BY title")).isEqualTo(ids);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedCallHasNoEffect(boolean autoCommit) throws SQLException {
    Group group = devices.foundGroup();
    String insert = "INSERT INTO chores (title) VALUES ('Failed')";
    try (Connection connection = group.getDataSource().getConnection()) {
      connection.setAutoCommit(autoCommit);
      Statement statement = connection.createStatement();
      statement.execute("INSERT INTO chores (title) VALUES ('Kept')");
      statement.addBatch(insert);
      statement.addBatch("INSERT INTO chores (title) VALUES (NULL)");
      List<ThrowingCallable> calls =
          List.of(
              statement::executeBatch,
              () -> statement.executeQuery(insert),
              () -> statement.executeQuery("CREATE TABLE failed (id TEXT PRIMARY KEY)"),
              () -> statement.executeQuery(insert + " RETURNING json(title)"),
              () -> statement.executeUpdate(insert + ", (NULL)"),
              connection.prepareStatement(insert, new String[] {"id"})::executeQuery,
              connection.prepareStatement(insert, new String[] {"unknown"})::executeUpdate);
      calls.forEach(call -> assertThatThrownBy(call).isInstanceOf(SQLException.class));
      connection.setAutoCommit(true);
    }
    assertThat(queryColumn(group, SELECT_TITLES)).containsExactly("Kept");
    assertThat(group.getTableNames()).containsExactly("chores");
  }

  @Test
  void repeatedCommitDoesNotAcknowledgeAFailedTransaction() throws SQLException {
    Group group = devices.foundGroup();
    group.execute(
        "CREATE TABLE notes (id TEXT PRIMARY KEY REFERENCES chores DEFERRABLE INITIALLY DEFERRED)");
    try (Connection connection = group.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      connection.createStatement().execute("INSERT INTO notes VALUES ('missing')");
      assertThatThrownBy(connection::commit).hasMessageContaining("FOREIGN KEY");
      assertThatThrownBy(connection::commit).hasMessageContaining("rolled back");
      connection.createStatement().execute("INSERT INTO chores (title) VALUES ('Cook')");
      connection.commit();
    }
    assertThat(queryColumn(group, SELECT_TITLES)).containsExactly("Cook");
  }

  @Test
  void unsyncedDeviceThrowsTransientExceptions() throws SQLException {
    String invitation = devices.foundGroup().createInvitation().text();
    devices.getDevice("founder").close();
    Group joiner = devices.openDevice("joiner").joinGroup(invitation);
    try (Connection connection = joiner.getDataSource().getConnection()) {
      for (String sql : List.of("DELETE FROM chores", SELECT_TITLES)) {
        assertThatThrownBy(() -> connection.createStatement().execute(sql))
            .isInstanceOf(SQLTransientException.class)
            .hasMessageContaining("NOT_YET_SYNCED");
      }
    }
  }

  @Test
  void failedBatchAndUncommittedCloseChangeNothing() throws SQLException {
    Group group = devices.foundGroup();
    try (Connection connection = group.getDataSource().getConnection()) {
      PreparedStatement insert = connection.prepareStatement(INSERT_CHORE);
      for (String title : Arrays.asList("Cook", null)) {
        insert.setString(1, title);
        insert.addBatch();
      }
      assertThatThrownBy(insert::executeBatch).isInstanceOf(BatchUpdateException.class);
      connection.setAutoCommit(false);
      insert.setString(1, "Sweep");
      assertThat(insert.executeUpdate()).isEqualTo(1);
    }
    group.execute(INSERT_CHORE, "Wash");
    assertThat(queryColumn(group, SELECT_TITLES)).containsExactly("Wash");
  }

  @Test
  void readerCanQueryWithinATransaction() {
    Group founder = devices.foundGroup();
    founder.execute(INSERT_CHORE, "Cook");
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    String title =
        Jdbi.create(reader.getDataSource())
            .inTransaction(handle -> handle.select(SELECT_TITLES).mapTo(String.class).one());
    assertThat(title).isEqualTo("Cook");
  }

  @Test
  void refusesTruncationUnsupportedCallsAndUseAfterClose() throws SQLException {
    Connection connection = devices.foundGroup().getDataSource().getConnection();
    Statement statement = connection.createStatement();
    ResultSet result = statement.executeQuery("SELECT 1 << 40, NULL");
    assertThat(result.next()).isTrue();
    assertThatThrownBy(() -> result.getInt(1)).isInstanceOf(SQLDataException.class);
    assertThat(result.getInt(2)).isZero();
    assertThat(result.wasNull()).isTrue();
    assertThatThrownBy(result::previous).isInstanceOf(SQLFeatureNotSupportedException.class);
    connection.close();
    assertThatThrownBy(result::next).hasMessage("The ResultSet is closed");
  }

  @Test
  void metadataDescribesOnlyTheAppsTables() throws SQLException {
    try (Connection connection = devices.foundGroup().getDataSource().getConnection()) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readColumn(metadata.getTables(null, null, "%", null), "TABLE_NAME"))
          .containsExactly("chores");
      assertThat(readColumn(metadata.getColumns(null, null, "chores", null), "COLUMN_NAME"))
          .containsExactly("id", "title", "done");
      assertThat(readColumn(metadata.getColumns(null, null, "ch%", "title"), "IS_NULLABLE"))
          .containsExactly("NO");
      assertThat(readColumn(metadata.getPrimaryKeys(null, null, "chores"), "COLUMN_NAME"))
          .containsExactly("id");
    }
  }

  @Test
  void readTransactionBlocksNoWriterAndLosesNoUpdate() throws SQLException {
    Group group = devices.foundGroup();
    group.execute(INSERT_CHORE, "Cook");
    try (Connection connection = group.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      assertThat(readColumn(statement.executeQuery(SELECT_TITLES), "title"))
          .containsExactly("Cook");
      group.execute("UPDATE chores SET title = 'Bake'");
      assertThat(readColumn(statement.executeQuery(SELECT_TITLES), "title"))
          .containsExactly("Cook");
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> statement.execute("UPDATE chores SET title = 'Cooked'"))
            .isInstanceOf(SQLTransientException.class)
            .hasMessageContaining("BUSY");
      }
      connection.rollback();

      assertThat(readColumn(statement.executeQuery(SELECT_TITLES), "title"))
          .containsExactly("Bake");
      statement.execute("SELECT x'00'");
      group.execute("UPDATE chores SET done = 1");
      statement.execute("UPDATE chores SET title = 'Baked'");
      connection.commit();
    }
    assertThat(queryColumn(group, "SELECT title || done FROM chores")).containsExactly("Baked1");
  }

  @Test
  void pragmasAndMetadataDescribeTheDeclaredSchema() throws SQLException {
    try (Connection connection = devices.foundGroup().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      statement.execute(
          "CREATE TABLE Notes (id INTEGER PRIMARY KEY, `it's \"\\` VARCHAR(9) NOT NULL UNIQUE, Chore TEXT REFERENCES chores ON DELETE CASCADE)");
      statement.execute("CREATE INDEX by_chore ON notes (chore DESC)");
      statement.execute("CREATE VIEW titles AS SELECT title FROM chores");
      Map<String, List<String>> expectedNames =
          Map.of(
              "SELECT name FROM main.sqlite_master ORDER BY 1",
                  List.of("Notes", "by_chore", "chores", "titles"),
              "PRAGMA table_info(titles);", List.of("title"),
              "PRAGMA table_info('_dundb_store')", List.of(),
              "SELECT name FROM pragma_table_info('NOTES') WHERE `notnull` AND NOT pk",
                  List.of("it's \"\\"),
              "SELECT i.name FROM sqlite_schema m JOIN pragma_index_list(m.name) l ON l.origin = 'x' OR l.origin = 'c', pragma_index_xinfo(l.name) i WHERE i.desc",
                  List.of("Chore"),
              "SELECT `to` || on_delete AS name FROM pragma_foreign_key_list('notes')",
                  List.of("idCASCADE"));
      for (Map.Entry<String, List<String>> entry : expectedNames.entrySet()) {
        assertThat(readColumn(statement.executeQuery(entry.getKey()), "name"))
            .as(entry.getKey())
            .isEqualTo(entry.getValue());
      }
      for (String sql :
          List.of(
              "PRAGMA recursive_triggers = OFF",
              "PRAGMA writable_schema",
              "PRAGMA",
              "PRAGMA foreign_keys; SELECT 1")) {
        assertThatThrownBy(() -> statement.execute(sql)).hasMessageContaining("Unsupported PRAGMA");
      }

      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readColumn(metadata.getExportedKeys(null, null, "chores"), "FKCOLUMN_NAME"))
          .containsExactly("Chore");
      assertThat(readColumn(metadata.getIndexInfo(null, null, "notes", false, false), "NON_UNIQUE"))
          .containsExactly("0", "1");
      assertThat(readColumn(metadata.getColumns(null, null, "notes", null), "COLUMN_SIZE"))
          .containsExactly(null, "9", null);
      assertThat(statement.execute("PRAGMA foreign_keys = OFF")).isFalse();
      connection.setAutoCommit(true);
      assertThatThrownBy(() -> statement.execute("PRAGMA foreign_keys = OFF"))
          .hasMessageContaining("Unsupported PRAGMA");
    }
  }

  private static List<String> readColumn(ResultSet result, String label) throws SQLException {
    try (result) {
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(label));
      }
      return values;
    }
  }
}
