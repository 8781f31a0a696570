package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.DunDbException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each device computes generated columns from the merged values. */
class GeneratedColumnTest extends TwoDeviceFixture {
  private static final String ITEMS =
      "CREATE TABLE items (id TEXT PRIMARY KEY, total INTEGER GENERATED ALWAYS AS (price * quantity) STORED, price, quantity, label AS (id || ':' || total))";

  @Test
  void columnsFollowConcurrentChangesOfTheirInputs() {
    first.execute(
        ITEMS, "CREATE INDEX totals ON items (total)", "INSERT INTO items VALUES ('a', 2, 3)");
    assertSyncedRows("SELECT * FROM items", "[[a, 6, 2, 3, a:6]]");
    first.execute("UPDATE items SET price = 5");
    second.execute("UPDATE items SET quantity = 7");
    assertSyncedRows("SELECT label FROM items INDEXED BY totals WHERE total = 35", "[[a:35]]");
    assertThat(listConflicts(first)).isEmpty();
    assertThat(listConflicts(second)).isEmpty();
  }

  @Test
  void mergeAcceptsAValueForWhichTheExpressionFails() {
    first.execute("CREATE TABLE notes (body TEXT, title TEXT)");
    second.receiveFrom(first);
    first.execute("ALTER TABLE notes ADD tag TEXT NOT NULL AS (body ->> 'tag')");
    second.execute("INSERT INTO notes (body) VALUES ('no JSON')");
    assertSyncedRows("SELECT body FROM notes", "[[no JSON]]");
    assertSyncedRows("SELECT tag FROM notes", "[[null]]");
    assertThatThrownBy(() -> first.execute("INSERT INTO notes (body) VALUES ('{}')"))
        .hasMessageContaining("NOT NULL");
    first.execute(
        "ALTER TABLE notes ADD rank INTEGER NOT NULL DEFAULT 0",
        "UPDATE notes SET body = json_object('tag', 'red')");
    assertSyncedRows("SELECT tag FROM notes", "[[red]]");
  }

  @Test
  void inputsOfACheckedColumnReplicateTogether() {
    first.execute(
        "CREATE TABLE trips (id INTEGER PRIMARY KEY, start, finish, days AS (finish - start) CHECK (days > 0))",
        "INSERT INTO trips VALUES (1, 1, 10)");
    second.receiveFrom(first);
    first.execute("UPDATE trips SET start = 8");
    clock.wallMillis += 10;
    second.execute("UPDATE trips SET finish = 4");
    assertSyncedRows("SELECT days FROM trips", "[[3]]");
    assertThatThrownBy(() -> first.execute("UPDATE trips SET start = 9"))
        .isInstanceOf(ConstraintViolationException.class);
  }

  @Test
  void uniqueColumnHoldsUnderEachConflictPolicy() {
    first.execute(
        "CREATE TABLE users (folded AS (lower(coalesce(mail, name))) UNIQUE, name, mail)",
        "INSERT INTO users VALUES ('Ann', NULL), ('ANN', 'b')",
        "INSERT OR IGNORE INTO users VALUES ('aNN', NULL)",
        "UPDATE OR IGNORE users SET mail = NULL",
        "INSERT INTO users VALUES ('AnN', NULL) ON CONFLICT (folded) DO UPDATE SET name = excluded.name");
    assertThatThrownBy(() -> first.execute("INSERT INTO users VALUES ('B', NULL)"))
        .hasMessageContaining("UNIQUE");
    assertSyncedRows("SELECT * FROM users ORDER BY 1", "[[ann, AnN, null], [b, ANN, b]]");
    first.execute("DROP TABLE users");
    assertSyncedRows("SELECT name FROM sqlite_master WHERE name = 'users'", "[]");
  }

  @Test
  void earlierOfConcurrentDefinitionsWins() {
    first.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, a, b AS (a || '!'))");
    clock.wallMillis += 10;
    second.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, b UNIQUE, a AS (b))",
        "CREATE INDEX by_b ON t (b)");
    first.execute("INSERT INTO t VALUES (1, 'x'), (2, 'y')");
    assertSyncedRows("SELECT id FROM t WHERE b = 'x!'", "[[1]]");
    second.execute("DELETE FROM t WHERE id = 1");
    assertSyncedRows("SELECT * FROM t", "[[2, y, y!]]");
  }

  @Test
  void eachAppVersionComputesItsOwnExpression() {
    ensureSchema(first, ITEMS);
    first.execute("INSERT INTO items VALUES ('a', 2, 3)");
    second.receiveFrom(first);
    ensureSchema(second, ITEMS.replace("price * quantity", "price + quantity"));
    assertThat(second.query("SELECT label FROM items")).isEqualTo("[[a:5]]");
    assertThatThrownBy(() -> ensureSchema(second, ITEMS.replace("price,", "price AS (1),")))
        .hasMessageContaining("between ordinary and generated");
  }

  @Test
  void columnsFollowMigrations() {
    first.execute(ITEMS, "INSERT INTO items VALUES ('a', 2, 3)");
    second.receiveFrom(first);
    first.execute(
        "ALTER TABLE items RENAME price TO cost", "ALTER TABLE items RENAME total TO sum");
    second.execute("ALTER TABLE items ADD tax AS (total + price)");
    assertSyncedRows("SELECT sum, label, tax FROM items", "[[6, a:6, 8]]");
    assertThatThrownBy(() -> first.execute("ALTER TABLE items DROP quantity"))
        .hasMessageContaining("generated column sum reads it");

    first.execute(
        "CREATE TABLE copy (id TEXT PRIMARY KEY, cost, sum INTEGER, quantity AS (sum / cost))",
        "INSERT INTO copy SELECT id, cost, sum FROM items",
        "DROP TABLE items",
        "ALTER TABLE copy RENAME TO items");
    second.execute("UPDATE items SET cost = 1");
    assertSyncedRows("SELECT * FROM items", "[[a, 1, 6, 6]]");
  }

  @Test
  void columnIsNullAfterAConcurrentDropOfItsInput() {
    first.execute("CREATE TABLE t (a, b)");
    second.receiveFrom(first);
    first.execute("ALTER TABLE t DROP b");
    second.execute("ALTER TABLE t ADD c NOT NULL AS (b + 1)");
    first.receiveFrom(second);
    first.execute("INSERT INTO t VALUES (1)");
    assertSyncedRows("SELECT * FROM t", "[[1, null]]");
  }

  @Test
  void unsupportedDefinitionsAreRefused() {
    first.execute(ITEMS);
    Map.of(
            "CREATE INDEX labels ON items (label)", "cannot be indexed",
            "CREATE TABLE t (a, b AS (a ->> 'x') UNIQUE)", "cannot be indexed",
            "CREATE VIRTUAL TABLE s USING fts5(label, content=items)", "can fail",
            "CREATE TABLE t (a, b AS (c), c AS (b))", "circular",
            "CREATE TABLE t (a, b AS (a) REFERENCES items)", "foreign key",
            "CREATE TABLE t (a, b AS (padl(a, 9)))", "no such function",
            "CREATE TABLE t (a, b AS (random()))", "non-deterministic",
            "CREATE TABLE t (a, b AS (c))", "no such column",
            "CREATE TABLE t (a, b AS ((SELECT 1)))", "Subqueries",
            "UPDATE items SET total = 1", "generated column")
        .forEach(
            (sql, message) ->
                assertThatThrownBy(() -> first.execute(sql), sql)
                    .isInstanceOf(DunDbException.class)
                    .hasMessageContaining(message));
  }
}
