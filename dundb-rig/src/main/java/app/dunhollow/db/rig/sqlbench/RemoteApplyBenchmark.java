package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.Device;
import app.dunhollow.db.rig.report.Distribution;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Times a second device from its start until it has stored the commits that it had missed. So a
 * rate includes opening the device, the handshake, the transfer, verification and decryption.
 */
final class RemoteApplyBenchmark {
  private static final int WARM_UP_ROUND_COUNT = 1;
  private static final int ROUND_COUNT = 3;
  private static final int BULK_COMMIT_COUNT = 5;
  private static final int SMALL_COMMIT_COUNT = 5_000;
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(10);

  private record Operation(
      String name, String sql, int commitCount, Supplier<List<Object[]>> generateRows) {}

  private final JavaTarget writer;
  private final Path followerDirectory;
  private final List<Operation> operations;
  private final List<String> failures;

  RemoteApplyBenchmark(
      JavaTarget writer, Path followerDirectory, SqlWorkload workload, List<String> failures) {
    this.writer = writer;
    this.followerDirectory = followerDirectory;
    this.failures = failures;
    operations =
        List.of(
            new Operation(
                "remote inserts",
                SqlWorkload.INSERT,
                BULK_COMMIT_COUNT,
                () -> workload.generateInserts(SqlBenchmark.BULK_ROW_COUNT)),
            new Operation(
                "remote updates",
                SqlWorkload.UPDATE,
                BULK_COMMIT_COUNT,
                () -> workload.generateUpdates(SqlBenchmark.BULK_ROW_COUNT)),
            new Operation(
                "remote one-row commits",
                SqlWorkload.UPDATE,
                SMALL_COMMIT_COUNT,
                workload::generateUpdate));
  }

  /** Returns the rows per second of each operation whose name passes {@code filter}. */
  Map<String, Distribution> measureRates(Predicate<String> filter) {
    Map<String, Distribution> rates = new LinkedHashMap<>();
    for (Operation operation : operations) {
      if (!filter.test(operation.name())) {
        continue;
      }
      if (rates.isEmpty()) {
        try (Device follower = Device.builder(followerDirectory).open()) {
          follower
              .joinGroup(writer.getGroup().createInvitation().text())
              .awaitWritable(SYNC_TIMEOUT);
        }
      }
      List<Double> samples = new ArrayList<>();
      while (samples.size() < WARM_UP_ROUND_COUNT + ROUND_COUNT) {
        samples.add(measureRate(operation));
      }
      rates.put(
          operation.name(),
          Distribution.of(samples.subList(WARM_UP_ROUND_COUNT, samples.size()), rate -> rate));
    }
    return rates;
  }

  private double measureRate(Operation operation) {
    long rowCount = 0;
    for (int commit = 0; commit < operation.commitCount(); commit++) {
      List<Object[]> rows = operation.generateRows().get();
      writer.writeRows(operation.sql(), rows);
      rowCount += rows.size();
    }
    long startNanos = System.nanoTime();
    try (JavaTarget follower = new JavaTarget(followerDirectory)) {
      follower.getGroup().awaitCaughtUp(SYNC_TIMEOUT);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      if (!follower
          .queryValues(SqlWorkload.SELECT_SUMS)
          .equals(writer.queryValues(SqlWorkload.SELECT_SUMS))) {
        failures.add(operation.name() + ": the devices have different rows");
      }
      return rowCount / seconds;
    }
  }
}
