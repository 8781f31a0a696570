package app.dunhollow.db.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that selects a device. */
public final class DataDirectoryOption {
  @Option(
      names = {"-d", "--data-dir"},
      required = true,
      defaultValue = "${env:DUNDB_DATA_DIR}",
      paramLabel = "DIR",
      description = "The device's data directory. Default: the value of DUNDB_DATA_DIR.")
  private Path path = Path.of("");

  public Path getPath() {
    return path;
  }
}
