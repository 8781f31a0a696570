package app.dunhollow.db.rig.bench;

import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of the join benchmark. An unfinished join has an infinite time and ratio. Bytes are
 * TCP payload on byte-level links, and whole IP packets on packet-level links.
 *
 * @param budgetRatio each join's time divided by the budget for its own delay
 * @param receivedBytes what reached the joiner up to the acknowledgement
 * @param offeredBytes what others sent to the joiner until a round trip later, drops included
 * @param donorSentBytesPerJoin all that the hosts or the founders sent, fan-out included
 * @param competingShare the part of the downlink that a competing flow kept during each join
 * @param emulatorLateMillis the total time for which the emulator lacked CPU during the joins
 * @param samples every timed join, in the order of their starts
 */
record JoinReport(
    Parameters parameters,
    Distribution joinSeconds,
    Distribution floorSeconds,
    Distribution floorRatio,
    Distribution budgetSeconds,
    Distribution budgetRatio,
    long unfinishedCount,
    Distribution receivedBytes,
    Distribution sentBytes,
    Distribution offeredBytes,
    long meanOfferedBytes,
    long donorSentBytesPerJoin,
    Distribution competingShare,
    CpuMillis cpuMillisPerJoin,
    List<InviterSample> inviterSamples,
    long emulatorLateMillis,
    List<Sample> samples,
    List<String> failures)
    implements Report {

  record Sample(
      String link,
      long delayMillis,
      double seconds,
      JoinBounds bounds,
      long receivedBytes,
      long sentBytes,
      long offeredBytes,
      double competingShare) {}

  /** What an inviter spent from an invitation after updates to the end of that batch's joins. */
  record InviterSample(long sentBytes, double cpuMillis) {}

  /** Whole-process CPU time; {@code donor} is the founders' or the busiest host's. */
  record CpuMillis(double donor, double allDonors, double relay, double joiner) {}

  /** The options of the run; {@code encodedByteCount} is B, the size of the rows in a snapshot. */
  record Parameters(
      long seed,
      long rowCount,
      int tableCount,
      @Nullable Double operationsPerRow,
      long encodedByteCount,
      String donor,
      List<LinkProfile> links,
      double donorUplinkMegabits,
      int groupCount,
      int batchSize,
      int arrivalWindowSeconds,
      boolean coldJvm,
      boolean competingFlow,
      int warmupJoinCount,
      int donorWarmupJoinCount,
      int interruptionCount,
      int settleSeconds,
      boolean killHost) {
    static Parameters of(JoinBenchCommand options, DatasetGroup group, long encodedByteCount) {
      return new Parameters(
          options.testbedOptions.getSeed(),
          group.getSummary().rowCount(),
          group.getTableCount(),
          options.datasetOptions.datasetFile == null
              ? options.datasetOptions.operationsPerRow
              : null,
          encodedByteCount,
          options.donor.toString(),
          options.linkOptions.getProfiles(),
          options.donorUplinkMegabits,
          options.groupCount,
          options.batchSize,
          options.arrivalWindowSeconds,
          options.coldJvm,
          options.competingFlow,
          options.warmupJoinCount,
          options.donorWarmupJoinCount,
          options.interruptionCount,
          options.settleSeconds,
          options.killHost);
    }
  }

  static JoinReport of(
      Parameters parameters,
      long donorSentByteCount,
      CpuMillis cpuMillisPerJoin,
      List<InviterSample> inviterSamples,
      Duration emulatorLateTime,
      List<Sample> samples,
      List<String> failures) {
    return new JoinReport(
        parameters,
        Distribution.of(samples, Sample::seconds),
        Distribution.of(samples, sample -> sample.bounds().floorSeconds()),
        Distribution.of(samples, sample -> sample.seconds() / sample.bounds().floorSeconds()),
        Distribution.of(samples, sample -> sample.bounds().budgetSeconds()),
        Distribution.of(samples, sample -> sample.seconds() / sample.bounds().budgetSeconds()),
        samples.stream().filter(sample -> Double.isInfinite(sample.seconds())).count(),
        Distribution.of(samples, sample -> (double) sample.receivedBytes()),
        Distribution.of(samples, sample -> (double) sample.sentBytes()),
        Distribution.of(samples, sample -> (double) sample.offeredBytes()),
        samples.stream().mapToLong(Sample::offeredBytes).sum() / samples.size(),
        donorSentByteCount / samples.size(),
        Distribution.of(samples, Sample::competingShare),
        cpuMillisPerJoin,
        inviterSamples,
        emulatorLateTime.toMillis(),
        samples,
        failures);
  }

  @Override
  public List<String> formatLines() {
    double encodedByteCount = (double) parameters.encodedByteCount();
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d rows in %d tables (B = %d bytes) from %s, %s JVM, seed %d"
            .formatted(
                parameters.rowCount(),
                parameters.tableCount(),
                parameters.encodedByteCount(),
                parameters.donor(),
                parameters.coldJvm() ? "cold" : "warm",
                parameters.seed()));
    parameters.links().forEach(link -> lines.addAll(formatLink(link)));
    Collections.addAll(
        lines,
        budgetRatio.formatLine("time / budget", 2),
        receivedBytes.formatLine("received bytes", 0),
        sentBytes.formatLine("sent bytes", 0),
        String.format(
            Locale.ROOT,
            "sent to a joiner / B: median %.2f, mean %.2f; most received / first join's: %.3f",
            offeredBytes.p50() / encodedByteCount,
            meanOfferedBytes / encodedByteCount,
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
    if (!inviterSamples.isEmpty()) {
      lines.add(
          Distribution.of(inviterSamples, sample -> (double) sample.sentBytes())
              .formatLine("inviter's sent bytes", 0));
      lines.add(
          Distribution.of(inviterSamples, InviterSample::cpuMillis)
              .formatLine("inviter's CPU (ms)", 0));
    }
    if (parameters.competingFlow()) {
      lines.add(competingShare.formatLine("competing flow's share", 2));
    }
    if (emulatorLateMillis > 0) {
      lines.add("the emulator lacked CPU for " + emulatorLateMillis + " ms in total");
    }
    return lines;
  }

  private List<String> formatLink(LinkProfile link) {
    List<Sample> joins = samples.stream().filter(join -> join.link().equals(link.name())).toList();
    return List.of(
        link.formatLine(),
        Distribution.of(joins, Sample::seconds).formatLine("join time (s)", 3),
        Distribution.of(joins, join -> join.bounds().floorSeconds())
            .formatLine("join floor (s)", 3),
        Distribution.of(joins, join -> join.bounds().budgetSeconds())
            .formatLine("join budget (s)", 3));
  }
}
