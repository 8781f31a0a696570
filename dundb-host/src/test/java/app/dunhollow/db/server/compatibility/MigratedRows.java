package app.dunhollow.db.server.compatibility;

import static app.dunhollow.db.server.compatibility.StoredCluster.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Group;
import app.dunhollow.db.SqlStatement;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the archives after 0.1.0 also contain: migrations, counters, a keyless table and a trigger.
 * Those archives depend on these exact values.
 */
final class MigratedRows {
  static final List<String> TABLE_NAMES = List.of("notes", "purchases", "scores");

  private MigratedRows() {}

  static void createTables(Group founder) {
    executeBatch(
        founder,
        "CREATE TABLE notes (body TEXT)",
        "CREATE TABLE scores (name TEXT PRIMARY KEY, points INTEGER COUNTER DEFAULT 0)",
        "CREATE TABLE items (id INTEGER PRIMARY KEY, label TEXT, price INTEGER, obsolete TEXT)",
        "CREATE TRIGGER note_score AFTER INSERT ON scores"
            + " BEGIN INSERT INTO notes VALUES ('New score: ' || NEW.name); END");
    executeBatch(
        founder,
        "INSERT INTO notes (rowid, body) VALUES (10, 'Deleted'), (20, 'Initial')",
        "INSERT INTO scores VALUES ('Ada', 100)",
        "INSERT INTO items VALUES (1, 'Milk', 2, 'x')");
  }

  /** Writes on two devices that cannot reach each other. */
  static void migrateConcurrently(Group founder, Group member) {
    executeBatch(
        member,
        "UPDATE notes SET body = 'Edited' WHERE rowid = 20",
        "UPDATE scores SET points = points + 5",
        "INSERT INTO items VALUES (2, 'Eggs', 3, 'y')");
    executeBatch(
        founder, "DELETE FROM notes WHERE rowid = 10", "UPDATE scores SET points = points + 20");
    founder.execute("ALTER TABLE items RENAME TO purchases");
    founder.execute("ALTER TABLE purchases RENAME COLUMN label TO title");
    founder.execute("ALTER TABLE purchases DROP COLUMN obsolete");
    executeBatch(
        founder,
        "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, title TEXT UNIQUE, price INTEGER,"
            + " cents INTEGER AS (price * 100))",
        "INSERT INTO rebuilt (id, title, price) SELECT id, title, price FROM purchases",
        "DROP TABLE purchases",
        "ALTER TABLE rebuilt RENAME TO purchases");
  }

  static void assertRows(Group group) {
    assertThat(queryColumn(group, "SELECT body FROM notes ORDER BY rowid"))
        .containsExactly("Edited", "New score: Ada");
    assertThat(queryColumn(group, "SELECT min(rowid) FROM notes")).containsExactly(20L);
    assertThat(queryColumn(group, "SELECT points FROM scores")).containsExactly(125L);
    assertThat(group.query("SELECT * FROM purchases ORDER BY id").rows())
        .extracting(row -> row.getValues())
        .containsExactly(List.of(1L, "Milk", 2L, 200L), List.of(2L, "Eggs", 3L, 300L));
  }

  private static void executeBatch(Group group, String... statements) {
    group.executeBatch(null, Stream.of(statements).map(SqlStatement::of).toList());
  }
}
