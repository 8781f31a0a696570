package app.dunhollow.db.rig.storage;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.rig.cluster.Tasks;
import app.dunhollow.db.rig.dataset.ValueGenerator;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.server.host.RocksDbEngine;
import app.dunhollow.db.server.host.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs {@link StorageWorkload} in a closed loop on one storage engine. */
@Command(
    name = "storage",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measures a storage engine under the accesses of a host.")
public final class StorageBenchmarkCommand implements Callable<Integer> {
  /** The engines under comparison. */
  enum Engine {
    ROCKSDB,
    SQLITE
  }

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      description = "A new directory; it is not deleted.")
  private @Nullable Path dataDirectory;

  @Option(names = "--engine", description = "One of ${COMPLETION-CANDIDATES}.")
  private Engine engineType = Engine.ROCKSDB;

  @Option(names = "--shards", description = "Number of SQLite files.")
  private int shardCount = 8;

  @Option(names = "--groups", description = "Number of groups, of about 43 KB each.")
  private int groupCount = 20_000;

  @Option(names = "--operations", description = "Operations per phase.")
  private int operationCount = 50_000;

  @Option(names = "--threads", description = "Number of calling threads.")
  private int threadCount = 64;

  @Option(names = "--seed", description = "Seed of the choice of groups.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    Path directory = requireNonNull(dataDirectory);
    requireAtLeast("--shards", shardCount, 1);
    requireAtLeast("--groups", groupCount, 1);
    requireAtLeast("--operations", operationCount, 1);
    requireAtLeast("--threads", threadCount, 1);
    if (Files.exists(directory)) {
      throw new IllegalArgumentException(
          "--data-dir " + directory + " exists, expected a new directory");
    }
    Files.createDirectories(directory);
    List<StorageWorkload> groups =
        IntStream.range(0, groupCount).mapToObj(StorageWorkload::new).toList();
    try (StorageEngine engine = openEngine(directory)) {
      runPhase("fill", groupCount, index -> groups.get(index).createGroup(engine));
    }
    long startNanos = System.nanoTime();
    try (StorageEngine engine = openEngine(directory)) {
      printLine(
          "reopen: %d groups in %.0f ms"
              .formatted(engine.getGroupCount(), (System.nanoTime() - startNanos) / 1e6));
      runOperations(engine, groups);
    }
    try (Stream<Path> files = Files.list(directory)) {
      printLine(
          "disk: %.0f MB".formatted(files.mapToLong(file -> file.toFile().length()).sum() / 1e6));
    }
    return 0;
  }

  private void runOperations(StorageEngine engine, List<StorageWorkload> groups) {
    SplittableRandom random = new SplittableRandom(seed);
    // A replica batches the commits of its group, so one tenth of the accesses is Zipf-distributed.
    List<StorageWorkload> targets =
        IntStream.range(0, operationCount)
            .map(
                index ->
                    random.nextInt(10) == 0
                        ? ValueGenerator.drawZipfIndex(random, groupCount)
                        : random.nextInt(groupCount))
            .mapToObj(groups::get)
            .toList();
    runPhase("commit", operationCount, index -> targets.get(index).appendEntry(engine));
    runPhase("join", operationCount, index -> targets.get(index).serveJoin(engine));
    // The stress targets: 5,000 commits, 3,000 reconnects and 1,000 joins per second.
    runPhase(
        "mixed",
        operationCount,
        index -> {
          switch (index % 9) {
            case 0 -> targets.get(index).serveJoin(engine);
            case 1, 2, 3 -> targets.get(index).serveReconnect(engine);
            default -> targets.get(index).appendEntry(engine);
          }
        });
  }

  private StorageEngine openEngine(Path directory) {
    return engineType == Engine.ROCKSDB
        ? new RocksDbEngine(directory)
        : new SqliteShardEngine(directory, shardCount);
  }

  private void runPhase(String name, int count, IntConsumer operation) {
    Double[] latencyMillis = new Double[count];
    long startCpuNanos = getProcessCpuNanos();
    long startNanos = System.nanoTime();
    Tasks.runOnThreads(
        threadCount,
        count,
        index -> {
          long operationStartNanos = System.nanoTime();
          operation.accept((int) index);
          latencyMillis[(int) index] = (System.nanoTime() - operationStartNanos) / 1e6;
        });
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    long cpuNanos = getProcessCpuNanos() - startCpuNanos;
    Distribution latency = Distribution.of(List.of(latencyMillis), Double::doubleValue);
    printLine(
        "%s: %.0f operations/s, p50 %.2f ms, p99 %.2f ms, %.0f us of CPU per operation"
            .formatted(
                name,
                count / elapsedSeconds,
                latency.p50(),
                latency.p99(),
                cpuNanos / 1e3 / count));
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void printLine(String line) {
    requireNonNull(spec).commandLine().getOut().println(line);
  }
}
