package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.query.StatementResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A decimal parameter keeps all of its digits, and compares by them with a TEXT column. */
class DecimalParameterTest extends TwoDeviceFixture {
  @BeforeEach
  void insertAmounts() {
    first.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, digits TEXT, amount NUMERIC)",
        "CREATE INDEX by_amount ON t (amount)",
        "INSERT INTO t (id, digits) VALUES (1, '89014103211118510000'), (2, '89014103211118510001'),"
            + " (3, '5.00'), (4, '5.00000000000000000001'), (5, 'text'), (6, NULL)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "digits = ?",
        "? == t.`digits`",
        "digits IS :value",
        "NOT digits IS NOT ?",
        "NOT (main.t.digits != ?)",
        "digits IN (7, ?)",
        "NOT digits NOT IN (?)",
        "digits BETWEEN ? AND ?1",
        "digits >= ? AND NOT ?1 < digits",
        "CASE WHEN digits <> ? THEN 0 ELSE digits NOTNULL END"
      })
  void comparesWithEveryDigitOfATextColumn(String condition) {
    String sql = "SELECT id FROM t WHERE " + condition;

    assertThat(query(sql, "89014103211118510000")).isEqualTo("[[1]]");
    assertThat(query(sql, "89014103211118510001.0")).isEqualTo("[[2]]");
    assertThat(query(sql, "5")).isEqualTo("[[3]]");
  }

  @Test
  void keepsPrecedenceAndTheNumbersOfOtherPlaceholders() {
    assertThat(query("SELECT id FROM t WHERE digits = ? OR 2 * id = ? + ?", "5", "1", "3"))
        .isEqualTo("[[2], [3]]");
    assertThat(query("SELECT id FROM t WHERE 2 BETWEEN 0 AND id = ?", "0")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"amount = ?", "amount > ?", "amount IN (?, 1)"})
  void usesTheIndexOfANumericColumn(String condition) {
    assertThat(query("EXPLAIN QUERY PLAN SELECT * FROM t WHERE " + condition, "1.5"))
        .contains("SEARCH t USING INDEX by_amount");
  }

  private String query(String sql, String... decimals) {
    List<BigDecimal> parameters = Arrays.stream(decimals).map(BigDecimal::new).toList();
    return Arrays.deepToString(
        StatementResult.readFrom(first.database.openCursor(sql, parameters), false)
            .rows()
            .toArray());
  }
}
