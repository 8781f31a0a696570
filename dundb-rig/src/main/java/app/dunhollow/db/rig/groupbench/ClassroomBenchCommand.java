package app.dunhollow.db.rig.groupbench;

import app.dunhollow.db.core.crypto.SignatureCache;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.rig.cluster.OptionChecks;
import app.dunhollow.db.rig.network.LinkProfile;
import app.dunhollow.db.rig.report.Distribution;
import app.dunhollow.db.rig.report.Report;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code dundb rig bench classroom}: many joins of one group in virtual time. */
@Command(
    name = "classroom",
    showDefaultValues = true,
    sortOptions = false,
    description = "Measures a burst of joins of one group in virtual time.")
public final class ClassroomBenchCommand implements Callable<Integer> {
  private static final int SIGNATURE_CACHE_SLOT_COUNT = 1 << 18;
  private static final int HISTORY_COMMIT_BYTES = 30_000;
  private static final int SLOWEST_JOIN_COUNT = 8;
  private static final long SETTLE_MILLIS = 30_000;
  private static final long STEP_MILLIS = 10;
  private static final long TIMEOUT_MILLIS = 120_000;

  /**
   * @param seconds each join's time until its first write; infinite if it did not end
   * @param floorSeconds the time of one snapshot per joiner on the school's downlink, or 0
   * @param sentFactor the mean of what a joiner was sent from outside of its local network, until a
   *     round trip after its write, as a multiple of the snapshot
   * @param totalFactor the same until the last join ended
   * @param convergenceSeconds from the last join until every joiner holds every first write
   */
  record ClassroomReport(
      Distribution seconds,
      double p90Seconds,
      double floorSeconds,
      double sentFactor,
      double totalFactor,
      long admissionCount,
      double convergenceSeconds,
      Map<String, Long> bytesByPurpose,
      List<JoinTime> slowestJoins,
      List<String> failures)
      implements Report {
    @Override
    public List<String> formatLines() {
      return List.of(
          String.format(
              Locale.ROOT,
              "p50 %.1f s  p90 %.1f s  p99 %.1f s  max %.1f s  floor %.1f s  sent %.2f B (%.2f in all)  admissions %d  equal after %.1f s",
              seconds.p50(),
              p90Seconds,
              seconds.p99(),
              seconds.max(),
              floorSeconds,
              sentFactor,
              totalFactor,
              admissionCount,
              convergenceSeconds));
    }
  }

  /** One join, from the start of the first; {@code seconds} is infinite if it did not end. */
  record JoinTime(double startSeconds, int delayMillis, double seconds) {}

  private record Join(VirtualMachine device, long offsetMillis, int delayMillis) {
    JoinTime finishAt(double endMillis) {
      return new JoinTime(offsetMillis / 1e3, delayMillis, (endMillis - offsetMillis) / 1e3);
    }
  }

  @Mixin private ClassroomOptions options = new ClassroomOptions();

  private long joinBytes;

  @Override
  public Integer call() throws IOException {
    SignatureCache.setSlotCount(SIGNATURE_CACHE_SLOT_COUNT);
    return runJoins().publishTo(null);
  }

  ClassroomReport runJoins() {
    OptionChecks.requireAtLeast("--joiners", options.joinerCount, 1);
    OptionChecks.requireAtLeast("--arrival-window-s", options.arrivalWindowSeconds, 0);
    OptionChecks.requireAtLeast("--snapshot-kb", options.snapshotKilobytes, 1);
    OptionChecks.requireAtLeast("--hosts", options.hostCount, 0);
    OptionChecks.requireAtLeast("--site-mbit", options.siteMegabits, 1);
    LinkProfile profile = LinkProfile.findByName(options.profileName);
    int snapshotBytes = options.snapshotKilobytes * 1_000;
    VirtualCluster cluster =
        new VirtualCluster(
            options.seed,
            options.blocksUdp,
            () -> new CommitSet(snapshotBytes, number -> {}),
            (first, second) -> {});
    cluster.network.setDefaultDelayMillis(1);
    VirtualMachine founder = cluster.foundGroup(options.hostCount);
    for (int byteCount = 0; byteCount < 2 * snapshotBytes; byteCount += HISTORY_COMMIT_BYTES) {
      founder.writePayload(ByteString.copyFrom(new byte[HISTORY_COMMIT_BYTES]));
    }
    cluster.scheduler.advanceTime(SETTLE_MILLIS);
    Invitation invitation = cluster.createInvitation(founder);
    cluster.scheduler.advanceTime(SETTLE_MILLIS);
    cluster.network.setDefaultDelayMillis(profile.delay().minMillis());
    cluster.hosts.forEach(
        first ->
            cluster.hosts.forEach(
                second -> cluster.network.setDelayMillis(first.transport, second.transport, 1)));
    ClassroomLinks links = new ClassroomLinks(cluster.network, options.siteMegabits);
    LinkProfile founderProfile =
        LinkProfile.findByName(options.hostCount > 0 ? "broadband" : "mobile");
    links.addDevice(founder, founderProfile, founderProfile.delay().minMillis(), cluster.hosts);
    List<Join> joins = new ArrayList<>();
    for (int index = 0; index < options.joinerCount; index++) {
      VirtualMachine device = cluster.createDevice();
      int delayMillis = profile.delay().drawMillis(cluster.workload);
      links.addDevice(device, profile, delayMillis, cluster.hosts);
      long offsetMillis =
          (long) (cluster.workload.nextDouble() * options.arrivalWindowSeconds * 1_000);
      joins.add(new Join(device, offsetMillis, delayMillis));
    }
    cluster.ledger.drainCounts(0);
    long initialBytes = cluster.countAllSentBytes();
    List<JoinTime> times = timeJoins(cluster, invitation, joins);
    times.sort(Comparator.comparingDouble(JoinTime::seconds).reversed());
    Map<String, Long> bytesByPurpose = new LinkedHashMap<>();
    cluster
        .ledger
        .drainCounts(cluster.countAllSentBytes() + links.countLocalBytes() - initialBytes)
        .forEach((purpose, byteCount) -> bytesByPurpose.put(purpose.getLabel(), byteCount));
    double totalBytes = (double) snapshotBytes * joins.size();
    long sentBytes =
        joins.stream().mapToLong(join -> cluster.countReceivedBytes(join.device())).sum();
    List<String> failures = new ArrayList<>();
    long endMillis = cluster.getNowMillis();
    if (Double.isInfinite(times.get(0).seconds())) {
      failures.add("A join has not ended " + TIMEOUT_MILLIS + " ms after the last arrival");
    } else if (!cluster.waitUntil(
        () -> joins.stream().allMatch(join -> join.device().commits.containsFirst(joins.size())),
        TIMEOUT_MILLIS)) {
      failures.add("Commits are missing " + TIMEOUT_MILLIS + " ms after the last join");
    }
    double convergenceSeconds = (cluster.getNowMillis() - endMillis) / 1e3;
    cluster.scheduler.advanceTime(2L * profile.delay().maxMillis());
    return new ClassroomReport(
        Distribution.of(times, JoinTime::seconds),
        times.get(times.size() / 10).seconds(),
        profile.site() == LinkProfile.Site.NONE ? 0 : totalBytes / (options.siteMegabits * 125_000),
        joinBytes / totalBytes,
        sentBytes / totalBytes,
        cluster.countAdmissions(),
        convergenceSeconds,
        bytesByPurpose,
        times.subList(0, Math.min(times.size(), SLOWEST_JOIN_COUNT)),
        failures);
  }

  /** Each joiner writes one commit as soon as it may. */
  private List<JoinTime> timeJoins(
      VirtualCluster cluster, Invitation invitation, List<Join> joins) {
    Deque<Join> waiting =
        new ArrayDeque<>(
            joins.stream().sorted(Comparator.comparingLong(Join::offsetMillis)).toList());
    long endMillis = waiting.getLast().offsetMillis() + TIMEOUT_MILLIS;
    List<Join> running = new ArrayList<>();
    List<JoinTime> times = new ArrayList<>();
    for (long millis = 0;
        times.size() < joins.size() && millis < endMillis;
        millis += STEP_MILLIS) {
      while (!waiting.isEmpty() && waiting.getFirst().offsetMillis() <= millis) {
        cluster.startJoin(waiting.getFirst().device(), invitation);
        running.add(waiting.removeFirst());
      }
      for (Join join : running.stream().filter(each -> each.device().isWritable()).toList()) {
        running.remove(join);
        join.device().writeCommit(times.size());
        cluster.scheduler.schedule(
            2L * join.delayMillis(), () -> joinBytes += cluster.countReceivedBytes(join.device()));
        times.add(join.finishAt((double) millis));
      }
      cluster.scheduler.advanceTime(STEP_MILLIS);
    }
    running.forEach(join -> times.add(join.finishAt(Double.POSITIVE_INFINITY)));
    return times;
  }
}
