package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.BusyException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import org.jdbi.v3.core.Handle;
import org.jdbi.v3.core.Jdbi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What a JDBC connection remembers between its statements. */
class JdbcConnectionStateTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void editingAnArrayHidesNoConcurrentCommit() throws SQLException {
    Group group = devices.foundGroup();
    group.execute("CREATE TABLE seats (id BLOB PRIMARY KEY, taken BLOB)");
    group.execute("INSERT INTO seats VALUES (x'01', x'00'), (x'02', x'01')");
    try (Connection connection = group.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      byte[] id = {1};
      PreparedStatement query = connection.prepareStatement("SELECT taken FROM seats WHERE id = ?");
      query.setBytes(1, id);
      ResultSet result = query.executeQuery();
      assertThat(result.next()).isTrue();
      result.getBytes(1)[0] = 1;
      id[0] = 2;

      group.execute("UPDATE seats SET taken = x'01'");

      assertThatThrownBy(
              () -> connection.createStatement().execute("UPDATE seats SET taken = x'01'"))
          .isInstanceOfSatisfying(
              SQLTransientException.class,
              failure -> assertThat(failure.getSQLState()).isEqualTo("40001"))
          .hasCauseInstanceOf(BusyException.class);
    }
  }

  @Test
  void queryWithoutATablePinsNoState() throws SQLException {
    Group group = devices.foundGroup();
    try (Connection connection = group.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      connection.createStatement().execute("SELECT 1");
      group.execute(TestDevices.INSERT_CHORE, "Cook");

      assertThat(connection.createStatement().executeQuery(TestDevices.SELECT_TITLES).next())
          .isTrue();
    }
  }

  @Test
  void lastRowidOutlastsInsertsWithOtherKeysAndReachesBatches() {
    Group group = devices.foundGroup();
    group.execute("CREATE TABLE parents (id INTEGER PRIMARY KEY)");
    group.execute("CREATE TABLE children (parent, name, PRIMARY KEY (parent, name)) WITHOUT ROWID");
    String insertChild = "INSERT INTO children VALUES (last_insert_rowid(), uuid())";
    try (Handle handle = Jdbi.open(group.getDataSource())) {
      handle.execute("INSERT INTO parents VALUES (42)");
      handle.execute(insertChild);
      handle.execute(insertChild);
      assertThat(queryColumn(group, "SELECT parent FROM children")).containsExactly(42L, 42L);

      handle
          .createBatch()
          .add(insertChild)
          .add("INSERT INTO parents VALUES (43)")
          .add(insertChild)
          .add(insertChild)
          .execute();
    }
    assertThat(queryColumn(group, "SELECT parent FROM children ORDER BY 1"))
        .containsExactly(42L, 42L, 42L, 43L, 43L);
  }

  @Test
  void upsertThatUpdatesLeavesTheLastRowid() {
    Group group = devices.foundGroup();
    group.execute("CREATE TABLE lists (id INTEGER PRIMARY KEY, parent)");
    try (Handle handle = Jdbi.open(group.getDataSource())) {
      handle.execute("INSERT INTO lists (id) VALUES (1), (42)");
      handle.execute("INSERT INTO lists (id) VALUES (1) ON CONFLICT DO UPDATE SET parent = 0");
      handle.execute("UPDATE lists SET parent = last_insert_rowid()");
    }
    assertThat(queryColumn(group, "SELECT parent FROM lists")).containsExactly(42L, 42L);
  }

  @Test
  void readerRollsBackToASavepointThatPrecedesItsFirstWrite() throws SQLException {
    InvitationOptions options = InvitationOptions.DEFAULT.withRole(Role.READER);
    Group reader = devices.joinGroup("reader", devices.foundGroup().createInvitation(options));
    reader.ensureSchema(List.of("CREATE LOCAL TABLE drafts (body)"));
    try (Connection connection = reader.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Savepoint outer = connection.setSavepoint();
      Savepoint released = connection.setSavepoint();
      connection.releaseSavepoint(released);
      connection.createStatement().execute("INSERT INTO drafts VALUES ('undone')");
      assertThatThrownBy(() -> connection.rollback(released)).hasMessageContaining("has ended");
      connection.rollback(outer);
      connection.createStatement().execute("INSERT INTO drafts VALUES ('kept')");
      connection.commit();
    }
    assertThat(queryColumn(reader, "SELECT body FROM drafts")).containsExactly("kept");
  }

  @Test
  void upsertThatChangesNothingReportsItsKey() throws SQLException {
    Group group = devices.foundGroup();
    group.execute("CREATE TABLE tags (id INTEGER PRIMARY KEY, name TEXT UNIQUE)");
    group.execute("INSERT INTO tags VALUES (7, 'kitchen')");
    try (Connection connection = group.getDataSource().getConnection()) {
      for (String assignment : List.of("name = name", "id = id")) {
        Statement statement = connection.createStatement();
        statement.execute(
            "INSERT INTO tags (name) VALUES ('kitchen') ON CONFLICT (name) DO UPDATE SET "
                + assignment);
        ResultSet keys = statement.getGeneratedKeys();
        assertThat(keys.next()).as(assignment).isTrue();
        assertThat(keys.getLong(1)).isEqualTo(7);
      }
    }
  }
}
