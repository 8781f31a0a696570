package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidSqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The INSERTs that DunDB rewrites store what SQLite would store. */
class UpsertTest extends TwoDeviceFixture {
  private static final String ITEMS =
      "CREATE TABLE items (id INTEGER PRIMARY KEY, position INTEGER UNIQUE, title TEXT)";
  private static final String MOVE_ITEMS =
      "INSERT INTO items VALUES (1, 2, 'milk'), (2, 1, 'eggs') ON CONFLICT DO UPDATE"
          + " SET position = excluded.position, title = excluded.title";
  private static final String ADDRESSES =
      "CREATE TABLE addresses (id INTEGER PRIMARY KEY, member, home INTEGER, work INTEGER, city)";
  private static final String INSERT_ADDRESSES =
      "INSERT INTO addresses VALUES (1, 'ann', 1, 0, 'Oslo'), (2, 'ann', 0, 1, 'Rome')";
  private static final String SELECT_CITIES = "SELECT id, city FROM addresses ORDER BY id";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE INTO expenses (id, price, payer, note) VALUES (1, 2, 951801901061854021, 7)",
        "INSERT INTO expenses VALUES (1, 2, '951801901061854021', 7) ON CONFLICT (id) DO UPDATE"
            + " SET payer = excluded.payer, note = excluded.note, price = excluded.price"
      })
  void integersAfterAGeneratedColumnAreExact(String upsert) {
    first.execute(
        "CREATE TABLE expenses (id INTEGER PRIMARY KEY, price REAL, total REAL AS (price * 2) STORED,"
            + " half REAL AS (price / 4), payer INTEGER, note)",
        "INSERT INTO expenses (id) VALUES (1)");

    first.execute(upsert);

    assertSyncedRows("SELECT * FROM expenses", "[[1, 2.0, 4.0, 0.5, 951801901061854021, 7]]");
  }

  @Test
  void integerKeyWithAConstantDefaultIsAssigned() {
    first.execute(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL DEFAULT 0, body TEXT)",
        "INSERT OR REPLACE INTO notes (body) VALUES ('a')",
        "INSERT OR REPLACE INTO notes (body) VALUES ('b'), ('c')");

    assertSyncedRows("SELECT body FROM notes WHERE id > 0 ORDER BY id", "[[a], [b], [c]]");
  }

  @Test
  @ExpectedToFail("The upsert is refused, because it looks up all rows before its first write")
  void rowTakesTheUniqueValueThatAnEarlierRowReleased() {
    first.execute(ITEMS, "INSERT INTO items VALUES (1, 1, 'milk')");

    first.execute(MOVE_ITEMS);

    assertSyncedRows("SELECT * FROM items ORDER BY id", "[[1, 2, milk], [2, 1, eggs]]");
  }

  @Test
  void triggerNeverUpdatesARowThatNoLongerConflicts() {
    first.execute(
        ITEMS,
        "CREATE TABLE moves (id INTEGER PRIMARY KEY)",
        "CREATE TRIGGER move AFTER INSERT ON moves BEGIN " + MOVE_ITEMS + "; END",
        "INSERT INTO items VALUES (1, 1, 'milk')");

    assertThatThrownBy(() -> first.execute("INSERT INTO moves VALUES (1)"))
        .isInstanceOf(ConstraintViolationException.class);

    assertSyncedRows("SELECT * FROM items", "[[1, 1, milk]]");
  }

  @Test
  void conflictTargetSelectsAPartialIndexByItsCondition() {
    first.execute(
        ADDRESSES,
        "CREATE UNIQUE INDEX one_home ON addresses (member) WHERE home",
        "CREATE UNIQUE INDEX one_work ON addresses (member) WHERE (addresses.work)",
        INSERT_ADDRESSES);
    String upsert =
        "INSERT INTO addresses VALUES (3, 'ann', 1, 1, 'Bern') ON CONFLICT (member) %s"
            + " DO UPDATE SET city = excluded.city";

    first.execute(upsert.formatted("WHERE Work"));

    assertSyncedRows(SELECT_CITIES, "[[1, Oslo], [2, Bern]]");
    assertThatThrownBy(() -> first.execute(upsert.formatted("")))
        .isInstanceOf(InvalidSqlException.class);
  }

  @Test
  void conditionOfAPartialIndexHasTheAffinityOfItsColumns() {
    first.execute(
        ADDRESSES,
        "CREATE UNIQUE INDEX one_home ON addresses (member) WHERE home = '1'",
        INSERT_ADDRESSES);

    assertThatThrownBy(() -> first.execute("UPDATE addresses SET home = 1"))
        .isInstanceOf(ConstraintViolationException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"home = 1", "home <> 0", "home = '1'", "ifnull(home, 0) = 1"})
  void upsertMatchesAPartialIndexByTheConvertedValue(String condition) {
    first.execute(
        ADDRESSES,
        "CREATE UNIQUE INDEX one_home ON addresses (member) WHERE " + condition,
        INSERT_ADDRESSES);

    first.execute(
        "INSERT INTO addresses VALUES (3, 'ann', '1', 0, 'Bern'), (4, 'ann', '0', 0, 'Graz')"
            + " ON CONFLICT DO UPDATE SET city = excluded.city");

    assertSyncedRows(SELECT_CITIES, "[[1, Bern], [2, Rome], [4, Graz]]");
  }
}
