package app.dunhollow.db.rig.checker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code dundb rig check-history}: checks the record of an earlier fault test. */
@Command(
    name = "check-history",
    description = "Checks and plots the history that a fault test recorded.")
public final class CheckHistoryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The history.jsonl.zst of a fault test.")
  @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException {
    return HistoryReport.checkHistory(requireNonNull(historyFile)).publishTo(null);
  }
}
