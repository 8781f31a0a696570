package app.dunhollow.db.tables;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.state.SnapshotSource;
import app.dunhollow.db.core.state.TableComparison;
import app.dunhollow.db.tables.merge.TombstoneScan;
import app.dunhollow.db.tables.row.ErasedKeys;
import app.dunhollow.db.tables.snapshot.TestSnapshot;
import app.dunhollow.db.tables.sql.ParsedStatement;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Hashing the keys of deleted rows must change no row, in any order of commits and snapshots. */
class ErasedKeyPropertyTest {
  private static final String SELECT_ROWS = "SELECT * FROM guests ORDER BY email";

  private final Set<TestCluster.Commit> erasures = new HashSet<>();
  private final Map<TestDevice, TestDevice> references = new LinkedHashMap<>();
  private TestCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource(Seeds.SOURCE)
  void rowsEqualThoseOfADeviceThatIgnoresTheErasures(long seed, @TempDir Path directory) {
    cluster = new TestCluster(directory, seed, 7);
    List<TestDevice> writers = cluster.devices.subList(0, 3);
    writers
        .get(0)
        .execute(
            "CREATE TABLE guests (email TEXT PRIMARY KEY, a INTEGER, n INTEGER COUNTER DEFAULT 0)");
    for (int index = 0; index < writers.size(); index++) {
      cluster.syncDevice(writers.get(index), writers);
      references.put(writers.get(index), cluster.devices.get(3 + index));
    }
    for (int step = 0; step < 150; step++) {
      TestDevice device = cluster.pickOne(writers);
      TestDevice other = cluster.pickOne(writers);
      cluster.advanceClock();
      switch (cluster.random.nextInt(12)) {
        case 0 -> cluster.syncDevice(device, List.of(other));
        case 1 -> cluster.installSnapshot(device, other);
        case 2, 3 -> eraseKeys(device);
        case 4 -> assertLaterCommitsExplainTheTables(device, other);
        default -> changeRow(device, step);
      }
      assertRowsEqualReference(device);
    }
    writers.forEach(device -> cluster.syncDevice(device, writers));
    TestDevice joiner = cluster.devices.get(6);
    cluster.installSnapshot(joiner, writers.get(0));
    for (TestDevice device : writers) {
      assertRowsEqualReference(device);
      assertThat(computeDigests(device)).isEqualTo(computeDigests(joiner));
    }
    assertThat(erasures).isNotEmpty();
  }

  private void changeRow(TestDevice device, int value) {
    String key = "'guest" + cluster.random.nextInt(4) + "@example.com'";
    String insert = " INTO guests (email, a) VALUES (" + key + ", " + value + ")";
    switch (cluster.random.nextInt(8)) {
      case 0 -> device.execute("INSERT OR IGNORE" + insert);
      case 1, 2 -> device.execute("REPLACE" + insert);
      case 3 ->
          device.runTransaction(
              transaction -> transaction.seed(ParsedStatement.parse("INSERT" + insert), List.of()));
      case 4 ->
          device.execute(
              "UPDATE guests SET "
                  + cluster.pickOne(List.of("a = " + value, "n = n + 1"))
                  + " WHERE email = "
                  + key);
      default -> device.execute("DELETE FROM guests WHERE email = " + key);
    }
  }

  private void eraseKeys(TestDevice device) {
    int commitCount = device.commits.size();
    for (TombstoneScan scan = new TombstoneScan(device.database.getCatalog()); scan.hasNext(); ) {
      device.runTransaction(transaction -> transaction.eraseKeys(scan));
    }
    device.commits.stream()
        .skip(commitCount)
        .forEach(output -> erasures.add(new TestCluster.Commit(device.id, output)));
    ByteString tableId = device.database.getCatalog().getTable("guests").getId();
    device
        .database
        .getTableStore()
        .getRows(tableId)
        .scanStates((key, state) -> assertThat(ErasedKeys.isPlainTombstone(state)).isFalse());
  }

  /**
   * A checkpoint of {@code builder} must draw no objection from a {@code verifier} that has more
   * commits.
   */
  private void assertLaterCommitsExplainTheTables(TestDevice verifier, TestDevice builder) {
    List<ByteString> chunks = TestSnapshot.build(builder, 100).chunks();
    cluster.syncDevice(verifier, List.of(builder));
    Set<TestCluster.Commit> laterCommits = cluster.getHeldCommits(verifier);
    laterCommits.removeAll(cluster.getHeldCommits(builder));
    try (SnapshotSource source = verifier.database.openSnapshot(100)) {
      TableComparison comparison = requireNonNull(source.beginComparison());
      laterCommits.forEach(
          commit -> comparison.addLaterCommit(commit.author(), commit.output().payload()));
      chunks.stream()
          .skip(1)
          .forEach(comparison.addCheckpoint(chunks.get(0), BigInteger.TEN.pow(9)));
      assertThat(comparison.finish()).isEqualTo(TableComparison.Result.EQUAL);
      assertThat(
              source.isDerivableFrom(
                  chunks,
                  BigInteger.TEN.pow(9),
                  visitor ->
                      laterCommits.forEach(
                          commit -> visitor.accept(commit.author(), commit.output().payload()))))
          .isTrue();
    }
  }

  private void assertRowsEqualReference(TestDevice device) {
    TestDevice reference = requireNonNull(references.get(device));
    for (TestCluster.Commit commit : cluster.getHeldCommits(device)) {
      if (!erasures.contains(commit)) {
        reference.database.applyCommit(commit.author(), commit.output().payload(), true);
      }
    }
    reference.execute();
    assertThat(device.query(SELECT_ROWS)).isEqualTo(reference.query(SELECT_ROWS));
  }

  private static Map<String, Long> computeDigests(TestDevice device) {
    try (SnapshotSource source = device.database.openSnapshot(100)) {
      return source.computeTableDigests();
    }
  }
}
