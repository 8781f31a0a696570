package app.dunhollow.db.cli.user;

import app.dunhollow.db.GroupState;
import app.dunhollow.db.cli.CommandException;
import app.dunhollow.db.cli.ExitCode;
import app.dunhollow.db.cli.TerminalText;
import app.dunhollow.db.server.command.TextInput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code dundb join}. */
@Command(
    name = "join",
    description = "Redeem an invitation, show the progress of the sync, and print the group's id.")
public final class JoinCommand extends DeviceCommand {
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);
  private static final int BAR_WIDTH = 24;

  @Parameters(
      arity = "0..*",
      paramLabel = "INVITATION",
      description =
          "Text that contains one invitation. Default: standard input, which keeps the secret out of the process list.")
  private List<String> words = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Stop waiting after this long without progress. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 60;

  @Override
  boolean createsDevice() {
    return true;
  }

  @Override
  void runCommand(DeviceSession session) throws IOException {
    JoinProgress.Source source = JoinProgress.startJoin(session, readInvitation());
    JoinProgress progress = followProgress(source);
    getOut().println(isJson() ? source.readStatus().toString() : progress.groupId());
    GroupState state = progress.state();
    String reason = progress.error() == null ? "" : " (" + progress.error() + ")";
    if (state.isJoining()) {
      throw new CommandException(
          ExitCode.RETRYABLE,
          "No progress for %d s in state %s%s; not yet synced. The join resumes at the next join, sync or node"
              .formatted(timeoutSeconds, state, reason));
    }
    if (state == GroupState.REJECTED || state == GroupState.REMOVED) {
      throw new CommandException(
          ExitCode.PERMISSION_DENIED, "The join ended in state " + state + reason);
    }
    awaitAccountCoverage(session);
  }

  private String readInvitation() throws IOException {
    if (!words.isEmpty() && !words.equals(List.of("-"))) {
      return String.join(" ", words);
    }
    if (TerminalText.isInteractive()) {
      getErr().println("Paste the invitation, then press Enter and Ctrl-D:");
    }
    return TextInput.readStream(System.in, "Standard input");
  }

  private JoinProgress followProgress(JoinProgress.Source source) throws IOException {
    JoinProgress progress = source.awaitWritable(Duration.ZERO);
    Set<String> printedErrors = new HashSet<>();
    long progressNanos = System.nanoTime();
    printProgress(progress, true);
    while (progress.state().isJoining()
        && System.nanoTime() - progressNanos < TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
      JoinProgress previous = progress;
      progress = source.awaitWritable(REFRESH_INTERVAL);
      boolean stateChanged = progress.state() != previous.state();
      if (progress.error() != null
          && progress.state().isJoining()
          && printedErrors.add(progress.error())) {
        getErr().println((TerminalText.isInteractive() ? "\n" : "") + progress.error());
      }
      if (stateChanged || progress.receivedBytes() != previous.receivedBytes()) {
        progressNanos = System.nanoTime();
        printProgress(progress, stateChanged);
      }
    }
    if (TerminalText.isInteractive()) {
      getErr().println();
    }
    return progress;
  }

  /** Redraws one line on a terminal; elsewhere prints one line per state. */
  private void printProgress(JoinProgress progress, boolean stateChanged) {
    long receivedBytes = progress.receivedBytes();
    long totalBytes = progress.totalBytes();
    int filledWidth =
        totalBytes == 0 ? 0 : (int) Math.min(BAR_WIDTH, BAR_WIDTH * receivedBytes / totalBytes);
    String line =
        "[%s%s] %s/%s kB %-24s"
            .formatted(
                "#".repeat(filledWidth),
                ".".repeat(BAR_WIDTH - filledWidth),
                receivedBytes / 1000,
                totalBytes == 0 ? "?" : Long.toString(totalBytes / 1000),
                progress.state());
    if (TerminalText.isInteractive()) {
      getErr().append('\r').append(line).flush();
    } else if (stateChanged) {
      getErr().println(line.strip());
    }
  }
}
