package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidSqlException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
