package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.LimitExceededException;
import app.dunhollow.db.tables.query.StatementResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A decimal parameter keeps all of its digits, and compares by them with a TEXT column. */
class DecimalParameterTest extends TwoDeviceFixture {
  @BeforeEach
  void insertAmounts() {
    first.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, digits TEXT, amount NUMERIC)",
        "CREATE INDEX by_amount ON t (amount)",
        "CREATE VIEW trimmed AS SELECT id, trim(digits) AS digits FROM t",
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
        "CASE WHEN digits <> ? THEN 0 ELSE digits NOTNULL END",
        "trim(digits) = ?",
        "(digits) IS NOT DISTINCT FROM (?)",
        "digits || '' >= ? AND ?1 >= coalesce(digits, 'z')",
        "trim(digits) BETWEEN ? AND ?1",
        "? BETWEEN digits AND trim(digits)",
        "trim(digits) IN (?, 7)",
        "? IN (digits, 7)",
        "digits = coalesce(?, digits)",
        "digits = iif(id > 0, ?, 0)",
        "digits = (SELECT ?)",
        "digits IN (SELECT ? LIMIT 1)",
        "id IN (WITH v AS (SELECT * FROM (VALUES (?))) SELECT id FROM t WHERE digits IN v)",
        "CASE digits WHEN ? THEN 1 END",
        "CASE ? WHEN digits THEN 1 END",
        "digits NOTNULL AND nullif(digits, ?) ISNULL",
        "(digits, id > 0) = (?, 1)",
        "(1, digits) = (SELECT 1, ?)",
        "(digits, 0) >= (?, 0) AND (digits, 0) < (?1, 1)",
        "(digits, 'a') IN ((?, 'a'), (7, 'b'))",
        "(digits, 'a') IN (VALUES (?, 'a'), (7, 'b'))",
        "EXISTS (SELECT 1 FROM (SELECT ? AS bound) AS v WHERE v.bound = digits)",
        "id IN (WITH v(digits) AS (VALUES (?)) SELECT id FROM t JOIN v ON t.digits = v.digits)",
        "id IN (SELECT id FROM trimmed WHERE digits = ?)"
      })
  void comparesWithEveryDigitOfATextColumn(String condition) {
    String sql = "SELECT id FROM t WHERE " + condition;

    assertThat(query(sql, "89014103211118510000")).isEqualTo("[[1]]");
    assertThat(query(sql, "89014103211118510001.0")).isEqualTo("[[2]]");
    assertThat(query(sql, "5")).isEqualTo("[[3]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "trimmed", "(SELECT * FROM t)"})
  void setOperationWithATextColumnComparesTheStoredText(String source) {
    assertThat(
            query(
                "VALUES (?), (?), (?) EXCEPT SELECT digits FROM " + source,
                "5.00",
                "6.00",
                "89014103211118510000"))
        .isEqualTo("[[6.00]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "coalesce(digits, 0)",
        "CASE WHEN id > 0 THEN trim(digits) ELSE -1 END",
        "first_value(digits) OVER (PARTITION BY id)",
        "lag(digits, 1, 0) OVER (ORDER BY id)"
      })
  void setOperationFindsTheTextThatAnExpressionReturns(String expression) {
    String sql = "SELECT " + expression + " FROM t INTERSECT SELECT ?";

    assertThat(query(sql, "5.00")).isEqualTo("[[5.00]]");
    assertThat(query(sql + " ORDER BY 1", "5.00")).isEqualTo("[[5.00]]");
  }

  @Test
  void setOperationFindsBothTextAndItsNumericDefault() {
    String sql = "VALUES (?), (?) EXCEPT SELECT coalesce(digits, -1) FROM t";

    assertThat(query(sql, "-1", "5.00")).isEqualTo("[]");
  }

  @Test
  @ExpectedToFail("The decimal becomes a number, because the type of the other value is unknown")
  void setOperationFindsTheTextOfAJsonString() {
    assertThat(query("SELECT json_array(digits) ->> 0 FROM t INTERSECT SELECT ?", "5.00"))
        .isEqualTo("[[5.00]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT ? EXCEPT SELECT amount | 0.3333333333333333 | null",
        "SELECT amount INTERSECT SELECT ? | 0.00001 | 0.00001",
        "SELECT amount FROM (SELECT amount FROM t UNION SELECT ?) | 0.30000000000000004 | 0.30000000000000004",
        "SELECT group_concat(p) FROM (SELECT DISTINCT iif(id > 1, amount, ?) AS p FROM t) | 1000000000000000.5 | 1000000000000000.5"
      })
  void setOperationFindsAnEqualRealInAWriteToATextColumn(
      String query, String decimal, String expectedDigits) {
    first.execute("UPDATE t SET amount = " + decimal);

    executeWrite("UPDATE t SET digits = (" + query + ")", decimal);

    assertThat(query("SELECT DISTINCT digits FROM t")).isEqualTo("[[" + expectedDigits + "]]");
  }

  @Test
  @ExpectedToFail("The decimal stays text for the TEXT column, and a star hides the other value")
  void setOperationFindsAnEqualRealOfAStarInAWriteToATextColumn() {
    setOperationFindsAnEqualRealInAWriteToATextColumn(
        "SELECT ? EXCEPT SELECT * FROM (SELECT amount)", "0.3333333333333333", "null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE INTO t (id, digits) SELECT 2, 0 UNION SELECT 1, ?",
        "REPLACE INTO t SELECT DISTINCT id, coalesce(amount, ?), NULL FROM t",
        "INSERT INTO t (digits, id) SELECT 0, 2 UNION SELECT ?, 1 ON CONFLICT DO UPDATE SET amount = 1, digits = excluded.digits",
        "WITH v(digits) AS (VALUES (?)) REPLACE INTO t (id, digits) SELECT 1, v.digits FROM v LEFT JOIN t USING (digits) WHERE id ISNULL",
        "UPDATE t SET digits = (SELECT DISTINCT coalesce(amount, ?) FROM t)",
        "UPDATE t SET digits = max(-id, ?)",
        "UPDATE t SET digits = (SELECT CAST(p AS TEXT) FROM (SELECT DISTINCT coalesce(amount, ?) AS p FROM t))",
        "UPDATE t SET digits = (SELECT p || '' FROM (SELECT DISTINCT coalesce(amount, ?) AS p FROM t))"
      })
  void storesEveryDigitOfADecimalThatIsExactAsAReal(String sql) {
    for (String decimal :
        List.of("12345678901234.56", "0.30000000000000004", "0.00001", "1000000000000000.0")) {
      executeWrite(sql, decimal);
      assertThat(query("SELECT digits FROM t WHERE id = 1")).isEqualTo("[[" + decimal + "]]");
    }
  }

  @Test
  void writeToANumericColumnComparesADecimalOf16DigitsAsANumber() {
    first.execute("UPDATE t SET amount = 0.3333333333333333");

    executeWrite(
        "INSERT INTO t SELECT 7, 'a', ? EXCEPT SELECT 7, 'a', amount FROM t", "0.3333333333333333");

    assertThat(query("SELECT count(*) FROM t")).isEqualTo("[[6]]");
  }

  @Test
  void clampStoresANumberInAnUntypedColumn() {
    first.execute("ALTER TABLE t ADD COLUMN untyped");

    executeWrite("UPDATE t SET untyped = max(?, 0) WHERE id = 6", "2.50");
    executeWrite("INSERT INTO t VALUES (7, max(?1, 0), 0, max(?1, 0))", "2.50");

    assertThat(query("SELECT digits, typeof(untyped) FROM t WHERE id > 5 ORDER BY id"))
        .isEqualTo("[[null, real], [2.50, real]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM t WHERE id = 1 UNION ALL SELECT ? ORDER BY 1",
        "SELECT ? AS n UNION SELECT id FROM t ORDER BY n LIMIT 2",
        "WITH v AS (SELECT min(id) AS id FROM t) SELECT * FROM v UNION ALL VALUES (?) UNION ALL SELECT 7 WHERE 0 ORDER BY id ASC;"
      })
  void sortedCompoundQueryReturnsEveryDigit(String sql) {
    assertThat(query(sql, "0.12345678901234567891")).isEqualTo("[[0.12345678901234567891], [1]]");
  }

  @Test
  @ExpectedToFail("An outer query cannot name that result, so the decimal becomes a REAL")
  void compoundQueryThatSortsAnUnnamedResultReturnsEveryDigit() {
    sortedCompoundQueryReturnsEveryDigit(
        "SELECT id + 0 FROM t WHERE id = 1 UNION ALL SELECT ? ORDER BY 1");
  }

  @Test
  void truncatedStatementFailsAsInvalidSql() {
    String sql =
        "WITH v(p) AS (VALUES (?1)) SELECT max(p, ?1), v.*, CAST(p AS INT) x FROM (v JOIN main.t ON p IN v)"
            + " JOIN t AS b USING (id) WHERE CASE p WHEN 1 THEN p END IN (p, 'a') ORDER BY sum(p) OVER (ORDER BY p)";
    for (int length = sql.indexOf("SELECT"); length < sql.length(); length++) {
      String prefix = "SELECT (" + sql.substring(0, length);
      assertThatThrownBy(() -> query(prefix, "1"))
          .as(prefix)
          .isInstanceOf(InvalidSqlException.class);
    }
  }

  @Test
  void keepsPrecedenceAndTheNumbersOfOtherPlaceholders() {
    assertThat(query("SELECT id FROM t WHERE digits = ? OR 2 * id = ? + ?", "5", "1", "3"))
        .isEqualTo("[[2], [3]]");
    assertThat(query("SELECT id FROM t WHERE 2 BETWEEN 0 AND id = ?", "0")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount = ?",
        "amount > ?",
        "amount IN (?, 1)",
        "amount BETWEEN ? AND 9",
        "(amount, id) > (?, 1)",
        "(amount, digits) = (?, 1)",
        "(amount, digits) IN ((?, 1), (2, 3))"
      })
  void usesTheIndexOfANumericColumn(String condition) {
    assertThat(query("EXPLAIN QUERY PLAN SELECT * FROM t WHERE " + condition, "1.5"))
        .contains("SEARCH t USING INDEX by_amount");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET (digits, amount) = (?, 1) WHERE id = 1",
        "UPDATE t SET amount = 1, digits = iif(id = 1, ?, 0)",
        "UPDATE t SET digits = CAST(? AS TEXT)",
        "UPDATE t SET digits = (SELECT ?)",
        "UPDATE t SET digits = trim(?) || ''",
        "UPDATE t SET digits = nullif(?, 0)",
        "UPDATE t SET digits = min(digits, ?)",
        "UPDATE t SET digits = min(max(?, -1), 2000000)",
        "REPLACE INTO t (id, digits) SELECT DISTINCT 1, ? FROM t",
        "REPLACE INTO t (id, digits) SELECT 1, ?1 UNION SELECT 2, ?1 ORDER BY 2",
        "REPLACE INTO t (id, digits) SELECT 1, ? EXCEPT SELECT 2, digits FROM trimmed",
        "REPLACE INTO t (id, digits) SELECT id, coalesce(amount, ?) FROM t ORDER BY 2",
        "WITH v(p) AS (VALUES (?)) REPLACE INTO t SELECT id, v.*, abs(p) FROM t, v",
        "UPDATE t SET digits = CASE WHEN ?1 > 0 THEN ?1 END",
        "UPDATE t SET digits = json_object('a', ?) -> 'a'",
        "WITH v(id, digits) AS (VALUES (1, ?)) UPDATE t SET digits = v.digits FROM v WHERE v.id = t.id",
        "REPLACE INTO t (id, digits) SELECT * FROM (SELECT 1, ?)",
        "INSERT INTO t (id) VALUES (1) ON CONFLICT DO UPDATE SET digits = ? WHERE digits > ?1"
      })
  void storesEveryDigitAndTheScale(String sql) {
    for (String decimal : List.of("1234567.123456789012345670", "19.90")) {
      executeWrite(sql, decimal);
      assertThat(query("SELECT digits FROM t WHERE id = 1")).isEqualTo("[[" + decimal + "]]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount * 2 = ?",
        "amount + amount IN (SELECT ?)",
        "? IN (SELECT amount * 2)",
        "(amount * 2, id) IN ((?, 1))",
        "(amount * 2, id) = (?, 1)",
        "(SELECT sum(amount) FILTER (WHERE id = 1) * 2 = ? FROM t AS other) AND amount",
        "amount = ? / 2",
        "min(amount * 3, ?) = 19.9",
        "EXISTS (WITH v(bound) AS (VALUES (?), (100)) SELECT 1 FROM v WHERE amount * 3 > bound)",
        "EXISTS (SELECT 1 FROM (VALUES (?)) WHERE column1 = amount * 2)",
        "amount * 2 = (WITH v(bound) AS (VALUES (100), (?)) SELECT bound FROM v ORDER BY bound LIMIT 1)"
      })
  void comparesAsANumberWithANumericExpression(String condition) {
    first.execute("UPDATE t SET amount = 9.95 WHERE id = 1");
    assertThat(query("SELECT id FROM t WHERE " + condition, "19.90")).isEqualTo("[[1]]");
  }

  @Test
  void refusesAStatementWhoseRewriteWouldBeTooLarge() {
    for (String condition :
        List.of("(".repeat(5_000) + "?" + ")".repeat(5_000), "1" + " = ?1".repeat(200))) {
      assertThatThrownBy(() -> query("SELECT " + condition, "1"))
          .isInstanceOf(LimitExceededException.class);
    }
  }

  @Test
  void exactComparisonDoesNotChangeTheCollationOfAnEnclosingOne() {
    assertThat(query("SELECT id FROM t WHERE iif(id > ?, digits, '') = '5'", "0")).isEqualTo("[]");
  }

  @Test
  void resultThatMixesDecimalsAndNumbersSortsByValue() {
    assertThat(query("SELECT iif(id = 1, ?, id) AS size FROM t WHERE id < 4 ORDER BY size", "2.50"))
        .isEqualTo("[[2], [2.50], [3]]");
  }

  @Test
  void randomConditionSelectsTheSameRowsWithADecimalAndWithAnInteger() {
    first.execute("UPDATE t SET amount = nullif(id * 7 % 5, 0)");
    Random random = new Random(1);
    for (int round = 0; round < 1_000; round++) {
      String sql = "SELECT id FROM t WHERE " + createCondition(random, 2) + " ORDER BY id, ?1 + 0";
      assertThat(query(sql, "2")).as(sql).isEqualTo(query(sql, List.of(2L)));
    }
  }

  private static String createCondition(Random random, int depth) {
    return fillTemplate(
        random,
        depth,
        "V = V",
        "V <> V",
        "V < V",
        "V >= V = V",
        "V IS NOT V",
        "NOT V > V",
        "V NOT BETWEEN V AND V",
        "V IN (V, V)",
        "V NOT IN (?1, NULL)",
        "V IN (SELECT V FROM t)",
        "(V, V) <= (V, V)",
        "(V, V) != (V, V)",
        "(V, V) NOT IN (VALUES (V, V))",
        "V <= V AND V == V OR V ISNULL");
  }

  private static String createValue(Random random, int depth) {
    return depth < 0 || random.nextBoolean()
        ? List.of("?1", "id", "t.amount", "2", "NULL").get(random.nextInt(5))
        : fillTemplate(
            random,
            depth,
            "(V)",
            "V + V",
            "- V",
            "V << 1",
            "coalesce(V, V)",
            "iif(C, V, V)",
            "max(V, V)",
            "nullif(V, V)",
            "abs(V)",
            "(SELECT V)",
            "(C)",
            "CASE V WHEN V THEN V END",
            "CASE WHEN C THEN V ELSE V END");
  }

  /** Replaces each V of a random template by a value, and each C by a condition. */
  private static String fillTemplate(Random random, int depth, String... templates) {
    return Pattern.compile("\\b[VC]\\b")
        .matcher(templates[random.nextInt(templates.length)])
        .replaceAll(
            match ->
                match.group().equals("V")
                    ? createValue(random, depth - 1)
                    : createCondition(random, depth - 1));
  }

  private void executeWrite(String sql, String... decimals) {
    List<BigDecimal> parameters = Arrays.stream(decimals).map(BigDecimal::new).toList();
    first.runTransaction(
        transaction ->
            transaction.execute(first.database.parseStatement(sql, parameters), parameters));
  }

  private String query(String sql, String... decimals) {
    return query(sql, Arrays.stream(decimals).map(BigDecimal::new).toList());
  }

  private String query(String sql, List<?> parameters) {
    return Arrays.deepToString(
        StatementResult.readFrom(first.database.openCursor(sql, parameters), false)
            .rows()
            .toArray());
  }
}
