package app.dunhollow.db;

import static app.dunhollow.db.TestDevices.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A rebuild that omits the assigned key changes no key that JDBC has given to the application. */
class JdbcRebuildTest {
  @TempDir Path directory;
  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  private Group group;
  private Connection connection;
  private Statement statement;

  @BeforeEach
  void copyItems() throws SQLException {
    group = devices.foundGroup();
    group.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT)");
    group.execute("INSERT INTO items VALUES (7, 'a')");
    connection = group.getDataSource().getConnection();
    connection.setAutoCommit(false);
    statement = connection.createStatement();
    statement.addBatch("CREATE TABLE copy (id INTEGER PRIMARY KEY, name TEXT)");
    statement.addBatch("INSERT INTO copy (name) SELECT name FROM items");
    statement.executeBatch();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void unreadKeysBecomeTheSourceKeys() throws SQLException {
    statement.execute("DROP TABLE items");
    connection.commit();
    assertThat(queryColumn(group, "SELECT id FROM copy")).containsExactly(7L);
  }

  @Test
  void dropAfterGetGeneratedKeysIsRefused() throws SQLException {
    assertThat(statement.getGeneratedKeys().next()).isTrue();
    assertDropIsRefused();
  }

  @Test
  void dropAfterLastInsertRowidIsRefused() throws SQLException {
    statement.execute("UPDATE copy SET name = last_insert_rowid()");
    assertDropIsRefused();
  }

  private void assertDropIsRefused() {
    assertThatThrownBy(() -> statement.execute("DROP TABLE items"))
        .hasMessageContaining("The rebuild of items would change");
  }
}
