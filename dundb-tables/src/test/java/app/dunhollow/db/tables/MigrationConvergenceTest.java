package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Devices run unrelated migrations over the same few names. No merge may fail, and all must agree.
 */
class MigrationConvergenceTest {
  /** T and U stand for two table names, and A, B and C for three column names. */
  private static final String CREATE =
      "CREATE TABLE #T (id INTEGER PRIMARY KEY, #A TEXT CHECK (#A <> ''), #B REFERENCES #U)";

  private static final List<String> TRANSACTIONS =
      List.of(
          CREATE,
          "CREATE TABLE #T (#A, #B, #C AS (#A || #B), CHECK (#A <> #B))",
          "INSERT INTO #T (#A) VALUES ('#B')",
          "INSERT INTO #T DEFAULT VALUES",
          "UPDATE #T SET #A = ifnull(#A, 0) + 1",
          "ALTER TABLE #T RENAME TO #U",
          "ALTER TABLE #T RENAME #A TO #B",
          "ALTER TABLE #T DROP #A",
          "ALTER TABLE #T ADD #A INTEGER COUNTER DEFAULT 0",
          "ALTER TABLE #T ADD #A AS (#B + 1)",
          "ALTER TABLE #T ADD #A CHECK (#A <> #B)",
          "CREATE TABLE #U (id INTEGER PRIMARY KEY, #A, #B); INSERT INTO #U (#A) SELECT #C FROM #T; DROP TABLE #T",
          "ALTER TABLE #T RENAME TO #U; "
              + CREATE
              + "; INSERT INTO #T (#A) SELECT #A || 'x' FROM #U",
          "CREATE UNIQUE INDEX by_#A ON #T (#A)",
          "CREATE VIEW view_#A AS SELECT #A FROM #T",
          "CREATE VIRTUAL TABLE search_#A USING fts5(#A, content='#T')",
          "CREATE TRIGGER on_#A AFTER INSERT ON #T BEGIN UPDATE #U SET #A = new.#B; END",
          "DROP TABLE #T");

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void devicesAgreeAfterUnrelatedMigrations(long seed, @TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, seed, 3)) {
      for (int step = 0; step < 150; step++) {
        cluster.advanceClock();
        runStep(cluster, cluster.pickOne(cluster.devices));
      }
      cluster.devices.forEach(device -> cluster.syncDevice(device, cluster.devices));
      TestDevice expected = cluster.devices.get(0);
      assertThat(expected.database.getCatalog().getRevision()).isPositive();
      for (TestDevice device : cluster.devices) {
        assertThat(computeDigests(device)).isEqualTo(computeDigests(expected));
        TwoDeviceFixture.ensureSchema(device);
        assertThat(dumpSharedState(device)).isEqualTo(dumpSharedState(expected));
      }
    }
  }

  private static void runStep(TestCluster cluster, TestDevice device) {
    if (cluster.random.nextInt(8) == 0) {
      cluster.syncDevice(device, List.of(cluster.pickOne(cluster.devices)));
      return;
    }
    try {
      if (device == cluster.devices.get(2) && cluster.random.nextInt(8) == 0) {
        TwoDeviceFixture.ensureSchema(device, substituteNames(CREATE, cluster.random));
      } else {
        device.execute(
            Tokenizer.splitScript(substituteNames(cluster.pickOne(TRANSACTIONS), cluster.random))
                .toArray(String[]::new));
      }
    } catch (DunDbException e) {
      assertThat(e)
          .isInstanceOfAny(
              InvalidSqlException.class,
              UnsupportedSchemaException.class,
              ConstraintViolationException.class);
    }
  }

  private static Map<String, Long> computeDigests(TestDevice device) {
    try (SnapshotSource source = device.database.openSnapshot()) {
      return source.computeTableDigests();
    }
  }

  /** Omits the triggers of search indexes, which a device builds on demand. */
  private static String dumpSharedState(TestDevice device) {
    return String.join("\n", device.dumpDatabase()).replaceAll("\\[_dundb_search [^]]*](, )?", "");
  }

  private static String substituteNames(String template, Random random) {
    List<String> tables = new ArrayList<>(List.of("t", "u", "v", "w"));
    List<String> columns = new ArrayList<>(List.of("a", "b", "c", "d"));
    Collections.shuffle(tables, random);
    Collections.shuffle(columns, random);
    return template
        .replace("#T", tables.get(0))
        .replace("#U", tables.get(1))
        .replace("#A", columns.get(0))
        .replace("#B", columns.get(1))
        .replace("#C", columns.get(2));
  }
}
