package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code dundb sync}. */
@Command(name = "sync", description = "Wait until every group is caught up and replicated.")
public final class SyncCommand extends DeviceCommand {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 30;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    JsonNode result =
        session.sendRequest(
            "POST", "/v1/device/sync", Map.of("timeout_ms", timeout.toMillis()), timeout);
    if (!result.path("synced").asBoolean()) {
      List<JsonNode> groups = session.listGroups();
      StringBuilder errors = new StringBuilder();
      try {
        session.checkReadable(groups);
      } catch (CommandException e) {
        errors.append(System.lineSeparator()).append(e.getMessage());
      }
      for (JsonNode status : groups) {
        if (status.hasNonNull("last_error")) {
          errors.append(
              "%n%s: %s"
                  .formatted(status.path("group_id").asText(), StatusCommand.formatError(status)));
        }
      }
      throw new CommandException(
          ExitCode.RETRYABLE,
          "Not every group has synced within "
              + timeoutSeconds
              + " s; see `dundb status`"
              + errors);
    }
    for (JsonNode status : session.listGroups()) {
      String state = status.path("state").asText();
      if (state.equals("REMOVED") || state.equals("REJECTED")) {
        getErr()
            .println(
                "Skipped group "
                    + status.path("group_id").asText()
                    + ", whose state is "
                    + state
                    + ".");
      }
    }
    printResult(result, "Synced.");
  }
}
