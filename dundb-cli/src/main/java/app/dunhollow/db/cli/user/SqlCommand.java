package app.dunhollow.db.cli.user;

import app.dunhollow.db.cli.TerminalText;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.server.command.TextInput;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb sql}. */
@Command(
    name = "sql",
    description =
        "Run SQL from the argument, a file or standard input, or open a shell on a terminal. A script without BEGIN is one transaction.")
public final class SqlCommand extends DeviceCommand {
  @Mixin private final GroupOption group = new GroupOption();

  @Parameters(arity = "0..1", paramLabel = "SQL", description = "Statements, .tables or .schema.")
  private @Nullable String script;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Read the statements from this file.")
  private @Nullable Path scriptFile;

  @Override
  void runCommand(DeviceSession session) throws IOException {
    if (script != null && scriptFile != null) {
      throw new InvalidRequestException("Both SQL and --file are given, expected one of them");
    }
    String groupId = group.selectGroupId(session);
    SqlRunner runner = new SqlRunner(session, groupId, new ResultPrinter(getOut(), isJson()));
    SqlShell shell = new SqlShell(runner, getErr());
    if (script != null) {
      shell.runInput(script);
    } else if (scriptFile != null) {
      shell.runInput(SqlRunner.readScript(scriptFile));
    } else if (TerminalText.isInteractive()) {
      shell.runUntilQuit();
    } else {
      shell.runInput(TextInput.readStream(System.in, "Standard input"));
    }
    if (runner.hasCommitted()) {
      awaitReplication(session, groupId);
    }
    if (runner.hasOpenTransaction()) {
      throw new InvalidSqlException("BEGIN without COMMIT; the statements after it were not run");
    }
  }
}
