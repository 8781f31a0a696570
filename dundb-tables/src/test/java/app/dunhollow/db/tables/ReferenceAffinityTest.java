package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.ConstraintViolationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys whose column holds an integer key as text. */
class ReferenceAffinityTest extends TwoDeviceFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "TEXT"})
  void deleteOfAParentFindsItsChildren(String childType) {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY)",
        "CREATE TABLE items (id INTEGER PRIMARY KEY, list "
            + childType
            + " REFERENCES lists ON DELETE CASCADE)",
        "CREATE TABLE pins (id INTEGER PRIMARY KEY, list " + childType + " REFERENCES lists)",
        "INSERT INTO lists VALUES (1), (2)",
        "INSERT INTO items VALUES (1, 1), (2, '1'), (3, '01'), (4, '2')",
        "INSERT INTO pins VALUES (1, '02')");

    first.execute("DELETE FROM lists WHERE id = 1");

    assertThatThrownBy(() -> first.execute("DELETE FROM lists WHERE id = 2"))
        .isInstanceOf(ConstraintViolationException.class);
    assertSyncedRows("SELECT id FROM items", "[[4]]");
  }

  @Test
  void deleteOfManyParentsUsesTheIndexOfAnUntypedColumn() {
    first.execute(
        "CREATE TABLE lists (id INTEGER PRIMARY KEY)",
        "CREATE TABLE items (id INTEGER PRIMARY KEY, list REFERENCES lists ON DELETE CASCADE)",
        "CREATE INDEX by_list ON items (list)",
        withNumbers(5_000) + "INSERT INTO lists SELECT n FROM numbers",
        "INSERT INTO items SELECT id, id FROM lists");
    // SQLite reads the clock after a fixed number of steps, so this limits the statement's steps.
    clock.millisPerReading = 10;

    first.execute("DELETE FROM lists");

    assertThat(first.query("SELECT count(*) FROM items")).isEqualTo("[[0]]");
  }
}
