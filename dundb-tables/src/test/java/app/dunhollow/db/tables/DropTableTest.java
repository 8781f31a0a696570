package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.merge.TableConflict;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DROP TABLE beside concurrent writes, an interrupted transfer and a demotion. */
class DropTableTest extends TwoDeviceFixture {
  @Test
  void dropHidesOnlyTheRowsThatItsAuthorSaw() {
    second.execute(CHORES, "INSERT INTO chores VALUES ('b', 'concurrent', 1)");
    first.execute(CHORES, "INSERT OR IGNORE INTO chores VALUES ('a', 'seen', 1)");
    first.execute("DROP TABLE chores");
    assertThatThrownBy(() -> first.query("SELECT * FROM chores"))
        .isInstanceOf(InvalidSqlException.class)
        .hasMessage("no such table: chores");
    assertSyncedRows("SELECT title FROM chores", "[[concurrent]]");

    second.execute("INSERT OR IGNORE INTO chores VALUES ('a', 'reused key', 1)");
    assertSyncedRows("SELECT title FROM chores ORDER BY id", "[[reused key], [concurrent]]");
  }

  @Test
  void largeDropHasNoEffectBeforeItsLastCommit() {
    first.execute("CREATE TABLE items (id TEXT PRIMARY KEY, a)");
    for (String prefix : List.of("a", "b")) {
      first.execute(
          withNumbers(Limits.MAX_COMMIT_ROWS / 2 + 1)
              + "INSERT INTO items SELECT '"
              + prefix
              + "' || n, n FROM numbers");
    }
    second.receiveFrom(first);
    first.commits.clear();
    second.execute("INSERT INTO items VALUES ('concurrent', 1)");
    first.execute("DROP TABLE items");
    assertThat(first.database.getCatalog().getVisibleTables()).isEmpty();

    LocalTransaction.Output drop = first.commits.remove(0);
    assertThat(drop.precedingPayloads()).isNotEmpty();
    drop.precedingPayloads()
        .forEach(payload -> second.database.applyCommit(first.id, payload, true));
    second.execute();
    assertThat(second.query("SELECT count(*) FROM items")).isEqualTo("[[100003]]");

    second.database.applyCommit(first.id, drop.payload(), true);
    assertSyncedRows("SELECT id FROM items", "[[concurrent]]");
  }

  @Test
  void concurrentUpdateBecomesAConflictOfItsAuthor() {
    dropDuringAnUpdate();
    assertSyncedRows("SELECT name FROM sqlite_schema WHERE name = 'chores'", "[]");
    assertThat(first.database.listConflicts()).isEmpty();
    assertThat(second.database.listConflicts())
        .extracting(TableConflict::kind, TableConflict::table, TableConflict::lostValues)
        .containsExactly(tuple(TableConflict.Kind.DELETED, "chores", Map.of("points", 7L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void voidDropRestoresRowsWithConcurrentUpdates(boolean dropArrivesFirst) {
    dropDuringAnUpdate();
    second.database.applyCommit(first.id, first.commits.get(0).payload(), true);
    if (dropArrivesFirst) {
      second.execute();
      // A rollback reloads the catalog from the file, as a restart does.
      second.database.rollback();
    }
    first.database.restrictDrops(Set.of());
    second.database.restrictDrops(Set.of());

    assertSyncedRows("SELECT * FROM chores ORDER BY id", "[[a, cook, 7], [b, shop, 1]]");
    assertThat(second.database.findLastChange("chores", List.of("b")).author())
        .isEqualTo(second.id);
    assertThat(second.database.listConflicts()).hasSize(dropArrivesFirst ? 1 : 0);
  }

  private void dropDuringAnUpdate() {
    second.execute(CHORES, "INSERT INTO chores VALUES ('a', 'cook', 1), ('b', 'shop', 1)");
    first.receiveFrom(second);
    second.execute("UPDATE chores SET points = 7 WHERE id = 'a'");
    first.execute("DROP TABLE chores");
  }
}
