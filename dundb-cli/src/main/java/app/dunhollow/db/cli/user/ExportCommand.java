package app.dunhollow.db.cli.user;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.ApiClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code dundb export}. */
@Command(name = "export", description = "Write a group's tables to a plain SQLite file.")
public final class ExportCommand extends DeviceCommand {
  @Mixin private final GroupOption group = new GroupOption();

  @Parameters(paramLabel = "FILE", description = "The file to create; it must not exist.")
  private Path sqliteFile = Path.of("");

  @Override
  void runCommand(DeviceSession session) throws IOException {
    String path = ApiClient.getGroupPath(group.selectGroupId(session), "export");
    if (Files.exists(sqliteFile)) {
      throw new InvalidRequestException("File " + sqliteFile + " already exists");
    }
    Path partialFile =
        Files.createTempFile(sqliteFile.toAbsolutePath().getParent(), "dundb-export-", ".partial");
    try {
      try (InputStream content = session.openResponse("GET", path, null);
          OutputStream output = Files.newOutputStream(partialFile)) {
        content.transferTo(output);
      }
      long byteCount = Files.size(Files.move(partialFile, sqliteFile));
      printResult(
          DeviceSession.JSON
              .createObjectNode()
              .put("file", sqliteFile.toString())
              .put("bytes", byteCount),
          "Wrote " + byteCount + " bytes to " + sqliteFile);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }
}
