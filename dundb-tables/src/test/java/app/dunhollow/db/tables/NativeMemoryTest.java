package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.tables.storage.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that outgrow their first allowance of native memory, and start again. */
class NativeMemoryTest extends TwoDeviceFixture {
  private static final String SIZE = "iif(n = 3, 5e6, n)";

  @BeforeEach
  void createRows() {
    first.execute(
        "CREATE TABLE items (id INTEGER PRIMARY KEY, body)",
        withNumbers(4) + "INSERT INTO items SELECT n, zeroblob(" + SIZE + ") FROM numbers");
  }

  @Test
  void restartedWriteTakesEffectOnce() {
    first.execute("UPDATE items SET id = id + 10, body = zeroblob(length(body) + 1)");
    assertSyncedRows(
        "SELECT id, length(body) FROM items", "[[11, 2], [12, 3], [13, 5000001], [14, 5]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "uuid()"})
  void cursorKeepsItsStateAcrossALargeRow(String column) {
    List<Integer> sizes = new ArrayList<>();
    try (RowCursor cursor =
        first.database.openCursor("SELECT body, " + column + " FROM items", List.of())) {
      for (Object[] row = cursor.readRow(); row != null; row = cursor.readRow()) {
        sizes.add(((byte[]) row[0]).length);
        first.execute("DELETE FROM items");
      }
    }
    assertThat(sizes).containsExactly(1, 2, 5_000_000, 4);
  }

  @Test
  void printfReturnsALargeValue() {
    assertThat(first.query("SELECT length(printf('%.*c', 9e6, 'x'))")).isEqualTo("[[9000000]]");
  }

  @Test
  void thirdStatementWithTheFullAllowanceWaitsAndASmallOneDoesNot() throws Exception {
    String sql =
        "SELECT length(max(zeroblob(?)" + ", zeroblob(id)".repeat(63) + ")) FROM items LIMIT 1";
    Supplier<RowCursor> openLargeCursor = () -> first.database.openCursor(sql, List.of(6_000_000));
    CompletableFuture<RowCursor> waiting;
    try (RowCursor sharing = openLargeCursor.get();
        RowCursor exceeding = openLargeCursor.get()) {
      waiting = CompletableFuture.supplyAsync(openLargeCursor);
      assertThat(first.query(sql.replace("?", "7"))).isEqualTo("[[7]]");
      assertThat(sharing.readRow()).isEqualTo(exceeding.readRow());
      assertThatThrownBy(() -> waiting.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    }
    try (RowCursor cursor = waiting.get()) {
      assertThat(cursor.readRow()).containsExactly(6_000_000L);
    }
  }
}
