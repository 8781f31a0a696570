package app.dunhollow.db.rig.sqlbench;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.report.Distribution;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the same operations on plain SQLite and on each DunDB interface, in turn, and compares. */
final class SqlBenchmark implements AutoCloseable {
  static final int BULK_ROW_COUNT = 10_000;

  private static final int WRITER_COUNT = 16;
  private static final int COMMITS_PER_WRITER = 25;

  private final Path directory;
  private final long seed;
  private final int roundCount;
  private final Pattern operationFilter;
  private final SqlWorkload workload;
  private final Map<String, SqlTarget> targets = new LinkedHashMap<>();
  private final Map<String, Map<String, Distribution>> millis = new LinkedHashMap<>();
  private final List<String> failures = new ArrayList<>();

  SqlBenchmark(Path directory, long seed, int roundCount, Pattern operationFilter) {
    this.operationFilter = operationFilter;
    this.directory = directory;
    this.seed = seed;
    this.roundCount = roundCount;
    workload = new SqlWorkload(seed);
  }

  /** The operations that add rows come last, so that the others see exactly {@code rowCount}. */
  SqlReport runBenchmark(int rowCount) throws SQLException {
    targets.put("sqlite", new SqliteTarget(directory.resolve("sqlite.db")));
    targets.put("signed log", new SignedLogTarget(directory.resolve("signed-log.db")));
    targets.put("java", openJavaTarget());
    targets.put("transaction", new TransactionTarget(directory.resolve("transaction")));
    targets.put("jdbc", new JdbcTarget(directory.resolve("jdbc")));
    targets.put("http", new HttpTarget(directory.resolve("http")));
    workload.insertRows(targets.values(), rowCount);
    compareTargets(
        "query of one row", 2_000, () -> createQuery(SqlWorkload.SELECT_ROW, workload.drawKey()));
    compareTargets(
        "query of 100 rows",
        100,
        () -> createQuery(SqlWorkload.SELECT_LIST, workload.drawListId()));
    compareTargets(
        "sums over all rows",
        rowCount > BULK_ROW_COUNT ? 1 : 20,
        () -> createQuery(SqlWorkload.SELECT_SUMS));
    compareTargets(
        "commit of one update",
        1_000,
        () -> createWrite(SqlWorkload.UPDATE, workload.generateUpdate()));
    Distribution openMillis = isSelected("open and first write") ? measureOpenAndWrite() : null;
    compareTargets(
        "commit of one insert",
        100,
        () -> createWrite(SqlWorkload.INSERT, workload.generateInserts(1)));
    compareTargets("400 commits by 16 writers", 2, this::createConcurrentWrites);
    compareTargets(
        "commit of 10,000 inserts",
        1,
        () -> createWrite(SqlWorkload.INSERT, workload.generateInserts(BULK_ROW_COUNT)));
    compareTargets(
        "commit of 10,000 updates",
        1,
        () -> createWrite(SqlWorkload.UPDATE, workload.generateUpdates(BULK_ROW_COUNT)));
    checkEqual(
        "final rows", targets.values().stream().map(createQuery(SqlWorkload.SELECT_SUMS)).toList());
    close();
    return new SqlReport(rowCount, seed, millis, openMillis, measureRemoteRows(rowCount), failures);
  }

  @Override
  public void close() {
    targets.values().forEach(SqlTarget::close);
    targets.clear();
  }

  /** Each round runs {@code operationCount} operations on each target; half of them warm up. */
  private void compareTargets(
      String name,
      int operationCount,
      Supplier<Function<SqlTarget, List<Object>>> createOperation) {
    if (!isSelected(name)) {
      return;
    }

    Map<String, List<Double>> samples = new LinkedHashMap<>();
    for (int round = 0; round < 2 * roundCount; round++) {
      if (round == roundCount) {
        samples.clear();
      }
      var operations = Stream.generate(createOperation).limit(operationCount).toList();
      List<List<Object>> results = new ArrayList<>();
      targets.forEach(
          (targetName, target) -> {
            List<Object> targetResults = new ArrayList<>();
            List<Double> times = samples.computeIfAbsent(targetName, key -> new ArrayList<>());
            operations.forEach(
                operation ->
                    times.add(measureMillis(() -> targetResults.add(operation.apply(target)))));
            results.add(targetResults);
          });
      checkEqual(name, results);
    }
    Map<String, Distribution> byTarget = new LinkedHashMap<>();
    samples.forEach((target, times) -> byTarget.put(target, Distribution.of(times, time -> time)));
    millis.put(name, byTarget);
  }

  /** Times {@code Device.open}, threads and key included, up to the first acknowledged write. */
  private Distribution measureOpenAndWrite() {
    List<Double> times = new ArrayList<>();
    for (int round = 0; round < 20 * roundCount; round++) {
      List<Object[]> update = workload.generateUpdate();
      SqlTarget closing = requireNonNull(targets.get("java"));
      targets.values().stream()
          .filter(target -> target != closing)
          .forEach(target -> target.writeRows(SqlWorkload.UPDATE, update));
      closing.close();
      times.add(
          measureMillis(
              () -> {
                JavaTarget reopened = openJavaTarget();
                targets.put("java", reopened);
                reopened.writeRows(SqlWorkload.UPDATE, update);
              }));
    }

    return Distribution.of(times.subList(times.size() / 2, times.size()), time -> time);
  }

  private Map<String, Distribution> measureRemoteRows(int rowCount) throws SQLException {
    try (RemoteApplyBenchmark remote =
        new RemoteApplyBenchmark(directory, new SqlWorkload(seed), failures)) {
      return remote.measureRates(rowCount, this::isSelected);
    }
  }

  private boolean isSelected(String operation) {
    return operationFilter.matcher(operation).find();
  }

  private Function<SqlTarget, List<Object>> createConcurrentWrites() {
    List<List<Object[]>> rowsByWriter =
        Stream.generate(() -> workload.generateInserts(COMMITS_PER_WRITER))
            .limit(WRITER_COUNT)
            .toList();
    return target -> {
      Tasks.runInParallel(
          rowsByWriter,
          rows ->
              rows.forEach(row -> target.writeRows(SqlWorkload.INSERT, List.<Object[]>of(row))));
      return List.of();
    };
  }

  private JavaTarget openJavaTarget() {
    return new JavaTarget(directory.resolve("java"));
  }

  private void checkEqual(String name, List<List<Object>> results) {
    if (!results.stream().allMatch(results.get(0)::equals)) {
      failures.add(name + ": the databases returned different results");
    }
  }

  private static Function<SqlTarget, List<Object>> createQuery(String sql, Object... parameters) {
    return target -> target.queryValues(sql, parameters);
  }

  private static Function<SqlTarget, List<Object>> createWrite(String sql, List<Object[]> rows) {
    return target -> {
      target.writeRows(sql, rows);
      return List.of();
    };
  }

  private static double measureMillis(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
