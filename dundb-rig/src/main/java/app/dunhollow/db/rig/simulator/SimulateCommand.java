package app.dunhollow.db.rig.simulator;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;
import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.core.files.Directories;
import app.dunhollow.db.rig.cluster.Tasks;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code dundb rig simulate}: runs a range of seeds in parallel, and exits with 1 if any fails. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs the production code under seeded faults in virtual time.")
public final class SimulateCommand implements Callable<Integer> {
  /** A file system in memory, where there is one, makes each fsync free. */
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  /** Every machine of a seed verifies the same signatures. */
  private static final int SIGNATURE_CACHE_SLOT_COUNT = 1 << 16;

  @Option(names = "--first-seed", description = "The first seed of the range.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of seeds.")
  long seedCount = 1_000;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "Runs only this seed, and prints its trace.")
  @Nullable Long tracedSeed;

  @Option(
      names = "--replay-every",
      description = "Every multiple of this runs twice, with equal traces.")
  long replayInterval = 20;

  @Option(
      names = "--without",
      split = ",",
      description = "Disables features: ${COMPLETION-CANDIDATES}.")
  Set<Feature> disabledFeatures = EnumSet.noneOf(Feature.class);

  @Option(names = "--only", description = "Skips the seeds that do not enable this feature.")
  @Nullable Feature requiredFeature;

  @Option(
      names = "--min-delay",
      description = "Skips the seeds that allow a one-way delay below this, in ms.")
  int minDelayMillis;

  @Option(
      names = "--min-slack",
      description = "Prints each heal that leaves less than this of its budget, in ms.")
  long minSlackMillis = 1_000;

  @Option(
      names = "--trace-directory",
      description = "Receives the trace of each seed that fails or has too little slack.")
  @Nullable Path traceDirectory;

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    requireAtLeast("--seeds", seedCount, 1);
    requireAtLeast("--threads", threadCount, 1);
    requireAtLeast("--replay-every", replayInterval, 1);
    // Injected faults would otherwise fill the terminal with the warnings of replicas and hosts.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.app.dunhollow.db", "error");
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    SimulationReport report = new SimulationReport(output, minSlackMillis);
    long startNanos = System.nanoTime();
    Path directory =
        Files.isWritable(MEMORY_DIRECTORY)
            ? Files.createTempDirectory(MEMORY_DIRECTORY, "dundb-simulator")
            : Files.createTempDirectory("dundb-simulator");
    try {
      if (tracedSeed == null) {
        Tasks.runOnThreads(
            threadCount,
            seedCount,
            index -> {
              if (isSelected(firstSeed + index)) {
                SeedResult result = runSeed(firstSeed + index, directory, null);
                report.addResult(result);
                writeTraceIfNeeded(result, directory);
              }
            });
      } else {
        report.addResult(runSeed(tracedSeed, directory, output::println));
      }
    } finally {
      Directories.deleteTree(directory);
    }
    report.printSummary(Duration.ofNanos(System.nanoTime() - startNanos));
    return report.hasFailures() ? 1 : 0;
  }

  private void writeTraceIfNeeded(SeedResult result, Path directory) {
    if (traceDirectory == null
        || (result.failure() == null
            && result.heals().stream().allMatch(heal -> heal.slackMillis() >= minSlackMillis))) {
      return;
    }
    List<String> lines = new ArrayList<>();
    Simulation.runSeed(result.seed(), getFeatures(), directory, lines::add);
    try {
      Files.write(Files.createDirectories(traceDirectory).resolve(result.seed() + ".txt"), lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isSelected(long seed) {
    Map<Feature, Choices> features = Feature.selectFeatures(seed, getFeatures());
    return (requiredFeature == null || features.containsKey(requiredFeature))
        && Scenario.generate(seed, new Choices(seed), features).minDelayMillis() >= minDelayMillis;
  }

  private Set<Feature> getFeatures() {
    Set<Feature> features = EnumSet.allOf(Feature.class);
    features.removeAll(disabledFeatures);
    return features;
  }

  private SeedResult runSeed(long seed, Path directory, @Nullable Consumer<String> traceOutput) {
    SeedResult result = Simulation.runSeed(seed, getFeatures(), directory, traceOutput);
    if (result.failure() != null || seed % replayInterval != 0) {
      return result;
    }
    long replayHash = Simulation.runSeed(seed, getFeatures(), directory, null).traceHash();
    return replayHash == result.traceHash()
        ? result
        : result.withFailure(
            Invariant.EXACT_REPLAY, "traceHash=" + replayHash + ", expected " + result.traceHash());
  }
}
