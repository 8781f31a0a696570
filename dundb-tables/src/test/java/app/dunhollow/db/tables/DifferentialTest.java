package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.capture.LocalTransaction;
import app.dunhollow.db.tables.query.StatementResult;
import app.dunhollow.db.tables.sql.ParsedStatement;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random SQL on DunDB and on plain SQLite. Only the refusals of docs/sql-reference.md may
 * differ.
 */
class DifferentialTest {
  private static final String FAILURE = "constraint violation";

  private final Random savepointRandom = new Random(1);
  private Connection sqlite;
  private List<String> tables = RandomSql.TABLES;

  @BeforeEach
  void openSqlite() throws SQLException {
    sqlite = DriverManager.getConnection("jdbc:sqlite::memory:?foreign_keys=on");
  }

  @AfterEach
  void closeSqlite() throws SQLException {
    sqlite.close();
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void resultsEqualThoseOfSqliteAndReplicate(long seed, @TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, seed, 2)) {
      TestDevice author = cluster.devices.get(0);
      TestDevice replica = cluster.devices.get(1);
      RandomSql.SCHEMA.forEach(this::runOnSqlite);
      author.execute(RandomSql.SCHEMA.toArray(String[]::new));
      // Many statements violate a constraint, so some seeds need more rounds for enough commits.
      for (int round = 0; round < (author.commits.size() > 30 ? 10 : 30); round++) {
        for (int step = 0; step < 20; step++) {
          cluster.advanceClock();
          compareTransaction(author, cluster.random);
        }
        cluster.syncDevice(replica, List.of(author));
        assertThat(replica.dumpDatabase()).isEqualTo(author.dumpDatabase());
      }
      assertThat(author.commits).hasSizeGreaterThan(30);
    }
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void compoundSourcesInsertTheSameValuesAsInSqlite(long seed, @TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, seed, 1)) {
      List<String> setup = new ArrayList<>(RandomSql.SCHEMA);
      setup.add("INSERT INTO parents VALUES (1, 1, '4', 2.5), (2, 4006381333931, 'a', 3)");
      setup.add("INSERT INTO children VALUES (1, 1, 7, '5'), (2, 2, 0.5, 6)");
      setup.add("INSERT INTO nodes VALUES (1, 1, '08', 9)");
      setup.forEach(this::runOnSqlite);
      TestDevice device = cluster.devices.get(0);
      device.execute(setup.toArray(String[]::new));
      for (int step = 0; step < 40; step++) {
        String sql =
            cluster.pickOne(List.of("REPLACE INTO notes ", "REPLACE INTO notes (id, x, y, z) "))
                + new RandomSql(cluster.random).createCompoundSource();
        device.runTransaction(transaction -> compareStatement(transaction, sql));
      }
    }
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void uniqueKeysAndSharedChecksActAsInSqlite(long seed, @TempDir Path directory) {
    compareAccountWrites(seed, directory, RandomAccountSql.listTables(seed));
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void triggersActAsInSqliteAndTheirEffectsReplicate(long seed, @TempDir Path directory) {
    List<String> schema = new ArrayList<>(RandomAccountSql.listTables(seed));
    schema.addAll(RandomAccountSql.listTriggers());
    compareAccountWrites(seed, directory, schema);
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void combinedFeaturesActAsInSqlite(long seed, @TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(directory, seed, 2)) {
      TestDevice author = cluster.devices.get(0);
      TestDevice replica = cluster.devices.get(1);
      RandomTreeSql generator = new RandomTreeSql(cluster);
      tables = RandomTreeSql.TABLES;
      generator.listSchema(true).forEach(this::runOnSqlite);
      List<String> schema = generator.listSchema(false);
      author.execute(schema.toArray(String[]::new));
      // Some schemas make most statements fail, so the run continues until enough have committed.
      for (int step = 0; step < 1_000 && (step % 100 > 0 || author.commits.size() <= 30); step++) {
        String sql = generator.createStatement();
        author.runTransaction(transaction -> compareStatement(transaction, sql));
        if (step % 10 == 9) {
          cluster.syncDevice(replica, List.of(author));
          for (TestDevice device : cluster.devices) {
            assertThat(device.query("SELECT id, y FROM search('a') ORDER BY id"))
                .isEqualTo(author.query("SELECT id, y FROM nodes WHERE y LIKE 'a%' ORDER BY id"));
          }
        }
      }
      assertThat(replica.dumpDatabase()).isEqualTo(author.dumpDatabase());
      assertThat(author.commits).hasSizeGreaterThan(30);
    }
  }

  private void compareAccountWrites(long seed, Path directory, List<String> schema) {
    try (TestCluster cluster = new TestCluster(directory, seed, 2)) {
      TestDevice author = cluster.devices.get(0);
      tables = RandomAccountSql.TABLES;
      schema.forEach(this::runOnSqlite);
      author.execute(schema.toArray(String[]::new));
      for (int step = 0; step < 150; step++) {
        String sql = new RandomAccountSql(cluster).createStatement();
        author.runTransaction(transaction -> compareStatement(transaction, sql));
      }
      cluster.syncDevice(cluster.devices.get(1), List.of(author));
      assertThat(cluster.devices.get(1).dumpDatabase()).isEqualTo(author.dumpDatabase());
      assertThat(author.commits).hasSizeGreaterThan(30);
    }
  }

  private void compareTransaction(TestDevice device, Random random) {
    runOnSqlite("BEGIN");
    List<String> statements = new ArrayList<>();
    try {
      device.runTransaction(
          transaction -> {
            List<String> savepoints = new ArrayList<>();
            do {
              statements.add(new RandomSql(random).createStatement());
              compareStatement(transaction, statements.get(statements.size() - 1));
              changeSavepoints(transaction, savepoints, savepointRandom);
            } while (random.nextBoolean());
          });
      assertThat(runOnSqlite("COMMIT")).as("%s", statements).isNotEqualTo(FAILURE);
    } catch (ConstraintViolationException e) {
      assertThat(runOnSqlite("COMMIT")).as("%s", statements).isEqualTo(FAILURE);
      runOnSqlite("ROLLBACK");
    }
  }

  private void changeSavepoints(LocalTransaction transaction, List<String> names, Random random) {
    int index = random.nextInt(names.size() + 1);
    String name = "savepoint" + index;
    if (index == names.size()) {
      names.add(name);
      transaction.getSavepoints().addSavepoint(name);
      runOnSqlite("SAVEPOINT " + name);
    } else if (random.nextBoolean()) {
      names.subList(index + 1, names.size()).clear();
      transaction.getSavepoints().rollBackTo(name);
      runOnSqlite("ROLLBACK TO " + name);
    } else {
      names.subList(index, names.size()).clear();
      transaction.getSavepoints().releaseSavepoint(name);
      runOnSqlite("RELEASE " + name);
    }
  }

  private void compareStatement(LocalTransaction transaction, String sql) {
    String description = sql + " on " + readTables(this::runOnSqlite);
    try {
      assertThat(runOnDunDb(transaction, sql)).as("%s", description).isEqualTo(runOnSqlite(sql));
    } catch (ConstraintViolationException e) {
      if (!isDocumentedRefusal(sql, e.getMessage())) {
        assertThat(runOnSqlite(sql)).as("%s: %s", description, e.getMessage()).isEqualTo(FAILURE);
      }
    } catch (InvalidSqlException e) {
      assertThat(e).as("%s", description).hasMessageEndingWith("omit the OR clause");
    }
    assertThat(readTables(query -> runOnDunDb(transaction, query)))
        .as("%s", description)
        .isEqualTo(readTables(this::runOnSqlite));
  }

  private static boolean isDocumentedRefusal(String sql, String message) {
    return message.startsWith("PRIMARY KEY column")
        || (message.startsWith("NOT NULL") && sql.contains("REPLACE"));
  }

  private List<String> readTables(UnaryOperator<String> runQuery) {
    return tables.stream().map(table -> runQuery.apply("SELECT * FROM " + table)).toList();
  }

  private static String runOnDunDb(LocalTransaction transaction, String sql) {
    StatementResult result = transaction.execute(ParsedStatement.parse(sql), List.of());
    return result.columns().isEmpty()
        ? result.changedRowCount() + " changed"
        : formatRows(result.rows());
  }

  private String runOnSqlite(String sql) {
    try (PreparedStatement statement = sqlite.prepareStatement(sql)) {
      if (!statement.execute()) {
        return statement.getUpdateCount() + " changed";
      }
      List<Object[]> rows = new ArrayList<>();
      ResultSet results = statement.getResultSet();
      while (results.next()) {
        Object[] row = new Object[results.getMetaData().getColumnCount()];
        for (int index = 0; index < row.length; index++) {
          row[index] = results.getObject(index + 1);
        }
        rows.add(row);
      }
      return formatRows(rows);
    } catch (SQLException e) {
      assertThat(e.getMessage()).as("%s", sql).contains("SQLITE_CONSTRAINT");
      return FAILURE;
    }
  }

  private static String formatRows(List<Object[]> rows) {
    for (Object[] row : rows) {
      Arrays.setAll(
          row, index -> row[index] instanceof String text ? "'" + text + "'" : row[index]);
    }
    return rows.stream().map(Arrays::deepToString).sorted().toList().toString();
  }
}
