package app.dunhollow.db;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.BusyException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A joiner builds a search index when a statement first needs it. */
class SearchTest {
  private static final String SEARCH = "SELECT title FROM %s('äpfel') ORDER BY title";
  private static final List<String> INDEXES =
      List.of("by_query", "by_view", "by_write", "by_jdbc", "by_trigger", "by_retry");

  @TempDir Path directory;

  @RegisterExtension final TestDevices devices = new TestDevices(() -> directory);

  @Test
  void firstWriteWaitsForNoIndexAndEachFirstSearchFindsAllRows() throws SQLException {
    Group founder = devices.foundGroup();
    INDEXES.forEach(
        name ->
            founder.execute("CREATE VIRTUAL TABLE " + name + " USING fts5(title, content=chores)"));
    founder.execute("CREATE VIEW apples AS " + SEARCH.formatted("by_view"));
    founder.execute("CREATE TABLE counts (total)");
    founder.execute(
        "CREATE TRIGGER counted AFTER INSERT ON counts BEGIN UPDATE counts SET total = (SELECT count(*) FROM by_trigger('äpfel')); END");
    founder.execute(TestDevices.INSERT_CHORE, "Äpfel");
    Group joiner = devices.joinGroup("joiner", founder.createInvitation());
    joiner.execute(TestDevices.INSERT_CHORE, "ÄPFEL");
    assertThat(joiner.query("SELECT name FROM sqlite_schema WHERE name LIKE 'by%'").rows())
        .isEmpty();

    List<Object> expected = List.of("ÄPFEL", "Äpfel");
    assertThat(TestDevices.queryColumn(joiner, SEARCH.formatted("by_query"))).isEqualTo(expected);
    assertThat(TestDevices.queryColumn(joiner, "SELECT * FROM apples")).isEqualTo(expected);
    joiner.runTransaction(
        transaction -> {
          assertThat(TestDevices.getFirstColumn(transaction.execute(SEARCH.formatted("BY_WRITE"))))
              .isEqualTo(expected);
          assertThatThrownBy(() -> joiner.query(SEARCH.formatted("by_retry")))
              .isInstanceOf(BusyException.class);
        });
    joiner.runTransaction(
        transaction ->
            assertThat(TestDevices.queryColumn(joiner, SEARCH.formatted("by_retry")))
                .isEqualTo(expected));
    joiner.execute("INSERT INTO counts VALUES (0)");
    try (Connection connection = joiner.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      for (String sql :
          List.of("SELECT total FROM counts", "SELECT count(*) FROM by_jdbc('äpfel')")) {
        ResultSet result = connection.createStatement().executeQuery(sql);
        assertThat(result.next()).isTrue();
        assertThat(result.getInt(1)).isEqualTo(2);
      }
    }
  }

  @Test
  void readerCanSearch() {
    Group founder = devices.foundGroup();
    founder.execute("CREATE VIRTUAL TABLE search USING fts5(title, content=chores)");
    founder.execute(TestDevices.INSERT_CHORE, "Äpfel");
    Group reader =
        devices.joinGroup(
            "reader", founder.createInvitation(InvitationOptions.DEFAULT.withRole(Role.READER)));
    assertThat(TestDevices.queryColumn(reader, SEARCH.formatted("search")))
        .containsExactly("Äpfel");
  }
}
