package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.tables.query.StatementResult;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Compares random queries with decimal parameters to the same queries with literals. */
class DecimalPropertyTest extends TwoDeviceFixture {
  private static final int QUERY_COUNT = Integer.getInteger("dundb.decimalQueryCount", 4_000);
  private static final Pattern DECIMAL = Pattern.compile("#([-+.E0-9]+)");

  /** In a template, V is a value, C a condition and D a decimal. */
  private static final Pattern SYMBOL = Pattern.compile("\\b[VCD]\\b");

  private static final List<String> DECIMALS =
      List.of(
          "#5", "#5.00", "#0", "#0.00", "#10.5", "#-3", "#100", "#1E+2", "#2.50", "#9", "#1E-7");
  private static final List<String> ATOMS =
      List.of("p", "q", "t.u", "D", "D", "D", "(5 + 0)", "NULL");
  private static final List<String> VALUES =
      splitTemplates(
          """
          coalesce(V, V); ifnull(V, 7); nullif(V, V); min(V, V); max(V, V, V); min(max(V, 0), 50)
          iif(C, V, V); CASE WHEN C THEN V ELSE V END; CASE V WHEN V THEN V WHEN V THEN 1 END
          V + V; V * V; V / V; V % V; - V; + V; (V); abs(V); likely(V); CAST(V AS INTEGER)
          (SELECT V); (SELECT * FROM (SELECT V)); (SELECT max(V) FROM t); (SELECT min(DISTINCT V) FROM t)
          (SELECT count(DISTINCT V) FROM t); (json_array(V) ->> 0)
          """);
  private static final List<String> CONDITIONS =
      splitTemplates(
          """
          V = V; V < V; V >= V; V IS NOT V; V BETWEEN V AND V; V IN (V, V); V NOT IN (V, 'a', D)
          V IN (SELECT V FROM t WHERE id > 2); (V, V) < (V, V); V ISNULL OR V > V
          """);
  private static final List<String> QUERIES =
      splitTemplates(
          """
          SELECT id FROM t WHERE C; SELECT V, C FROM t; SELECT id FROM t ORDER BY V, id
          SELECT id, V AS p FROM t ORDER BY p DESC, id; SELECT id, V x FROM t WHERE x > q ORDER BY 2, 1
          SELECT min(id) FROM t GROUP BY V ORDER BY 1; SELECT V AS x, count(*) FROM t GROUP BY x ORDER BY 1
          SELECT DISTINCT NOT q, V FROM t ORDER BY 2, 1; SELECT V FROM t UNION SELECT V FROM t ORDER BY 1
          SELECT V AS x FROM t UNION ALL SELECT D ORDER BY x
          SELECT count(*) FROM (SELECT V FROM t EXCEPT SELECT D); SELECT V FROM t INTERSECT SELECT D
          SELECT *, V FROM (SELECT id, q, V AS u, V AS p FROM t) t WHERE C ORDER BY 3, 1
          SELECT p, V FROM (SELECT * FROM (SELECT id, q, u, V p FROM t)) AS t ORDER BY V, id
          WITH w(u) AS (VALUES (D), (D)) SELECT id, w.u FROM t JOIN w USING (u) ORDER BY 1
          WITH w(u) AS (VALUES (D), (D)) SELECT * FROM w NATURAL JOIN t ORDER BY id
          WITH w(x) AS (VALUES (D), (D)) SELECT id, (SELECT max(x) FROM w) FROM t WHERE V IN w
          WITH a AS (SELECT t.*, b.* FROM t, b), b(x) AS (VALUES (D), (D)) SELECT x, x % 7 FROM a t WHERE x > V ORDER BY x
          SELECT rank() OVER (PARTITION BY V ORDER BY V) FROM t ORDER BY id
          SELECT x, lag(x) OVER (ORDER BY x, id) < 6 FROM (SELECT id, V AS x FROM t) ORDER BY id
          """);

  private final Random random = new Random(1);

  @Test
  void randomQueryGivesTheResultOfLiterals() {
    first.execute(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, p NUMERIC, q REAL, u)",
        "INSERT INTO t VALUES (1, 9, 0.25, 5), (2, NULL, 5, 2.5), (3, 2, 10.5, NULL), (4, 100, NULL, 100), (5, 5, -3, 9), (6, 0, 0, 0)");
    List<String> mismatches = new ArrayList<>();
    for (int round = 0; round < QUERY_COUNT; round++) {
      String template = expandTemplate(QUERIES, 2);
      List<BigDecimal> parameters =
          DECIMAL.matcher(template).results().map(match -> new BigDecimal(match.group(1))).toList();
      // A bare integer in ORDER BY would be the position of a column.
      String expected = queryNumbers(DECIMAL.matcher(template).replaceAll("($1 + 0)"), List.of());
      String actual = queryNumbers(DECIMAL.matcher(template).replaceAll("?"), parameters);
      if (!actual.equals(expected)) {
        mismatches.add("\n" + template + " returned " + actual + ", expected " + expected);
      }
    }
    mismatches.sort(Comparator.comparing(String::length));
    assertThat(mismatches).isEmpty();
  }

  private String expandTemplate(List<String> templates, int depth) {
    return SYMBOL
        .matcher(templates.get(random.nextInt(templates.size())))
        .replaceAll(
            match ->
                switch (match.group()) {
                  case "D" -> expandTemplate(DECIMALS, 0);
                  case "C" -> expandTemplate(CONDITIONS, depth - 1);
                  default ->
                      expandTemplate(
                          depth > 0 && random.nextInt(3) > 0 ? VALUES : ATOMS, depth - 1);
                });
  }

  private String queryNumbers(String sql, List<BigDecimal> parameters) {
    return StatementResult.readFrom(first.database.openCursor(sql, parameters), false)
        .rows()
        .stream()
        .map(
            row ->
                Arrays.stream(row)
                    .map(
                        value ->
                            value == null
                                ? "NULL"
                                : new BigDecimal(value.toString())
                                    .stripTrailingZeros()
                                    .toPlainString())
                    .toList())
        .toList()
        .toString();
  }

  private static List<String> splitTemplates(String text) {
    return List.of(text.strip().split("; |\n", -1));
  }
}
