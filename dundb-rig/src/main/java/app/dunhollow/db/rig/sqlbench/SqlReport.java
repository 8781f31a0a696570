package app.dunhollow.db.rig.sqlbench;

import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of the SQL benchmark.
 *
 * @param millis the time of each operation, by operation and then by target, the reference first
 */
record SqlReport(
    int rowCount,
    long seed,
    Map<String, Map<String, Distribution>> millis,
    @Nullable Distribution openAndWriteMillis,
    Map<String, Distribution> remoteRowsPerSecond,
    List<String> failures)
    implements Report {
  @Override
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(rowCount + " rows, seed " + seed);
    millis.forEach(
        (operation, byTarget) -> {
          lines.add(operation + " (ms)");
          double reference = byTarget.values().iterator().next().p50();
          byTarget.forEach(
              (target, times) ->
                  lines.add(
                      times.formatLine("  " + target, 3)
                          + String.format(Locale.ROOT, "  %.2fx", times.p50() / reference)));
        });
    if (openAndWriteMillis != null) {
      lines.add(openAndWriteMillis.formatLine("open and first write (ms)", 1));
    }
    remoteRowsPerSecond.forEach(
        (operation, rates) -> lines.add(rates.formatLine(operation + " (rows/s)", 0)));
    return lines;
  }
}
