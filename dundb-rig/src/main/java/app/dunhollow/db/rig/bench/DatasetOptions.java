package app.dunhollow.db.rig.bench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.rig.dataset.Dataset;
import app.dunhollow.db.rig.dataset.EditPattern;
import app.dunhollow.db.rig.dataset.GeneratedDataset;
import app.dunhollow.db.rig.dataset.GeneratedDataset.Workload;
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

  @Option(names = "--deleted-per-row", description = "Deleted rows per live row.")
  double deletedPerRow = Workload.DEFAULT_DELETED_PER_ROW;

  @Option(
      names = "--edit-pattern",
      description = "The rows that updates and deletes select: ${COMPLETION-CANDIDATES}.")
  EditPattern editPattern = EditPattern.RECENT;

  @Option(names = "--age-days", description = "Time that the rows' timestamps span.")
  int ageDays = Workload.DEFAULT_AGE_DAYS;

  @Option(names = "--operations-per-commit", description = "Operations in each commit.")
  int operationsPerCommit = Dataset.MAX_OPERATIONS_PER_COMMIT;

  @Option(names = "--authors", description = "Devices that write the history, in turns.")
  int authorCount = 3;

  @Option(
      names = "--dataset",
      paramLabel = "FILE",
      description = "Loads this history instead of generating one.")
  @Nullable Path datasetFile;

  Dataset createDataset(long seed) throws IOException {
    requireAtLeast("--authors", authorCount, 1);
    return datasetFile == null
        ? new GeneratedDataset(
            seed,
            rowCount,
            tableCount,
            new Workload(
                operationsPerRow, deletedPerRow, editPattern, ageDays, operationsPerCommit))
        : new JsonLinesDataset(datasetFile);
  }
}
