package app.dunhollow.db.cli.user;

import app.dunhollow.db.server.command.TextInput;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code dundb recovery}. */
@Command(name = "recovery", description = "Add, replace, check or use the recovery key of a group.")
public final class RecoveryCommand extends DeviceCommand {
  private enum Action {
    ADD,
    REPLACE,
    CHECK,
    USE
  }

  @Mixin private final GroupOption group = new GroupOption();

  @Parameters(
      paramLabel = "ACTION",
      description =
          "add, replace, check or use. All but add read the present key from standard input.")
  private Action action = Action.CHECK;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    String groupId = group.selectGroupId(session);
    Map<String, String> body =
        action == Action.ADD
            ? Map.of()
            : Map.of("recovery_key", TextInput.readStream(System.in, "Standard input"));
    String path =
        switch (action) {
          case ADD, REPLACE -> "recovery-key";
          case CHECK -> "recovery-key/check";
          case USE -> "recovery";
        };
    JsonNode result = session.sendRequest("POST", ApiClient.getGroupPath(groupId, path), body);
    if (action == Action.CHECK) {
      printResult(result, result.path("active").asBoolean() ? "active" : "not active");
      return;
    }
    if (action != Action.USE) {
      printRecoveryKey(result, result.path("recovery_key").asText());
    }
    awaitReplication(session, groupId);
  }
}
