package app.dunhollow.db.cli.user;

import app.dunhollow.db.ScriptStatement;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.server.node.ApiClient;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code dundb migrate}. */
@Command(
    name = "migrate",
    description =
        "Run each file as a named migration, unless the group has it. Without files, list the group's migrations.")
public final class MigrateCommand extends DeviceCommand {

  private static final Set<StatementType> TRANSACTION_TYPES =
      Set.of(StatementType.BEGIN, StatementType.COMMIT);

  @Mixin private final GroupOption group = new GroupOption();

  @Parameters(
      paramLabel = "FILE",
      description =
          "SQL files in the order to run. A file's name without .sql names its migration.")
  private List<Path> files = List.of();

  @Override
  void runCommand(DeviceSession session) throws IOException {
    String groupId = group.selectGroupId(session);
    String path = ApiClient.getGroupPath(groupId, "migrations");
    if (files.isEmpty()) {
      JsonNode listing = session.sendRequest("GET", path, null);
      if (isJson()) {
        getOut().println(listing);
      } else {
        ResultPrinter printer = new ResultPrinter(getOut(), false);
        listing.path("migrations").forEach(name -> printer.printText(name.asText()));
      }
      return;
    }
    Map<String, List<ScriptStatement>> migrations = new LinkedHashMap<>();
    for (Path file : files) {
      // A migration is one transaction anyway, so its own BEGIN and COMMIT are redundant.
      List<ScriptStatement> statements =
          ScriptStatement.parseScript(SqlRunner.readScript(file)).stream()
              .filter(statement -> !TRANSACTION_TYPES.contains(StatementType.classify(statement)))
              .toList();
      String name = String.valueOf(file.getFileName()).replaceFirst("(?i)\\.sql$", "");
      if (migrations.put(name, statements) != null) {
        throw new InvalidRequestException("Two files have the migration name " + name);
      }
    }
    boolean hasApplied = false;
    for (Map.Entry<String, List<ScriptStatement>> migration : migrations.entrySet()) {
      hasApplied |= runMigration(session, path, migration.getKey(), migration.getValue());
    }
    if (hasApplied) {
      awaitReplication(session, groupId);
    }
  }

  private boolean runMigration(
      DeviceSession session, String path, String name, List<ScriptStatement> statements)
      throws IOException {
    List<Map<String, String>> body =
        statements.stream().map(statement -> Map.of("sql", statement.sql())).toList();
    try {
      boolean isApplied =
          session
              .sendRequest("POST", path, Map.of("name", name, "statements", body))
              .path("applied")
              .asBoolean();
      printResult(
          Json.MAPPER.createObjectNode().put("name", name).put("applied", isApplied),
          name + (isApplied ? ": applied" : ": already applied"));
      return isApplied;
    } catch (ApiException e) {
      ApiException located = e.withLineNumber(statements);
      throw new CommandException(e.getExitCode(), name + ": " + located.getMessage());
    }
  }
}
