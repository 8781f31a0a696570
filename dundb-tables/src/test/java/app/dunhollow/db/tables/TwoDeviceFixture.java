package app.dunhollow.db.tables;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.VirtualScheduler;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import app.dunhollow.db.tables.snapshot.format.HeaderChunk;
import app.dunhollow.db.tables.sql.Tokenizer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two devices of one group that exchange commits only when a test says so. */
abstract class TwoDeviceFixture {
  static final String CHORES =
      "CREATE TABLE chores (id TEXT PRIMARY KEY DEFAULT (uuid()), title TEXT NOT NULL, points INTEGER DEFAULT 1 CHECK (points >= 0))";

  final TestClock clock = new TestClock();
  TestDevice first;
  TestDevice second;

  /** Returns a WITH clause that defines {@code numbers(n)} from 1 to {@code count}. */
  static String withNumbers(long count) {
    return "WITH numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT " + count + ") ";
  }

  @BeforeEach
  void openDevices(@TempDir Path directory) {
    Environment environment = new Environment(clock, new Random(1), new VirtualScheduler());
    first = new TestDevice(directory, environment);
    second = new TestDevice(directory, environment);
  }

  @AfterEach
  void closeDevices() {
    first.close();
    second.close();
  }

  void assertSyncedRows(String sql, String expectedRows) {
    first.receiveFrom(second);
    second.receiveFrom(first);
    assertThat(first.query(sql)).isEqualTo(expectedRows);
    assertThat(second.query(sql)).isEqualTo(expectedRows);
  }

  /** Runs the statements of {@code script} in one transaction. */
  static void executeScript(TestDevice device, String script) {
    device.execute(Tokenizer.splitScript(script).toArray(String[]::new));
  }

  static void ensureSchema(TestDevice device, String... statements) {
    device.runTransaction(transaction -> transaction.ensureSchema(List.of(statements)));
  }

  /** Returns the format of the last payload of {@code device}, and the version of its snapshot. */
  static List<Integer> getFormats(TestDevice device) throws IOException {
    return List.of(
        (int) TestCluster.getLastCommit(device).output().payload().byteAt(0),
        HeaderChunk.parseFrom(TestSnapshot.build(device, 100).chunks().get(0)).getFormatVersion());
  }

  /** Returns the kind and the primary key of each conflict. */
  static List<String> listConflicts(TestDevice device) {
    return device.database.listConflicts().stream()
        .map(conflict -> conflict.kind() + " " + conflict.primaryKey())
        .toList();
  }

  void exchangeAndMigrate() {
    do {
      first.receiveFrom(second);
      second.receiveFrom(first);
    } while (Stream.of(first, second).filter(TestDevice::migrateLateRows).toList().size() > 0);
  }

  void executeSynced(String script) {
    executeScript(first, script);
    second.receiveFrom(first);
    clock.wallMillis += 1000;
  }
}
