package app.dunhollow.db.rig.sqlbench;

import static app.dunhollow.db.rig.cluster.OptionChecks.requireAtLeast;

import app.dunhollow.db.core.files.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb rig bench sql}. */
@Command(
    name = "sql",
    description = "Times commits and queries through Java, JDBC and HTTP beside plain SQLite.")
public final class SqlBenchCommand implements Callable<Integer> {
  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Initial rows (default: ${DEFAULT-VALUE}).")
  private int rowCount = 2_000;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Timed rounds, after as many untimed ones (default: ${DEFAULT-VALUE}).")
  private int roundCount = 5;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the data (default: random).")
  private long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "An existing directory on the disk to measure (default: ${DEFAULT-VALUE}).")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--operations",
      paramLabel = "REGEX",
      description = "Runs only the operations whose names contain a match (default: all).")
  private Pattern operationFilter = Pattern.compile("");

  @Override
  public Integer call() throws IOException, SQLException {
    requireAtLeast("--rows", rowCount, 1);
    requireAtLeast("--rounds", roundCount, 1);
    Path directory = Files.createTempDirectory(parentDirectory, "dundb-sql-bench");
    try (SqlBenchmark benchmark = new SqlBenchmark(directory, seed, roundCount, operationFilter)) {
      return benchmark.runBenchmark(rowCount).publishTo(null);
    } finally {
      Directories.deleteTree(directory);
    }
  }
}
