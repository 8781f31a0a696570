package app.dunhollow.db.cli.user;

import app.dunhollow.db.Device;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.ApiClient;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb import}. */
@Command(
    name = "import",
    description =
        "Found a group from a SQLite file, and print its id. Reports every unsupported definition before it writes anything.")
public final class ImportCommand extends DeviceCommand {
  @Parameters(paramLabel = "FILE", description = "The SQLite database, which is only read.")
  private Path sqliteFile = Path.of("");

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name of the group. Default: the name of the file.")
  private @Nullable String name;

  @Override
  boolean createsDevice() {
    return true;
  }

  @Override
  void runCommand(DeviceSession session) throws IOException {
    // An upload would be limited in size, and would miss rows in the database's write-ahead log.
    Device device = session.getEmbeddedDevice();
    if (device == null) {
      throw new InvalidRequestException(
          "A running node holds the data directory; stop it, or upload the file with POST /v1/imports");
    }
    String groupId =
        device
            .importGroup(name == null ? String.valueOf(sqliteFile.getFileName()) : name, sqliteFile)
            .getId();
    printResult(
        session.sendRequest("GET", ApiClient.getGroupPath(groupId, "status"), null), groupId);
    awaitAccountCoverage(session);
  }
}
