package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.query.StatementResult;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Among numbers, a decimal parameter behaves like the literal that follows each {@code #}. */
class DecimalAsNumberTest extends TwoDeviceFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH kept(id) AS (VALUES (#1), (#2)) SELECT id FROM items EXCEPT SELECT id FROM kept",
        "SELECT count(*) FROM (SELECT price FROM items INTERSECT SELECT #5.00)",
        "SELECT count(DISTINCT coalesce(price, #5)) FROM items",
        "SELECT id FROM (SELECT id, coalesce(price, #10) FROM items ORDER BY 2 DESC LIMIT 1)",
        "SELECT id FROM (SELECT id, lag(price, 1, #0.00) OVER (ORDER BY id) AS previous FROM items) WHERE previous < 10",
        "WITH v(p) AS (VALUES (#50.00)) SELECT id FROM items WHERE price * 2 < (SELECT * FROM v)",
        "WITH v(p) AS (VALUES (#3)) SELECT id FROM items WHERE untyped IN v",
        "SELECT id FROM items JOIN (SELECT #3 AS untyped) USING (untyped)",
        "SELECT id FROM items WHERE price * 2 > +#10 AND price * 2 > likely(#10)",
        "SELECT json_array(coalesce(#9.5, price), p) FROM items, (SELECT #1.5 AS p)",
        "SELECT min(max(latitude, #-90), #90), typeof(min(max(untyped, #0), #90)) FROM items WHERE id = 1",
        "SELECT id FROM items WHERE latitude = (SELECT max(coalesce(latitude, #0)) FROM items)",
        "SELECT count(*) OVER (ORDER BY price RANGE BETWEEN #20.0 PRECEDING AND #1 FOLLOWING) FROM items ORDER BY id",
        "SELECT count(*) OVER (ORDER BY coalesce(price, #10) RANGE 20 PRECEDING) FROM items ORDER BY id",
        "WITH v AS (SELECT #1 AS code) SELECT id FROM items WHERE (items.code = '7' OR code = 0) AND price IS NOT (SELECT code FROM v)"
      })
  void givesTheResultOfALiteral(String template) {
    first.execute(
        "CREATE TABLE items (id INTEGER PRIMARY KEY, price NUMERIC, untyped, latitude REAL, code TEXT)",
        "INSERT INTO items VALUES (1, 5, 3, 52.52000833333334, '007'), (2, NULL, 4, NULL, '7'), (3, 19.9, 5, 1, 'x'), (4, 100, 6, 2, 'y')");
    Pattern number = Pattern.compile("#([-.0-9]+)");
    List<BigDecimal> parameters =
        number.matcher(template).results().map(match -> new BigDecimal(match.group(1))).toList();

    assertThat(query(number.matcher(template).replaceAll("?"), parameters))
        .isEqualTo(query(template.replace("#", ""), List.of()));
  }

  private String query(String sql, List<BigDecimal> parameters) {
    return Arrays.deepToString(
        StatementResult.readFrom(first.database.openCursor(sql, parameters), false)
            .rows()
            .toArray());
  }

  @Test
  void longDecimalComparesAsANumberThroughAStar() {
    String sql = "WITH v(p) AS (VALUES (?)) SELECT 2 > (SELECT * FROM v)";
    assertThat(query(sql, List.of(new BigDecimal("1.00000000000000000001")))).isEqualTo("[[1]]");
  }

  @Test
  @ExpectedToFail("A decimal that stays text in a derived table is not followed through USING")
  void decimalWithAScaleJoinsAnUntypedNumberInAWrite() {
    first.execute(
        "CREATE TABLE items (id INTEGER PRIMARY KEY, price)", "INSERT INTO items VALUES (1, 19.9)");
    String sql = "INSERT INTO items SELECT 2, 0 FROM items JOIN (SELECT ? AS price) USING (price)";
    List<BigDecimal> parameters = List.of(new BigDecimal("19.90"));
    first.runTransaction(
        transaction ->
            transaction.execute(first.database.parseStatement(sql, parameters), parameters));
    assertThat(first.query("SELECT count(*) FROM items")).isEqualTo("[[2]]");
  }
}
