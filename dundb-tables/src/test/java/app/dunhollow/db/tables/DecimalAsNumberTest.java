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

/** Among numbers, a decimal parameter behaves like the literal that follows each {@code #}. */
class DecimalAsNumberTest extends TwoDeviceFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT min(max(#25, 0), 100), max(0, min(#-3, 100)), min(coalesce(#25, price), 100) FROM items",
        "SELECT CAST(#1E+3 AS INTEGER), 2500 % #1E+3, printf('%d %d', #1E+3, #1E-7)",
        "SELECT id, max(50 - price, #0) AS price FROM items ORDER BY price DESC",
        "SELECT id, coalesce(50 - price, #40) AS price FROM items ORDER BY price DESC",
        "SELECT id, CASE id WHEN 1 THEN 'B' WHEN 2 THEN 'a' WHEN 3 THEN #5 ELSE price END AS x FROM items ORDER BY x COLLATE NOCASE",
        "SELECT DISTINCT coalesce(price, #5) FROM items",
        "SELECT sum(latitude) / 4 FROM items GROUP BY id HAVING sum(latitude) IN (#2)",
        "SELECT x FROM (SELECT *, coalesce(value, #5) AS x FROM json_each('[1, null, 20]') ORDER BY 9)",
        "SELECT natural + 1 > #1.5 FROM (SELECT 2 AS natural)",
        "SELECT price FROM items EXCEPT SELECT #5",
        "SELECT price FROM items INTERSECT SELECT #5",
        "SELECT id FROM items WHERE code COLLATE NOCASE IN (#1, 'X')",
        "SELECT id FROM items WHERE code IN (#1, '7')",
        "WITH v(p) AS (VALUES (#3.00000000000000000001)) SELECT id FROM items WHERE untyped > (SELECT * FROM (SELECT * FROM v))",
        "SELECT id FROM (SELECT id, coalesce(price, #10.00000000000000000001) FROM items ORDER BY 2 DESC LIMIT 1)",
        "SELECT id FROM items JOIN (SELECT #52.52000833333334 AS latitude) USING (latitude)",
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
    Pattern number = Pattern.compile("#([-+.E0-9]+)");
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
