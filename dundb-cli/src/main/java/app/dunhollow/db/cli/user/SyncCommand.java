package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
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
    JsonNode result =
        session.sendRequest(
            "POST",
            "/v1/device/sync",
            Map.of("timeout_ms", TimeUnit.SECONDS.toMillis(timeoutSeconds)));
    if (!result.path("synced").asBoolean()) {
      StringBuilder errors = new StringBuilder();
      for (JsonNode status : session.listGroups()) {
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
