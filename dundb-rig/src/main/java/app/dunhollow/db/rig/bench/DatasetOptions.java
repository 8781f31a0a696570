package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.JsonLinesDataset;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a benchmark's {@link Dataset}. */
final class DatasetOptions {
  @Option(names = "--rows", description = "Live rows in the group.")
  int rowCount = 2_000;

  @Option(names = "--tables", description = "Tables in the group.")
  int tableCount = GeneratedDataset.DEFAULT_TABLE_COUNT;

  @Option(names = "--operations-per-row", description = "Length of the history per live row.")
  double operationsPerRow = GeneratedDataset.DEFAULT_OPERATIONS_PER_ROW;

  @Option(
      names = "--dataset",
      paramLabel = "FILE",
      description = "Loads this history instead of generating one.")
  @Nullable Path datasetFile;

  Dataset createDataset(long seed) throws IOException {
    return datasetFile == null
        ? new GeneratedDataset(seed, rowCount, tableCount, operationsPerRow)
        : new JsonLinesDataset(datasetFile);
  }
}
