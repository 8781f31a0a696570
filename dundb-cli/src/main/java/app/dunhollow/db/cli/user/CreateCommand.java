package app.dunhollow.db.cli.user;

import app.dunhollow.db.SqlStatement;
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
@Command(name = "create", description = "Found a group, and print its id.")
public final class CreateCommand extends DeviceCommand {
  @Parameters(paramLabel = "NAME", description = "The name of the group.")
  private String name = "";

  @Option(names = "--schema", paramLabel = "FILE", description = "A file of CREATE statements.")
  private @Nullable Path schemaFile;

  @Option(
      names = "--recoverable",
      description = "Also print a recovery key, which outranks every admin.")
  private boolean recoverable;

  @Override
  boolean createsDevice() {
    return true;
  }

  @Override
  void runCommand(DeviceSession session) throws IOException {
    List<String> schema =
        schemaFile == null ? List.of() : SqlStatement.splitScript(SqlRunner.readScript(schemaFile));
    // The creation is one transaction anyway, so a dump's BEGIN and COMMIT are redundant.
    List<String> definitions =
        schema.stream()
            .filter(
                sql ->
                    !Set.of(StatementType.BEGIN, StatementType.COMMIT)
                        .contains(StatementType.classify(sql)))
            .toList();
    JsonNode status =
        session.sendRequest(
            "POST",
            "/v1/groups",
            Map.of("name", name, "schema", definitions, "recoverable", recoverable));
    String groupId = status.path("group_id").asText();
    printResult(
        status, recoverable ? groupId + "\n" + status.path("recovery_key").asText() : groupId);
  }
}
