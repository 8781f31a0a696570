package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A conflict contains the values that its author wrote, as a query showed them. */
class ConflictValueTest extends TwoDeviceFixture {
  private static final String STOCK =
      "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity %s DEFAULT 0)";
  private static final String UPSERT =
      "INSERT INTO menus (day, %1$s) VALUES (1, %2$s) ON CONFLICT DO UPDATE SET %1$s = excluded.%1$s";

  @ParameterizedTest
  @CsvSource({
    "TEXT, false",
    "TEXT, true",
    "TEXT DEFAULT '', false",
    "REAL DEFAULT 0, true",
    "DECIMAL DEFAULT 0.00, false",
    "TEXT DEFAULT 0, false",
    "INTEGER DEFAULT '0', false"
  })
  void upsertsOfDifferentColumnsDoNotConflict(String type, boolean usesSnapshot) {
    createMenus(type);
    second.execute(UPSERT.formatted("dinner", 3));
    clock.wallMillis += 1000;
    first.execute(UPSERT.formatted("lunch", 2));
    first.execute(UPSERT.formatted("breakfast", 1));
    if (usesSnapshot) {
      first.receiveFrom(second);
      assertThat(TestSnapshot.build(first, 100).installInto(second)).isTrue();
    }
    assertSyncedRows("SELECT (breakfast, lunch, dinner) = (1, 2, 3) FROM menus", "[[1]]");
    assertThat(listLostValues(first)).isEmpty();
    assertThat(listLostValues(second)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO menus (day) VALUES (1) ON CONFLICT DO UPDATE SET lunch = NULL | OVERWRITTEN {lunch=null}",
        "INSERT OR IGNORE INTO menus (day, lunch) VALUES (1, 3) | OVERWRITTEN {lunch=3}"
      })
  void writtenValueOfAnInsertIfAbsentIsListed(String sql, String expectedConflict) {
    createMenus("TEXT");
    second.execute(sql);
    clock.wallMillis += 1000;
    first.execute(UPSERT.formatted("lunch", 2));
    second.receiveFrom(first);
    assertThat(listLostValues(second)).containsExactly(expectedConflict);
  }

  @Test
  void nonzeroValueDoesNotEqualTheDefaultTrue() {
    for (TestDevice device : List.of(first, second)) {
      clock.wallMillis += 1000;
      device.execute(
          "CREATE TABLE alarms (id INTEGER PRIMARY KEY, repeats INTEGER DEFAULT TRUE)",
          "INSERT OR IGNORE INTO alarms VALUES (1, " + clock.wallMillis + ")");
    }

    second.receiveFrom(first);

    assertThat(listConflicts(second)).containsExactly("OVERWRITTEN [1]");
  }

  @Test
  void deletedRowWithOnlyDefaultsIsListedByItsKey() {
    createMenus("TEXT");
    second.execute("INSERT OR IGNORE INTO menus (day) VALUES (1)");
    first.execute(UPSERT.formatted("lunch", 2));
    first.execute("DELETE FROM menus");
    assertSyncedRows("SELECT * FROM menus", "[]");
    assertThat(listLostValues(first)).isEmpty();
    assertThat(listLostValues(second)).containsExactly("DELETED {}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM stock", "DROP TABLE stock"})
  void assignedValueOfACounterIncludesItsIncrements(String sql) {
    createStock();
    second.execute("UPDATE stock SET quantity = 9");
    ensureSchema(second, STOCK.formatted("INTEGER COUNTER"));
    second.execute("UPDATE stock SET quantity = quantity + 1");
    clock.wallMillis += 1000;
    first.execute(sql);
    second.receiveFrom(first);
    assertThat(listLostValues(second)).containsExactly("DELETED {quantity=10}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteAfterConcurrentUpsertsHaveSyncedIsNoConflict(boolean firstDeletes) {
    createMenus("TEXT");
    second.execute(UPSERT.formatted("dinner", 3));
    first.execute(UPSERT.formatted("lunch", 2));
    assertSyncedRows("SELECT day FROM menus", "[[1]]");
    (firstDeletes ? first : second).execute("DELETE FROM menus");
    assertSyncedRows("SELECT day FROM menus", "[]");
    assertThat(listLostValues(first)).isEmpty();
    assertThat(listLostValues(second)).isEmpty();
  }

  @Test
  void restoredDeviceGetsTheAssignedValueOfACounter(@TempDir Path directory) throws IOException {
    createStock();
    try (TestDevice backup =
        second.createClone(
            directory, new Environment(clock, new Random(2), new VirtualScheduler()))) {
      second.execute("UPDATE stock SET quantity = 9");
      clock.wallMillis += 1000;
      first.execute("DELETE FROM stock");
      first.receiveFrom(second);
      assertThat(TestSnapshot.build(first, 100).installInto(backup)).isTrue();
      assertThat(listLostValues(backup)).containsExactly("DELETED {quantity=9}");
    }
  }

  private void createStock() {
    first.execute(STOCK.formatted("INTEGER"), "INSERT INTO stock VALUES (1, 0)");
    ensureSchema(first, STOCK.formatted("INTEGER COUNTER"));
    first.execute("UPDATE stock SET quantity = quantity + 12");
    second.receiveFrom(first);
  }

  private void createMenus(String type) {
    first.execute(
        "CREATE TABLE menus (day INTEGER PRIMARY KEY, breakfast %1$s, lunch %1$s, dinner %1$s)"
            .formatted(type));
    second.receiveFrom(first);
  }

  private static List<String> listLostValues(TestDevice device) {
    return device.database.listConflicts().stream()
        .map(conflict -> conflict.kind() + " " + conflict.lostValues())
        .toList();
  }
}
