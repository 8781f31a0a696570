package app.dunhollow.db.rig.report;

import java.util.Collection;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Nearest-rank percentiles of a sample, which may contain infinite values. NaN if it is empty. */
public record Distribution(int count, double min, double p50, double p99, double max) {
  public static <T> Distribution of(Collection<T> samples, ToDoubleFunction<T> getValue) {
    double[] sorted = samples.stream().mapToDouble(getValue).sorted().toArray();
    return new Distribution(
        sorted.length,
        getPercentile(sorted, 0),
        getPercentile(sorted, 50),
        getPercentile(sorted, 99),
        getPercentile(sorted, 100));
  }

  /** Returns one line of a text report. */
  public String formatLine(String label, int decimalCount) {
    String template = "%-26s p50 #  p99 #  max #  (n=%d)".replace("#", "%9." + decimalCount + "f");
    return String.format(Locale.ROOT, template, label, p50, p99, max, count);
  }

  private static double getPercentile(double[] sorted, int percent) {
    long rank = Math.max(1, ((long) sorted.length * percent + 99) / 100);
    return sorted.length == 0 ? Double.NaN : sorted[(int) rank - 1];
  }
}
