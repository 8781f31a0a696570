package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.storage.SqlConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each device maintains its FTS5 indexes from local and remote changes. */
class SearchIndexTest extends TwoDeviceFixture {
  private static final String INDEX =
      "CREATE VIRTUAL TABLE search USING fts5(id UNINDEXED, title, content='chores', prefix='2 3')";
  private static final String INSERT = "INSERT INTO chores VALUES ('a', 'Äpfel kaufen', 1)";
  private static final String QUERY =
      "SELECT id FROM search WHERE search MATCH 'äpfel' ORDER BY id";

  @Test
  void searchFindsTheRowsOfAnotherMember() {
    first.execute(CHORES, INDEX);
    second.execute(CHORES, INSERT, "INSERT INTO chores VALUES ('b', 'Birnen', 1)");
    assertSyncedRows(
        "SELECT highlight(search, 1, '<', '>') FROM search('äpfel') ORDER BY bm25(search)",
        "[[<Äpfel> kaufen]]");

    first.execute("DELETE FROM chores WHERE id = 'a'");
    second.execute("UPDATE chores SET title = 'ÄPFEL' WHERE id = 'b'");
    assertSyncedRows(QUERY, "[[b]]");
  }

  @Test
  void indexSurvivesMigrationsAndAReplay() {
    first.execute(CHORES, INDEX, INSERT, "ALTER TABLE chores ADD note TEXT DEFAULT 1");
    second.receiveFrom(first);
    second.database.clearForReplay();
    assertSyncedRows(QUERY, "[[a]]");

    first.execute("DROP TABLE chores");
    assertSyncedRows("SELECT count(*) FROM sqlite_master WHERE name LIKE '%search%'", "[[0]]");
  }

  @Test
  void onlyTheDeviceWritesToAnIndex() {
    first.execute(
        CHORES,
        INDEX,
        "CREATE TRIGGER copied AFTER INSERT ON chores BEGIN UPDATE chores SET points = 2; INSERT INTO search (rowid, id, title) VALUES (NEW.rowid, NEW.id, NEW.title); END",
        INSERT,
        "INSERT INTO search (search) VALUES ('rebuild')",
        "INSERT INTO search (id, title) SELECT id, title FROM chores");

    assertSyncedRows(QUERY, "[[a]]");
    for (String sql :
        List.of(
            "DELETE FROM search",
            "INSERT INTO search (search) VALUES ('delete-all')",
            "INSERT INTO search VALUES ('b', 'rebuild')",
            "DELETE FROM search_data",
            "SELECT rowid FROM search")) {
      assertThatThrownBy(() -> first.execute(sql)).isInstanceOf(InvalidSqlException.class);
    }
  }

  @Test
  void concurrentTableWinsTheNameOfAShadowTable() {
    first.execute(CHORES, INDEX, INSERT);
    second.execute("CREATE TABLE search_data (a)", "INSERT INTO search_data VALUES (1)");
    assertSyncedRows("SELECT * FROM search_data", "[[1]]");

    first.execute("DROP TABLE search_data");
    assertSyncedRows(QUERY, "[[a]]");
  }

  @Test
  void indexWithoutDetailFindsARowThatFollowsARewrittenOne() {
    first.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, title)",
        "CREATE VIRTUAL TABLE search USING fts5(title, content='notes', detail=none)",
        "INSERT INTO notes VALUES (1, 'buy milk')");
    first.execute("REPLACE INTO notes (id, title) VALUES (1, 'get milk'), (2, 'heat milk')");
    assertSyncedRows("SELECT rowid FROM search('milk') ORDER BY 1", "[[1], [2]]");
  }

  @Test
  void indexOfAnEarlierReleaseIsBuiltAgain(@TempDir Path directory) throws IOException {
    first.execute(CHORES, INDEX, INSERT);
    SqlConnection connection = first.database.getTableStore().getConnection();
    connection.execute("DELETE FROM search");
    connection.execute("DROP TRIGGER `_dundb_search INSERT search`");
    connection.execute(
        "CREATE TRIGGER `_dundb_search INSERT search` AFTER INSERT ON chores BEGIN SELECT 1; END");
    connection.commit();
    try (TestDevice clone =
        first.createClone(
            directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
      assertThat(clone.query(QUERY)).isEqualTo("[[a]]");
    }
  }
}
