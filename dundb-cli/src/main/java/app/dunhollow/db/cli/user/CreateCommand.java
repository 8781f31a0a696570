package app.dunhollow.db.cli.user;

import app.dunhollow.db.ScriptStatement;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb create}. */
@Command(
    name = "create",
    description =
        "Found a group, and print its id. The first hosted group of a device also creates an account, whose key goes to standard error.")
public final class CreateCommand extends DeviceCommand {
  @Parameters(paramLabel = "NAME", description = "The name of the group.")
  private String name = "";

  @Option(names = "--schema", paramLabel = "FILE", description = "A file of CREATE statements.")
  private @Nullable Path schemaFile;

  @Option(
      names = "--recoverable",
      description = "Also print a recovery key, which outranks every admin.")
  private boolean recoverable;

  @Option(names = "--no-account", description = "Do not create an account with the first group.")
  private boolean withoutAccount;

  @Override
  boolean createsDevice() {
    return true;
  }

  @Override
  void runCommand(DeviceSession session) throws IOException {
    List<ScriptStatement> schema =
        schemaFile == null
            ? List.of()
            : ScriptStatement.parseScript(SqlRunner.readScript(schemaFile));
    // The creation is one transaction anyway, so a dump's BEGIN and COMMIT are redundant.
    List<ScriptStatement> definitions =
        schema.stream()
            .filter(
                statement ->
                    !Set.of(StatementType.BEGIN, StatementType.COMMIT)
                        .contains(StatementType.classify(statement)))
            .toList();
    List<String> texts = definitions.stream().map(ScriptStatement::sql).toList();
    JsonNode status;
    try {
      status =
          session.sendRequest(
              "POST",
              "/v1/groups",
              Map.of("name", name, "schema", texts, "recoverable", recoverable));
    } catch (ApiException e) {
      throw e.withLineNumber(definitions);
    }
    String groupId = status.path("group_id").asText();
    if (recoverable) {
      printRecoveryKey(status, groupId + "\n" + status.path("recovery_key").asText());
    } else {
      printResult(status, groupId);
    }
    if (needsAccount(session)) {
      createAccount(session);
    }
    awaitAccountCoverage(session);
  }

  private boolean needsAccount(DeviceSession session) throws IOException {
    JsonNode account = session.sendRequest("GET", "/v1/account", null);
    return !withoutAccount
        && account.path("state").asText().equals("NONE")
        && account.path("hosted").asBoolean()
        && session.listGroups().size() == 1;
  }

  /** The group exists already, so a failure here must not fail the command. */
  private void createAccount(DeviceSession session) throws IOException {
    try {
      String key = session.sendRequest("POST", "/v1/account", null).path("account_key").asText();
      getErr()
          .println(
              "Keep this account key offline. It restores all groups of this device with `dundb account restore`, and is not shown again:\n"
                  + key);
    } catch (ApiException e) {
      getErr().println("Cannot create an account: " + e.getMessage());
    }
  }
}
