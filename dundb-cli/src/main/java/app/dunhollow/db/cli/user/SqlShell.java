package app.dunhollow.db.cli.user;

import app.dunhollow.db.SqlStatement;
import app.dunhollow.db.cli.TerminalText;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Set;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** The interactive SQL prompt. Its history stays in memory, because statements hold row values. */
final class SqlShell {
  private static final String HELP =
      "End each statement with a semicolon. Commands: .tables .schema .quit";

  private final SqlRunner runner;
  private final PrintWriter errors;

  SqlShell(SqlRunner runner, PrintWriter errors) {
    this.runner = runner;
    this.errors = errors;
  }

  void runUntilQuit() throws IOException {
    errors.println(HELP);
    try (Terminal terminal = TerminalBuilder.builder().system(true).dumb(true).build()) {
      // Event expansion would rewrite backslashes and exclamation marks in SQL.
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .build();
      for (String input = readInput(reader); input != null; input = readInput(reader)) {
        try {
          runInput(input);
        } catch (ApiException | DunDbException e) {
          errors.println(TerminalText.escapeControls(String.valueOf(e.getMessage())));
        }
      }
    }
  }

  /** Runs one dot command or a script. */
  void runInput(String input) throws IOException {
    switch (input.strip()) {
      case ".tables" -> runner.printCatalog("tables", "");
      case ".schema" -> runner.printCatalog("schema", ";");
      default -> {
        if (isDotCommand(input)) {
          throw new InvalidRequestException(HELP);
        }
        runner.runScript(input);
      }
    }
  }

  /** Returns a dot command or complete statements, or null when the user quits. */
  private @Nullable String readInput(LineReader reader) {
    try {
      String input = reader.readLine(runner.hasOpenTransaction() ? "dundb*> " : "dundb> ");
      while (!input.isBlank() && !isDotCommand(input) && needsMoreInput(input)) {
        input += "\n" + reader.readLine("  ...> ");
      }
      return Set.of(".quit", ".exit").contains(input.strip()) ? null : input;
    } catch (UserInterruptException e) {
      return "";
    } catch (EndOfFileException e) {
      return null;
    }
  }

  /** Returns false for an invalid script too, so that running it reports the error. */
  private static boolean needsMoreInput(String script) {
    try {
      return !SqlStatement.isCompleteScript(script);
    } catch (DunDbException e) {
      return false;
    }
  }

  private static boolean isDotCommand(String input) {
    return input.stripLeading().startsWith(".");
  }
}
