package app.dunhollow.db.cli.user;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.ApiClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
    Path outputDirectory = requireNonNull(sqliteFile.toAbsolutePath().getParent());
    Path partialFile = Files.createTempFile(outputDirectory, "dundb-export-", ".partial");
    try {
      try (InputStream content = session.openResponse("GET", path, null);
          FileChannel output = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
        content.transferTo(Channels.newOutputStream(output));
        output.force(true);
      }
      long byteCount = Files.size(Files.move(partialFile, sqliteFile));
      PrivateFiles.syncDirectory(outputDirectory);
      printResult(
          Json.MAPPER.createObjectNode().put("file", sqliteFile.toString()).put("bytes", byteCount),
          "Wrote " + byteCount + " bytes to " + sqliteFile);
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }
}
