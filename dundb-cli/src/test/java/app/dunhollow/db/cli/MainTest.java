package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
  @Test
  void everyCommandHasHelp() {
    assertHelp(Main.createCommandLine(), List.of());
  }

  @Test
  void completionListsCommandsAndOptions() {
    assertThat(CommandResult.runCommand("completion").requireSuccess())
        .contains("complete -F", "invite", "--max-uses");
  }

  @Test
  void usageErrorsNameTheProblem() {
    CommandResult.runCommand("stauts")
        .assertFailure(ExitCode.INVALID_INPUT, "stauts", "dundb status");
    CommandResult.runCommand("node", "--data-dir=unused")
        .assertFailure(ExitCode.INVALID_INPUT, "--http");
    CommandResult.runCommand("node", "--data-dir=unused", "--http=8080")
        .assertFailure(ExitCode.INVALID_INPUT, "8080", "host:port");
    assertThat(Path.of("unused")).doesNotExist();
  }

  private static void assertHelp(CommandLine command, List<String> path) {
    String help =
        CommandResult.runCommand(
                Stream.concat(path.stream(), Stream.of("--help")).toArray(String[]::new))
            .requireSuccess();
    assertThat(help).startsWith("Usage: " + command.getCommandSpec().qualifiedName());
    command
        .getSubcommands()
        .forEach(
            (name, child) ->
                assertHelp(child, Stream.concat(path.stream(), Stream.of(name)).toList()));
  }
}
