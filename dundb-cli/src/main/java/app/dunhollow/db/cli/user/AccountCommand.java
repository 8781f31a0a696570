package app.dunhollow.db.cli.user;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.command.TextInput;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb account}. */
@Command(
    name = "account",
    description =
        "Create, restore, link or manage the account, which has all groups of one person.")
public final class AccountCommand extends DeviceCommand {
  private static final String PATH = "/v1/account";

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "ACTION",
      description =
          "status (the default), create, restore, link-code, link, replace-key, remove-device or detach. restore and replace-key read the account key from standard input, and link the code.")
  private String action = "status";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "DEVICE_ID",
      description = "For remove-device.")
  private @Nullable String deviceId;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long restore and link wait for all groups. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  @Override
  boolean createsDevice() {
    return Set.of("create", "restore", "link").contains(action);
  }

  @Override
  void runCommand(DeviceSession session) throws IOException {
    if (action.equals("remove-device") != (deviceId != null)) {
      throw new InvalidRequestException(
          "DEVICE_ID is required for remove-device, and for no other action");
    }
    switch (action) {
      case "status" -> printStatus(session.sendRequest("GET", PATH, null));
      case "create" -> createAccount(session);
      case "restore" -> joinAccount(session, "/restore", "account_key");
      case "link" -> joinAccount(session, "/link", "link_code");
      case "link-code" -> {
        JsonNode result = session.sendRequest("POST", PATH + "/link-codes", null);
        printResult(result, result.path("link_code").asText());
        reportPendingChange(session);
      }
      case "replace-key" -> {
        printAccountKey(session.sendRequest("PUT", PATH + "/key", readSecret("account_key")));
        reportPendingChange(session);
      }
      case "remove-device" -> {
        String path =
            PATH
                + "/devices/"
                + URLEncoder.encode(requireNonNull(deviceId), StandardCharsets.UTF_8);
        JsonNode result = session.sendRequest("DELETE", path, null);
        printResult(result, "Removed: " + joinIds(result, "removed_device_ids"));
        reportPendingChange(session);
      }
      case "detach" -> session.sendRequest("DELETE", PATH, null);
      default ->
          throw new InvalidRequestException(
              "ACTION is invalid, expected status, create, restore, link-code, link, replace-key, remove-device or detach");
    }
  }

  private void createAccount(DeviceSession session) throws IOException {
    JsonNode result = session.sendRequest("POST", PATH, null);
    printAccountKey(result);
    if (!result.path("hosted").asBoolean()) {
      getErr()
          .println(
              "This device has no fleet, so the key works only while a device of the account is online.");
    }
    reportPendingChange(session);
  }

  private void joinAccount(DeviceSession session, String path, String field) throws IOException {
    session.sendRequest("POST", PATH + path, readSecret(field));
    JsonNode status = session.awaitAccount(Duration.ofSeconds(Math.max(0, timeoutSeconds)));
    printStatus(status);
    String state = status.path("state").asText();
    if (state.equals("REJECTED") || state.equals("REMOVED")) {
      throw new CommandException(
          ExitCode.PERMISSION_DENIED, "The account has refused this device: state=" + state);
    }
    if (!status.path("synced").asBoolean()) {
      throw new CommandException(
          ExitCode.RETRYABLE,
          "The account is not yet synced after "
              + timeoutSeconds
              + " s. It resumes at the next sync or node");
    }
    for (JsonNode group : session.listGroups()) {
      if (group.path("state").asText().equals("REJECTED")) {
        getErr()
            .println(
                "Group "
                    + group.path("group_id").asText()
                    + " needs a new invitation: "
                    + StatusCommand.formatError(group));
      }
    }
  }

  private void reportPendingChange(DeviceSession session) throws IOException {
    JsonNode status = session.awaitAccount(getReplicationTimeout());
    if (!status.path("synced").asBoolean()) {
      getErr()
          .println(
              "Saved on this device, but not yet in effect everywhere; see `dundb account`, and run `dundb node` or `dundb sync`.");
    }
    if (status.hasNonNull("last_error")) {
      getErr().println(StatusCommand.formatError(status));
    }
  }

  private void printAccountKey(JsonNode result) {
    printKey(result, result.path("account_key").asText(), "account");
  }

  private void printStatus(JsonNode status) {
    StringBuilder text = new StringBuilder("State: " + status.path("state").asText());
    if (status.path("state").asText().equals("ACTIVE")) {
      text.append(
          "%nHosted: %s%nDevices: %s%nPending groups: %s%nUncovered groups: %s"
              .formatted(
                  status.path("hosted").asBoolean() ? "yes" : "no",
                  joinIds(status, "device_ids"),
                  joinIds(status, "pending_group_ids"),
                  joinIds(status, "uncovered_group_ids")));
    }
    if (status.hasNonNull("last_error")) {
      text.append("%nError: %s".formatted(StatusCommand.formatError(status)));
    }
    printResult(status, text.toString());
  }

  private static Map<String, String> readSecret(String field) throws IOException {
    return Map.of(field, TextInput.readStream(System.in, "Standard input"));
  }

  private static String joinIds(JsonNode result, String field) {
    List<String> ids = result.path(field).valueStream().map(JsonNode::asText).toList();
    return ids.isEmpty() ? "none" : String.join(" ", ids);
  }
}
