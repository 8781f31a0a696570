package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.Device;
import app.dunhollow.db.rig.report.Distribution;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Times a second device from its start until it has stored the commits that it had missed. So a
 * rate includes opening the device, the handshake, the transfer, verification and decryption.
 *
 * <p>The reference is plain SQLite, which opens its file and runs the same statements in a single
 * transaction, with a page cache as large as DunDB's.
 */
final class RemoteApplyBenchmark implements AutoCloseable {
  private static final int WARM_UP_ROUND_COUNT = 1;
  private static final int ROUND_COUNT = 3;
  private static final int BULK_CHANGE_COUNT = 50_000;
  private static final int SMALL_COMMIT_COUNT = 5_000;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(10);

  private record Operation(
      String name, String sql, int changeCount, Supplier<List<Object[]>> generateCommit) {}

  private final JavaTarget writer;
  private final Path followerDirectory;
  private final Path referenceFile;
  private final SqlWorkload workload;
  private final List<String> failures;

  RemoteApplyBenchmark(Path directory, SqlWorkload workload, List<String> failures) {
    writer = new JavaTarget(Device.builder(directory.resolve("writer")).listen("127.0.0.1:0"));
    followerDirectory = directory.resolve("follower");
    referenceFile = directory.resolve("reference.db");
    this.workload = workload;
    this.failures = failures;
  }

  /**
   * Returns the rows per second of each operation whose name passes {@code filter}. Inserts come
   * last, so that the other operations see exactly {@code rowCount} rows.
   */
  Map<String, Distribution> measureRates(int rowCount, Predicate<String> filter)
      throws SQLException {
    List<Operation> operations =
        Stream.of(
                new Operation(
                    "remote one-row commits",
                    SqlWorkload.UPDATE,
                    SMALL_COMMIT_COUNT,
                    workload::generateUpdate),
                new Operation(
                    "remote skewed updates",
                    SqlWorkload.UPDATE,
                    BULK_CHANGE_COUNT,
                    () -> workload.generateSkewedUpdates(SqlBenchmark.BULK_ROW_COUNT)),
                new Operation(
                    "remote uniform updates",
                    SqlWorkload.UPDATE,
                    BULK_CHANGE_COUNT,
                    () -> workload.generateUpdates(SqlBenchmark.BULK_ROW_COUNT)),
                new Operation(
                    "remote inserts",
                    SqlWorkload.INSERT,
                    BULK_CHANGE_COUNT,
                    () -> workload.generateInserts(SqlBenchmark.BULK_ROW_COUNT)))
            .filter(operation -> filter.test(operation.name()))
            .toList();
    if (!operations.isEmpty()) {
      createRows(rowCount);
    }
    Map<String, Distribution> rates = new LinkedHashMap<>();
    for (Operation operation : operations) {
      List<Double> followerRates = new ArrayList<>();
      List<Double> referenceRates = new ArrayList<>();
      while (followerRates.size() < WARM_UP_ROUND_COUNT + ROUND_COUNT) {
        List<Object[]> changes = writeCommits(operation);
        referenceRates.add(changes.size() / measureReferenceSeconds(operation, changes));
        followerRates.add(changes.size() / measureFollowerSeconds(operation));
      }
      rates.put(operation.name(), summarizeRates(followerRates));
      rates.put(operation.name() + ", sqlite", summarizeRates(referenceRates));
    }
    return rates;
  }

  @Override
  public void close() {
    writer.close();
  }

  private static Distribution summarizeRates(List<Double> rates) {
    return Distribution.of(rates.subList(WARM_UP_ROUND_COUNT, rates.size()), rate -> rate);
  }

  private void createRows(int rowCount) throws SQLException {
    try (SqliteTarget reference = new SqliteTarget(referenceFile);
        Device follower = Device.builder(followerDirectory).open()) {
      follower.joinGroup(writer.getGroup().createInvitation().text()).awaitWritable(SYNC_TIMEOUT);
      workload.insertRows(List.of(reference, writer), rowCount);
      writer.getGroup().awaitReplicated(SYNC_TIMEOUT);
    }
  }

  private List<Object[]> writeCommits(Operation operation) {
    List<Object[]> changes = new ArrayList<>();
    while (changes.size() < operation.changeCount()) {
      List<Object[]> rows = operation.generateCommit().get();
      writer.writeRows(operation.sql(), rows);
      changes.addAll(rows);
    }
    return changes;
  }

  private double measureReferenceSeconds(Operation operation, List<Object[]> changes)
      throws SQLException {
    long startNanos = System.nanoTime();
    try (SqliteTarget reference = new SqliteTarget(referenceFile)) {
      reference.prepareForBulkWrite();
      reference.writeRows(operation.sql(), changes);
      return (System.nanoTime() - startNanos) / 1e9;
    }
  }

  private double measureFollowerSeconds(Operation operation) {
    long startNanos = System.nanoTime();
    try (JavaTarget follower = new JavaTarget(followerDirectory)) {
      follower.getGroup().awaitCaughtUp(SYNC_TIMEOUT);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (!follower
          .queryValues(SqlWorkload.SELECT_SUMS)
          .equals(writer.queryValues(SqlWorkload.SELECT_SUMS))) {
        failures.add(operation.name() + ": the devices have different rows");
      }
      return seconds;
    }
  }
}
