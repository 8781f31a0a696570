package app.dunhollow.db.rig.checker;

import app.dunhollow.db.rig.checker.Timeline.Point;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a fault test did, and the violations that {@link HistoryChecker} found. */
public record HistoryReport(
    long groupCount,
    Map<Integer, Long> writeCountsByStatus,
    long readCount,
    long removalCount,
    Map<String, Long> faultCounts,
    Distribution writeSeconds,
    Distribution joinSeconds,
    Distribution convergenceSeconds,
    Map<String, Long> violationCounts,
    List<String> failures)
    implements Report {

  /** Checks the history in {@code historyFile}, and plots it in {@code timeline.svg} beside it. */
  public static HistoryReport checkHistory(Path historyFile) throws IOException {
    History history = new History(HistoryFile.readEvents(historyFile));
    List<Violation> violations = HistoryChecker.findViolations(history);
    Timeline timeline = Timeline.of(history);
    TimelinePlot.writeSvg(
        history, timeline, violations, historyFile.resolveSibling("timeline.svg"));
    return new HistoryReport(
        history.streamEvents(Event.Found.class).count(),
        countBy(history.streamEvents(Event.Write.class), write -> write.call().statusCode()),
        history.streamEvents(Event.Read.class).count(),
        history
            .streamEvents(Event.Removal.class)
            .filter(removal -> removal.call().hasSucceeded())
            .count(),
        countBy(history.streamEvents(Event.Fault.class), Event.Fault::kind),
        Distribution.of(timeline.writes(), Point::seconds),
        Distribution.of(timeline.joins(), Point::seconds),
        Distribution.of(timeline.heals(), Point::seconds),
        countBy(violations.stream(), violation -> violation.promise().name()),
        violations.stream().map(Violation::toString).toList());
  }

  @Override
  public List<String> formatLines() {
    return List.of(
        "%d groups, %d reads, %d removals".formatted(groupCount, readCount, removalCount),
        "writes by HTTP status (0 is no response): " + writeCountsByStatus,
        "faults: " + faultCounts,
        writeSeconds.formatLine("write latency (s)", 3),
        joinSeconds.formatLine("join under faults (s)", 3),
        convergenceSeconds.formatLine("heal to convergence (s)", 3),
        "violations: " + violationCounts);
  }

  private static <T, K extends Comparable<K>> Map<K, Long> countBy(
      Stream<T> items, Function<T, K> getKey) {
    return items.collect(Collectors.groupingBy(getKey, TreeMap::new, Collectors.counting()));
  }
}
