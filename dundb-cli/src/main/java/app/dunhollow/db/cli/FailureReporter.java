package app.dunhollow.db.cli;

import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.error.DunDbException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Turns the failure of a command into one message on standard error and an {@link ExitCode}. */
final class FailureReporter
    implements CommandLine.IExecutionExceptionHandler, CommandLine.IParameterExceptionHandler {
  @Override
  public int handleParseException(ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    printMessage(command, failure.getMessage() + " (see --help)");
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    return ExitCode.INVALID_INPUT.getValue();
  }

  @Override
  public int handleExecutionException(Exception thrown, CommandLine command, ParseResult result) {
    Throwable failure = Futures.unwrapFailure(thrown);
    LoggerFactory.getLogger(FailureReporter.class).debug("Command failed", failure);
    // The message of a FileSystemException is often only the path; its type names the problem.
    boolean needsType = failure.getMessage() == null || failure instanceof FileSystemException;
    printMessage(
        command,
        (needsType ? failure.getClass().getSimpleName() + ": " : "") + failure.getMessage());
    return getExitCode(failure).getValue();
  }

  private static ExitCode getExitCode(Throwable failure) {
    if (failure instanceof CommandException commandFailure) {
      return commandFailure.getExitCode();
    }
    if (failure instanceof DunDbException databaseFailure) {
      return ExitCode.forErrorCode(databaseFailure.getCode());
    }
    return failure instanceof IllegalArgumentException || failure instanceof NoSuchFileException
        ? ExitCode.INVALID_INPUT
        : ExitCode.FAILURE;
  }

  private static void printMessage(CommandLine command, String message) {
    TerminalText.printLines(
        command.getCommandSpec().qualifiedName() + ": " + message, command.getErr());
  }
}
