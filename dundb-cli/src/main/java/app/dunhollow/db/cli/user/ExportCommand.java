package app.dunhollow.db.cli.user;

import app.dunhollow.db.server.node.ApiClient;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb export}. */
@Command(name = "export", description = "Write a group's tables to a plain SQLite file.")
public final class ExportCommand extends DeviceCommand {
  @Mixin private final GroupOption group = new GroupOption();

  @Parameters(paramLabel = "FILE", description = "The file to create; it must not exist.")
  private Path sqliteFile = Path.of("");

  @Option(
      names = "--without-attachments",
      description = "Write only the references of attachments.")
  private boolean withoutAttachments;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    long byteCount =
        session.downloadFile(
            ApiClient.getGroupPath(
                group.selectGroupId(session), "export?attachments=" + !withoutAttachments),
            sqliteFile);
    printResult(
        Json.MAPPER.createObjectNode().put("file", sqliteFile.toString()).put("bytes", byteCount),
        "Wrote " + byteCount + " bytes to " + sqliteFile);
  }
}
