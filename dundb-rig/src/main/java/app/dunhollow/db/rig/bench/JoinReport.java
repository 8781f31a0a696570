package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.dataset.DatasetSummary;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of the join benchmark. An unfinished join has an infinite time and ratio.
 *
 * @param floorRatio each join's time divided by the floor for its own delay
 * @param receivedBytes TCP payload up to the acknowledgement
 * @param donorSentBytesPerJoin TCP payload from all hosts, or from the founder, fan-out included
 * @param samples every timed join, in the order of their starts
 */
record JoinReport(
    Parameters parameters,
    Distribution joinSeconds,
    Distribution floorSeconds,
    Distribution floorRatio,
    long unfinishedCount,
    Distribution receivedBytes,
    Distribution sentBytes,
    long donorSentBytesPerJoin,
    CpuMillis cpuMillisPerJoin,
    List<Sample> samples,
    List<String> failures)
    implements Report {

  record Sample(
      long delayMillis, double seconds, double floorSeconds, long receivedBytes, long sentBytes) {}

  /** Whole-process CPU time; {@code donor} is the founder's or the busiest host's. */
  record CpuMillis(double donor, double allDonors, double relay, double joiner) {}

  record Parameters(
      long seed,
      long rowCount,
      int tableCount,
      @Nullable Double operationsPerRow,
      long floorByteCount,
      String donor,
      String delayMillis,
      double bandwidthMegabits,
      double donorUplinkMegabits,
      int arrivalWindowSeconds,
      boolean coldJvm,
      int warmupJoinCount,
      int donorWarmupJoinCount,
      int interruptionCount,
      int settleSeconds,
      boolean killHost) {
    static Parameters of(JoinBenchCommand options, int tableCount, DatasetSummary summary) {
      return new Parameters(
          options.testbedOptions.getSeed(),
          summary.rowCount(),
          tableCount,
          options.datasetOptions.datasetFile == null
              ? options.datasetOptions.operationsPerRow
              : null,
          summary.floorByteCount(),
          options.donor.toString(),
          options.delayRange.toString(),
          options.bandwidthMegabits,
          options.donorUplinkMegabits,
          options.arrivalWindowSeconds,
          options.coldJvm,
          options.warmupJoinCount,
          options.donorWarmupJoinCount,
          options.interruptionCount,
          options.settleSeconds,
          options.killHost);
    }
  }

  @Override
  public List<String> formatLines() {
    return List.of(
        "%d rows in %d tables from %s at %s ms and %s Mbit/s, %s JVM, seed %d"
            .formatted(
                parameters.rowCount(),
                parameters.tableCount(),
                parameters.donor(),
                parameters.delayMillis(),
                parameters.bandwidthMegabits(),
                parameters.coldJvm() ? "cold" : "warm",
                parameters.seed()),
        joinSeconds.formatLine("join time (s)", 3),
        floorSeconds.formatLine("join floor (s)", 3),
        floorRatio.formatLine("time / floor", 2),
        receivedBytes.formatLine("received bytes", 0),
        sentBytes.formatLine("sent bytes", 0),
        String.format(
            Locale.ROOT,
            "most received bytes / the first join's: %.3f",
            receivedBytes.max() / samples.get(0).receivedBytes()),
        "donor's sent bytes per join: " + donorSentBytesPerJoin,
        String.format(
            Locale.ROOT,
            "CPU per join (ms): donor %.1f, all donors %.1f, relay %.1f, joiner %.1f",
            cpuMillisPerJoin.donor(),
            cpuMillisPerJoin.allDonors(),
            cpuMillisPerJoin.relay(),
            cpuMillisPerJoin.joiner()),
        "unfinished joins: " + unfinishedCount);
  }
}
