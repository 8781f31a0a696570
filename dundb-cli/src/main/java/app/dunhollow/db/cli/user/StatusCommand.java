package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.TerminalText;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code dundb status}. */
@Command(name = "status", description = "Show the join and sync status of the device's groups.")
public final class StatusCommand extends DeviceCommand {
  @Mixin private final GroupOption group = new GroupOption();

  @Override
  void runCommand(DeviceSession session) throws IOException {
    List<JsonNode> selected = group.selectGroups(session);
    List<JsonNode> groups =
        selected.stream().filter(status -> !DeviceSession.isUnreadable(status)).toList();
    if (groups.isEmpty()) {
      session.checkReadable(selected);
    }
    printResult(
        Json.MAPPER.valueToTree(Map.of("groups", groups)),
        groups.isEmpty()
            ? "No groups."
            : groups.stream().map(StatusCommand::formatStatus).collect(Collectors.joining("\n\n")));
    if (session.getEmbeddedDevice() != null) {
      getErr().println("No node is running, so this device syncs only while a command runs.");
    }
    session.checkReadable(selected);
  }

  static String formatError(JsonNode status) {
    JsonNode error = status.path("last_error");
    return error.isNull()
        ? "none"
        : TerminalText.escapeControls(
            error.path("code").asText() + ": " + error.path("message").asText());
  }

  private static String formatValue(JsonNode value) {
    if (!value.isArray()) {
      return value.asText("-");
    }
    List<String> elements = new ArrayList<>();
    value.forEach(element -> elements.add(element.asText()));
    return elements.isEmpty() ? "none" : String.join(" ", elements);
  }

  private static String formatStatus(JsonNode status) {
    StringBuilder text =
        new StringBuilder(
            TerminalText.escapeControls(status.path("name").asText("(name not yet synced)")));
    for (Map.Entry<String, JsonNode> field : status.properties()) {
      if (!field.getKey().equals("name")) {
        String value =
            field.getKey().equals("last_error")
                ? formatError(status)
                : formatValue(field.getValue());
        text.append("%n  %-21s %s".formatted(field.getKey(), value));
      }
    }
    return text.toString();
  }
}
