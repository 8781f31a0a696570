package app.dunhollow.db.cli;

/** Ends a command with a message for the user and a chosen exit code. */
public class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ExitCode exitCode;

  public CommandException(ExitCode exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  public ExitCode getExitCode() {
    return exitCode;
  }
}
