package app.dunhollow.db.cli.user;

import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code dundb attachment}. */
@Command(
    name = "attachment",
    description = "Add and read the files that TEXT ATTACHMENT columns refer to.",
    subcommands = {
      AttachmentCommand.Add.class,
      AttachmentCommand.Get.class,
      AttachmentCommand.Prefetch.class,
      AttachmentCommand.Status.class
    })
public final class AttachmentCommand {
  /** A response may wait for the transfer of the largest attachment. */
  private static final Duration TRANSFER_TIMEOUT = Duration.ofDays(1);

  private static String getListPath(String groupId) {
    return ApiClient.getGroupPath(groupId, "attachments");
  }

  private static String getItemPath(String groupId, String reference) {
    if (!reference.matches("[\\w-]+")) {
      throw new InvalidRequestException("REFERENCE is not the reference of an attachment");
    }
    return getListPath(groupId) + "/" + reference;
  }

  @Command(name = "add", description = "Store a file, and print the reference for its row.")
  static final class Add extends DeviceCommand {
    @Mixin private final GroupOption group = new GroupOption();

    @Parameters(paramLabel = "FILE", description = "Up to 2 GiB; - for standard input.")
    private Path file = Path.of("");

    @Override
    void runCommand(DeviceSession session) throws IOException {
      String groupId = group.selectGroupId(session);
      if (!file.toString().equals("-") && (Files.isDirectory(file) || !Files.isReadable(file))) {
        throw new InvalidRequestException("File " + file + " cannot be read");
      }
      try (InputStream content =
          file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
        HttpRequest.BodyPublisher body =
            Files.isRegularFile(file)
                ? HttpRequest.BodyPublishers.ofFile(file)
                : HttpRequest.BodyPublishers.ofInputStream(() -> content);
        JsonNode added = session.sendRequest("POST", getListPath(groupId), body, TRANSFER_TIMEOUT);
        printResult(added, added.path("attachment").asText());
      }
      awaitReplication(session, groupId);
    }
  }

  @Command(name = "get", description = "Write an attachment to a file.")
  static final class Get extends DeviceCommand {
    @Mixin private final GroupOption group = new GroupOption();

    @Parameters(index = "0", paramLabel = "REFERENCE", description = "The value of the column.")
    private String reference = "";

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "The file to create; it must not exist.")
    private Path file = Path.of("");

    @Override
    void runCommand(DeviceSession session) throws IOException {
      long byteCount =
          session.downloadFile(getItemPath(group.selectGroupId(session), reference), file);
      printResult(
          Json.MAPPER.createObjectNode().put("file", file.toString()).put("bytes", byteCount),
          "Wrote " + byteCount + " bytes to " + file);
    }
  }

  @Command(name = "prefetch", description = "Download attachments into the cache, for use offline.")
  static final class Prefetch extends DeviceCommand {
    @Mixin private final GroupOption group = new GroupOption();

    @Parameters(arity = "1..*", paramLabel = "REFERENCE", description = "Values of the column.")
    private List<String> references = new ArrayList<>();

    @Override
    void runCommand(DeviceSession session) throws IOException {
      String groupId = group.selectGroupId(session);
      long byteCount = 0;
      for (String reference : references) {
        // Unlike the prefetch route, a read ends with the download, and reports its failure.
        try (InputStream content =
            session.openResponse("GET", getItemPath(groupId, reference), null)) {
          byteCount += content.transferTo(OutputStream.nullOutputStream());
        }
      }
      printResult(
          Json.MAPPER.createObjectNode().put("bytes", byteCount),
          "Fetched " + byteCount + " bytes");
    }
  }

  @Command(
      name = "status",
      description = "Show the progress of one attachment, or the totals of a group.")
  static final class Status extends DeviceCommand {
    @Mixin private final GroupOption group = new GroupOption();

    @Parameters(arity = "0..1", paramLabel = "REFERENCE", description = "The value of the column.")
    private @Nullable String reference;

    @Override
    void runCommand(DeviceSession session) throws IOException {
      String groupId = group.selectGroupId(session);
      JsonNode status =
          session.sendRequest(
              "GET",
              reference == null
                  ? getListPath(groupId)
                  : getItemPath(groupId, reference) + "/status",
              null);
      printResult(
          status,
          status
              .propertyStream()
              .map(field -> field.getKey() + ": " + field.getValue())
              .collect(Collectors.joining("\n")));
    }
  }
}
