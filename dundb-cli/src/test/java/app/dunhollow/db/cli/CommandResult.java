package app.dunhollow.db.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The outcome of one {@code dundb} command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
  static CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  /** Returns standard output without the final line break. */
  String requireSuccess() {
    assertThat(exitCode).as(errors).isZero();
    return output.strip();
  }

  void assertFailure(ExitCode expectedCode, String... expectedMessageParts) {
    assertThat(errors).contains(expectedMessageParts).doesNotContain("\tat ");
    assertThat(exitCode).as(errors).isEqualTo(expectedCode.getValue());
  }
}
